package store

import (
	"bytes"
	"iter"
	"slices"
	"sort"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/replica"
)

// index finds replicas by id and by key. No two replicas of users' ranges overlap.
type index struct {
	byID map[uint64]*replica.Replica
	meta *replica.Replica
	// user is in key order. A range's first key never changes.
	user []placed
	// changed is set when user changes. stripes is how many the loop has.
	changed bool
	stripes int
	// tombstones has the descriptor that removed each replica that this node once had.
	tombstones map[uint64]*pb.Range
	// removing has the replicas for which RemoveUnlessLastCopy is under way.
	removing []*replica.Replica
	// emptied has the members that have given their data to a recovery, and await a snapshot.
	emptied map[memberIncarnation]*replica.Replica
	// census totals the replicas' Counted. uncounted and unreported may have changed since they were last counted and reported.
	census                replica.Census
	uncounted, unreported worklist
	// troubled were in some trouble when they were last counted.
	troubled worklist
}

type placed struct {
	start  []byte
	stripe int
	*replica.Replica
}

func newIndex(stripes int) index {
	return index{stripes: stripes, byID: map[uint64]*replica.Replica{}, tombstones: map[uint64]*pb.Range{}, emptied: map[memberIncarnation]*replica.Replica{},
		uncounted: worklist{mark: uncountedMark}, unreported: worklist{mark: unreportedMark}, troubled: worklist{mark: troubledMark}}
}

// after returns the position of the first replica that starts after key.
func (x *index) after(key []byte) int { return placeAfter(x.user, key) }

func placeAfter(all []placed, key []byte) int {
	return sort.Search(len(all), func(i int) bool { return bytes.Compare(all[i].start, key) > 0 })
}

func (x *index) add(r *replica.Replica) {
	desc := r.Range()
	x.byID[desc.Id] = r
	delete(x.tombstones, desc.Id)
	x.touch(r)
	if desc.Id == pb.MetaRange {
		x.meta = r
		return
	}
	x.user = slices.Insert(x.user, x.after(desc.Span.GetStart()), placed{desc.Span.GetStart(), stripeNumber(desc.Id, x.stripes), r})
	x.changed = true
}

func (x *index) remove(r *replica.Replica) {
	delete(x.byID, r.Range().Id)
	x.touch(r)
	if r == x.meta {
		x.meta = nil
	}
	x.user = slices.DeleteFunc(x.user, func(p placed) bool { return p.Replica == r })
	x.changed = true
}

// touch notes that a replica may have changed. Stripes keep lists of their own: see loop.collectTouched.
func (x *index) touch(r *replica.Replica) {
	x.uncounted.add(r)
	x.unreported.add(r)
}

func (x *index) has(r *replica.Replica) bool { return x.byID[r.Range().Id] == r }

// recount brings a replica's part of the census up to date, even if it has been removed.
func (x *index) recount(r *replica.Replica) {
	var is replica.Census
	if x.has(r) {
		is = r.Census()
	}
	x.census.Replace(r.Counted, is)
	r.Counted = is
}

// slice yields up to n replicas from a position in the order of all, and moves the position on, to 0 at the end.
func (x *index) slice(position *int, n int) iter.Seq[*replica.Replica] {
	return func(yield func(*replica.Replica) bool) {
		from := min(*position, len(x.user))
		to := min(from+n, len(x.user))
		if *position = to; to == len(x.user) {
			*position = 0
		}
		if from == 0 && x.meta != nil && !yield(x.meta) {
			return
		}
		for _, p := range x.user[from:to] {
			if !yield(p.Replica) {
				return
			}
		}
	}
}

// find returns the replica that holds a user's key, or nil.
func (x *index) find(key []byte) *replica.Replica {
	if i := x.after(key) - 1; i >= 0 && keys.Below(key, x.user[i].Range().Span.GetEnd()) {
		return x.user[i].Replica
	}
	return nil
}

// intruder returns a replica of another range that holds some of a range's keys, or nil.
func (x *index) intruder(desc *pb.Range) *replica.Replica {
	if desc.Id == pb.MetaRange {
		return nil
	}
	for _, p := range x.user[max(0, x.after(desc.Span.GetStart())-1):] {
		if !keys.Below(p.start, desc.Span.GetEnd()) {
			break
		}
		if p.Range().Id != desc.Id && keys.Overlap(p.Range().Span, desc.Span) {
			return p.Replica
		}
	}
	return nil
}

// startingIn returns the replicas whose first keys are in a range of users' keys.
func (x *index) startingIn(desc *pb.Range) (found []*replica.Replica) {
	for _, p := range x.user[max(0, x.after(desc.Span.GetStart())-1):] {
		if desc.Id == pb.MetaRange || !keys.Below(p.start, desc.Span.GetEnd()) {
			break
		}
		if keys.Contains(desc.Span, p.start) {
			found = append(found, p.Replica)
		}
	}
	return found
}

// all yields every replica in a fixed order. None may be added or removed meanwhile.
func (x *index) all() iter.Seq[*replica.Replica] {
	return x.slice(new(int), len(x.user))
}
