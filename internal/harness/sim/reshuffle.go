package sim

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
	"github.com/ebbkv/ebb/internal/harness/sim/disk"
	"github.com/ebbkv/ebb/internal/replication/consensus"
)

// change is a change of members, caught as its leader first sends it. The beginning of a swap counts as the
// promotion of the member that comes in, and its end as the demotion of the one that goes out.
type change struct {
	kind   raftpb.ConfChangeType
	leader *machine
	member uint64
	desc   *pb.Range // that it makes
	index  uint64
}

// firstKey returns the first key of keySpace in the range, if it has one.
func (ch *change) firstKey() string {
	i, _ := slices.BinarySearch(keySpace, string(ch.desc.Span.GetStart()))
	return keySpace[min(i, len(keySpace)-1)]
}

// newestLearner returns the last learner to have become one: a member that changes goes to the end of the list.
func (ch *change) newestLearner() (id uint64) {
	for _, m := range ch.desc.Members {
		if m.Learner {
			id = consensus.ID(m)
		}
	}
	return id
}

// takesVote reports whether the change removes a member, or makes a learner of one that voted.
func (ch *change) takesVote() bool {
	return ch.kind == raftpb.ConfChangeRemoveNode || ch.kind == raftpb.ConfChangeAddLearnerNode && ch.member>>32 != ch.desc.Generation
}

// leavesTooFew reports whether the change takes a range down to two voters, which could not spare a disk.
func (ch *change) leavesTooFew() bool {
	voters := slices.DeleteFunc(slices.Clone(ch.desc.Members), (*pb.Member).GetLearner)
	return ch.takesVote() && len(voters) < 3
}

// changeIn returns the first change of members in a message that is wanted, or nil.
func (c *cluster) changeIn(from string, message any, wanted func(*change) bool) *change {
	p, _ := message.(*pb.Packet)
	for _, m := range p.GetMessages() {
		for _, e := range m.Entries {
			var payload pb.Commands
			cc := consensus.ChangeIn(raftpb.EntryType(e.Type), e.Data)
			if cc == nil || payload.UnmarshalVT(cc.Context) != nil {
				continue
			}
			ch := &change{leader: c.at(from), desc: payload.Commands[0].Range, index: e.Index}
			if len(cc.Changes) > 0 {
				ch.kind, ch.member = cc.Changes[0].GetType(), cc.Changes[0].GetNodeId()
			} else {
				ch.kind, ch.member = raftpb.ConfChangeAddLearnerNode, ch.newestLearner()
			}
			if m.Commit < e.Index && wanted(ch) {
				return ch
			}
		}
	}
	return nil
}

// A reach says how far a member follows its leader through a change, by which of their messages get through.
type reach func(ch *change, m *pb.RangeMessage) bool

// upTo passes the appends that end at or before an index.
func upTo(index uint64, m *pb.RangeMessage) bool {
	return len(m.Entries) == 0 || m.Entries[len(m.Entries)-1].Index <= index
}

func missesChange(ch *change, m *pb.RangeMessage) bool { return upTo(ch.index-1, m) }
func missesRest(ch *change, m *pb.RangeMessage) bool   { return upTo(ch.index, m) }
func missesCommit(ch *change, m *pb.RangeMessage) bool { return m.Commit < ch.index }
func missesNothing(*change, *pb.RangeMessage) bool     { return true }

func missesRestAndCommit(ch *change, m *pb.RangeMessage) bool {
	return missesRest(ch, m) && missesCommit(ch, m)
}

// acksTogether acknowledges the change only with the entry after it, so that the old members' quorum commits both.
func acksTogether(ch *change, m *pb.RangeMessage) bool {
	return raftpb.MessageType(m.Type) != raftpb.MsgAppResp || m.Index != ch.index
}

// interrupt waits for a change of members that is wanted. From then on, until Divert is reset, packets between
// its leader and a machine are lost if they go beyond the machine's reach, and those to the leader are late by lag.
// It returns nil at the timeout.
func (c *cluster) interrupt(timeout, lag time.Duration, wanted func(*change) bool, reachOf func(*change, *machine) reach) (ch *change) {
	seen, reaches := c.driver.NewSignal(), map[string]reach{}
	c.network.Divert = func(from, to string, message any) (time.Duration, bool) {
		if ch == nil {
			if ch = c.changeIn(from, message, wanted); ch == nil {
				return 0, false
			}
			c.logf("sim", "interrupting %v at index %d: %v", ch.kind, ch.index, ch.desc)
			for _, m := range c.machines {
				reaches[m.address] = reachOf(ch, m)
			}
			seen.Notify()
		}
		p, _ := message.(*pb.Packet)
		switch {
		case p != nil && from == ch.leader.address:
			return 0, ch.beyond(reaches[to], p)
		case p != nil && to == ch.leader.address:
			return lag, ch.beyond(reaches[from], p)
		default:
			return 0, false
		}
	}
	if !seen.Wait(context.Background(), timeout) {
		c.network.Divert = nil
	}
	return ch
}

