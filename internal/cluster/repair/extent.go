package repair

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// Nothing records where the rest of a transaction is, and searching all keys for it would cost as much as all their writes.
// So an undo starts from what its rewind's record says, and searches only when another rewind is in its way.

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

// reachOf returns where in the extent a rewind could switch writes of the plan's transactions.
func (p *Plan) reachOf(job *pb.Job) []*pb.Span {
	// One that takes transactions whole has had all their keys in view.
	whole := !job.Rule.GetFilter().Empty() && !job.Rule.ByKey()
	if whole && !keys.Meet(job.Spans, p.Spans) && !keys.Meet(job.Leave, p.Spans) {
		return nil
	}
	return keys.Common(keys.Subtract(job.Spans, job.Leave), p.extent)
}

// reachOfAll returns that for several, and a timestamp no later than at that is before any of them did.
func (p *Plan) reachOfAll(jobs []*pb.Job, at int64) (spans []*pb.Span, before int64) {
	for _, job := range jobs {
		if reach := p.reachOf(job); len(reach) > 0 {
			spans, at = append(spans, reach...), min(at, cmp.Or(job.At, job.Requested)-1)
		}
	}
	return keys.Normalize(spans), at
}

// ruleOutPatience bounds a search that only spares the undo a wait.
const ruleOutPatience = 250 * time.Millisecond

// ruleOut takes the keys of some rewinds out of the extent, if it can soon tell that the plan's transactions wrote none of them.
// It reads the past, and so waits for no fence.
func (p *Plan) ruleOut(ctx context.Context, jobs []*pb.Job) {
	spans, _ := p.reachOfAll(jobs, 0)
	if len(spans) == 0 {
		return
	}
	ctx, cancel := p.env.Runtime.WithTimeout(ctx, ruleOutPatience)
	defer cancel()
	when := p.whenPartial()
	if found, err := p.countWrites(ctx, Reading{spans, when.last}, when, false); err == nil && len(found) == 0 {
		p.extent = keys.Subtract(p.extent, spans)
	}
}

// confineToPins makes the pinned keys the extent, if they have every write that the plan has not seen.
func (p *Plan) confineToPins(ctx context.Context) error {
	pinned := keys.Common(p.extent, p.pinned())
	if len(pinned) == 0 || p.census.totals().uncounted.last != 0 {
		return nil
	}
	found, err := p.countWrites(ctx, Reading{pinned, p.To}, p.whenPartial(), p.env.version() >= pb.Version3)
	if err != nil {
		return err
	}
	for t := range p.census.short() {
		if found[t] < p.census.entry(t).missing {
			return nil
		}
	}
	p.extent = pinned
	return nil
}

// whenPartial returns the time of the transactions that the plan may not have seen all of.
func (p *Plan) whenPartial() period {
	return periodOf(p.census.short(), p.census.totals().uncounted)
}

// periodOf returns a period widened to enclose some transactions.
func periodOf(txns iter.Seq[transaction], when period) period {
	for t := range txns {
		when.include(period{t.at, t.at})
	}
	return when
}

// countWrites returns how many writes a reading has of each of the plan's transactions in a period, if any.
func (p *Plan) countWrites(ctx context.Context, r Reading, when period, remains bool) (map[transaction]int32, error) {
	found := map[transaction]int32{}
	every := &pb.Rule{Filter: &pb.Filter{Until: when.last}, Dependents: pb.Rule_UNDO} // it counts those that it does not choose, too
	q := &pb.ChainsQuery{To: when.first - 1, Rule: every, Tally: true, Locate: true, Remains: remains}
	return found, p.readChains(ctx, r, q, func(_ *part, _ *pb.ChainsQuery, page *chain.Page) error {
		for _, w := range page.Writes {
			for _, t := range []transaction{{w.Txn &^ chain.Returning, w.At}, {w.Txn | chain.Returning, w.At}} {
				if p.census.entry(t) != nil {
					found[t]++
				}
			}
		}
		return nil
	})
}
