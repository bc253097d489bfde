package repair

import (
	"bytes"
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

// rivals returns the rewinds since the last round, up to a timestamp, whose keys must be read. One that goes back to after
// the plan's transactions can switch their writes only by reversing another. If that is a rival, its keys are read anyway.
func (p *Plan) rivals(ctx context.Context, at int64) ([]*pb.Job, error) {
	since := max(p.switchedRead, p.Rule.Undoes)
	written := since
	if p.switchedRead == 0 { // later rounds need only recent history, so they can spare the older records
		written = min(since, p.whenPartial().last)
	}
	jobs, err := p.Later(ctx, written, at)
	isEarlier := func(job *pb.Job) bool { return job.At != 0 && job.At <= since }
	earlier := slices.DeleteFunc(slices.Clone(jobs), func(job *pb.Job) bool { return !isEarlier(job) })
	return slices.DeleteFunc(jobs, func(job *pb.Job) bool {
		reverses := func(other *pb.Job) bool { return job.To < other.At && keys.Meet(p.reachOf(job), p.reachOf(other)) }
		return isEarlier(job) || job.To >= written && !slices.ContainsFunc(earlier, reverses)
	}), err
}

// reachOfAll returns that for several.
func (p *Plan) reachOfAll(jobs []*pb.Job) (spans []*pb.Span) {
	for _, job := range jobs {
		spans = append(spans, p.reachOf(job)...)
	}
	return keys.Normalize(spans)
}

// before returns a timestamp as of which a rewind had switched nothing.
func before(job *pb.Job) int64 { return cmp.Or(job.At, job.FencingSince, job.Requested) - 1 }

// ruleOutPatience bounds a search that only spares the undo a wait.
const ruleOutPatience = 250 * time.Millisecond

// ruleOut takes the keys of some rewinds out of the extent, if it can soon tell that the plan's transactions wrote none of them.
// It reads the past, and so waits for no fence.
func (p *Plan) ruleOut(ctx context.Context, jobs []*pb.Job) {
	spans := p.reachOfAll(jobs)
	if len(spans) == 0 {
		return
	}
	ctx, cancel := p.env.Runtime.WithTimeout(ctx, ruleOutPatience)
	defer cancel()
	when := p.whenPartial()
	if p.eachWrite(ctx, Reading{spans, when.last}, when, false, func(transaction, *chain.Head) bool { return false }) == nil {
		p.extent = keys.Subtract(p.extent, spans)
	}
}

// locatePatience bounds the search for where the transactions wrote, if that only spares the undo a wait. It is less than RangePatience, so a dead range does not end it.
const locatePatience = 10 * time.Second

// locate looks for the rest of the plan's transactions in each of some sets of keys in turn, until one has it all.
// The extent is then only where it lies. If none has, it returns any error without which one might have.
func (p *Plan) locate(ctx context.Context, sets ...[]*pb.Span) (failure error) {
	if p.census.totals().uncounted.last != 0 {
		return nil
	}
	const memoryForAShort = 128
	if int64(p.census.totals().short) > p.env.Memory/memoryForAShort {
		return nil
	}
	if err := p.holdShort(ctx); pb.Is(err, pb.Code_LIMIT) {
		return nil
	} else if err != nil {
		return err
	}
	note := func(err error) {
		if failure == nil && !pb.Is(err, pb.Code_TOO_OLD) && !pb.Is(err, pb.Code_LIMIT) {
			failure = err
		}
	}
	when := p.whenPartial()
	// The census has only the writes that the undo sets out to switch, and the spans may have more.
	// It does not say which pieces of a span delete it has, so a transaction that has any here is counted afresh from its total.
	inSpans, totals := map[transaction]int32{}, map[transaction]int32{}
	note(p.eachWrite(ctx, Reading{p.Spans, p.To}, when, true, func(t transaction, head *chain.Head) bool { // what it has found is true
		if inSpans[t] += share(head); head.Piece != nil {
			totals[t] = int32(head.Piece.Total)
		}
		return true
	}))
	for _, spans := range sets {
		lacking := map[transaction]int32{}
		for t := range p.census.short() {
			e := p.census.entry(t)
			n := e.missing - max(inSpans[t]-int32(e.flags/oneWrite), 0)
			if total, afresh := totals[t]; afresh {
				n = total - inSpans[t]
			}
			if e.lacks(n) {
				lacking[t] = n
			}
		}
		var found []*pb.Span
		if len(lacking) > 0 {
			err := p.eachWrite(ctx, Reading{spans, p.To}, when, true, func(t transaction, head *chain.Head) bool {
				if n := lacking[t]; n != 0 {
					if found, lacking[t] = append(found, hullOf(head)), n-share(head); lacking[t] == 0 {
						delete(lacking, t)
					}
				}
				return len(lacking) > 0 && len(found) < maxFound
			})
			if len(found) < maxFound {
				note(err)
			}
		}
		if len(lacking) == 0 {
			p.extent, p.byRecords = keys.Common(p.extent, outline(keys.Normalize(found))), false
			return nil
		}
	}
	return failure
}

// share returns what a write to a key, or a piece of a span delete, takes off its transaction's missing.
func share(head *chain.Head) int32 {
	if head.Piece != nil {
		return int32(head.Piece.Sum)
	}
	return 1
}

// hullOf returns a span that encloses such a write.
func hullOf(head *chain.Head) *pb.Span {
	if head.Piece != nil {
		return &pb.Span{Start: bytes.Clone(head.Key), End: bytes.Clone(head.Piece.End)}
	}
	return keys.Point(bytes.Clone(head.Key))
}

// outline returns a few spans that enclose a set.
func outline(set []*pb.Span) (spans []*pb.Span) {
	const most = 1024
	for run := range slices.Chunk(set, len(set)/most+1) {
		spans = append(spans, keys.Hull(run))
	}
	return spans
}

// whenPartial returns the time of the transactions that the plan may not have seen all of.
func (p *Plan) whenPartial() period {
	when := p.census.totals().uncounted
	when.include(p.census.others().whenShort)
	return periodOf(p.census.short(), when)
}

// periodOf returns a period widened to enclose some transactions.
func periodOf(txns iter.Seq[transaction], when period) period {
	for t := range txns {
		when.include(period{t.at, t.at})
	}
	return when
}

// eachWrite passes on the writes that a reading has of the plan's transactions in a period, until visit returns false.
// It then ends with an error.
func (p *Plan) eachWrite(ctx context.Context, r Reading, when period, remains bool, visit func(transaction, *chain.Head) bool) error {
	if len(r.Spans) == 0 {
		return nil
	}
	every := &pb.Rule{Filter: &pb.Filter{Until: when.last}, Dependents: pb.Rule_UNDO} // it counts those that it does not choose, too
	q := p.withSpanDeletes(&pb.ChainsQuery{To: when.first - 1, Rule: every, Tally: true, Locate: true, Remains: remains})
	ctx, cancel := p.env.Runtime.WithCancel(ctx)
	defer cancel()
	return p.searchChains(ctx, r, q, func(page *chain.Page) error {
		next := 0
		for _, head := range page.Chains {
			for ; next < head.End; next++ {
				w := &page.Writes[next]
				for _, t := range []transaction{{w.Txn &^ chain.Returning, w.At}, {w.Txn | chain.Returning, w.At}} {
					if p.census.entry(t).at != 0 && !visit(t, &head) {
						cancel()
						return errEnough
					}
				}
			}
		}
		return nil
	})
}
