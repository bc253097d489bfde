package timekeep

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func sixKeepers() *pb.Epoch { return epochOf(1, 1, 2, 3, 4, 5, 6) }

func (n *network) mustHear(id uint32, at int64) {
	n.t.Helper()
	if got := n.round(id); got.highest < at || n.nodes[id].Clock.Now() < at {
		n.t.Fatalf("node %d heard %d and its clock is %d, though %d is quorum-acked", id, got.highest, n.nodes[id].Clock.Now(), at)
	}
}

func (n *network) mustFail(o *outcome, words string) {
	n.t.Helper()
	if n.finish(o); !pb.Is(o.err, pb.Code_UNAVAILABLE) || !strings.Contains(o.err.Error(), words) {
		n.t.Fatalf("got %v, want a refusal with %q", o.err, words)
	}
}

func TestRoundHearsWhatAnotherQuorumAcked(t *testing.T) {
	for _, size := range []uint32{8, 100} {
		n := newNetwork(t, size, sixKeepers())
		n.silence(1, 2)
		at := n.awaitAck(size)
		n.silence(5, 6)
		n.start(3, 2, nil) // with an old disk
		n.mustHear(size-1, at)
	}
}

func TestWriteDoesNotJoinARoundThatHasLeft(t *testing.T) {
	for _, size := range []uint32{8, 100} {
		n := newNetwork(t, size, sixKeepers())
		n.hold = func(l letter) bool { return l.Kind == pb.RoundMessage_ANSWER }
		early := n.begin(size-1, waiter{})
		n.sleep(time.Millisecond)
		n.silence()
		at := n.awaitAck(size)
		answers := n.held
		n.hold = func(l letter) bool { return l.Kind == pb.RoundMessage_OFFER }
		late := n.begin(size-1, waiter{})
		n.sleep(time.Millisecond)
		n.queue = append(n.queue, answers...)
		n.mustEnd(early)
		n.silence()
		if n.mustEnd(late).highest < at {
			t.Fatalf("the round heard %d after %d was quorum-acked", late.highest, at)
		}
	}
}

func TestQuietRoundCoversAllThatItHears(t *testing.T) {
	n := newNetwork(t, 8, sixKeepers())
	n.round(7)
	n.sleep(time.Second)
	n.nodes[8].Clock.Tick()
	if got := n.round(8); !n.nodes[8].QuorumAcked(got.highest) {
		t.Fatalf("%d needs a second round", got.highest)
	}
}

func TestThreeOfSixAreNoQuorum(t *testing.T) {
	n := newNetwork(t, 8, sixKeepers())
	n.hold = func(l letter) bool {
		if l.Kind == pb.RoundMessage_ANSWER {
			n.deliver(l) // a second time
		}
		return l.to <= 3
	}
	n.mustFail(n.begin(8, waiter{}), "takes 4 of the 6 timekeepers, and it has no answer from nodes 1, 2 and 3")
	if _, err := n.nodes[8].Want(); err == nil {
		t.Fatal("later writes are still queued")
	}
	n.silence(1, 2)
	n.sleep(2 * longestRetry)
	n.round(8)
}

func TestOddNumberNeedsASpareBesideARestartedKeeper(t *testing.T) {
	n := newNetwork(t, 7, epochOf(1, 1, 2, 3, 4, 5))
	n.silence(4, 5)
	at := n.awaitAck(7)
	n.start(3, 2, nil).rejoined = true
	n.silence(1, 2)
	n.mustFail(n.begin(6, waiter{}), "takes 4 of the 5")
	n.silence(1)
	n.sleep(2 * longestRetry)
	n.mustHear(6, at)
}

func TestSmallClusterCountsAKeeperThatHasRejoined(t *testing.T) {
	e := epochOf(1, 1, 2, 3)
	e.Small = true
	n := newNetwork(t, 3, e)
	n.silence(3)
	n.start(2, 2, e)
	n.mustFail(n.begin(1, waiter{}), "node 3")
	n.nodes[2].rejoined = true
	n.sleep(2 * longestRetry)
	n.round(1)
	n.nodes[2].incarnation++ // it notices a revert
	n.mustFail(n.begin(1, waiter{}), "node 3")
}

