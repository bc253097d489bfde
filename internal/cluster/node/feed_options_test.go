package node_test

import (
	"errors"
	"testing"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

// ForAnyKeys gives the text that release 0.4.0 gave.
func TestCursorOfAnEarlierReleaseIsTakenForOtherKeys(t *testing.T) {
	var verdict error
	inLab(t, func(l *lab) {
		_, c := l.cluster(3, client.Settings{})
		var cursor client.FeedCursor
		for e, err := range c.Feed(ctx, []client.Span{client.Prefix([]byte("a"))}, client.FeedOptions{From: l.put(c, "a", "1"), Until: l.put(c, "b", "1")}) {
			l.must(err)
			cursor = e.Cursor.ForAnyKeys()
		}
		for _, err := range c.Feed(ctx, []client.Span{client.All()}, client.FeedOptions{Cursor: cursor, Until: l.put(c, "a", "2")}) {
			if err == nil {
				verdict = errors.New("the feed skipped b")
			}
		}
	})
	knownbug.Shows(t, "skipped", verdict)
}
