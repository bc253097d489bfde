package replica

import (
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/replication/closedts"
)

// safeTime returns the highest timestamp at or below which neither this leader nor any later one
// will stamp. ok is false without a lease.
func (r *Replica) safeTime() (safe int64, ok bool) {
	if r.lead == nil {
		return 0, false
	}
	bound, ok := r.group.Lease()
	if !ok {
		return 0, false
	}
	safe = min(r.env.Clock.Now(), bound)
	if len(r.lead.inflight) > 0 {
		safe = min(safe, r.lead.inflight[0].command.Stamp-1)
	}
	// Every later leader applies that entry before it stamps, whatever the bound.
	return max(safe, r.applied.Stamp), true
}

// closedTime returns the highest timestamp up to which this replica has applied every entry.
// A lock may still commit below it. A leader's safe time counts only as far as echoes have followed it,
// since one that has been reverted lives through moments in which it has already written.
func (r *Replica) closedTime() int64 {
	if safe, leased := r.safeTime(); leased {
		r.published = max(r.published, min(safe, r.group.Witnessed()))
	}
	return max(r.published, r.applied.Stamp, r.tracker.At(r.applied.Index))
}

// Publish tells the range's followers what they need to know with the next heartbeat, and reports
// whether there will be more for the one after.
func (r *Replica) Publish(tell func(node uint32, news *pb.ClosedRange)) (again bool) {
	r.noticeTerm()
	safe, leased := r.safeTime()
	if r.idle != nil {
		// The range must leave the set of every node that it entered, members no longer included.
		gone := &pb.ClosedRange{Range: r.desc.Id, Term: r.idle.Term}
		for _, m := range r.idleWith.Members {
			if m.Node != r.env.Node && (!leased || r.desc.Member(m.Node) == nil) {
				tell(m.Node, gone)
			}
		}
		r.idle, r.idleWith = nil, nil
	}
	if !leased {
		return false
	}
	news := &pb.ClosedRange{Range: r.desc.Id, Index: r.applied.Index, Term: r.applied.Term, At: safe}
	if len(r.lead.inflight) == 0 {
		news.Idle, r.idle, r.idleWith = true, news, r.desc
	}
	for _, m := range r.desc.Members {
		if m.Node != r.env.Node {
			tell(m.Node, news)
		}
	}
	return !news.Idle
}

// Idle returns the entry with which the range is in this node's closed set, or nil.
func (r *Replica) Idle() *pb.ClosedRange { return r.idle }

// HearClosed takes a leader's news of the range. A replica that is stopped for a snapshot needs it
// too: the news is not repeated, and the set's time would go on closing past the writes that it missed.
func (r *Replica) HearClosed(set *closedts.Set, news *pb.ClosedRange) {
	covered := r.tracker.Covered()
	r.tracker.Update(set, news, r.applied.Index)
	r.group.Committed(news.Index, news.Term)
	if covered && !news.Idle { // otherwise it has not been left to sleep
		r.env.Host.Wake(r)
	}
}
