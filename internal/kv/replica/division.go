package replica

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/replication/consensus"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// A range may have millions of records of span deletes, and the loop cannot wait while a split moves them. So the split takes
// one step, and leaves any more as a division, which each node works through by itself. Both halves serve meanwhile.
// What needs their records waits: rewinds' reads, maintenance, snapshots, the next split and a removal. What cannot wait finishes the division first.
// So a range is in one at most, and its span stays as it is until that ends.

// divisionKey is a record of the left half. It has the right half's descriptor.
const divisionKey = "v"

type division struct {
	left, right *pb.Range
	// from is where the next step starts. Starting again after a restart is harmless.
	from []byte
	// stored says that the engine has the split. Until then the right half has not started.
	stored bool
}

// divisions are a node's, oldest first. The two halves of one may be in different stripes.
type divisions struct {
	// count spares nearly every reader the lock.
	count atomic.Int32
	// mu is held throughout a step.
	mu  sync.Mutex
	all []*division
}

func (ds *divisions) add(d *division) {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	ds.all = append(ds.all, d)
	ds.count.Add(1)
}

// of returns the division that a range is in, or nil.
func (ds *divisions) of(rangeID uint64) *division {
	if ds.count.Load() == 0 {
		return nil
	}
	ds.mu.Lock()
	defer ds.mu.Unlock()
	for _, d := range ds.all {
		if d.left.Id == rangeID || d.right.Id == rangeID {
			return d
		}
	}
	return nil
}

// splitStored is called while no stripe runs.
func (ds *divisions) splitStored(rightID uint64) {
	if d := ds.of(rightID); d != nil {
		d.stored = true
	}
}

// Dividing reports whether the records of span deletes are still on their way between a range and its other half.
func (s *Shared) Dividing(rangeID uint64) bool { return s.divisions.of(rangeID) != nil }

// Reach returns the descriptor whose span has the replica's records of span deletes, unless those were mislaid.
func (r *Replica) Reach() *pb.Range {
	if d := r.env.divisions.of(r.desc.Id); d != nil {
		return &pb.Range{Id: r.desc.Id, Span: &pb.Span{Start: r.desc.Span.GetStart(), End: d.right.Span.GetEnd()}}
	}
	return r.desc
}

// divisionStep is about how many records one step reads.
func (e *Env) divisionStep() int { return max(e.PageLimits.Work/32, 1) }

func (e *Env) beginDivision(left, right *pb.Range) {
	if from := e.Batch.SplitSpanDeletes(left, right, nil, e.divisionStep()); from != nil {
		e.Batch.SetRecord(left.Id, divisionKey, encode(right))
		e.divisions.add(&division{left: left, right: right, from: from})
	}
}

// Divide takes a step of the node's oldest division, and reports whether any is left. No stripe may be running.
func (e *Env) Divide() (more bool) {
	if all := e.divisions.all; len(all) > 0 {
		e.stepDivision(all[0], e.divisionStep())
	}
	return len(e.divisions.all) > 0
}

// PutsOff has a follower end its division at its own pace, before it applies the next split or its own removal.
func (o owner) PutsOff(data []byte) bool {
	if !o.env.Dividing(o.desc.Id) {
		return false
	}
	defer o.env.scratch.decoder.Release()
	commands, _ := o.env.scratch.decoder.Decode(data) // Apply reports an error
	o.putOff = slices.ContainsFunc(commands, func(c pb.DecodedCommand) bool {
		return c.Right != nil || c.Range != nil && consensus.Excludes(c.Range, o.group.ID())
	})
	return o.putOff
}

// HearRemoved is Remove for a replica that is told of it. One that is dividing stays, and will be told again.
func (r *Replica) HearRemoved(by *pb.Range) {
	if !r.env.Dividing(r.desc.Id) {
		r.Remove(by)
	}
}

// resumeAfterDivision wakes a replica that has put an entry off, once it need not. It reports whether it still waits.
func (r *Replica) resumeAfterDivision() (waits bool) {
	if r.putOff && !r.env.Dividing(r.desc.Id) {
		r.putOff = false
		r.env.Host.Wake(r)
	}
	return r.putOff
}

// FinishDivision must come before a range's records of span deletes are divided again, mended or cleared.
func (e *Env) FinishDivision(rangeID uint64) {
	if d := e.divisions.of(rangeID); d != nil {
		e.stepDivision(d, math.MaxInt)
	}
}

// stepDivision writes the records of both halves. Once the right half has started, neither's batch will do for that: the other
// half would not see the step when it reads, and what it writes later could be committed earlier. So the step is committed at once.
func (e *Env) stepDivision(d *division, budget int) {
	ds := &e.divisions
	ds.mu.Lock()
	defer ds.mu.Unlock()
	if !slices.Contains(ds.all, d) {
		return // the other half has just finished it
	}
	step := func(b *mvcc.Batch) {
		if d.from = b.SplitSpanDeletes(d.left, d.right, d.from, budget); d.from == nil {
			b.DeleteRecord(d.left.Id, divisionKey)
		}
	}
	if e.Host.AwaitCommits(); d.stored {
		e.Host.CommitApart(step)
	} else {
		step(e.Batch)
	}
	if d.from == nil {
		ds.all = slices.DeleteFunc(ds.all, func(other *division) bool { return other == d })
		ds.count.Add(-1)
	}
}
