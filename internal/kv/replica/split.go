package replica

import (
	"bytes"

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
		Stamp: r.env.Clock.Stamp(), LeftShare: q.leftShare,
		Range: half(r.desc.Id, &pb.Span{Start: r.desc.Span.GetStart(), End: key}),
		Right: half(q.rightID, &pb.Span{Start: key, End: r.desc.Span.GetEnd()}),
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
	// Whatever the right half logs follows this, so a restart knows to apply the split again: see MayHaveUnappliedSplit.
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
	r.splitRecords(&r.state, &right)
	r.env.beginDivision(r.desc, right.desc)

	r.load = load{}
	r.Maintenance.restart()
	r.group.SetRange(r.desc)
	r.changed()

	// The half can have come and gone by a snapshot of its own, while one from before the split was on its way.
	if by := r.env.Registry.Tombstone(right.desc.Id); by != nil {
		r.env.FinishDivision(right.desc.Id)
		WriteTombstone(b, right.desc, by)
		return
	}
	leading, index := r.group.Leading(), r.Changes.splitChangeIndex(right.desc)
	r.env.Host.Defer(func() { r.env.startHalf(right, index, leading) })
}

// startHalf starts the right half of a split that e has applied. The half may belong to another stripe, whose batches pass e's.
// So the engine gets the split first. Otherwise the half could read without its data, or have its records overwritten by the split's.
func (e *Env) startHalf(right state, index changes, stand bool) {
	e.Host.Commit()
	e.divisions.splitStored(right.desc.Id)
	// If the split is being replayed, the log gives the child its vote and entries back.
	child, err := start(e.Registry.EnvOf(right.desc.Id), right, index)
	if err != nil {
		e.Host.Fatal(err)
		return
	}
	e.Registry.Born(child)
	if stand {
		child.group.Stand()
	} else {
		child.group.Defer()
	}
}
