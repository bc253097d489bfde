package replica

import (
	"bytes"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

func (r *Replica) split(q *Request, key []byte) (answered bool) {
	if bytes.Equal(key, r.desc.Span.GetStart()) {
		return q.reply(&pb.Response{})
	}
	if r.lead.changing || r.desc.Swap != nil {
		return q.wait("a split or a change of members")
	}
	if r.env.Dividing(r.desc.Id) {
		return q.fail(mvcc.Dividing(r.desc.Id))
	}
	half := func(id uint64, span *pb.Span) *pb.Range {
		return &pb.Range{Id: id, Span: span, Generation: r.desc.Generation + 1, Members: r.desc.Members}
	}
	c := &pb.Command{
		Stamp: r.env.Clock.Stamp(), LeftShare: q.LeftShare,
		Range: half(r.desc.Id, &pb.Span{Start: r.desc.Span.GetStart(), End: key}),
		Right: half(q.RightID, &pb.Span{Start: key, End: r.desc.Span.GetEnd()}),
	}
	c.Right.Members = r.bornNow()
	r.lead.changing, r.lead.splitting = true, c.Right.Span
	r.log(c, q, &pb.Response{})
	return true
}

// applySplit moves no versions: both halves read the same engine. It divides the records.
func (r *Replica) applySplit(c *pb.Command) {
	r.env.Host.AwaitCommits() // the records of span deletes are read from the engine
	r.env.FinishDivision(r.desc.Id)
	// Whatever the right half logs follows this, so a restart knows to apply the split again: see MayOweAHalf.
	r.group.Log().SaveCommit()
	b, whole := r.env.Batch, r.applied
	right := newState(c.Right.CloneVT())
	right.setRange(b, right.desc)
	r.setRange(b, c.Range.CloneVT())

	a := whole.CloneVT()
	a.Index, a.Term = right.applied.Index, right.applied.Term
	right.applied = a
	a.Bytes = uint64(float64(whole.Bytes) * (1 - float64(c.LeftShare)))
	whole.Bytes -= min(whole.Bytes, a.Bytes)
	right.saveApplied(b)
	r.divide(&right)

	r.maintenance, r.load = maintenance{epoch: r.maintenance.epoch + 1}, load{}
	r.group.SetRange(r.desc)
	r.changed()

	// The half can have come and gone by a snapshot of its own, while one from before the split was on its way.
	if by := r.env.Host.Tombstone(right.desc.Id); by != nil {
		r.env.FinishDivision(right.desc.Id)
		WriteTombstone(b, right.desc, by)
		return
	}
	// If the split is being replayed, the log gives the child its vote and entries back.
	child, err := start(r.env, right, nil)
	if err != nil {
		r.env.Host.Fatal(err)
		return
	}
	r.env.Host.Born(child)
	if r.group.Leading() {
		child.group.Stand()
	} else {
		child.group.Defer()
	}
}

// divide gives each half its part of the locks, markers, freezes and decisions.
func (r *Replica) divide(right *state) {
	b, halves := r.env.Batch, []*state{&r.state, right}
	for _, l := range slices.Clone(r.locks) {
		r.dropLock(b, l)
		for _, half := range halves {
			part := &pb.Lock{
				Id: l.Id, Stamp: l.Stamp, Deadline: l.Deadline, Age: l.Age, Anchor: l.Anchor, Fence: l.Fence, Failed: l.Failed,
				Shared: keys.Clip(l.Shared, half.desc.Span), ThenError: l.ThenError, OtherwiseError: l.OtherwiseError,
			}
			if l.Txn != nil {
				part.Txn = keys.ClipTxn(l.Txn, half.desc.Span)
			}
			for _, t := range l.Members {
				part.Members = append(part.Members, keys.ClipTxn(t, half.desc.Span))
			}
			if part.Spans = keys.Clip(l.Spans, half.desc.Span); len(part.Spans) > 0 {
				half.addLock(b, part)
			}
		}
	}
	right.setPinned(b, r.thresholds())
	r.setPinned(b, r.thresholds())
	r.divideRewinds(right)
	r.divideFreezes(halves)
	var moved []*pb.LockID
	for _, d := range r.decisions {
		if keys.Contains(right.desc.Span, d.Anchor) {
			right.addDecision(b, d.Decision)
			moved = append(moved, d.Id)
		}
	}
	r.dropDecisions(b, moved)
}
