package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/replication/lease"
)

// When a follower lacks entries that have left the log, Raft asks for a snapshot and sends it nothing more. The store may
// instead backfill it: send those entries from the backlog, in ordinary appends. The follower acknowledges them as any
// others, and Raft takes over again once its log reaches the leader's.

// awayAfter is two missed heartbeats. Until then a follower counts on its log to have what the voter has missed.
const awayAfter = lease.Interval * 5 / 2

// Away returns for how long the voter that fell silent last has been silent, or 0 if none is.
func (g *Group) Away() (away time.Duration) {
	for _, f := range g.others {
		if silence := g.now() - f.peer.Heard(); f.voter && silence > awayAfter && (away == 0 || silence < away) {
			away = silence
		}
	}
	return away
}

// Acknowledged returns the index up to which every voter has acknowledged what this leader has applied.
func (g *Group) Acknowledged() uint64 {
	index := g.applied
	for _, f := range g.others {
		if f.voter {
			index = min(index, f.match)
		}
	}
	return index
}

// NewBackfill returns an append from this leader to a voter, to be given the committed entries after an index, or nil if it is to get none.
func (g *Group) NewBackfill(to, after uint64) *pb.RangeMessage {
	if f := g.other(to); !g.Leading() || f == nil || !f.voter || g.Cramped(NodeOf(to)) {
		return nil
	}
	return &pb.RangeMessage{Range: g.desc.Id, From: g.id, To: to, Term: g.term, Index: after}
}

// Backfill takes such an append, and reports whether it is from the leader that this replica follows.
//
// The append arrives in a request and not in a packet, so nothing says which incarnation of its sender made it, or how long ago.
// That is safe only because its entries are committed, and so are the same in every incarnation. For the same reason it must
// not renew the replica's support for that leader.
func (g *Group) Backfill(m *pb.RangeMessage) bool {
	if g.raw == nil || !g.resync.admitted || g.state != raft.StateFollower || m.To != g.id || m.From != g.lead || m.Term != g.term {
		return false
	}
	if len(m.Entries) > 0 {
		g.raw.step(&pb.RangeMessage{
			Type: uint32(raftpb.MsgApp), From: m.From, Term: m.Term, LogTerm: m.LogTerm, Index: m.Index,
			Entries: m.Entries, Commit: m.Index + uint64(len(m.Entries)),
		})
		g.owner.Wake()
	}
	return true
}
