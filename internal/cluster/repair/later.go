package repair

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// A rewind may switch only part of a transaction, and a later one the rest. Undoing the first would then tear apart a
// transaction that is whole, so the undo leaves it as it is. The rest may be anywhere:
//
//	invoice/1   bad put (A)   off by rewind 1, of invoice/
//	acct/1      bad add (A)   off by rewind 2, of the bad tag     so undoing 1 keeps A off
//
// If it has not seen all of some transaction, an undo therefore asks what has been switched since, wherever the rest may be.
// Nearly all ranges know at once that nothing has. If one is slow to say, or has lost the history, the records of the later
// rewinds tell which ranges matter.

// later is what the plan of an undo knows of later rewinds.
type later struct {
	// switchedRead is how far readSwitched has read.
	switchedRead int64
	// extent is where the undo's transactions may have written, once it has been needed.
	extent []*pb.Span
	// byRecords says that only the ranges which the records name are asked.
	byRecords bool
	// switchedGone says that what some rewind has switched cannot be seen any more.
	switchedGone bool
}

// elsewherePatience is how long an undo waits for all the ranges, of which hardly any matter to it.
const elsewherePatience = 250 * time.Millisecond

// straddles reports whether the plan is an undo's, and may switch only part of a transaction.
func (p *Plan) straddles() bool {
	all := p.census.totals()
	return p.Rule.GetUndoes() != 0 && (all.short > 0 || all.uncounted.last != 0)
}

// extentOf returns keys that hold every write of the transactions that the rewind at a timestamp switched. They are
// its spans and what it left, if it is a repair whose account says so. Otherwise they are all keys.
func (p *Plan) extentOf(ctx context.Context, at int64) ([]*pb.Span, error) {
	all := []*pb.Span{keys.All()}
	if p.Later == nil || p.census.totals().uncounted.last != 0 {
		return all, nil
	}
	jobs, err := p.Later(ctx, at-1, at)
	if jobs = slices.DeleteFunc(jobs, func(job *pb.Job) bool { return job.At != at }); err != nil || len(jobs) != 1 {
		return all, err
	}
	switch job := jobs[0]; {
	case job.Rule.GetUndoes() != 0: // it switched only what that one had
		return p.extentOf(ctx, job.Rule.Undoes)
	case !job.Rule.GetFilter().Empty() && job.Account != nil && job.Account.Outside == 0:
		return keys.Normalize(slices.Concat(job.Spans, job.Leave)), nil
	}
	return all, nil
}

// readSwitched finds what other rewinds have switched, in some readings of the spans and in the rest of the extent as of a timestamp.
// Once it has done so, any news of the undo's transactions makes the plan stale.
func (p *Plan) readSwitched(ctx context.Context, own []Reading, at int64) error {
	if !p.straddles() {
		return nil
	}
	if p.extent == nil {
		extent, err := p.extentOf(ctx, p.Rule.Undoes)
		if err != nil {
			return err
		}
		p.extent = extent
	}
	since, take := p.switchedRead, p.noticeSwitched
	if since == 0 {
		since, take = p.Rule.Undoes, p.takeSwitched
	}
	read := func(ctx context.Context, r Reading, since int64) error {
		if r.At <= since || len(r.Spans) == 0 {
			return nil
		}
		return p.readChains(ctx, r, &pb.ChainsQuery{To: since, Tally: true}, take)
	}
	return p.parallel(ctx, len(own)+1, readers, func(ctx context.Context, i int) error {
		if i < len(own) {
			return read(ctx, own[i], since)
		}
		others := keys.Subtract(p.extent, p.Spans)
		if p.Later != nil && !p.byRecords {
			brief, cancel := p.env.Runtime.WithTimeout(ctx, elsewherePatience)
			defer cancel()
			err := read(brief, Reading{others, at}, since)
			if p.byRecords = err != nil && !errors.Is(err, ErrStale) && !pb.Is(err, pb.Code_LIMIT); !p.byRecords {
				return err
			}
		}
		from := since
		if p.Later != nil {
			jobs, err := p.Later(ctx, since, at)
			if err != nil {
				return err
			}
			others, from = p.reachOf(jobs, others, at)
		}
		err := read(ctx, Reading{others, at}, max(since, from))
		switch {
		case !pb.Is(err, pb.Code_TOO_OLD):
			return err
		case p.cuts && p.switchedRead != 0 && !p.switchedGone: // the account has been made without knowing
			return ErrStale
		case p.cuts:
			p.switchedGone = true
			return nil
		}
		return pb.Errorf(pb.Code_REFUSED, "a later rewind may have switched other writes of this one's transactions, and its history is gone: "+
			"let the undo cut them, or use a rewind without a filter (%v)", err)
	})
}

// reachOf returns where among some keys some rewinds could have switched writes of the plan's transactions, and a timestamp before any did.
func (p *Plan) reachOf(jobs []*pb.Job, among []*pb.Span, at int64) (spans []*pb.Span, before int64) {
	for _, job := range jobs {
		// One that takes transactions whole has had all their keys in view.
		whole := !job.Rule.GetFilter().Empty() && !job.Rule.ByKey()
		reach := keys.Common(keys.Subtract(job.Spans, job.Leave), among)
		if len(reach) > 0 && (!whole || keys.Meet(job.Spans, p.Spans) || keys.Meet(job.Leave, p.Spans)) {
			spans, at = append(spans, reach...), min(at, cmp.Or(job.At, job.Requested)-1)
		}
	}
	return keys.Normalize(spans), at
}

// takeSwitched makes an exception of each transaction of which a later rewind has switched a write the same way. If the undo
// cuts, it only notes them.
func (p *Plan) takeSwitched(_ *part, _ *pb.ChainsQuery, page *chain.Page) error {
	next := 0
	for _, head := range page.Chains {
		for ; next < head.End; next++ {
			if w := &page.Writes[next]; p.census.found(transaction{w.Txn, w.At}) && !p.cuts {
				var prefix uint32
				if keys.Has(p.Spans, head.Key) { // the user may have no right to see any other
					prefix = p.prefixes.of(head.Key)
				}
				p.link(root, p.unit(w, head.Key), prefix)
			}
		}
	}
	return nil
}

func (p *Plan) noticeSwitched(_ *part, _ *pb.ChainsQuery, page *chain.Page) error {
	if slices.ContainsFunc(page.Writes, func(w chain.Write) bool {
		return p.census.found(transaction{w.Txn, w.At}) || p.census.found(transaction{w.Txn ^ chain.Returning, w.At})
	}) {
		return ErrStale
	}
	return nil
}

// countTorn adds to the cuts of an undo the transactions that takeSwitched has noted, and those that it might have if no history had gone.
func (p *Plan) countTorn() {
	cut := func(t transaction) {
		found := p.census.entry(t).flags&wasFound != 0
		if _, listed := p.fates[t]; listed || !found && !p.switchedGone {
			return
		}
		p.fates[t] = pb.Transaction_CUT
		if p.account.Cut++; !found {
			p.unchecked++
		}
	}
	for t := range p.census.short() {
		cut(t)
	}
	if p.switchedGone {
		for t := range p.census.uncounted() {
			cut(t)
		}
	}
}
