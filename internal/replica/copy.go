package replica

import (
	"slices"

	"github.com/ebbkv/ebb/internal/keys"
	"github.com/ebbkv/ebb/internal/pb"
)

// A committed rewind keeps its spans fenced until its versions have been written, so no reader ever
// looks through a marker: one only records a copy that is owed. Each replica copies from its own
// history, so no value passes through the log.

const copying = "a rewind to copy the old values forward"

// fencedForCopy reports whether a request must wait for versions that this replica has yet to write.
func (r *Replica) fencedForCopy(q *Request) bool {
	if len(r.markers) == 0 || q.GetDecide() != nil || q.GetForget() != nil || q.GetRelease() != nil || q.GetSplit() != nil {
		return false
	}
	at, resolved := max(q.GetGet().GetAt(), q.GetPage().GetAt()), q.GetResolve()
	return slices.ContainsFunc(r.markers, func(m *pb.Marker) bool {
		if resolved != nil { // the job ends when its copy does
			return resolved.Outcome.GetAt() == m.At
		}
		return (at == 0 || at >= m.At) && keys.Meet(m.Spans, q.keys())
	})
}

// awaitCopy sends a request on to the leader, which copies first, or else keeps it.
func (r *Replica) awaitCopy(q *Request) (answered bool) {
	if _, leased := r.safeTime(); !leased {
		return r.withoutLease(q)
	}
	return q.wait(copying)
}

// commitFence logs a rewind's commit, and keeps the request until the copy is done.
func (r *Replica) commitFence(q *Request, res *pb.Resolve) (answered bool) {
	logged := slices.ContainsFunc(r.lead.inflight, func(p proposal) bool {
		return p.command.Resolve != nil && idOf(p.command.Resolve.Id) == idOf(res.Id)
	})
	if !logged {
		r.log(&pb.Command{Stamp: r.env.Clock.Stamp(), Resolve: &pb.Resolve{Id: res.Id, Outcome: res.Outcome}}, nil, nil)
	}
	return q.wait(copying)
}

// Blocking reports whether traffic waits for this replica's copy.
func (r *Replica) Blocking() bool { return !r.stopped && r.lead != nil && len(r.markers) > 0 }
