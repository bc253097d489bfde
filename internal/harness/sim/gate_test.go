package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
)

func (c *cluster) safeToStop() error {
	ctx, cancel := c.admin.process.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	status, err := c.admin.client.Status(ctx)
	if problems := slices.DeleteFunc(status.Problems, client.Problem.Harmless); len(problems) > 0 {
		return fmt.Errorf("%v", problems)
	}
	return err
}

// The copy is from before a split, so the node does not know that it lacks the right half.
func TestHealthyOnlyOnceARestoredNodeHasEveryRange(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		m := c.machines[2]
		restore := c.rollBackLater(m)
		c.eventually("a split", func() error { return c.admin.split("c") })
		for range 60 { // so that the log has dropped the split
			c.admin.putLarge("c")
			c.admin.putLarge("a")
		}
		c.driver.Sleep(6 * time.Second) // a snapshot that was offered during the split keeps the log for a while
		held := 0
		c.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
			req, _ := message.(*pb.Request)
			if string(req.GetSnapshotChunk().GetRange().GetSpan().GetStart()) == "c" {
				held++
				return 0, true
			}
			return 0, false
		}
		restore()
		for until := c.world.Now() + 8*time.Second; c.world.Now() < until; c.driver.Sleep(50 * time.Millisecond) {
			if c.safeToStop() == nil {
				c.fail("scenario", "status has no problem while a node lacks a range")
			} else if m.incarnation.node != nil && m.incarnation.node.CaughtUp() {
				c.fail("scenario", "a node that lacks a range says that it has caught up")
			}
		}
		if c.network.Divert = nil; held == 0 {
			c.fail("scenario", "the half needed no snapshot")
		}
		c.eventually("a healthy status", c.safeToStop)
		c.eventually("the node to catch up", func() error {
			if !m.incarnation.node.CaughtUp() {
				return errors.New("it says that it has not")
			}
			return nil
		})
	})
}

func (c *cluster) requireNotLost(asked, m *machine, why string) {
	lose := &pb.Request{TimeoutMs: 10_000, Op: &pb.Request_SetNode{SetNode: &pb.SetNode{Node: m.id, State: pb.Node_LOST}}}
	var resp *pb.Response
	answered := c.driver.NewSignal()
	asked.incarnation.node.Handle(lose, func(r *pb.Response) {
		resp = r
		answered.Notify()
	})
	if answered.Wait(context.Background(), time.Minute); !strings.Contains(resp.GetError().GetMessage(), why) {
		c.fail("scenario", "asked to give up node %d, node %d answers %v", m.id, asked.id, resp)
	}
}

func TestNodeThatIsCutOffGivesUpNoOther(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		defer c.isolate(c.machines[0])()
		c.driver.Sleep(2 * time.Second)
		c.requireNotLost(c.machines[0], c.machines[2], "cannot tell whether")
	})
}

func TestNoRangeIsLeftWithoutAMajorityForGood(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		id := c.machines[2].id
		join := c.wipe(c.machines[2])
		c.eventually("a loss", func() error { return c.setState(id, client.Lost) })
		start := c.powerOff(c.machines[1])
		c.driver.Sleep(time.Second)
		c.requireNotLost(c.machines[0], c.machines[1], "could never serve again")
		start()
		join()
	})
}
