package sim

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

// Nodes talk so much that their clocks seldom differ by as much as a call takes, and timestamps
// then follow real time by luck. These scenarios take that luck away.

// skew is two ranges that can each commit while the other's clock runs ahead unheard.
type skew struct {
	*cluster
	fastKey, slowKey string
	fast, slow       *machine // their leaders
	deaf             []string // a majority of the slow range
	// limit is the highest timestamp that the deaf may hear, except in their own rounds, or 0.
	limit int64
	// delay holds up chosen messages.
	delay func(message any) time.Duration
}

func playSkewed(t *testing.T, script func(*skew)) { playSkewedOn(t, 6, script) }

func playSkewedOn(t *testing.T, nodes int, script func(*skew)) {
	s := calm(nodes)
	s.splitKeys = []string{"b", "d", "f", "h", "j", "l"}
	play(t, s, func(c *cluster) {
		c.driver.Sleep(time.Second)
		k := findSkew(c)
		c.network.Divert = func(_, to string, message any) (time.Duration, bool) {
			stamped, _ := message.(interface{ GetClock() int64 })
			clock := stamped.GetClock()
			if m := roundOf(message); m.GetKind() == pb.RoundMessage_OFFER || m.GetKind() == pb.RoundMessage_ASK {
				clock = m.Clock
			}
			return k.delay(message), k.limit > 0 && clock > k.limit && slices.Contains(k.deaf, to)
		}
		k.delay = func(any) time.Duration { return 0 }
		script(k)
	})
}

func findSkew(c *cluster) *skew {
	for i, fastKey := range c.splitKeys {
		for _, slowKey := range c.splitKeys[i+1:] {
			fast, slow := c.replicasOf(fastKey), c.replicasOf(slowKey)
			for _, follower := range slow[1:] {
				deaf := []*machine{slow[0], follower}
				hearing := slices.DeleteFunc(slices.Clone(fast), func(m *machine) bool { return slices.Contains(deaf, m) })
				if len(hearing) >= 2 && hearing[0] == fast[0] {
					return &skew{cluster: c, fastKey: fastKey, slowKey: slowKey, fast: fast[0], slow: slow[0], deaf: []string{slow[0].address, follower.address}}
				}
			}
		}
	}
	c.fail("scenario", "every two ranges have majorities that meet")
	return nil
}

func (k *skew) pair() []*machine { return []*machine{k.slow, k.at(k.deaf[1])} }

// dragAhead moves the fast leader's clock 240 ms ahead, as a sender's clock can. For the next 200 ms the deaf hear nothing of that.
func (k *skew) dragAhead() {
	k.limit = k.witness.clock + 200_000
	k.driver.After(200*time.Millisecond, func() { k.limit = 0 })
	k.ahead = hlc.MaxOffset * time.Microsecond
	get := &pb.Request{Clock: k.limit + 40_000, Op: &pb.Request_Get{Get: &pb.Get{Keys: toBytes([]string{k.fastKey})}}}
	if resp := k.admin.ask(k.fast, get); resp.Clock < get.Clock {
		k.fail("scenario", "the clock has not moved: %v", resp)
	}
}

