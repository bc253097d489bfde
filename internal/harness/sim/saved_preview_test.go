package sim

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestSavedPreviewOutlastsAStepOfTheClocks(t *testing.T) {
	play(t, steady(3), func(c *cluster) {
		ctx, to := context.Background(), c.write("a")
		c.write("a")
		var id string
		c.eventually("saving a preview", func() error {
			p, err := c.admin.client.Preview(ctx, client.RewindPlan{Spans: []client.Span{client.Key([]byte("a"))}, To: client.Timestamp(to)})
			if err == nil {
				defer p.Close()
				id, err = p.Save(ctx)
			}
			return err
		})
		c.mislead()
		c.stepEach(c.machines, day)
		c.eventually("the operator's step", func() error { return c.stepClock(day) })
		c.driver.Sleep(90 * time.Second) // for the sweep
		if _, err := c.admin.client.SavedPreview(ctx, id); err != nil {
			c.fail("preview lost", "after a step of a day: %v", err)
		}
	})
}

// A client waits for as long as a node says that it is at work without a setback.
func TestPreviewSaysThatItCannotReachTheMetaRange(t *testing.T) {
	play(t, steady(3), func(c *cluster) {
		question := &pb.PreviewRewind{
			Spans: []*pb.Span{keys.All()}, LeaveIsComplete: true, To: c.write("a"), At: c.write("a"),
			Rule:    &pb.Rule{Filter: &pb.Filter{Untagged: true}},
			Listing: &pb.PreviewRewind_View{View: &pb.ViewQuery{Preview: "p0123456789ab"}},
		}
		m, others := c.machines[0], []string{c.machines[1].address, c.machines[2].address}
		defer c.cut([]string{m.address}, others)()
		defer c.cut(others, []string{m.address})()
		c.within(30*time.Second, "a setback", func() error {
			resp := c.admin.ask(m, &pb.Request{Op: &pb.Request_PreviewRewind{PreviewRewind: question}})
			if resp.GetPreview().GetSetback() == nil {
				return errors.New(resp.String())
			}
			return nil
		})
	})
}
