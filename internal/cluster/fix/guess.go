package fix

import (
	"bytes"
	"context"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// A transaction that crosses ranges is decided at the coordinator, which has no values. To stage them afterwards takes a second reading.
// But nearly every such transaction goes, whole and by itself. So the first reading stages its puts on that guess, and a later round
// mends the keys for which that was wrong.
//
// A request may be served twice, and the two may end at different keys. One can then guess at a key that the other decides, and
// their pieces can arrive in either order. So a key that could be guessed at is mended unless it ends as guessed, whoever decides it.

// guesses reports whether the first reading of a fix does so. One that names fields leaves the adds, and would be wrong.
func guesses(f *pb.Fix) bool { return f.GetRevert() != nil && len(f.GetRevert().Fields) == 0 }

func isGuessable(k *pb.FixKey) bool {
	c := k.Claims[0]
	return len(k.Claims) == 1 && c.State == pb.FixClaim_FREE && !c.Add && c.Count > 1
}

func guessedLink(k *pb.FixKey) []byte {
	return chain.AppendLink(nil, chain.Link{Unit: k.Claims[0].Transaction, Count: k.Claims[0].Count})
}

// guess stages a key that the coordinator is to decide.
func (w *worker) guess(k *pb.FixKey) {
	if w.links != nil && isGuessable(k) {
		w.stager.put(k.Key, k.Value, k.Exists, guessedLink(k))
	}
}

// noteMisguessed follows the solving of some keys.
func (w *worker) noteMisguessed(closed []*pb.FixKey) {
	for _, k := range closed {
		if w.links == nil || !isGuessable(k) {
			continue
		}
		if links, staged := w.links[string(k.Key)]; !staged {
			w.result.Retract = append(w.result.Retract, k.Key)
		} else if !bytes.Equal(links, guessedLink(k)) {
			w.result.Restage = append(w.result.Restage, k.Claims[0].Transaction)
		}
	}
	clear(w.links)
}

// asGuessed reports whether all of a component's puts have been staged rightly, if its keys were guessed at.
func (t *table) asGuessed(g *component) bool {
	r := t.row(g.ref)
	return g.members.Len() == 1 && r.unseen == 0 && r.is&hasOther == 0 && !slices.ContainsFunc(g.keys, func(k componentKey) bool { return k.put && !k.guessable })
}

// retractGuesses takes back those of the transactions that do not go, and begins a round in which any key may be staged again.
func (l *ledger) retractGuesses(ctx context.Context, p *pass) error {
	for n := range l.table.len() {
		if r := l.table.row(n); r.isOpen() && (r.is&grouped == 0 || !l.has(r.component)) {
			l.table.eachClaim(r, func(k componentKey, _ []byte) {
				if k.guessable {
					l.retracted = append(l.retracted, k.name)
				}
			})
		}
	}
	if len(l.retracted) > 0 {
		err := p.nextRound(ctx)
		if err == nil {
			err = l.stageRest(ctx, p, new(balances))
		}
		if err != nil {
			return err
		}
	}
	return p.nextRound(ctx)
}
