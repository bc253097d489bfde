package sim

import (
	"context"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

// These calls search from the edge of the window, which has moved on by the time that a slow network delivers them.
func TestSearchesFromTheEdgeDoNotChaseIt(t *testing.T) {
	s := longMemory(3)
	s.weather.Latency = 10 * time.Millisecond
	play(t, s, func(c *cluster) {
		c.driver.Sleep(s.settings.Retention + 5*time.Second)
		db, r := c.admin.client, c.damage()
		plan := client.RewindPlan{Spans: []client.Span{client.All()}, NotCounters: []client.Span{client.All()}, Filter: client.Filter{Tags: []string{"bad"}}}
		promptly := func(what string, call func(context.Context) error) {
			ctx, cancel := c.admin.context()
			defer cancel()
			began := c.world.Now()
			if err := call(ctx); err != nil || c.world.Now()-began > 2*time.Second {
				c.fail("scenario", "%s took %v: %v", what, c.world.Now()-began, err)
			}
		}
		for _, plan.To = range []client.Timestamp{0, client.Timestamp(r.To)} {
			promptly("a preview", func(ctx context.Context) error {
				p, err := db.Preview(ctx, plan)
				if err == nil {
					p.Close()
				}
				return err
			})
		}
		promptly("the search for a tag", func(ctx context.Context) error {
			_, err := db.UnseenWriters(ctx, plan.Spans, plan.Filter)
			return err
		})
	})
}
