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

// lacking returns the range's keys that are in one of the node's sets, and not in its own.
func (r *Replica) lacking(wanted, have []*pb.Span) []*pb.Span {
	if len(wanted) == 0 || r.desc.Id == pb.MetaRange {
		return nil
	}
	return keys.Subtract(keys.Clip(wanted, r.desc.Span), have)
}

// LogErasures has a leader bring the range's record up to the node's list.
func (r *Replica) LogErasures() {
	all := &r.env.Erasures
	if r.erasuresSeen == all.ErasedKeys {
		return
	}
	c := &pb.RangeErasures{Hidden: r.lacking(all.Hidden, r.erasures.hidden), Deleted: r.lacking(all.Doomed, r.erasures.deleted)}
	if c.SizeVT() == 0 {
		r.erasuresSeen = all.ErasedKeys
		return
	}
	if r.noticeTerm(); !r.mayLog() || slices.ContainsFunc(r.lead.inflight, func(p proposal) bool { return p.command.Erasures != nil }) {
		return
	}
	// A lock that was resolved after the deletion would store its values again. No new one can have any.
	mayStore := func(l *pb.Lock) bool {
		stores := func(w *pb.Write) bool { return !keys.DeletesSpan(w) && keys.Has(c.Deleted, w.Key) }
		return slices.ContainsFunc(transactions(l), func(t *pb.Txn) bool {
			return slices.ContainsFunc(t.Then, stores) || slices.ContainsFunc(t.Otherwise, stores)
		})
	}
	if r.lockTable().Contains(func(l *lock) bool { return intentOf(l).unlisted || mayStore(l.Lock) }) ||
		slices.ContainsFunc(r.lead.inflight, func(p proposal) bool { return mayStore(p.command.Lock) }) {
		c.Deleted = nil
	}
	if c.SizeVT() > 0 {
		r.log(&pb.Command{Stamp: r.env.Clock.Stamp(), Erasures: c}, nil, nil)
	}
}

func (r *Replica) applyErasures(logged *pb.RangeErasures) {
	c := logged.CloneVT() // it points into its entry
	if len(c.Hidden) > 0 {
		r.erasures.hiddenAt = r.applied.Stamp
	}
	deleted := r.lacking(c.Deleted, r.erasures.deleted)
	if r.erasures.set(r.records(), keys.Union(r.erasures.hidden, c.Hidden), keys.Union(r.erasures.deleted, deleted)); len(deleted) == 0 {
		return
	}
	for _, span := range deleted {
		r.env.Batch.Erase(span)
	}
	r.DropStagedValues(deleted)
	if r.DropIndex(); r.lead != nil {
		r.lead.cacheEpoch = r.env.newEpoch()
	}
	r.env.Host.Defer(func() { r.env.Unscrubbed = keys.Union(r.env.Unscrubbed, deleted) })
}

// DropIndex has the index of changes made again from the versions.
func (r *Replica) DropIndex() {
	r.env.Batch.DropIndex(r.desc.Id)
	r.changes, _ = r.openIndex(nil) // only a record can be malformed
	r.changes.sealed, r.maintenance = r.now(), maintenance{epoch: r.maintenance.epoch + 1}
	r.checkMaintenance()
}

// HasLoggedErasures reports whether the range's record hides all that the node's list does. An abandoned range can log nothing.
func (r *Replica) HasLoggedErasures() bool {
	return r.Abandoned() || len(r.lacking(r.env.Erasures.Hidden, r.erasures.hidden)) == 0
}

// HoldsValuesOf reports whether the replica's versions or locks, or its index in memory, may have the value of a key in a set.
func (r *Replica) HoldsValuesOf(set []*pb.Span) bool {
	return len(r.lacking(set, r.erasures.deleted)) > 0 || r.changes.TailHasValues(set)
}

// DropStagedValues removes the numbers that rewinds have worked out for some keys, of which the replica must have no versions.
// A split copies whole pieces, so those may be another range's keys. It reports whether there were any.
func (r *Replica) DropStagedValues(set []*pb.Span) (dropped bool) {
	erased := func(v *pb.Replayed) bool { return keys.Has(set, v.Key) }
	for i, piece := range r.staged {
		if slices.ContainsFunc(piece.Exceptions.GetValues(), erased) {
			piece = piece.CloneVT()
			piece.Exceptions.Values = slices.DeleteFunc(piece.Exceptions.Values, erased)
			r.staged = slices.Clone(r.staged)
			r.staged[i] = piece
			r.records().set(keyOfStaged(piece), piece)
			dropped = true
		}
	}
	return dropped
}
