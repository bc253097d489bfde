package node_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/kv/feed"
)

// A named feed's stored cursors have the form of 0.4.0's, and go on working.
func TestCursorOfAnEarlierReleaseIsRefusedWithTheTimeToStartFrom(t *testing.T) {
	inLab(t, func(l *lab) {
		_, c := l.cluster(3, client.Settings{})
		all := []client.Span{client.All()}
		_, err := c.AddFeed(ctx, client.FeedSettings{Name: "f", Spans: all}, 0)
		l.must(err)
		consumer, err := c.OpenFeed(ctx, "f", client.WholeFeed)
		l.must(err)
		at := l.put(c, "a", "1")
		cluster, err := c.ClusterID(ctx)
		l.must(err)
		old, err := client.ParseFeedCursor(feed.Cursor{Cluster: cluster, Position: feed.Watermark(int64(at))}.String())
		l.must(err)

		opts, refusals := client.FeedOptions{Cursor: old, Until: l.put(c, "b", "1")}, []error{consumer.Save(ctx, old)}
		for _, err := range c.Feed(ctx, all, opts) {
			refusals = append(refusals, err)
		}
		for _, err := range refusals {
			l.check(errors.Is(err, client.ErrInvalid) && strings.Contains(err.Error(), fmt.Sprint("from the time ", int64(at))), "the old cursor gave %v", err)
		}

		l.must(consumer.Save(ctx, old.ForAnyKeys()))
		consumer, err = c.OpenFeed(ctx, "f", client.WholeFeed)
		l.must(err)
		var listed []string
		for e, err := range consumer.Events(ctx, client.FeedOptions{Until: opts.Until}) {
			l.must(err)
			for _, w := range e.Writes {
				listed = append(listed, string(w.Key))
			}
		}
		l.check(len(listed) == 1 && listed[0] == "b", "from its stored cursor, the feed lists %q", listed)
	})
}
