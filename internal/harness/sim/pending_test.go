package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
	"github.com/ebbkv/ebb/internal/replication/lease"
)

// A claimant is shown a write that is still replicating. In these scenarios that write is lost.

const claimant = 7

// leaveOnlyEchoes cuts a leader off, but for the bare pings and echoes without which it would stamp nothing.
func (c *cluster) leaveOnlyEchoes(m *machine) {
	c.network.Divert = func(from, to string, message any) (time.Duration, bool) {
		p, _ := message.(*pb.Packet)
		return 0, (from == m.address || to == m.address) && (p.GetHeartbeat() != nil || len(p.GetMessages()) > 0)
	}
}

// claimAt takes a turn at key "a" on one machine, and returns what it is shown.
func (c *cluster) claimAt(m *machine) *pb.Version {
	a := c.newActor()
	a.timeout = 300 * time.Millisecond
	resp := a.ask(m, &pb.Request{Op: &pb.Request_Get{Get: &pb.Get{Keys: toBytes([]string{"a"}), Claim: &pb.Claim{Owner: claimant, Age: 1}}}})
	if resp.Error != nil {
		return nil
	}
	return resp.GetGet().Versions[0]
}

// putAt sends one machine the claimant's write of key "a", from a client that has seen a timestamp.
func (c *cluster) putAt(m *machine, seen int64) *pb.Response {
	a := c.newActor()
	t := &check.Txn{Then: check.Branch{Writes: []check.Write{{Key: "a", Value: a.value()}}}}
	a.beginTxn(t)
	resp := a.ask(m, &pb.Request{Op: &pb.Request_Txn{Txn: &pb.Txn{
		Client: uint64(len(c.actors)), Sequence: 1, Start: seen, Sent: seen, Claim: claimant, Yields: true,
		Then: []*pb.Write{{Key: []byte("a"), Value: []byte(t.Then.Writes[0].Value)}},
	}}})
	if resp.Error != nil {
		a.finishTxn(t, client.ErrUnknownOutcome)
		return resp
	}
	t.Succeeded, t.At, t.ReadAt = true, resp.GetTxn().At, resp.GetTxn().ReadAt
	a.finishTxn(t, nil)
	return resp
}

// A client whose clock is ahead has a cut-off leader stamp writes up to the end of its lease, and then
// brings the same time to the next. A condition on the lost write's timestamp would hold for another's.
func TestTimestampShownToAClaimantIsNeverReused(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		r := c.replicasOf("a")
		at, began := c.write("a"), c.world.Now()
		c.leaveOnlyEchoes(r[0])
		var shown int64
		for c.world.Now() < began+lease.Duration-lease.Interval {
			ahead := at + (c.world.Now() - began).Microseconds() + hlc.MaxOffset - 10_000
			c.driver.Go(func() { c.putAt(r[0], ahead) })
			c.driver.Sleep(5 * time.Millisecond)
			c.driver.Go(func() {
				if v := c.claimAt(r[0]); v.GetPending() {
					shown = max(shown, v.At)
				}
			})
			c.driver.Sleep(15 * time.Millisecond)
		}
		if shown == 0 {
			c.fail("scenario", "no write in flight was shown")
		}
		for range 100 {
			for _, m := range r[1:] {
				if c.putAt(m, shown-1).GetTxn().GetAt() == shown {
					c.fail("scenario", "a claimant was shown a write at %d, and another has that timestamp", shown)
				}
			}
		}
	})
}

func TestUpdateDoesNotReturnAnErrorThatRestsOnALostWrite(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		leader, a := c.replicasOf("a")[0], c.newActor()
		at := c.write("a")
		a.get(0, "a")
		c.leaveOnlyEchoes(leader)
		c.driver.Go(func() { c.putAt(leader, at) })
		c.driver.Sleep(10 * time.Millisecond)
		defer c.isolate(leader)()
		c.claimAt(leader) // so that the update finds a queue, and joins it

		a.timeout = 10 * time.Second
		ctx, cancel := a.context()
		defer cancel()
		var pending []bool
		declined := errors.New("declined")
		_, err := a.client.Update(ctx, toBytes([]string{"a"}), func(current []client.Version) ([]client.Write, error) {
			pending = append(pending, current[0].Pending)
			return nil, declined
		})
		if !errors.Is(err, declined) || !slices.Equal(pending, []bool{true, false}) {
			c.fail("scenario", "the update ended with %v, and whether its runs saw a pending write is %v", err, pending)
		}
	})
}
