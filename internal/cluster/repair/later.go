package repair

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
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
// Nearly all ranges know at once that nothing has. If one is down, is fenced or has lost the history, the records of the later
// rewinds tell which ranges matter.

// later is what the plan of an undo knows of later rewinds.
type later struct {
	// switchedRead is how far readSwitched has read.
	switchedRead int64
	// Once bounded is set, extent is where outside the spans the undo's transactions may have written. It only shrinks.
	extent  []*pb.Span
	bounded bool
	// byRecords says that only the ranges which the records name are asked.
	byRecords bool
	// slowestAsking is about the longest that the undo's own ranges have taken to say what has been switched.
	slowestAsking time.Duration
	// sought says that locate has been tried.
	sought bool
	// switchedGone says that what some rewind has switched cannot be seen any more.
	switchedGone bool
	// dates are the last that judgeUndated has read.
	dates atomic.Pointer[dates]
}

// elsewherePatience is how long an undo waits for all the ranges, of which hardly any matter to it, beyond the time that its own took.
// reachPatience is the same for those that later rewinds have reached.
const elsewherePatience, reachPatience = 50 * time.Millisecond, time.Second

// straddles reports whether the plan is an undo's, and may switch only part of a transaction.
func (p *Plan) straddles() bool {
	all := p.census.totals()
	return p.Rule.GetUndoes() != 0 && (all.short > 0 || all.uncounted.last != 0)
}

// readSwitched finds what other rewinds have switched, in some readings of the spans and in the rest of the extent as of a timestamp.
// Once it has done so, any news of the undo's transactions makes the plan stale.
func (p *Plan) readSwitched(ctx context.Context, own []Reading, at int64, fenced bool) (err error) {
	if !p.straddles() {
		return nil
	}
	if !p.bounded {
		if p.extent, err = p.extentOf(ctx, p.Rule.Undoes); err != nil {
			return err
		}
		p.extent, p.bounded = keys.Subtract(p.extent, p.Spans), true
	}
	began := p.env.Runtime.Mono()
	err = p.parallel(ctx, len(own), p.env.readers(), func(ctx context.Context, i int) error { return p.askSwitched(ctx, own[i], 0) })
	if err != nil {
		return err
	}
	p.slowestAsking = min(max(p.slowestAsking, p.env.Runtime.Mono()-began), reachPatience/4)
	if err = p.readElsewhere(ctx, at, fenced); err == nil {
		err = p.readMissed(ctx)
	}
	switch {
	case !pb.Is(err, pb.Code_TOO_OLD):
		return err
	case !p.cuts:
		return pb.Errorf(pb.Code_REFUSED, "a later rewind may have switched other writes of this one's transactions, and its history is gone: "+
			"let the undo cut them, or use a rewind without a filter (%v)", err)
	case p.switchedRead != 0 && !p.switchedGone: // the account has been made without knowing
		return ErrStale
	}
	p.switchedGone = true
	return nil
}

// askSwitched reads what has been switched since the last round, and after a timestamp.
func (p *Plan) askSwitched(ctx context.Context, r Reading, after int64) error {
	take := p.noticeSwitched
	if p.switchedRead == 0 {
		take = p.takeSwitched
	}
	if after = max(after, p.switchedRead, p.Rule.Undoes); r.At <= after || len(r.Spans) == 0 {
		return nil
	}
	return p.searchChains(ctx, r, p.withSpanDeletes(&pb.ChainsQuery{To: after, Tally: true}), take)
}

// readMissed does for earlier rewinds what askSwitched does for later ones. If a recovered range lacked one, the undone rewind
// may have switched only the rest of its transactions. Nobody chose to cut those.
func (p *Plan) readMissed(ctx context.Context) error {
	if p.env.Missed == nil || p.switchedRead != 0 {
		return nil
	}
	jobs, err := p.env.Missed(ctx, p.Rule.Undoes)
	for _, job := range jobs {
		spans := keys.Union(p.Spans, p.extent)
		if len(job.Spans) > 0 { // or they were lost
			spans = keys.Common(spans, job.Spans)
		}
		if err == nil && len(spans) > 0 {
			err = p.searchChains(ctx, Reading{spans, job.At}, p.withSpanDeletes(&pb.ChainsQuery{To: job.At - 1, Tally: true}), p.takeSwitched)
		}
	}
	return err
}

