package view

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/pb"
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
	fetch := func(from client.Timestamp) (client.Activity, error) {
		width := cmp.Or(c.Width, RoundWidth(end.Time().Sub(from.Time()), c.Columns))
		return db.Activity(ctx, c.Spans, client.ActivityOptions{From: from, To: c.To, Width: width})
	}
	activity, err := fetch(cmp.Or(c.From, end.Add(-recent)))
	if e, ok := errors.AsType[*client.Error](err); ok && (c.Clip || c.From == 0) && e.Earliest > 0 && e.Earliest < end {
		activity, err = fetch(e.Earliest + min((end-e.Earliest)/10, 2e6)) // the window's edge moves meanwhile
	}
	if err != nil || c.From != 0 || len(activity.Tags) == 0 {
		return activity, err
	}
	first := slices.MinFunc(activity.Tags, byOnset).FirstWrite
	if first-activity.From > 3*(activity.To-first) { // most of the chart would be blank
		return fetch(first - 1)
	}
	return activity, nil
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
