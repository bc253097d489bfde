package sim

import (
	"context"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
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
