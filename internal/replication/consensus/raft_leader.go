package consensus

import (
	"errors"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/ebbkv/ebb/internal/base/pb"
)

const (
	// messageBytes is the size at which a message takes no more entries.
	messageBytes = 1 << 20
	// A follower has at most so many appends, or bytes of them, that it has not acknowledged.
	maxAppendsInFlight, maxBytesInFlight = 64, 8 << 20
)

// leadership is what Raft keeps for one term as leader.
type leadership struct {
	// progress has every other member.
	progress []*progress
	// lastChange is at or after the log's last change of members. The next must wait until it has applied.
	lastChange uint64
	// transferee is the member that is being handed over to, or 0.
	transferee uint64
}

type progress struct {
	id uint64
	tracker.Progress
	// latest is the last acknowledgement, for two_disks.go.
	latest acknowledgement
}

func newProgress(id, next uint64) *progress {
	return &progress{id: id, Progress: tracker.Progress{Next: next, Inflights: tracker.NewInflights(maxAppendsInFlight, maxBytesInFlight)}}
}

func (n *raftNode) progressOf(id uint64) *progress {
	for _, p := range n.progress {
		if p.id == id {
			return p
		}
	}
	return nil
}

// takeOffice begins a term as leader with an empty entry. Entries of earlier terms commit only along with one of this.
func (n *raftNode) takeOffice() {
	last := n.last().index
	n.role, n.lead, n.ballots, n.leadership = raft.StateLeader, n.id, nil, leadership{lastChange: last}
	for _, m := range n.desc.Members {
		if ID(m) != n.id {
			n.progress = append(n.progress, newProgress(ID(m), last+1))
		}
	}
	n.appendEntry(raftpb.EntryNormal, nil)
}

// setRange takes a newly applied descriptor.
func (n *raftNode) setRange(desc *pb.Range) {
	if n.desc = desc; n.role != raft.StateLeader {
		return
	}
	n.progress = slices.DeleteFunc(n.progress, func(p *progress) bool { return !n.isMember(p.id) })
	for _, m := range desc.Members {
		if ID(m) != n.id && n.progressOf(ID(m)) == nil {
			added := newProgress(ID(m), n.last().index)
			added.RecentActive = true // it has no replica to answer with, and needs a snapshot
			n.progress = append(n.progress, added)
		}
	}
	if !votesAs(desc, n.transferee) {
		n.transferee = 0
	}
	n.maybeCommit()
	n.feedAll()
}

// propose appends an entry.
func (n *raftNode) propose(kind raftpb.EntryType, data []byte) error {
	switch {
	case n.role != raft.StateLeader:
		return errors.New("the replica does not lead")
	case n.transferee != 0:
		return errors.New("the replica is handing over")
	case kind != raftpb.EntryNormal && n.lastChange > n.applied:
		return errors.New("a change of members may be under way")
	case kind != raftpb.EntryNormal:
		n.lastChange = n.last().index + 1
	}
	n.appendEntry(kind, data)
	return nil
}

func (n *raftNode) appendEntry(kind raftpb.EntryType, data []byte) {
	n.save([]*pb.LogEntry{{Term: n.Term, Index: n.last().index + 1, Type: uint32(kind), Data: data}})
	n.feedAll()
}

func (n *raftNode) feedAll() {
	for _, p := range n.progress {
		n.feed(p, false)
	}
}

// feed sends a follower one append or asks for a snapshot, if flow control allows, and reports whether it did.
//
// An append without entries goes only as a probe, to find out what the follower has. One that only announced a commit
// would double the messages for each entry. The next append or the closed set brings the same news.
func (n *raftNode) feed(p *progress, probe bool) bool {
	last := n.last().index
	if p.IsPaused() || p.Next > last && !probe {
		return false
	}
	previousTerm, err := n.log.Term(p.Next - 1)
	if err != nil {
		return n.askForSnapshot(p)
	}
	full := p.State == tracker.StateReplicate && p.Inflights.Full()
	if full && !probe {
		p.MsgAppFlowPaused = true
		return false
	}
	// One allocation has the message, and the list of its entries unless there are several.
	box := &struct {
		m   pb.RangeMessage
		one [1]*pb.LogEntry
	}{m: pb.RangeMessage{Type: uint32(raftpb.MsgApp), To: p.id, Term: n.Term, LogTerm: previousTerm, Index: p.Next - 1, Commit: n.Commit}}
	m, bytes := &box.m, 0
	if !full {
		if m.Entries, err = n.log.AppendEntries(box.one[:0], p.Next, last+1, messageBytes); err != nil {
			return false // the log has stopped the node
		}
	}
	for _, e := range m.Entries {
		bytes += len(e.Data)
	}
	p.SentEntries(len(m.Entries), uint64(bytes))
	n.send(m)
	return true
}

