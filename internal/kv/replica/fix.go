package replica

import (
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// A fix takes a rewind's three steps. But its pieces are versions, which go to the engine's staged region and not into memory, and
// its fence becomes no marker: it only gives them their timestamp. They outlast an attempt, and go when they have been settled,
// or are dropped, or expire.

// fixSet is the fixes that have staged versions in a range. Readers share it, so each change makes a new slice and a new record.
type fixSet []*pb.StagedFix

func (s *fixSet) find(job, plan uint64) *pb.StagedFix {
	if i := slices.IndexFunc(*s, func(f *pb.StagedFix) bool { return f.Job == job && f.Plan == plan }); i >= 0 {
		return (*s)[i]
	}
	return nil
}

func (s *fixSet) committed() (n int) {
	for _, f := range *s {
		n += int(min(f.At, 1))
	}
	return n
}

// forget removes a fix's record, and leaves its versions.
func (s *fixSet) forget(w recordWriter, f *pb.StagedFix) {
	*s = slices.DeleteFunc(slices.Clone(*s), func(other *pb.StagedFix) bool { return other.Job == f.Job && other.Plan == f.Plan })
	w.delete(keyOf(fixKey, f.Job, f.Plan))
}

func (s *fixSet) set(w recordWriter, f *pb.StagedFix) {
	s.forget(w, f)
	*s = append(*s, f)
	w.set(keyOf(fixKey, f.Job, f.Plan), f)
}

func (s *fixSet) drop(w recordWriter, f *pb.StagedFix) {
	s.forget(w, f)
	w.batch.Unstage(f, *s)
}

func (s *fixSet) load(value []byte) error {
	f := new(pb.StagedFix)
	*s = append(*s, f)
	return pb.DecodeStored(f, value)
}

func (s *fixSet) split(right *fixSet, toLeft, toRight recordWriter) {
	for _, f := range *s {
		if s.forget(toLeft, f); keys.Overlap(f.Span, toLeft.desc.Span) {
			s.set(toLeft, mvcc.ClipFix(f, toLeft.desc.Span))
		}
		if keys.Overlap(f.Span, toRight.desc.Span) {
			right.set(toRight, mvcc.ClipFix(f, toRight.desc.Span))
		}
	}
}

// fixing is a replica's part in fixes.
type fixing struct{ *Replica }

// stagePiece logs a piece of a fix.
func (r fixing) stagePiece(q *Request, s *pb.Stage) (answered bool) {
	switch p := s.Fix; {
	case p.Drop && !slices.ContainsFunc(r.fixes, func(f *pb.StagedFix) bool { return f.Job == s.Job && f.At == 0 }):
		return q.reply(&pb.Response{})
	case p.Drop:
	case r.fixes.find(s.Job, p.Plan) == nil && r.fixes.committed() >= maxStacked:
		return q.fail(pb.Errorf(pb.Code_OVERLOADED, "range %d is still settling %d earlier fixes", r.desc.Id, maxStacked))
	default:
		if err := r.checkRoom([][]*pb.Write{{{Kind: pb.Write_PUT}}}); err != nil {
			return q.fail(err)
		} else if p.Bounds != nil && !mvcc.StagesWithin(p.Versions, p.Bounds.Spans) {
			return q.fail(pb.Errorf(pb.Code_INVALID, "range %d refused the fix's plan, which would write a key that is left or is outside its spans", r.desc.Id))
		}
	}
	r.log(&pb.Command{Stamp: r.env.Clock.Stamp(), Stage: withoutBounds(s)}, q, &pb.Response{})
	return true
}

// withoutBounds returns a piece as it is logged. The request's other tries may share s.
func withoutBounds(s *pb.Stage) *pb.Stage {
	p := s.Fix
	return &pb.Stage{Job: s.Job, Spans: s.Spans, Expires: s.Expires, Fix: &pb.FixPiece{Plan: p.Plan, Round: p.Round, Versions: p.Versions, Count: p.Count, Fenced: p.Fenced, Drop: p.Drop}}
}

func (r fixing) applyPiece(s *pb.Stage) {
	p := s.Fix
	if p.Drop {
		r.dropFixes(func(f *pb.StagedFix) bool { return f.Job == s.Job && f.Plan <= p.Plan })
		return
	}
	f := &pb.StagedFix{Job: s.Job, Plan: p.Plan, Round: p.Round, Expires: s.Expires, Span: keys.Hull(s.Spans).CloneVT()}
	if old := r.fixes.find(s.Job, p.Plan); old != nil && (old.At != 0 || old.Round > p.Round) { // a late copy
		return
	} else if old != nil {
		f.Span = keys.Hull(keys.Union([]*pb.Span{f.Span}, []*pb.Span{old.Span}))
	}
	r.fixes.set(r.records(), f)
	r.env.Batch.Stage(f, p.Versions, r.erasures.deleted)
}

// dropFixes drops some of those that are neither fenced nor committed.
func (r fixing) dropFixes(chosen func(*pb.StagedFix) bool) {
	for _, f := range r.fixes {
		if f.At == 0 && chosen(f) && !r.lockTable().Contains(func(l *lock) bool { return l.Fence.GetJob() == f.Job && l.Fence.Plan == f.Plan }) {
			r.fixes.drop(r.records(), f)
			r.env.DroppedFix.Store(true)
		}
	}
}

// commitFix gives a fence's versions their timestamp, unless the fix has only read the range.
func (r fixing) commitFix(fence *pb.Fence, at int64) {
	if f := r.fixes.find(fence.Job, fence.Plan).CloneVT(); f != nil {
		f.At = at
		r.fixes.set(r.records(), f)
		r.Changes.noteUnlisted(at)
		r.Changes.skip(at)
	}
}

// settleFixTask stores a committed fix's versions among the others. That soon gives back the room that it takes.
type settleFixTask struct{ fix *pb.StagedFix }

func (settleFixTask) due(r *Replica) bool {
	return r.fixes.committed() > 0 && r.env.Settling != SettleNone
}

func (settleFixTask) begin(r *Replica) taskStep {
	return settleFixTask{r.fixes[slices.IndexFunc(r.fixes, func(f *pb.StagedFix) bool { return f.At != 0 })]}
}

func (t settleFixTask) run(c *MaintenanceStep, budget int) error {
	return c.stride(t.fix.Settled, budget, func(from []byte, budget int) (*mvcc.Edits, []byte, error) {
		return c.reader.SettleFix(t.fix, from, budget)
	})
}

func (t settleFixTask) end(c *MaintenanceStep) {
	r, f := c.r, t.fix.CloneVT()
	c.applyEdits()
	if f.Settled = c.resume; c.resume != nil {
		r.fixes.set(r.records(), f)
	} else {
		r.fixes.drop(r.records(), f)
		r.Maintenance.collectAgain(f.At - 1)
	}
	r.saveApplied(r.env.Batch)
}
