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
	closed, _ := r.Closing.Closed()
	return &pb.RangeState{
		Route: r.Route(), Bytes: r.applied.Bytes, Load: r.load.rate, Closed: closed,
		Threshold: r.applied.Threshold, Markers: uint32(r.Markers()), Locks: uint32(r.locks.len()), Behind: r.group.Behind(),
		LearnerSilent: r.group.LearnerSilent(),
	}
}

// Census is what some replicas add to their node's totals.
type Census struct {
	Bytes                           uint64
	Load, Markers, Locks, Decisions uint32
	// These count replicas. One that is Waiting has yet to be admitted. An abandoned one counts as none of them.
	Uncollected, Leaders, Leaderless, Waiting uint32
}

// Replace takes one census out of the totals, and puts another in.
func (c *Census) Replace(was, is Census) {
	c.Bytes += is.Bytes - was.Bytes
	c.Load += is.Load - was.Load
	c.Markers += is.Markers - was.Markers
	c.Locks += is.Locks - was.Locks
	c.Decisions += is.Decisions - was.Decisions
	c.Uncollected += is.Uncollected - was.Uncollected
	c.Leaders += is.Leaders - was.Leaders
	c.Leaderless += is.Leaderless - was.Leaderless
	c.Waiting += is.Waiting - was.Waiting
}

// Census counts the replica.
func (r *Replica) Census() Census {
	if r.Abandoned() {
		return Census{}
	}
	c := Census{Bytes: r.applied.Bytes, Load: r.load.rate, Markers: uint32(r.Markers()), Locks: uint32(r.locks.len())}
	c.Decisions = uint32(r.decisions.table.Len() - r.decisions.table.Receipts())
	if r.applied.Collected < r.applied.Threshold {
		c.Uncollected++
	}
	if r.Leading() {
		c.Leaders++
	} else if !r.group.Led() {
		c.Leaderless++
	}
	if r.Waits() {
		c.Waiting++
	}
	return c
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
