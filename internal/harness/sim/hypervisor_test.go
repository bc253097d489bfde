package sim

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

// leasedQuestions returns one request of each kind that a leader answers without its log.
func leasedQuestions(key string, clock int64) map[string]*pb.Request {
	k, spans := []byte(key), []*pb.Span{keys.Point([]byte(key))}
	txn := func(n uint64, t *pb.Txn) *pb.Request {
		t.Client, t.Sequence, t.Start, t.Sent = 1, n, clock, clock
		return &pb.Request{Op: &pb.Request_Txn{Txn: t}}
	}
	absent := []*pb.Condition{{Key: k, Target: pb.Condition_WRITTEN_AT}}
	return map[string]*pb.Request{
		"get":              {Op: &pb.Request_Get{Get: &pb.Get{Keys: [][]byte{k}}}},
		"page":             {Op: &pb.Request_Page{Page: &pb.Page{Spans: spans, Query: &pb.Page_Rows{Rows: &pb.RowsQuery{}}}}},
		"failed condition": txn(1, &pb.Txn{Conditions: absent, Then: []*pb.Write{{Kind: pb.Write_DELETE, Key: k}}}),
		"read-only txn":    txn(2, &pb.Txn{Reads: spans}),
		"failed add":       txn(3, &pb.Txn{Then: []*pb.Write{{Kind: pb.Write_ADD, Key: k, Amount: 1}}}),
		"probe":            {Op: &pb.Request_Probe{Probe: &pb.Probe{Spans: spans}}},
		"as of now":        {Op: &pb.Request_Instant{Instant: &pb.Instant{Spans: spans}}},
		"hold":             {Op: &pb.Request_Hold{Hold: &pb.Hold{Id: &pb.LockID{High: 1}, Spans: spans}}},
		"resolve":          {Op: &pb.Request_Resolve{Resolve: &pb.Resolve{Id: &pb.LockID{High: 2}, Spans: spans, Outcome: &pb.Outcome{}}}},
		"the future":       {Op: &pb.Request_Get{Get: &pb.Get{Keys: [][]byte{k}, At: clock + 1_500_000}}},
	}
}

// The old leader wakes up cut off, so nothing but its own clock could tell it that it has been replaced.
func TestFrozenLeaderAnswersNothingFromItsLease(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		c.succeed(time.Second, "a write that is no number", func() *check.Call { return &c.admin.putBytes("a", 1).Call })
		leader := c.replicasOf("a")[0]
		questions := leasedQuestions("a", c.witness.clock)
		thaw, mend := c.freezeMachine(leader), c.isolate(leader)
		c.driver.Sleep(2 * time.Second)
		c.write("a")
		thaw()
		pings, asking := 0, sched.NewGroup(c.driver)
		c.ambush = func(from, _ string, message any) {
			if p, _ := message.(*pb.Packet); from == leader.address && p.GetPing() {
				pings++
			}
		}
		for _, name := range slices.Sorted(maps.Keys(questions)) {
			asking.Go(func() {
				resp := c.newActor().ask(leader, questions[name])
				if code := resp.Error.GetCode(); code != pb.Code_NOT_LEADER && code != pb.Code_UNAVAILABLE {
					c.fail("wrong answer", "the old leader answered %s with %v", name, resp)
				}
			})
		}
		if asking.Wait(); pings == 0 {
			c.fail("scenario", "the old leader did not believe in its lease")
		}
		mend()
	})
}

// wakeAmong freezes the leader for just long enough to be replaced, and reads from it as it wakes.
// From the freeze on, divert decides what becomes of the packets that are sent to it.
func (c *cluster) wakeAmong(divert func(p *pb.Packet, awake bool) (delay time.Duration, lose bool)) {
	c.write("a")
	leader, awake := c.replicasOf("a")[0], false
	c.network.Divert = func(_, to string, message any) (time.Duration, bool) {
		if p, ok := message.(*pb.Packet); ok && to == leader.address {
			return divert(p, awake)
		}
		return 0, false
	}
	thaw := c.freezeMachine(leader)
	c.driver.Sleep(700 * time.Millisecond)
	c.write("a")
	awake = true
	thaw()
	c.admin.probe(leader, "a", 0)
	c.network.Divert = nil
}

