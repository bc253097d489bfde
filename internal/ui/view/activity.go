package view

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// recent is how far back a chart looks unless it is told.
const recent = time.Hour

// Chart says what a chart of writes covers.
type Chart struct {
	Spans []client.Span
	// A From of 0 means as much of the hour before To as has writes, and a To of 0 means now.
	From, To client.Timestamp
	// Clip lets the chart start later than From, if that can no longer be read.
	Clip bool
	// Width is the time that a column covers. 0 picks a round one that gives at most Columns.
	Width   time.Duration
	Columns int
}

// Fetch counts the chart's writes. now is the cluster's time.
func (c Chart) Fetch(ctx context.Context, db *client.Client, now client.Timestamp) (client.Activity, error) {
	end := cmp.Or(c.To, now)
	activity, err := c.fetch(ctx, db, cmp.Or(c.From, end.Add(-recent)), end)
	if e, ok := errors.AsType[*client.Error](err); ok && (c.Clip || c.From == 0) && e.Earliest > 0 && e.Earliest < end {
		return c.fetch(ctx, db, e.Earliest+min((end-e.Earliest)/10, 2e6), end) // the window's edge moves meanwhile
	}
	return activity, err
}

func (c Chart) fetch(ctx context.Context, db *client.Client, from, end client.Timestamp) (_ client.Activity, err error) {
	start := from
	if c.From == 0 {
		if start, err = c.skipBlank(ctx, db, from, end); err != nil {
			return client.Activity{}, err
		}
	}
	width := cmp.Or(c.Width, RoundWidth(end.Time().Sub(start.Time()), c.Columns))
	activity, err := db.Activity(ctx, c.Spans, client.ActivityOptions{From: start, To: c.To, Width: width})
	if err != nil || start == from || len(activity.Tags) == 0 {
		return activity, err
	}
	blank := int((slices.MinFunc(activity.Tags, byOnset).FirstWrite - activity.From - 1) / client.Timestamp(activity.Width.Microseconds()))
	activity.From, activity.Buckets = activity.From.Add(time.Duration(blank)*activity.Width), activity.Buckets-blank
	for i := range activity.Tags {
		activity.Tags[i].Writes = activity.Tags[i].Writes[blank:]
	}
	return activity, nil
}

// skipBlank returns a time shortly before the first write if most of the chart would be blank, and
// otherwise from. Looking for one write is cheap, as is finding none, since blocks know their times.
func (c Chart) skipBlank(ctx context.Context, db *client.Client, from, end client.Timestamp) (client.Timestamp, error) {
	start := from
	for upTo := end; ; upTo = start {
		found, err := db.SomeWrite(ctx, c.Spans, from, upTo)
		if err != nil || found == 0 {
			return start, err
		}
		if start = found - 1 - (end-found)/4; start-from < 3*(end-start) {
			return from, nil
		}
	}
}

func byOnset(x, y client.TagActivity) int { return cmp.Compare(x.FirstWrite, y.FirstWrite) }

// RoundWidth returns the narrowest round width that divides span into at most n buckets.
func RoundWidth(span time.Duration, n int) time.Duration {
	for _, unit := range []time.Duration{10 * time.Millisecond, time.Second, time.Minute} {
		for _, multiple := range []int{1, 2, 5, 10, 20, 30} {
			if width := unit * time.Duration(multiple); width*time.Duration(n) >= span {
				return width
			}
		}
	}
	return (span/time.Duration(n) + time.Hour).Truncate(time.Hour)
}

// Busiest returns the n tags that wrote most, in order of first write.
func Busiest(activity client.Activity, n int) []client.TagActivity {
	return slices.SortedStableFunc(slices.Values(activity.Tags[:min(len(activity.Tags), n)]), byOnset)
}

// Newest returns the clients' tag that appeared last, of tags in order of first write. A tag that
// writes in the first column may have begun before it, and does not count.
func Newest(tags []client.TagActivity) (client.TagActivity, bool) {
	for _, tag := range slices.Backward(tags) {
		if tag.Tag != "" && !strings.HasPrefix(tag.Tag, pb.RewindTagPrefix) && tag.Writes[0] == 0 {
			return tag, true
		}
	}
	return client.TagActivity{}, false
}
