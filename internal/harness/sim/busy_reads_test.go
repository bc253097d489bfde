package sim

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// In each scenario a busy leader goes on hearing the timekeepers, and would give a stale read if their rounds could confirm one.

// busyLeader is a range whose leader is on the beat, and is read at nearly every beat.
type busyLeader struct {
	*fleet
	leader    *machine
	followers []*machine
	writes    uint64
	// resting keeps the steady reads back.
	resting bool
}

const busyKey = "a"

func playBusyLeader(t *testing.T, script func(b *busyLeader)) {
	t.Parallel()
	for seed := range share(*scriptSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { playBusyLeaderOnce(t, seed, script) })
	}
}

func playBusyLeaderOnce(t *testing.T, seed uint64, script func(b *busyLeader)) {
	inSeededFleet(t, seed, 7, 1, 0, func(f *fleet) {
		f.network.Weather.Latency = 100 * time.Microsecond
		f.driver.Sleep(3 * time.Second)
		r := f.replicasOf(busyKey)
		b, stopped, reading := &busyLeader{fleet: f, leader: r[0], followers: r[1:]}, false, sched.NewGroup(f.driver)
		f.onTheBeat()
		b.put(b.leader, "old")
		reading.Go(func() {
			for ; !stopped; f.driver.Sleep(2 * time.Millisecond) {
				if !b.resting {
					reading.Go(func() { b.get(b.leader, "another") })
				}
			}
		})
		f.driver.Sleep(150 * time.Millisecond)
		script(b)
		stopped = true
		reading.Wait()
	})
}

// get returns "" if it is not answered promptly.
func (b *busyLeader) get(m *machine, key string) (value string) {
	answered := b.driver.NewSignal()
	b.admin.Send(m.address, &pb.Request{TimeoutMs: 50, Op: &pb.Request_Get{Get: &pb.Get{Keys: [][]byte{[]byte(key)}}}}, func(r *pb.Response) {
		for _, v := range r.GetGet().GetVersions() {
			value = string(v.Value)
		}
		answered.Notify()
	})
	answered.Wait(context.Background(), 30*time.Millisecond)
	return value
}

func (b *busyLeader) txn(value string) *pb.Txn {
	now := b.driver.Wall().UnixMicro()
	b.writes++
	return &pb.Txn{Client: 1, Sequence: b.writes, Start: now, Sent: now, Then: []*pb.Write{{Key: []byte(busyKey), Value: []byte(value)}}}
}

// put does not wait for the answer.
func (b *busyLeader) put(m *machine, value string) {
	b.admin.Send(m.address, &pb.Request{TimeoutMs: 50, Op: &pb.Request_Txn{Txn: b.txn(value)}}, func(*pb.Response) {})
}

// successorShowsNew keeps trying something on the followers, until one of them leads and answers with the new value.
func (b *busyLeader) successorShowsNew(try func(m *machine, value string)) bool {
	for end := b.world.Now() + 4*time.Second; b.world.Now() < end; b.driver.Sleep(5 * time.Millisecond) {
		for _, m := range b.followers {
			if try(m, "new"); b.get(m, busyKey) == "new" {
				return true
			}
		}
	}
	return false
}

func (b *busyLeader) replaceAndWrite() {
	if !b.successorShowsNew(b.put) {
		b.fail("scenario", "no successor has written")
	}
}

func (b *busyLeader) requireNoOldValue() {
	for range 3 {
		if b.get(b.leader, busyKey) == "old" {
			b.fail("wrong answer", "the old leader answers with the old value")
		}
	}
}

// leaveOnlyRounds loses every other packet to and from the leader.
func (b *busyLeader) leaveOnlyRounds() (mend func()) {
	return b.loseWhile(func(from, to string, message any) bool {
		p, _ := message.(*pb.Packet)
		return p != nil && p.Round == nil && (from == b.leader.address || to == b.leader.address)
	})
}

// pause stops the leader and some others with their clocks. They wake cut off from the rest.
func (b *busyLeader) pause(others ...*machine) (thaw, mend func()) {
	paused := append(slices.DeleteFunc(others, func(m *machine) bool { return m == b.leader || slices.Contains(b.followers, m) }), b.leader)
	mend, b.resting = b.separate(b.others(paused...), b.others(b.except(paused)...)), true
	b.driver.Sleep(3 * time.Millisecond)
	return b.onAll(paused, b.freezeMachine), mend
}

func (b *busyLeader) keepers() []*machine { return b.having(b.epochOn(b.leader).KeeperIDs()) }

// The simulator cannot revert a machine within one lease. But a reverted machine is in just the state of one that was paused for as long,
// and only its followers know whether it wrote meanwhile. So the leader loses the time that a write takes, and hears from no follower.
func TestBrieflyRevertedLeaderAnswersNoRead(t *testing.T) {
	playBusyLeader(t, func(b *busyLeader) {
		const lost = 14 * time.Millisecond
		b.put(b.leader, "new")
		if b.driver.Sleep(lost - 2*time.Millisecond); b.get(b.leader, busyKey) != "new" {
			b.fail("scenario", "no write fits in %v", lost)
		}
		b.driver.Sleep(150 * time.Millisecond)
		defer b.leaveOnlyRounds()()
		if b.during(b.freezeMachine(b.leader), lost); b.get(b.leader, busyKey) != "" {
			b.fail("wrong answer", "the leader answers, though it may have forgotten a write")
		}
	})
}

