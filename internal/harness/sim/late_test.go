//go:build integration

package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

// The request that would record a rewind is held up, for less time than it takes to expire and for far more.
func TestRewindThatIsNotOnRecordNeverRuns(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		for _, delay := range []time.Duration{4 * time.Second, 150 * time.Second} {
			c.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
				if req, _ := message.(*pb.Request); req.GetStartRewind().GetTicket() != 0 {
					return delay, false
				}
				return 0, false
			}
			c.admin.timeout = time.Second
			r := rewindOf(everything, c.write("a"), "")
			c.admin.pin(everything, r.To, time.Hour)
			c.admin.startRewind(r)
			c.require("the start", &r.Call, check.Unknown)
			if !c.admin.saysNotOnRecord(r) {
				c.fail("scenario", "the rewind is on record")
			}
			if c.driver.Sleep(delay + time.Second); !c.admin.saysNotOnRecord(r) {
				c.fail("scenario", "the rewind ran %v late", delay)
			}
		}
	})
}

// A machine freezes just as it would commit the release of a pin. Nothing that the release read changes meanwhile.
func TestFrozenNodeDoesNotMakeAnOldChange(t *testing.T) {
	play(t, calm(5), func(c *cluster) {
		p := c.admin.pin(everything, c.admin.now(), time.Hour)
		var resume func()
		c.network.Divert = func(from, _ string, message any) (time.Duration, bool) {
			req, _ := message.(*pb.Request)
			if !slices.ContainsFunc(req.GetTxn().GetThen(), func(w *pb.Write) bool { return string(w.Key) == "cluster/pin/"+p.Name }) {
				return 0, false
			}
			c.network.Divert = nil
			c.driver.After(0, func() { resume = c.freezeMachine(c.at(from)) })
			return 0, true
		}
		// The meta range's leader would commit it without the network.
		lookup := c.admin.ask(c.machines[0], &pb.Request{Op: &pb.Request_Lookup{Lookup: &pb.Lookup{}}})
		carrier := c.machines[slices.IndexFunc(c.machines, func(m *machine) bool { return m.id != lookup.GetLookup().Meta.Leader })]
		release := func(serial uint64, date int64) *pb.Response {
			return c.admin.ask(carrier, &pb.Request{
				Clock: date, Serial: serial, Call: &pb.Call{Client: 1, Sequence: 1, Start: date}, Op: &pb.Request_DropPin{DropPin: &pb.DropPin{Name: p.Name}},
			})
		}
		resp := release(1, lookup.Clock)
		if resp.Error.GetCode() == pb.Code_STALE { // as a node says of the first date that it sees
			resp = release(2, resp.Clock)
		}
		if resume == nil {
			c.fail("scenario", "the release was never about to commit: %v", resp.Error)
		}
		c.during(resume, 40*time.Second)
		c.driver.Sleep(5 * time.Second)
		ctx, cancel := c.admin.context()
		defer cancel()
		if policy, err := c.admin.client.Policy(ctx); !slices.ContainsFunc(policy.Pins, func(held client.Pin) bool { return held.Name == p.Name }) {
			c.fail("scenario", "the pin was released 40 seconds late: %v", err)
		}
	})
}

func TestEveryRequestIsDeliveredTwice(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		c.network.Weather.DuplicateOdds = 1
		team := c.newTeam()
		c.during(together(c.transfers(), team.work(30*time.Millisecond), c.meanwhile(10*time.Millisecond, (*actor).conditional)), 3*time.Second)
		c.eventually("the records to be read", func() error { return team.review(c.admin) })
		if c.counts["records changed"] < 20 {
			c.fail("scenario", "only %d changes were made", c.counts["records changed"])
		}
	})
}

func TestLateRequests(t *testing.T) { play(t, calm(4), (*cluster).lateRequests) }

func TestOneCutLinkStopsNothing(t *testing.T) { play(t, calm(3), (*cluster).loneCutLink) }

// The two ends lead ranges that transactions span, and one of them leads the meta range.
func TestEachLinkCutInTurn(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		stop := c.transfers()
		for i, m := range c.machines {
			c.driver.Sleep(time.Second)
			mend := c.separate([]string{m.address}, []string{c.machines[(i+1)%3].address})
			c.driver.Sleep(5 * time.Second)
			c.demandEverything(c.newActor())
			mend()
		}
		stop()
	})
}

func TestNodeBehindACutLinkIsNotDeclaredLost(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		defer c.separate([]string{c.machines[0].address}, []string{c.machines[1].address})()
		c.driver.Sleep(2 * time.Second)
		resp := c.admin.ask(c.machines[0], &pb.Request{Op: &pb.Request_SetNode{SetNode: &pb.SetNode{Node: c.machines[1].id, State: pb.Node_LOST}}})
		if resp.Error.GetCode() != pb.Code_CONFLICT {
			c.fail("scenario", "got %v", resp)
		}
	})
}

// A bad deploy is stopped with a write still on its way, which arrives after the repair and before it has expired.
func TestAbandonedWriteDoesNotLandBehindARewind(t *testing.T) {
	s := calm(3)
	s.settings.Retention = 10 * time.Second
	play(t, s, func(c *cluster) {
		// The second is decided in a range that the rewind does not touch.
		for _, written := range [][]string{{"k"}, {"a", "k"}} {
			before, held := c.write("k"), 0
			c.write("k")
			deploy := c.newActor()
			deploy.put("bad", "a", "k")
			c.network.Divert = func(from, _ string, message any) (time.Duration, bool) {
				if req, _ := message.(*pb.Request); from == deploy.address && req.GetTxn() != nil {
					held++
					return 4 * time.Second, false
				}
				return 0, false
			}
			deploy.timeout = 100 * time.Millisecond
			late := deploy.put("bad", written...)
			c.require("the late write", &late.Call, check.Unknown)
			r := rewindOf([]check.Span{{Start: "k", End: "l"}}, before, "")
			c.require("the rewind", &c.admin.rewind(r).Call, check.OK)
			c.driver.Sleep(6 * time.Second)
			ctx, cancel := c.admin.context()
			if v, err := c.admin.client.Get(ctx, []byte("k")); err != nil || held == 0 || !strings.HasPrefix(v.Tag, pb.RewindTagPrefix) {
				c.fail("scenario", "%d tries of %q were held up, and the key has the tag %q: %v", held, written, v.Tag, err)
			}
			cancel()
		}
	})
}
