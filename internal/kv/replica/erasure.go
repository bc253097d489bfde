package replica

import (
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Every node has the cluster's list of erasures, and each leader logs whatever of it the range's own record lacks.
// The record puts the deletion at one place in the log. It also brings the erasure to a replica that returns
// with an old disk while the meta range is down. erasure_hide.go keeps the keys out of answers.

// erasureSet is a range's record of its erased keys. Each change makes new slices.
type erasureSet struct {
	hidden, deleted []*pb.Span
	hiddenAt        int64
}

// set keeps the keys that are within the writer's range.
func (s *erasureSet) set(w recordWriter, hidden, deleted []*pb.Span) {
	had := len(s.hidden) > 0
	if s.hidden, s.deleted = keys.Clip(hidden, w.desc.Span), keys.Clip(deleted, w.desc.Span); len(s.hidden) > 0 {
		w.set(erasureKey, &pb.RangeErasures{Hidden: s.hidden, Deleted: s.deleted, HiddenAt: s.hiddenAt})
	} else if had {
		w.delete(erasureKey)
	}
}

func (s *erasureSet) load(value []byte) error {
	e := new(pb.RangeErasures)
	err := pb.DecodeStored(e, value)
	*s = erasureSet{e.Hidden, e.Deleted, e.HiddenAt}
	return err
}

func (s *erasureSet) split(right *erasureSet, toLeft, toRight recordWriter) {
	right.hiddenAt = s.hiddenAt
	right.set(toRight, s.hidden, s.deleted)
	s.set(toLeft, s.hidden, s.deleted)
}

// Eraser keeps a replica's record of erasures up to date, and its erased keys out of answers.
type Eraser struct {
	r *Replica
	// seen is the node's list of erasures when the record was last found to have all of it.
	seen *pb.ErasedKeys
	// leaderApplied is the first index given to HearApplied in this incarnation of the node, or 0.
	leaderApplied uint64
}

// lacking returns the range's keys that are in one of the node's sets, and not in its own.
func (er *Eraser) lacking(wanted, have []*pb.Span) []*pb.Span {
	if len(wanted) == 0 || er.r.desc.Id == pb.MetaRange {
		return nil
	}
	return keys.Subtract(keys.Clip(wanted, er.r.desc.Span), have)
}

// LogErasures has a leader bring the range's record up to the node's list.
func (er *Eraser) LogErasures() {
	all := &er.r.env.Erasures
	if er.seen == all.ErasedKeys {
		return
	}
	c := &pb.RangeErasures{Hidden: er.lacking(all.Hidden, er.r.erasures.hidden), Deleted: er.lacking(all.Doomed, er.r.erasures.deleted)}
	if c.SizeVT() == 0 {
		er.seen = all.ErasedKeys
		return
	}
	if er.r.noticeTerm(); !er.r.mayLog() || slices.ContainsFunc(er.r.lead.inflight, func(p proposal) bool { return p.command.Erasures != nil }) {
		return
	}
	// A lock that was resolved after the deletion would store its values again. No new one can have any.
	mayStore := func(l *pb.Lock) bool {
		stores := func(w *pb.Write) bool { return !keys.DeletesSpan(w) && keys.Has(c.Deleted, w.Key) }
		return slices.ContainsFunc(transactions(l), func(t *pb.Txn) bool {
			return slices.ContainsFunc(t.Then, stores) || slices.ContainsFunc(t.Otherwise, stores)
		})
	}
	if er.r.lockTable().Contains(func(l *lock) bool { return intentOf(l).unlisted || mayStore(l.Lock) }) ||
		slices.ContainsFunc(er.r.lead.inflight, func(p proposal) bool { return mayStore(p.command.Lock) }) {
		c.Deleted = nil
	}
	if c.SizeVT() > 0 {
		er.r.log(&pb.Command{Stamp: er.r.env.Clock.Stamp(), Erasures: c}, nil, nil)
	}
}

func (er *Eraser) applyErasures(logged *pb.RangeErasures) {
	c := logged.CloneVT() // it points into its entry
	if len(c.Hidden) > 0 {
		er.r.erasures.hiddenAt = er.r.applied.Stamp
	}
	deleted := er.lacking(c.Deleted, er.r.erasures.deleted)
	if er.r.erasures.set(er.r.records(), keys.Union(er.r.erasures.hidden, c.Hidden), keys.Union(er.r.erasures.deleted, deleted)); len(deleted) == 0 {
		return
	}
	for _, span := range deleted {
		er.r.env.Batch.Erase(span)
	}
	er.DropStagedValues(deleted)
	if er.r.Changes.DropChangeIndex(); er.r.lead != nil {
		er.r.lead.cacheEpoch = er.r.env.newEpoch()
	}
	er.r.env.Host.Defer(func() { er.r.env.Unscrubbed = keys.Union(er.r.env.Unscrubbed, deleted) })
}

// HasLoggedErasures reports whether the range's record hides all that the node's list does. An abandoned range can log nothing.
func (er *Eraser) HasLoggedErasures() bool {
	return er.r.Abandoned() || len(er.lacking(er.r.env.Erasures.Hidden, er.r.erasures.hidden)) == 0
}

// HoldsValuesOf reports whether the replica's versions or locks, or its index in memory, may have the value of a key in a set.
func (er *Eraser) HoldsValuesOf(set []*pb.Span) bool {
	return len(er.lacking(set, er.r.erasures.deleted)) > 0 || er.r.Changes.TailHasValues(set)
}

// DropStagedValues removes the numbers that rewinds have worked out for some keys, of which the replica must have no versions.
// A split copies whole pieces, so those may be another range's keys. It reports whether there were any.
func (er *Eraser) DropStagedValues(set []*pb.Span) (dropped bool) {
	erased := func(v *pb.Replayed) bool { return keys.Has(set, v.Key) }
	for i, held := range er.r.staged {
		if slices.ContainsFunc(held.Exceptions.GetValues(), erased) {
			piece := held.Whole().CloneVT()
			piece.Exceptions.Values = slices.DeleteFunc(piece.Exceptions.Values, erased)
			er.r.staged = slices.Clone(er.r.staged)
			er.r.staged[i] = er.r.env.Batch.Hold(piece)
			er.r.records().set(keyOfStaged(piece), piece)
			dropped = true
		}
	}
	return dropped
}