// beyond reports whether a packet goes beyond a reach, which is nil for a machine that came later.
func (ch *change) beyond(r reach, p *pb.Packet) bool {
	stopped := func(m *pb.RangeMessage) bool { return r != nil && m.Range == ch.desc.Id && !r(ch, m) }
	// The closed set brings news of commits too.
	closes := func(news *pb.ClosedRange) bool {
		return stopped(&pb.RangeMessage{Range: news.Range, Commit: news.Index})
	}
	return slices.ContainsFunc(p.Messages, stopped) || slices.ContainsFunc(p.Closed.GetChanges(), closes)
}

// putAtOnce writes a value so large that its entry does not wait for the one before it to commit.
func (a *actor) putAtOnce(key string) *check.Txn { return a.putBytes(key, 300<<10) }

// reshuffle is a storm in which a node joins or leaves, a change of members reaches each member
// to a different degree, and a disk is then lost or rolled back.
func (c *cluster) reshuffle(length, gap time.Duration) {
	w, beside := c.world, sched.NewGroup(c.driver)
	c.forgot = true // the storm must not take a second disk
	beside.Go(func() { c.storm(length, gap) })
	defer beside.Wait()

	c.driver.Sleep(w.Between(0, time.Second))
	copies := c.copyDisks()
	if leaver := pick(w, c.machines...); c.nodes > 3 && w.OneIn(2) {
		beside.Go(func() { c.decommission(leaver) })
	} else {
		c.start(c.addMachine())
	}
	kind := pick(w, raftpb.ConfChangeAddLearnerNode, raftpb.ConfChangeAddNode, raftpb.ConfChangeAddNode, raftpb.ConfChangeAddNode, raftpb.ConfChangeRemoveNode)
	if c.nodes == 2 && kind == raftpb.ConfChangeRemoveNode {
		kind = raftpb.ConfChangeAddNode
	}
	var victim *machine
	meta := w.OneIn(8)
	// A removal has two steps, and is mostly caught at the first.
	firstStep := kind == raftpb.ConfChangeRemoveNode && !w.OneIn(4)
	wanted := func(ch *change) bool {
		return (ch.kind == kind || firstStep && ch.takesVote()) && (meta || ch.desc.Id != pb.MetaRange)
	}
	ch := c.interrupt(2*length, w.Between(0, 50*time.Millisecond), wanted, func(ch *change, m *machine) reach {
		if victim == nil {
			members := slices.DeleteFunc(slices.Clone(c.machines), func(m *machine) bool { return ch.desc.Member(m.id) == nil })
			victim = pick(w, append(members, ch.leader)...)
		}
		if m == victim { // so that it has something to forget
			return pick[reach](w, missesCommit, acksTogether, acksTogether)
		}
		return pick[reach](w, missesChange, missesRestAndCommit, missesRest, missesRest, missesCommit, missesCommit, missesNothing)
	})
	if ch == nil {
		return
	}
	if w.OneIn(4) {
		copies = c.copyDisks()
	}
	c.writeBehind(ch)
	undo := c.forget(victim, copies[victim], ch.leader)
	c.network.Divert = nil
	c.driver.Sleep(3 * time.Second)
	c.admin.get(0, ch.firstKey())
	undo()
}

func (c *cluster) copyDisks() map[*machine]*disk.Disk {
	copies := map[*machine]*disk.Disk{}
	for _, m := range c.machines {
		copies[m] = m.disk.Synced()
	}
	return copies
}

// writeBehind tries for a moment to write in the range that is changing.
func (c *cluster) writeBehind(ch *change) {
	a := c.newActor()
	a.timeout = c.world.Between(20*time.Millisecond, 500*time.Millisecond)
	a.putAtOnce(ch.firstKey())
}

// forget wipes a machine's disk or puts back an old one, and restarts or silences some of the others.
// Two voters cannot spare a whole disk, so there it only goes back.
func (c *cluster) forget(victim *machine, old *disk.Disk, leader *machine) (undo func()) {
	w := c.world
	switch {
	case c.nodes > 2 && victim.id != 0 && w.OneIn(2):
		c.counts["fault empty disk in a change of members"]++
		c.wipe(victim)()
	case old != nil:
		c.counts["fault old disk in a change of members"]++
		c.replaceDisk(victim, old)()
	}
	var undos []func()
	for _, m := range c.machines {
		switch {
		case m == victim:
		case w.OneIn(4):
			c.powerOff(m)()
		case w.OneIn(4) || m == leader && w.OneIn(2):
			undos = append(undos, pick(w, c.powerOff, c.isolate)(m))
		}
	}
	return together(undos...)
}
