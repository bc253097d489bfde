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

// Closing is a replica's closed timestamp: what it has heard as a follower, and has told as a leader.
type Closing struct {
	r       *Replica
	tracker closedts.Tracker
	// published is the highest time that this replica has closed as leader.
	published int64
	// idle is the entry with which the range is in this node's closed set, or nil. idleWith names who was told.
	idle     *pb.ClosedRange
	idleWith *pb.Range
}

// closedTime returns the highest timestamp up to which this replica has applied every entry.
// A lock may still commit below it. A leader's safe time counts only as far as echoes have followed it,
// since one that has been reverted lives through moments in which it has already written.
func (cs *Closing) closedTime() int64 {
	if safe, leased := cs.r.safeTime(); leased {
		cs.published = max(cs.published, min(safe, cs.r.group.Witnessed()))
	}
	return max(cs.published, cs.r.applied.Stamp, cs.tracker.At(cs.r.applied.Index))
}

// Publish tells the range's followers what they need to know with the next heartbeat, and reports
// whether there will be more for the one after.
func (cs *Closing) Publish(tell func(node uint32, news *pb.ClosedRange)) (again bool) {
	cs.r.noticeTerm()
	safe, leased := cs.r.safeTime()
	if cs.idle != nil {
		// The range must leave the set of every node that it entered, members no longer included.
		gone := &pb.ClosedRange{Range: cs.r.desc.Id, Term: cs.idle.Term}
		for _, m := range cs.idleWith.Members {
			if m.Node != cs.r.env.Node && (!leased || cs.r.desc.Member(m.Node) == nil) {
				tell(m.Node, gone)
			}
		}
		cs.idle, cs.idleWith = nil, nil
	}
	if !leased {
		return false
	}
	news := &pb.ClosedRange{Range: cs.r.desc.Id, Index: cs.r.applied.Index, Term: cs.r.applied.Term, At: safe}
	if len(cs.r.lead.inflight) == 0 {
		news.Idle, cs.idle, cs.idleWith = true, news, cs.r.desc
	}
	for _, m := range cs.r.desc.Members {
		if m.Node != cs.r.env.Node {
			tell(m.Node, news)
		}
	}
	return !news.Idle
}

// Idle returns the entry with which the range is in this node's closed set, or nil.
func (cs *Closing) Idle() *pb.ClosedRange { return cs.idle }

// HearClosed takes a leader's news of the range. A replica that is stopped for a snapshot needs it
// too: the news is not repeated, and the set's time would go on closing past the writes that it missed.
func (cs *Closing) HearClosed(set *closedts.Set, news *pb.ClosedRange) {
	covered := cs.tracker.Covered()
	cs.tracker.Update(set, news, cs.r.applied.Index)
	cs.r.group.Committed(news.Index, news.Term)
	if covered && !news.Idle { // otherwise it has not been left to sleep
		cs.r.env.Host.Wake(cs.r)
	}
}

// Closed returns the timestamp up to which the whole range can be read here without waiting,
// and what keeps it from being later.
func (cs *Closing) Closed() (at int64, cause string) { return cs.closed(true) }

// Lagging is Closed, but for the locks that Stranded speaks of.
func (cs *Closing) Lagging() (at int64, cause string) { return cs.closed(false) }

func (cs *Closing) closed(withStranded bool) (at int64, cause string) {
	safe, _ := cs.r.safeTime()
	at, cause = max(safe, cs.closedTime()), "the leader's next heartbeat"
	switch {
	case !cs.r.group.Led():
		cause = "a leader"
	case cs.r.lead != nil:
		cause = "writes to replicate"
	}
	for _, l := range cs.r.lockTable().All() {
		if l.Stamp < at && (withStranded || !cs.r.stranded(l)) {
			at, cause = l.Stamp, l.Describe()
		}
	}
	return at, cause
}
