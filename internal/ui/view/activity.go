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
	"github.com/ebbkv/ebb/internal/base/text"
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
	// MaxTags and Tags are as in client.ActivityOptions.
	MaxTags int
	Tags    []string
}

// Fetch counts the chart's writes. now is the cluster's time.
func (c Chart) Fetch(ctx context.Context, db *client.Client, now client.Timestamp) (client.Activity, error) {
	end := cmp.Or(c.To, now)
	// Each range that refuses names its own earliest time, and those of pinned keys are the oldest.
	for from, margin := cmp.Or(c.From, end.Add(-recent)), client.Timestamp(0); ; {
		activity, err := c.fetch(ctx, db, from, end)
		e, _ := errors.AsType[*client.Error](err)
		if e == nil || !c.Clip && c.From != 0 || e.Earliest == 0 || e.Earliest >= end || ctx.Err() != nil {
			return activity, err
		}
		// A pin's edge stands still. The window's moves meanwhile, and so is refused again.
		if from = min(max(from+1, e.Earliest)+margin, end); from == end {
			return activity, err
		}
		margin = max(min((end-e.Earliest)/10, 2e6), 1)
	}
}

func (c Chart) fetch(ctx context.Context, db *client.Client, from, end client.Timestamp) (_ client.Activity, err error) {
	start := from
	if c.From == 0 {
		if start, err = c.skipBlank(ctx, db, from, end); err != nil {
			return client.Activity{}, err
		}
	}
	width := cmp.Or(c.Width, RoundWidth(end.Time().Sub(start.Time()), c.Columns))
	activity, err := db.Activity(ctx, c.Spans, client.ActivityOptions{From: start, To: c.To, Width: width, MaxTags: c.MaxTags, Tags: c.Tags})
	if err != nil || start == from || len(activity.Tags) == 0 || activity.Others != nil {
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

// earlierPatience bounds the count of the writes before a chart, which may be many times the chart's own.
const earlierPatience = 2 * time.Second

// Earlier is the writes in the retention window that lie before a chart, so that a chart which starts in
// the middle of the damage does not pass for its beginning.
type Earlier struct {
	Tags map[string]client.TagActivity
	// Unknown is set if they could not be counted.
	Unknown bool
}

// FetchEarlier counts the writes to spans before a chart, under its tags.
func FetchEarlier(ctx context.Context, db *client.Client, spans []client.Span, chart client.Activity) Earlier {
	ctx, cancel := context.WithTimeout(ctx, earlierPatience)
	defer cancel()
	tags := make([]string, len(chart.Tags))
	for i, tag := range chart.Tags {
		tags[i] = tag.Tag
	}
	before, err := Chart{Spans: spans, From: 1, To: chart.From, Clip: true, Columns: 1, Tags: tags}.Fetch(ctx, db, chart.From)
	e := Earlier{Tags: map[string]client.TagActivity{}, Unknown: err != nil && !errors.Is(err, client.ErrTooOld)}
	for _, tag := range before.Tags {
		e.Tags[tag.Tag] = tag
	}
	return e
}

// FirstWrite returns the first write that is known of one of the chart's tags.
func (e Earlier) FirstWrite(tag client.TagActivity) client.Timestamp {
	return cmp.Or(e.Tags[tag.Tag].FirstWrite, tag.FirstWrite)
}

// Shown returns the n tags that wrote most, with the newest if they are not among them, in order of first write.
//
// newest begins with the clients' tag that appeared last of all, which may be the empty one. Since one deploy's operations appear in
// any order, it goes back through those that share its name up to a slash, as far as the first that does not. It is empty
// if no tag is known to have appeared last within the chart. One that writes in the first column is as old as the chart, or older.
func Shown(activity client.Activity, earlier Earlier, n int) (tags, newest []client.TagActivity) {
	newest = slices.DeleteFunc(slices.Clone(activity.Tags), func(tag client.TagActivity) bool {
		return activity.Others != nil || tag.Writes[0] > 0 || earlier.Tags[tag.Tag].Total > 0 || isRepairTag(tag.Tag)
	})
	slices.SortStableFunc(newest, func(a, b client.TagActivity) int { return byOnset(b, a) })
	if other := slices.IndexFunc(newest, func(tag client.TagActivity) bool { return deployOf(tag) != deployOf(newest[0]) }); other >= 0 {
		newest = newest[:other]
	}
	// A rewind writes as much as the damage that it repairs, so its line gets only the room that clients' tags leave.
	var rewinds []client.TagActivity
	for _, tag := range activity.Tags {
		if isRepairTag(tag.Tag) {
			rewinds = append(rewinds, tag)
		} else if len(tags) < n || HasTag(newest[:min(len(newest), n)], tag.Tag) {
			tags = append(tags, tag)
		}
	}
	tags = append(tags, rewinds[:min(len(rewinds), max(n-len(tags), 0))]...)
	slices.SortStableFunc(tags, byOnset)
	return tags, newest
}

func isRepairTag(tag string) bool { return IsRewindTag(tag) || pb.FixOfTag(tag) != 0 }

func deployOf(tag client.TagActivity) string {
	deploy, _, _ := strings.Cut(tag.Tag, "/")
	return deploy
}

// UntaggedSince reports whether there are writes without a tag after the newest tag's first. A newer writer could hide among those.
func UntaggedSince(activity client.Activity, newest []client.TagActivity) bool {
	return len(newest) > 0 && newest[0].Tag != "" &&
		slices.ContainsFunc(activity.Tags, func(tag client.TagActivity) bool { return tag.Tag == "" && tag.LastWrite > newest[0].FirstWrite })
}

// HasTag reports whether one of tags has this name.
func HasTag(tags []client.TagActivity, name string) bool {
	return slices.ContainsFunc(tags, func(tag client.TagActivity) bool { return tag.Tag == name })
}

// Users names the busiest of those who wrote under a tag. It is empty if there are no logins.
func Users(tag client.TagActivity) string {
	var names []string
	for _, u := range tag.Users[:min(len(tag.Users), shownNames)] {
		if u.User == "" && len(tag.Users) == 1 {
			return ""
		}
		names = append(names, text.Value(u.User))
		if len(tag.Users) > 1 {
			names[len(names)-1] += " (" + text.Number(u.Total) + ")"
		}
	}
	return some(names, len(tag.Users))
}

// OnlyTag returns the filter that chooses a tag's writes, or for "" those without one.
func OnlyTag(tag string) client.Filter {
	if tag == "" {
		return client.Filter{Untagged: true}
	}
	return client.Filter{Tags: []string{tag}}
}