func TestKeeperRefuses(t *testing.T) {
	for want, spoil := range map[pb.RoundMessage_Refusal]func(keeper *node, offer *pb.RoundMessage){
		pb.RoundMessage_NONE:              func(*node, *pb.RoundMessage) {},
		pb.RoundMessage_OTHER_INCARNATION: func(k *node, _ *pb.RoundMessage) { k.incarnation++ },
		pb.RoundMessage_SEALED:            func(k *node, _ *pb.RoundMessage) { k.Learn(&pb.Epoch{Number: 2}) },
		pb.RoundMessage_OVER_CLOCK_BOUND:  func(k *node, m *pb.RoundMessage) { k.clockBound = m.Clock - 1 },
		pb.RoundMessage_WRONG_DATE:        func(_ *node, m *pb.RoundMessage) { m.Clock += 1_100_000 },
	} {
		k := newNetwork(t, 6, sixKeepers()).nodes[1]
		offer := &pb.RoundMessage{Version: version(k.epoch), Incarnation: 1, Dated: true, Clock: k.Clock.Now()}
		spoil(k, offer)
		if got := k.keeper.answer(offer).Refusal; got != want {
			t.Errorf("got %v, want %v", got, want)
		}
	}
}

// Three old keepers have not heard of the new epoch, and one of its own is among them.
func TestNodeThatMissedAnEpochFindsItsFloor(t *testing.T) {
	for _, size := range []uint32{12, 100} {
		n := newNetwork(t, size, sixKeepers())
		next := epochOf(2, 3, 7, 8, 9, 10, 11)
		next.Floor = 0
		for _, id := range []uint32{4, 5, 6} {
			n.nodes[id].Learn(next)
		}
		n.hold = func(l letter) bool { return l.Kind == pb.RoundMessage_NEWS }
		waiting := n.begin(size, waiter{})
		n.sleep(time.Millisecond)
		n.silence()
		if n.sleep(100 * time.Millisecond); waiting.ended {
			t.Fatal("a round has ended between the epochs")
		}
		next = next.CloneVT()
		next.Floor = began.Add(time.Hour).UnixMicro()
		n.nodes[7].Learn(next)
		if n.mustEnd(waiting); waiting.highest < next.Floor || waiting.epoch.Number != 2 {
			t.Fatalf("heard %d in epoch %d", waiting.highest, waiting.epoch.Number)
		}
	}
}

// keepAsking has every node that is up begin a round each millisecond, and returns the longest that any took.
func (n *network) keepAsking(length time.Duration, down ...uint32) (longest time.Duration) {
	var all []*outcome
	for end := n.now + length; n.now < end; n.sleep(time.Millisecond) {
		for _, m := range n.members {
			if !slices.Contains(down, m.Id) {
				all = append(all, n.begin(m.Id, waiter{}))
			}
		}
	}
	for _, o := range all {
		longest = max(longest, n.mustEnd(o).took)
	}
	return longest
}

func TestDeathsStallRoundsBriefly(t *testing.T) {
	n := newNetwork(t, 100, sixKeepers())
	usual := n.keepAsking(20 * time.Millisecond)
	relays := RelaysOf(100, n.members, sixKeepers())
	for _, test := range []struct {
		name  string
		dead  []uint32
		limit time.Duration
	}{{"two keepers", []uint32{1, 2}, usual}, {"a relay", relays[:1], 20 * time.Millisecond}, {"two relays of a group", relays[:2], 60 * time.Millisecond}} {
		n.silence(test.dead...)
		if first := n.keepAsking(100*time.Millisecond, test.dead...); first > test.limit {
			t.Errorf("as %s die, a round takes %v", test.name, first)
		}
		if later := n.keepAsking(2*probeEvery, test.dead...); later > usual+hop {
			t.Errorf("with %s dead, a round takes %v and not %v", test.name, later, usual)
		}
		n.silence()
		if n.keepAsking(2 * probeEvery); n.nodes[100].asker.current != 0 {
			t.Errorf("the node has not gone back to its first relay after %s died", test.name)
		}
	}
}

func TestNeighbourRelaysForANodeThatReachesNoOther(t *testing.T) {
	for _, size := range []uint32{8, 100} {
		n := newNetwork(t, size, sixKeepers())
		n.nodes[size].neighbour = size - 1
		n.hold = func(l letter) bool { return max(l.from, l.to) == size && min(l.from, l.to) != size-1 }
		n.round(size)
		if took := n.round(size).took; took > time.Millisecond {
			t.Errorf("the second round took %v", took)
		}
	}
}

