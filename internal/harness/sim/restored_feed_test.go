package sim

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

func TestFeedThatARestoreLostDoesNotStartAfresh(t *testing.T) {
	const lag = 20 * time.Second
	add := func(c *cluster, name string, from int64, want error) {
		settings := client.FeedSettings{Name: name, Spans: []client.Span{client.All()}, MaxLag: lag}
		if _, err := c.admin.client.AddFeed(context.Background(), settings, client.Timestamp(from)); !errors.Is(err, want) {
			t.Errorf("adding %s from %d gives %v, and not %v", name, from, err, want)
		}
	}
	playDisaster(t, 10*time.Second, func(c *cluster) {
		add(c, "copy", 0, nil)
		c.admin.put("", "a")
		c.backUp()
		c.inRestored(0, func(heir *cluster) {
			add(heir, "copy", 0, client.ErrConflict)
			add(heir, "copy", heir.admin.put("", "a").At, nil)
			add(heir, "copy", 0, nil)
			heir.driver.Sleep(lag)
			add(heir, "new", 0, nil)
		})
	})
}
