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

// Each scenario is a story from test/models/reads, in which a round would confirm a stale read if one part of the rule were missing.

// byRounds is a range whose leader is on the beat, and is read so often that its rounds have no gap.
type byRounds struct {
	*fleet
	leader    *machine
	followers []*machine
	writes    uint64
	// resting keeps the steady reads back.
	resting bool
}

const roundsKey = "a"

func playByRounds(t *testing.T, script func(b *byRounds)) {
	t.Parallel()
	for seed := range share(*scriptSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { playByRoundsOnce(t, seed, script) })
	}
}

func playByRoundsOnce(t *testing.T, seed uint64, script func(b *byRounds)) {
	inSeededFleet(t, seed, 7, 1, 0, func(f *fleet) {
		f.network.Weather.Latency = 100 * time.Microsecond
		f.driver.Sleep(3 * time.Second)
		r := f.replicasOf(roundsKey)
		b, stopped, reading := &byRounds{fleet: f, leader: r[0], followers: r[1:]}, false, sched.NewGroup(f.driver)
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
func (b *byRounds) get(m *machine, key string) (value string) {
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

func (b *byRounds) txn(value string) *pb.Txn {
	now := b.driver.Wall().UnixMicro()
	b.writes++
	return &pb.Txn{Client: 1, Sequence: b.writes, Start: now, Sent: now, Then: []*pb.Write{{Key: []byte(roundsKey), Value: []byte(value)}}}
}

// put does not wait for the answer.
func (b *byRounds) put(m *machine, value string) {
	b.admin.Send(m.address, &pb.Request{TimeoutMs: 50, Op: &pb.Request_Txn{Txn: b.txn(value)}}, func(*pb.Response) {})
}

// successorShowsNew keeps trying something on the followers, until one of them leads and answers with the new value.
func (b *byRounds) successorShowsNew(try func(m *machine, value string)) bool {
	for end := b.world.Now() + 4*time.Second; b.world.Now() < end; b.driver.Sleep(5 * time.Millisecond) {
		for _, m := range b.followers {
			if try(m, "new"); b.get(m, roundsKey) == "new" {
				return true
			}
		}
	}
	return false
}

func (b *byRounds) replaceAndWrite() {
	if !b.successorShowsNew(b.put) {
		b.fail("scenario", "no successor has written")
	}
}

func (b *byRounds) requireNoOldValue() {
	for range 3 {
		if b.get(b.leader, roundsKey) == "old" {
			b.fail("wrong answer", "the old leader answers with the old value")
		}
	}
}

// leaveOnlyRounds loses every other packet to and from the leader.
func (b *byRounds) leaveOnlyRounds() (mend func()) {
	return b.loseWhile(func(from, to string, message any) bool {
		p, _ := message.(*pb.Packet)
		return p != nil && p.Round == nil && (from == b.leader.address || to == b.leader.address)
	})
}

// pause stops the leader and some others with their clocks. They wake cut off from the rest.
func (b *byRounds) pause(others ...*machine) (thaw, mend func()) {
	paused := append(slices.DeleteFunc(others, func(m *machine) bool { return m == b.leader || slices.Contains(b.followers, m) }), b.leader)
	mend, b.resting = b.separate(b.others(paused...), b.others(b.except(paused)...)), true
	b.driver.Sleep(3 * time.Millisecond)
	return b.onAll(paused, b.freezeMachine), mend
}

func (b *byRounds) keepers() []*machine { return b.having(b.epochOn(b.leader).KeeperIDs()) }

func TestRoundConfirmsAReadWithoutTheFollowers(t *testing.T) {
	playByRounds(t, func(b *byRounds) {
		defer b.leaveOnlyRounds()()
		if b.driver.Sleep(100 * time.Millisecond); b.get(b.leader, roundsKey) != "old" {
			b.fail("scenario", "the read is not answered")
		}
	})
}

// The leader's machine runs at half speed, so its lease outlasts the followers' promises.
func TestRoundConfirmsNothingPastTheBound(t *testing.T) {
	playByRounds(t, func(b *byRounds) {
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
	playByRounds(t, func(b *byRounds) {
		thaw, mend := b.pause()
		defer mend()
		b.replaceAndWrite()
		thaw()
		b.requireNoOldValue()
	})
}

func TestKeepersOutOfReachConfirmNoRead(t *testing.T) {
	playByRounds(t, func(b *byRounds) {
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
	playByRounds(t, func(b *byRounds) {
		thaw, mend := b.pause(b.keepers()...)
		defer mend()
		var refusal *pb.Error
		written := b.successorShowsNew(func(m *machine, value string) {
			commit := &pb.Commit{Txn: b.txn(value), Anchor: []byte(roundsKey), ThenWrites: true, PreparedSucceeded: true}
			commit.Id, commit.Deadline = &pb.LockID{High: 1, Low: b.writes}, commit.Txn.Sent+time.Second.Microseconds()
			b.admin.Send(m.address, &pb.Request{TimeoutMs: 50, Op: &pb.Request_Commit{Commit: commit}}, func(r *pb.Response) {
				if r.Error.GetCode() != pb.Code_NOT_LEADER {
					refusal = r.Error
				}
			})
		})
		if b.get(b.followers[0], roundsKey)+b.get(b.followers[1], roundsKey) == "" {
			b.fail("scenario", "no successor serves reads")
		}
		if thaw(); written {
			b.requireNoOldValue()
		} else if !strings.Contains(refusal.GetMessage(), "timekeepers") {
			b.fail("scenario", "the write is refused with %v", refusal)
		}
	})
}

func TestRoundConfirmsNoReadOfAKeyInFlight(t *testing.T) {
	playByRounds(t, func(b *byRounds) {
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
	playByRounds(t, func(b *byRounds) {
		const timeoutNow = 14 // raftpb.MsgTimeoutNow
		id, resigned := b.routeOf(roundsKey).Range.Id, false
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

// A machine that has been reverted by a tenth of a second is in the state of one that was paused for that long. Only a follower knows.
func TestRoundsConfirmNothingBetweenAGapAndAnEcho(t *testing.T) {
	playByRounds(t, func(b *byRounds) {
		mend := b.leaveOnlyRounds()
		b.resting = true
		b.driver.Sleep(3 * time.Millisecond)
		b.during(b.freezeMachine(b.leader), 100*time.Millisecond)
		b.resting = false
		b.requireNoOldValue()
		mend()
		b.driver.Sleep(150 * time.Millisecond)
		defer b.leaveOnlyRounds()()
		if b.get(b.leader, roundsKey) != "old" {
			b.fail("scenario", "an echo has not ended the doubt")
		}
	})
}