// askForSnapshot leaves the group a message that says whom to send one to. The store streams it, and the receiver restarts its group on it.
func (n *raftNode) askForSnapshot(p *progress) bool {
	if p.RecentActive {
		p.BecomeSnapshot(n.applied)
		n.send(n.reply(raftpb.MsgSnap, p.id))
	}
	return p.RecentActive
}

// snapshotEnded resumes a follower. If ok it has applied index, which is committed already.
func (n *raftNode) snapshotEnded(to, index uint64, ok bool) {
	p := n.progressOf(to)
	if p == nil {
		return
	}
	if p.State == tracker.StateSnapshot {
		if !ok {
			p.PendingSnapshot = 0
		}
		p.BecomeProbe()
		p.MsgAppFlowPaused = true // until it answers a heartbeat
	}
	if ok {
		// The index at which the snapshot was asked for may have left the log while that waited its turn.
		p.RecentActive = true
		n.matched(p, index)
	}
}

// sendHeartbeats tells each follower of the commit index, as far as it is known to have the log.
func (n *raftNode) sendHeartbeats() {
	for _, p := range n.progress {
		m := n.reply(raftpb.MsgHeartbeat, p.id)
		m.Commit = min(p.Match, n.Commit)
		n.send(m)
	}
}

// hearFollower takes an answer of the present term from a member.
func (n *raftNode) hearFollower(m *pb.RangeMessage) {
	p := n.progressOf(m.From)
	if p == nil {
		return
	}
	switch p.RecentActive = true; {
	case raftpb.MessageType(m.Type) == raftpb.MsgHeartbeatResp:
		// Every append in flight may have been lost, and then only a probe gets an answer.
		if p.MsgAppFlowPaused = false; p.Match < n.last().index || p.State == tracker.StateProbe {
			n.feed(p, true)
		}
	case m.Reject:
		// The follower has nothing of a later term than its hint's up to there, so such entries cannot match either.
		hint := m.RejectHint
		if m.LogTerm > 0 && hint <= n.last().index {
			hint = n.latestUpTo(position{m.LogTerm, hint}).index
		}
		if p.MaybeDecrTo(m.Index, hint) {
			if p.State == tracker.StateReplicate {
				p.BecomeProbe()
			}
			n.feed(p, true)
		}
	default:
		p.latest = acknowledgementIn(m)
		n.matched(p, m.Index)
		n.maybeCommit()
	}
}

// matched notes that a follower has the log up to an index, and sends it what that makes room for.
func (n *raftNode) matched(p *progress, index uint64) {
	if !p.MaybeUpdate(index) && (p.Match != index || p.State != tracker.StateProbe) {
		return
	}
	switch first, _ := n.log.FirstIndex(); {
	case p.State == tracker.StateProbe, p.State == tracker.StateSnapshot && p.Match+1 >= first:
		p.BecomeReplicate()
	case p.State == tracker.StateReplicate:
		p.Inflights.FreeLE(index)
	}
	n.maybeCommit() // first, for the appends to tell of it
	for n.feed(p, false) {
	}
	if p.id == n.transferee && p.Match == n.last().index {
		n.send(n.reply(raftpb.MsgTimeoutNow, p.id))
	}
}

// maybeCommit commits the last entry of this term that a quorum has on disk, as two_disks.go counts them.
func (n *raftNode) maybeCommit() {
	if n.synced.term != n.Term || n.Commit == n.last().index {
		return
	}
	byQuorum := uint64(reached(n.desc, func(node uint32) int64 {
		for _, p := range n.progress {
			if NodeOf(p.id) == node {
				return int64(p.Match)
			}
		}
		return int64(n.synced.index)
	}))
	if index := min(byQuorum, max(n.synced.index, n.syncedByFollowers())); n.holds(position{n.Term, index}) {
		n.commitTo(index)
	}
}

// transferTo has a voter stand as soon as it has the whole log. No entry is taken from then on.
func (n *raftNode) transferTo(id uint64) {
	p := n.progressOf(id)
	if p == nil || !votesAs(n.desc, id) || id == n.transferee {
		return
	}
	if n.transferee = id; p.Match == n.last().index {
		n.send(n.reply(raftpb.MsgTimeoutNow, id))
	} else {
		n.feed(p, true)
	}
}