// Heartbeats that were sent before the election arrive just after the read.
func TestPacketThatPredatesTheReadConfirmsNothing(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		held := 0
		c.wakeAmong(func(p *pb.Packet, awake bool) (time.Duration, bool) {
			if awake || p.Epoch == 0 {
				return 0, true
			}
			held++
			return c.world.Between(800*time.Millisecond, time.Second), false
		})
		if held == 0 {
			c.fail("scenario", "no packet was held up")
		}
	})
}

// The followers echo the ping, but the old leader hears nothing of the new term.
func TestEchoFromAFollowerThatHasVotedConfirmsNothing(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		echoes := 0
		c.wakeAmong(func(p *pb.Packet, awake bool) (time.Duration, bool) {
			lose := !awake || len(p.Messages) > 0
			if !lose {
				echoes++
			}
			return 0, lose
		})
		if echoes == 0 {
			c.fail("scenario", "no follower echoed")
		}
	})
}

func TestLoneReadTakesOneMoreRoundTrip(t *testing.T) {
	s := calm(3)
	play(t, s, func(c *cluster) {
		c.write("a")
		r := c.replicasOf("a")
		// A message takes up to twice the latency, and a busy node may wait 2 ms for its next batch.
		limit := 8*s.weather.Latency + 3*time.Millisecond
		read := func(limit time.Duration) {
			c.driver.Sleep(c.world.Between(0, 20*time.Millisecond))
			call := &c.admin.probe(r[0], "a", 0).Call
			if c.require("a read", call, check.OK); call.Returned-call.Invoked > limit {
				c.fail("scenario", "%v took over %v", call, limit)
			}
		}
		for range 50 {
			read(limit)
		}
		// The lease outlasts a silent follower by half a second, and reads must not wait for that.
		for _, follower := range r[1:] {
			resume := c.pause(follower)
			for range 10 {
				read(3 * limit)
			}
			resume()
			c.driver.Sleep(2 * time.Second)
		}
	})
}

// forgetAWrite has the leader and one follower commit a write, while the other is cut off. The leader then
// stops, and the follower goes back to before the write. That and the other must not elect a leader.
//
// A simulated revert goes back to an earlier incarnation, which the neighbours refuse in any case. A real one stays
// within one incarnation, and has only its sign to give it away. So the follower must have gone by that sign.
func forgetAWrite(c *cluster, sign string, revert func(reverted, other *machine, s snapshot)) {
	c.write("a")
	r := c.replicasOf("a")
	s := c.takeSnapshot(r[2])
	c.driver.Sleep(4 * time.Second)
	mend := c.isolate(r[1])
	c.write("a")
	defer c.pause(r[0])()
	revert(r[2], r[1], s)
	mend()
	c.driver.Sleep(3 * time.Second)
	if c.admin.get(0, "a"); len(c.waiting(r[2]).GetUnreachable()) == 0 {
		c.fail("wrong answer", "the reverted node waits for nobody")
	}
	if !strings.Contains(s.incarnation.revertNoticed, sign) {
		c.fail("wrong answer", "the reverted node missed the sign %q, and logged %q", sign, s.incarnation.revertNoticed)
	}
}

func TestRevertedFollowerSeesThatItHasLostTime(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		forgetAWrite(c, "the monotonic clock has lost", func(reverted, _ *machine, s snapshot) { c.revert(reverted, s, false) })
	})
}

// The other's clock has lost as much time as the snapshot's has, so only the hypervisor knows.
func TestRevertedFollowerHeedsANewGeneration(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		forgetAWrite(c, "a new generation", func(reverted, other *machine, s snapshot) {
			lost := c.world.Now() - s.taken
			mend, thaw := c.isolate(reverted), c.freezeMachine(other)
			c.revert(reverted, s, true)
			c.during(thaw, lost)
			mend()
		})
	})
}

// The leader cannot know that it has not been reverted, and has not written in those moments once already.
func TestLeaderClosesNoTimeForItselfWithoutAnEcho(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		at := c.write("a")
		c.driver.Sleep(time.Second)
		leader := c.replicasOf("a")[0]
		c.require("a read of a time that is long closed", &c.admin.probe(leader, "a", at).Call, check.OK)
		defer c.isolate(leader)()
		if read := c.admin.probe(leader, "a", c.witness.clock+150_000); read.Outcome == check.OK {
			c.fail("wrong answer", "%v was answered on the leader's word alone", read)
		}
	})
}