// The leader's machine runs at half speed, so its lease outlasts the followers' promises.
func TestRoundConfirmsNothingPastTheBound(t *testing.T) {
	playBusyLeader(t, func(b *busyLeader) {
		defer b.leaveOnlyRounds()()
		p, stopped, stutter := b.leader.incarnation.process, false, sched.NewGroup(b.driver)
		stutter.Go(func() {
			for ; !stopped; b.driver.Sleep(3 * time.Millisecond) {
				p.Freeze()
				b.during(p.Resume, 3*time.Millisecond)
			}
		})
		b.replaceAndWrite()
		b.requireNoOldValue()
		stopped = true
		stutter.Wait()
	})
}

func TestEarlierRoundConfirmsNoRead(t *testing.T) {
	playBusyLeader(t, func(b *busyLeader) {
		thaw, mend := b.pause()
		defer mend()
		b.replaceAndWrite()
		thaw()
		b.requireNoOldValue()
	})
}

func TestKeepersOutOfReachConfirmNoRead(t *testing.T) {
	playBusyLeader(t, func(b *busyLeader) {
		defer b.loseWhile(func(_, to string, message any) bool { return to == b.leader.address && roundOf(message) != nil })()
		b.driver.Sleep(2500 * time.Millisecond)
		thaw, mend := b.pause()
		defer mend()
		b.replaceAndWrite()
		thaw()
		b.requireNoOldValue()
	})
}

// The successor is sent its part of a transaction that has had its round elsewhere.
func TestSuccessorWritesNothingUntilTheKeepersHaveItsClock(t *testing.T) {
	playBusyLeader(t, func(b *busyLeader) {
		thaw, mend := b.pause(b.keepers()...)
		defer mend()
		var refusal *pb.Error
		written := b.successorShowsNew(func(m *machine, value string) {
			commit := &pb.Commit{Txn: b.txn(value), Anchor: []byte(busyKey), ThenWrites: true, PreparedSucceeded: true}
			commit.Id, commit.Deadline = &pb.LockID{High: 1, Low: b.writes}, commit.Txn.Sent+time.Second.Microseconds()
			b.admin.Send(m.address, &pb.Request{TimeoutMs: 50, Op: &pb.Request_Commit{Commit: commit}}, func(r *pb.Response) {
				if r.Error.GetCode() != pb.Code_NOT_LEADER {
					refusal = r.Error
				}
			})
		})
		if b.get(b.followers[0], busyKey)+b.get(b.followers[1], busyKey) == "" {
			b.fail("scenario", "no successor serves reads")
		}
		if thaw(); written {
			b.fail("wrong answer", "a paused leader of release 0.6.0 would miss the write")
		} else if !strings.Contains(refusal.GetMessage(), "timekeepers") {
			b.fail("scenario", "the write is refused with %v", refusal)
		}
	})
}

func TestRoundConfirmsNoReadOfAKeyInFlight(t *testing.T) {
	playBusyLeader(t, func(b *busyLeader) {
		keepers := b.keepers()
		defer b.loseWhile(func(_, to string, message any) bool {
			p, _ := message.(*pb.Packet)
			return p != nil && p.Round == nil && to == b.leader.address
		})()
		b.put(b.leader, "new")
		b.driver.Sleep(20 * time.Millisecond)
		thaw, mend := b.pause(keepers...)
		defer mend()
		if !b.successorShowsNew(func(*machine, string) {}) {
			b.fail("scenario", "no successor has applied the write")
		}
		thaw()
		b.requireNoOldValue()
	})
}

// The successor's clock need not pass the bound, and the old leader never hears that it has taken over.
func TestRoundConfirmsNothingAfterAHandover(t *testing.T) {
	playBusyLeader(t, func(b *busyLeader) {
		const timeoutNow = 14 // raftpb.MsgTimeoutNow
		id, resigned := b.routeOf(busyKey).Range.Id, false
		defer b.loseWhile(func(_, to string, message any) bool {
			p, _ := message.(*pb.Packet)
			resigned = resigned || slices.ContainsFunc(p.GetMessages(), func(m *pb.RangeMessage) bool { return m.Range == id && m.Type == timeoutNow })
			return resigned && p != nil && p.Round == nil && to == b.leader.address
		})()
		b.driver.Go(func() { b.drain(b.leader) })
		for end := b.world.Now() + 5*time.Second; !resigned && b.world.Now() < end; {
			b.driver.Sleep(time.Millisecond)
		}
		b.replaceAndWrite()
		b.requireNoOldValue()
	})
}