func TestWorkOfTheBusiestNodeIsBounded(t *testing.T) {
	for _, size := range []uint32{uint32(directUpTo), 300, 1000} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			n := newNetwork(t, size, sixKeepers())
			const length = 50 * time.Millisecond
			n.keepAsking(length)
			if most := int(length / keeperShare * 5 / 4); n.received[1] > most {
				t.Errorf("a keeper has had %d offers; the limit is %d", n.received[1], most)
			}
			groups := map[uint32]int{}
			for _, m := range n.members {
				relay := RelaysOf(m.Id, n.members, sixKeepers())[0]
				if groups[relay]++; n.members[relay-1].Zone != m.Zone || groups[relay] > 2*relayCount(int(size)) {
					t.Fatalf("node %d is asker %d of node %d", m.Id, groups[relay], relay)
				}
			}
		})
	}
}

func TestCloseEndsEveryWait(t *testing.T) {
	n := newNetwork(t, 8, nil)
	before := n.begin(8, waiter{awaitAck: 1})
	n.nodes[8].Close()
	n.mustFail(before, "stopping")
	n.mustFail(n.begin(8, waiter{}), "stopping")
}

// busy has every node want a round about every 2 ms. It returns the offers a second that a keeper gets meanwhile, and the longest wait.
func (n *network) busy(lasts time.Duration) (offers float64, longest time.Duration) {
	clear(n.offers)
	var all []*outcome
	for end := n.now + lasts; n.now < end; n.sleep(hop) {
		for range len(n.members) / 20 {
			all = append(all, n.begin(uint32(1+len(all)*7%len(n.members)), waiter{}))
		}
	}
	offers = float64(n.offers[1]) / lasts.Seconds()
	for _, o := range all {
		longest = max(longest, n.mustEnd(o).took)
	}
	return offers, longest
}

func TestKeepersGetFewerOffersWhileRoundsAreSlow(t *testing.T) {
	for latency, most := range map[time.Duration]float64{0: 13000, 5 * time.Millisecond: 5000} {
		n := newNetwork(t, 81, sixKeepers())
		n.latency = latency
		check := func(after string) {
			n.busy(2 * probeEvery)
			if offers, longest := n.busy(probeEvery); offers > most || offers < most/2 || longest > 6*latency+2*time.Millisecond {
				t.Errorf("with hops of %v, after %s, a keeper gets %.0f offers a second, and a round takes up to %v", latency, after, offers, longest)
			}
		}
		// Both make rounds late, so that nodes turn to other relays, or to themselves. Each must find its way back.
		check("the start")
		n.silence(1, 2, 3)
		for _, m := range n.members {
			n.begin(m.Id, waiter{})
		}
		n.sleep(stallAfter * 3 / 4)
		n.silence()
		check("the keepers' silence")
	}
}

func TestRoundsAreSteadyOnlySoonAfterOne(t *testing.T) {
	n := newNetwork(t, 8, sixKeepers())
	steadyAfter := func(pause time.Duration) bool {
		n.round(8)
		n.sleep(pause)
		n.nodes[8].asker.Clock.Tick()
		return n.nodes[8].Steady()
	}
	if first, soon, late := n.nodes[8].Steady(), steadyAfter(10*time.Millisecond), steadyAfter(30*time.Millisecond); first || !soon || late {
		t.Fatalf("steady before any round: %v, soon after one: %v, and long after: %v", first, soon, late)
	}
}

func TestRevertedNodeTakesNoResultOfItsForgottenRound(t *testing.T) {
	n := newNetwork(t, 8, sixKeepers())
	n.hold = func(l letter) bool { return l.Kind == pb.RoundMessage_ANSWER }
	draws := n.draws
	n.begin(8, waiter{})
	n.sleep(time.Millisecond)
	n.start(8, 1, sixKeepers())
	n.draws, n.queue = draws, n.held
	n.hold = func(l letter) bool { return l.Kind == pb.RoundMessage_OFFER }
	again := n.begin(8, waiter{})
	n.nodes[8].Flush()
	if n.sleep(time.Millisecond); again.ended {
		t.Fatal("the answers to the earlier round have ended the later one")
	}
}

func TestRelayOfAVeryLargeClusterIsSentFewAsksThatItDrops(t *testing.T) {
	n := newNetwork(t, 1000, sixKeepers())
	sent := map[pb.RoundMessage_Kind]int{}
	n.hold = func(l letter) bool {
		sent[l.Kind]++
		return false
	}
	for range 100 {
		for _, m := range n.members {
			n.begin(m.Id, waiter{})
		}
		n.sleep(3 * hop)
	}
	if asks, results := sent[pb.RoundMessage_ASK], sent[pb.RoundMessage_RESULT]; results == 0 || asks > 3*results {
		t.Errorf("%d asks had %d results", asks, results)
	}
}
