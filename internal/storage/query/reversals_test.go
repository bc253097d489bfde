package query_test

import (
	"slices"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/eager"
	"github.com/ebbkv/ebb/internal/storage/chain"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

func TestRepairsAmongRevertsEqualTheModel(t *testing.T) {
	seen := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		l := newLedger(t, seed, seen)
		l.reverts, l.busy = true, seed%4 == 0
		if err := runLedger(l); err != nil {
			t.Fatalf("%v\nrepeat with: go test ./internal/storage/query -run AmongReverts -seed %d -seeds 1", err, seed)
		}
	}
	if *seeds >= 40 && seen["an add that reverses several"] == 0 {
		t.Error("no seed had an add that reverses several")
	}
}

type storedTxn struct {
	*eager.Txn
	id uint64
}

// revert reverses the adds of some recent transactions. It puts none of their documents, so only the adds tie it to them.
func (l *ledger) revert() {
	at, versions, endings := l.now+1, map[string]*mvcc.Stored{}, map[string][]byte{}
	by := mvcc.Stored{Tag: pb.FixTag(7), User: pick(l.world, "u", "v"), Client: pb.FixClient, Alone: true, Count: 1}
	recent := slices.Clone(l.stored[max(len(l.stored)-8, 0):])
	l.Shuffle(len(recent), func(i, j int) { recent[i], recent[j] = recent[j], recent[i] })
	// The model tells listed transactions apart by their writes.
	var made [][]eager.Write
	for members := range slices.Chunk(recent, pick(l.world, 1, 1, 3)) {
		t, unit, reversed := &eager.Txn{At: at, Tag: by.Tag, User: by.User, Fix: true}, members[0].id, map[string][]uint64{}
		for _, m := range members {
			if slices.ContainsFunc(m.Writes, func(w eager.Write) bool { return w.Op == eager.Add && !l.eager.Counts(m.Txn, w.Key) }) {
				continue
			} else if len(t.Reverts) == 0 {
				unit = m.id
			}
			t.Reverts = append(t.Reverts, m.Txn)
			for _, w := range m.Writes {
				i := slices.IndexFunc(t.Writes, func(x eager.Write) bool { return x.Key == w.Key })
				if w.Op != eager.Add {
					continue
				} else if i < 0 {
					i, t.Writes = len(t.Writes), append(t.Writes, eager.Write{Op: eager.Add, Key: w.Key})
				}
				t.Writes[i].Amount, reversed[w.Key] = t.Writes[i].Amount-w.Amount, append(reversed[w.Key], m.id)
			}
		}
		repeats := slices.ContainsFunc(slices.Concat(made...), func(w eager.Write) bool { return slices.Contains(t.Writes, w) })
		if len(t.Writes) == 0 || repeats || l.eager.Commit(t) != nil {
			continue
		}
		made = append(made, t.Writes)
		for _, w := range t.Writes {
			v, stored := l.eager.Get(w.Key, at), by
			if earlier := versions[w.Key]; earlier != nil {
				stored.Links = earlier.Links
			}
			stored.Exists, stored.Value, stored.Added, stored.Amount = true, []byte(v.Value), true, v.Amount
			stored.Links = chain.AppendLink(stored.Links, chain.Link{Unit: unit, Count: uint32(len(t.Writes)), Amount: w.Amount})
			versions[w.Key] = &stored
			for _, txn := range slices.DeleteFunc(reversed[w.Key], func(txn uint64) bool { return txn == unit }) {
				endings[w.Key] = chain.AppendReversed(endings[w.Key], unit, txn)
				l.seen["an add that reverses several"]++
			}
		}
	}
	for key, v := range versions {
		v.Links = chain.EndLinks(append(v.Links, endings[key]...), true)
	}
	job := l.stageFix(versions)
	l.now = at
	l.commitFix(job)
}
