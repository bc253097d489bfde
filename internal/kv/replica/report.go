package replica

import (
	"fmt"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Leading reports whether this replica leads and is ready to serve.
func (r *Replica) Leading() bool { return r.lead != nil && r.group.Leading() }

// Bytes returns the estimate of the replica's size.
func (r *Replica) Bytes() uint64 { return r.applied.Bytes }

// Rate returns the requests a second that the replica has been getting.
func (r *Replica) Rate() uint32 { return r.load.rate }

// State describes the range.
func (r *Replica) State() *pb.RangeState {
	closed, _ := r.Closed()
	return &pb.RangeState{
		Route: r.Route(), Bytes: r.applied.Bytes, Load: r.load.rate, Closed: closed,
		Threshold: r.applied.Threshold, Markers: uint32(len(r.markers)), Locks: uint32(len(r.locks)),
	}
}

// Closed returns the timestamp up to which the whole range can be read here without waiting,
// and what keeps it from being later.
func (r *Replica) Closed() (at int64, cause string) {
	safe, _ := r.safeTime()
	at, cause = max(safe, r.closedTime()), "the leader's next heartbeat"
	switch {
	case !r.group.Led():
		cause = "a leader"
	case r.lead != nil:
		cause = "writes to replicate"
	}
	for _, l := range r.locks {
		if l.Stamp < at {
			at, cause = l.Stamp, describe(l.Lock)
		}
	}
	return at, cause
}

// Count adds the replica to its node's totals.
func (r *Replica) Count(s *pb.StoreState) {
	s.Replicas++
	s.Bytes += r.applied.Bytes
	s.Load += r.load.rate
	s.Markers += uint32(len(r.markers))
	s.Locks += uint32(len(r.locks))
	for _, d := range r.decisions {
		if d.Client == 0 {
			s.Decisions++
		}
	}
	if r.applied.Collected < r.applied.Threshold {
		s.CollectionBacklog++
	}
	if r.Leading() {
		s.Leaders++
	} else if !r.group.Led() {
		s.Leaderless++
	}
	if at, cause := r.Closed(); at > 0 && r.env.Clock.Now()-at > s.ClosedLag {
		s.ClosedLag, s.ClosedLagRange, s.ClosedLagCause = r.env.Clock.Now()-at, r.desc.Id, "waiting for "+cause
	}
}

// WhyLeaderless says what a replica that knows no leader is waiting for.
func (r *Replica) WhyLeaderless() string {
	name := fmt.Sprintf("range %d (%s)", r.desc.Id, keys.Format(r.desc.Span))
	if r.desc.Id == pb.MetaRange {
		name = "the meta range"
	}
	if r.stopped {
		return fmt.Sprintf("%s is being replaced on node %d", name, r.env.Node)
	}
	if why := r.whyWaiting(); why != "" {
		return name + " has no leader: " + why
	}
	return name + " has no leader: a majority of its replicas must be up and in touch"
}