// readElsewhere is askSwitched for the extent.
func (p *Plan) readElsewhere(ctx context.Context, at int64, fenced bool) error {
	if p.Later == nil {
		return p.askSwitched(ctx, Reading{p.extent, at}, 0)
	}
	briefly := func(patience time.Duration, ask func(context.Context) error) (answered bool, err error) {
		ctx, cancel := p.env.Runtime.WithTimeout(ctx, patience)
		defer cancel()
		err = ask(ctx)
		return err == nil || errors.Is(err, ErrStale) || pb.Is(err, pb.Code_LIMIT), err
	}
	if !p.byRecords {
		answered, err := briefly(elsewherePatience+p.slowestAsking, func(ctx context.Context) error { return p.askSwitched(ctx, Reading{p.extent, at}, 0) })
		if answered {
			return err
		}
		p.byRecords = !pb.Is(err, pb.Code_TOO_OLD) // the next round needs only recent history
	}
	jobs, err := p.rivals(ctx, at)
	if err != nil {
		return err
	}
	undecided := slices.DeleteFunc(slices.Clone(jobs), func(job *pb.Job) bool { return job.At != 0 })
	p.ruleOut(ctx, undecided)
	// Such a rewind may be waiting for this one's fence, so only the earlier of the two waits.
	for _, job := range undecided {
		if fenced && job.Id < p.Job && job.Rule.Selective() && len(p.reachOf(job)) > 0 {
			return pb.Errorf(pb.Code_CONFLICT, "rewind %d, which started earlier, may be switching other writes of the same transactions", job.Id)
		}
	}
	ask := func(ctx context.Context) error { return p.askReached(ctx, jobs, at) }
	if fenced || p.sought {
		return ask(ctx)
	}
	answered, err := briefly(reachPatience, ask)
	if answered {
		return err
	}
	pinned := keys.Common(p.extent, p.searchable())
	if p.sought = true; !pb.Is(err, pb.Code_TOO_OLD) {
		hurried, cancel := p.env.Runtime.WithTimeout(ctx, locatePatience)
		_ = p.locate(hurried, pinned, p.extent) // the undo can still wait for the ranges
		cancel()
		if err = ask(ctx); !pb.Is(err, pb.Code_TOO_OLD) {
			return err
		}
	}
	if err := p.locate(ctx, pinned); err != nil {
		return err
	}
	return ask(ctx)
}

// askReached is askSwitched for the keys that some rewinds reach. Each key is read only from the first of them that
// reaches it, since a pin may hold that one's keys for longer than the others'.
func (p *Plan) askReached(ctx context.Context, jobs []*pb.Job, at int64) error {
	jobs = slices.SortedFunc(slices.Values(jobs), func(a, b *pb.Job) int { return cmp.Compare(before(a), before(b)) })
	shares := make([][]*pb.Span, len(jobs))
	var taken []*pb.Span
	for i, job := range jobs {
		if shares[i] = keys.Subtract(p.reachOf(job), taken); len(shares[i]) > 0 {
			taken = keys.Normalize(append(taken, shares[i]...))
		}
	}
	return p.parallel(ctx, len(jobs), p.env.readers(), func(ctx context.Context, i int) error {
		return p.askSwitched(ctx, Reading{shares[i], at}, before(jobs[i]))
	})
}

// takeSwitched makes an exception of each transaction of which a later rewind has switched a write the same way. If the undo
// cuts, it only notes them.
func (p *Plan) takeSwitched(page *chain.Page) error {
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

func (p *Plan) noticeSwitched(page *chain.Page) error {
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
		if p.fates.of(t).listed() || !found && !p.switchedGone {
			return
		}
		p.fates.note(t, standing{fate: pb.Transaction_CUT})
		p.cutting.torn.Push(t)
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
