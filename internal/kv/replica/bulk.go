package replica

import "github.com/ebbkv/ebb/internal/base/pb"

// Large writes wait for earlier ones to be stored. Even a member that the quorum can do without would have to keep one in
// memory. And this node's next promise is logged behind the large writes of all its ranges, so too many would cost it its leases.

// serveBulk serves a large write, unless it must wait. It claims its bytes before it looks, or every stripe could let one through at once.
func (r *Replica) serveBulk(q *Request, size int64, serve func() (answered bool)) (answered bool) {
	// A commit does not queue behind other writes, since it has locks in other ranges.
	if r.lead.bytes >= bulkInFlight && q.GetCommit() == nil {
		return q.wait("earlier large writes to replicate")
	}
	if others := r.env.bulkClaimed.Add(size) - size; r.storingBulkBeside(others) {
		answered = q.wait("earlier writes to be stored")
	} else {
		answered = serve()
	}
	if !answered {
		r.env.bulkClaimed.Add(-size)
	}
	return answered
}

// storingBulk reports whether large writes must wait.
func (r *Replica) storingBulk() bool { return r.storingBulkBeside(r.env.bulkClaimed.Load()) }

func (r *Replica) storingBulkBeside(claimed int64) bool {
	unstored := r.env.Log.Unsynced() + max(r.env.Stamped, claimed)
	return (r.env.Overloaded || r.group.AnyBehind() || unstored >= 2*bulkInFlight) && r.group.Room() == pb.Room_AMPLE
}

// EndStripes must be called in each turn, once the stripes have ended. What they have stamped is then in the log.
func (s *Shared) EndStripes() {
	if s.bulkClaimed.Load() != 0 {
		s.bulkClaimed.Store(0)
	}
}