// readAcross has a scan reach the fast range at once and the slow one after a wait. Just before it
// does, one client writes in the fast range, and then another, at a lower timestamp, in the slow one.
// The keepers do not hear of the first write in time, so it is not acknowledged, and it is a read of it that puts the two in order.
func (k *skew) readAcross(wait time.Duration) {
	reader, first, witness, second := k.newActor(), k.newActor(), k.newActor(), k.newActor()
	for _, a := range []*actor{reader, first, witness, second} {
		a.scan(0, 0) // learns the routes
	}
	// A read needs all of the fast range. The rest are deaf, and the cluster is so large that they make a quorum of the keepers.
	k.deaf = k.others(k.replicasOf(k.fastKey)...)
	reversed := false
	for range 4 {
		k.driver.Sleep(time.Second)
		held, writing := false, false
		k.delay = func(message any) time.Duration {
			switch m := roundOf(message); {
			case k.limit > 0 && m.GetClock() > k.limit:
				return 200 * time.Millisecond
			case writing && m.GetKind() == pb.RoundMessage_OFFER: // the clock moves between the first write's round and its stamp
				if k.limit == 0 {
					k.limit = math.MaxInt64
					k.driver.Go(func() { writing = false; k.dragAhead() })
				}
				return 2 * time.Millisecond
			}
			req, _ := message.(*pb.Request)
			if !held && keys.Has(slices.Concat(req.GetHold().GetSpans(), req.GetProbe().GetSpans()), []byte(k.slowKey)) {
				held = true
				return wait
			}
			return 0
		}
		reading := sched.NewGroup(k.driver)
		reading.Go(func() { reader.read(&check.Read{Query: check.Scan, Spans: points(k.fastKey, k.slowKey)}, 0) })
		k.driver.Sleep(wait - 40*time.Millisecond)
		writing = true
		var earlier *check.Txn
		reading.Go(func() { earlier = first.put("", k.fastKey) })
		k.driver.Sleep(15 * time.Millisecond)
		witness.get(0, k.fastKey)
		later := second.put("", k.slowKey)
		reading.Wait()
		reversed = reversed || later.At > 0 && later.At < earlier.At
	}
	if !reversed {
		k.fail("scenario", "the second write never had the lower timestamp")
	}
}

func TestReadAcrossRangesWhoseClocksDisagree(t *testing.T) {
	playSkewedOn(t, 7, func(k *skew) { k.readAcross(50 * time.Millisecond) })
}

func TestReadAcrossRangesOutlastsItsHold(t *testing.T) {
	playSkewedOn(t, 7, func(k *skew) { k.readAcross(600 * time.Millisecond) })
}

// commitAboveSlow has a transaction commit, and be acknowledged, above the clock of a range that has only prepared it.
func (k *skew) commitAboveSlow() {
	k.deaf = k.deaf[:1]
	dragged := false // an answer that is relayed passes twice
	k.delay = func(message any) time.Duration {
		if resp, _ := message.(*pb.Response); resp.GetPrepare() != nil && !dragged {
			dragged = true
			k.driver.Go(k.dragAhead)
			return 10 * time.Millisecond
		}
		return 0
	}
	k.write(k.fastKey, k.slowKey)
}

// The read arrives below the commit, so it must take its timestamp after it has waited.
func TestCurrentReadSeesTheTransactionThatItWaitedFor(t *testing.T) {
	playSkewed(t, func(k *skew) {
		reader := k.newActor()
		reader.scan(0, 0) // learns the routes
		k.commitAboveSlow()
		reader.get(0, k.slowKey)
	})
}

// askAfterACommit has the slow leader choose a time to read its key at, which must include a transaction that it has only prepared.
func (k *skew) askAfterACommit(req *pb.Request) {
	k.commitAboveSlow()
	a, now := k.newActor(), &check.Instant{Spans: points(k.slowKey)}
	a.begin(&now.Call)
	resp := a.ask(k.slow, req)
	if now.At = resp.At; resp.Error != nil {
		k.fail("scenario", "choosing a time: %v", resp.Error)
	}
	a.finish(&now.Call, nil)
	k.record.Instants = append(k.record.Instants, now)
	k.driver.Sleep(time.Second)
}

// A node that has no keepers to ask probes the range.
func TestAsOfNowWaitsForAPreparedTransaction(t *testing.T) {
	playSkewed(t, func(k *skew) {
		spans := []*pb.Span{keys.Point([]byte(k.slowKey))}
		k.askAfterACommit(&pb.Request{Op: &pb.Request_Probe{Probe: &pb.Probe{Spans: spans}}})
		k.askAfterACommit(&pb.Request{Op: &pb.Request_Instant{Instant: &pb.Instant{Spans: spans}}})
	})
}

func TestHoldWaitsForAPreparedTransaction(t *testing.T) {
	playSkewed(t, func(k *skew) {
		spans := []*pb.Span{keys.Point([]byte(k.slowKey))}
		k.askAfterACommit(&pb.Request{Op: &pb.Request_Instant{Instant: &pb.Instant{Spans: spans, Linearizable: true}}})
	})
}
