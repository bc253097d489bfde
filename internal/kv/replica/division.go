package replica

import (
	"math"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// A range may have millions of records of span deletes, and the loop cannot wait while a split moves them. So the split takes
// one step, and leaves any more as a division, which each node works through by itself. Both halves serve meanwhile.
// What needs their records waits: rewinds' reads, maintenance, snapshots and the next split. What cannot wait finishes the division first.
// So a range is in one at most, and its span stays as it is until that ends.

// divisionKey is a record of the left half. It has the right half's descriptor.
const divisionKey = "v"

type division struct {
	left, right *pb.Range
	// from is where the next step starts. Starting again after a restart is harmless.
	from []byte
}

func (e *Env) divisionOf(rangeID uint64) *division {
	for _, d := range e.divisions {
		if d.left.Id == rangeID || d.right.Id == rangeID {
			return d
		}
	}
	return nil
}

// Dividing reports whether the records of span deletes are still on their way between a range and its other half.
func (e *Env) Dividing(rangeID uint64) bool { return e.divisionOf(rangeID) != nil }

// Reach returns the descriptor whose span has the replica's records of span deletes, unless those were mislaid.
func (r *Replica) Reach() *pb.Range {
	if d := r.env.divisionOf(r.desc.Id); d != nil {
		return &pb.Range{Id: r.desc.Id, Span: &pb.Span{Start: r.desc.Span.GetStart(), End: d.right.Span.GetEnd()}}
	}
	return r.desc
}

// divisionStep is about how many records one step reads.
func (e *Env) divisionStep() int { return max(e.PageLimits.Work/32, 1) }

func (e *Env) beginDivision(left, right *pb.Range) {
	if from := e.Batch.SplitSpanDeletes(left, right, nil, e.divisionStep()); from != nil {
		e.Batch.SetRecord(left.Id, divisionKey, encode(right))
		e.divisions = append(e.divisions, &division{left, right, from})
	}
}

// Divide takes a step of the oldest division, and reports whether any is left.
func (e *Env) Divide() (more bool) {
	if len(e.divisions) > 0 {
		e.stepDivision(e.divisions[0], e.divisionStep())
	}
	return len(e.divisions) > 0
}

// FinishDivision must come before a range's records of span deletes are divided again, mended or cleared.
func (e *Env) FinishDivision(rangeID uint64) {
	if d := e.divisionOf(rangeID); d != nil {
		e.stepDivision(d, math.MaxInt)
	}
}

func (e *Env) stepDivision(d *division, budget int) {
	e.Host.AwaitCommits()
	if d.from = e.Batch.SplitSpanDeletes(d.left, d.right, d.from, budget); d.from == nil {
		e.Batch.DeleteRecord(d.left.Id, divisionKey)
		e.divisions = slices.DeleteFunc(e.divisions, func(other *division) bool { return other == d })
	}
}
