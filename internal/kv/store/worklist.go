package store

import "github.com/ebbkv/ebb/internal/kv/replica"

// Each work list has one bit of Replica.Marks, which is set while the replica is on that list.
const (
	readyMark       uint16 = 1 << iota // has Raft work for this turn
	awakeMark                          // needs ticks
	changedMark                        // has news for the closed set
	untoldMark                         // may not have noticed a change in the leases
	gatheringMark                      // has commands for the next batch of proposals
	postponedMark                      // has much to apply, and waits for a flush
	maintenanceMark                    // has background work
	urgentMark                         // has a long chain of markers to settle
	unindexedMark                      // has a gap in its index, and no marker to settle first
	touchedMark                        // may have changed since the loop last asked its stripe
	uncountedMark                      // may have changed since the census counted it
	unreportedMark                     // may have changed since it was reported to the meta leader
	troubledMark                       // was in some trouble when it was last counted
)

// worklist is a set of replicas in order of arrival. A turn may visit only a few of tens of thousands, so the rest must cost it nothing.
type worklist struct {
	mark uint16
	// replicas slides along array.
	replicas, array []*replica.Replica
}

func (w *worklist) has(r *replica.Replica) bool { return r != nil && r.Marks&w.mark != 0 }

func (w *worklist) add(r *replica.Replica) {
	if r.Marks&w.mark != 0 {
		return
	}
	if len(w.replicas) == cap(w.replicas) {
		w.makeRoom()
	}
	r.Marks |= w.mark
	w.replicas = append(w.replicas, r)
}

// makeRoom moves the list to the start of an array that is over twice as long.
func (w *worklist) makeRoom() {
	old := w.replicas
	if len(w.array) <= 2*len(old) {
		w.array = make([]*replica.Replica, 3*len(old)+64)
	}
	w.replicas = w.array[:copy(w.array, old)]
	clear(old)
}

// takeFirst takes the first replica off the list.
func (w *worklist) takeFirst() *replica.Replica {
	r := w.replicas[0]
	r.Marks &^= w.mark
	w.replicas[0], w.replicas = nil, w.replicas[1:]
	return r
}

// each takes every replica off the list and visits it. Those for which visit returns true go back on.
func (w *worklist) each(visit func(*replica.Replica) bool) {
	w.eachWhile(func() bool { return true }, visit)
}

// eachWhile is each, but stops when more returns false. Those that it did not reach are then first on the list.
func (w *worklist) eachWhile(more func() bool, visit func(*replica.Replica) bool) {
	for left := len(w.replicas); left > 0 && len(w.replicas) > 0 && more(); left-- {
		if r := w.takeFirst(); visit(r) {
			w.add(r)
		}
	}
}

// first drops replicas from the front of the list until it finds one that is wanted. It returns the first such that is free, or nil.
func (w *worklist) first(wanted, free func(*replica.Replica) bool) *replica.Replica {
	for len(w.replicas) > 0 && !wanted(w.replicas[0]) {
		w.takeFirst()
	}
	for _, r := range w.replicas {
		if wanted(r) && free(r) {
			return r
		}
	}
	return nil
}
