package client

import (
	"cmp"
	"context"
	"iter"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// defaultBuckets is the length of an activity chart whose width is not given.
const defaultBuckets = 60

// ActivityOptions says which time an activity chart covers.
type ActivityOptions struct {
	// From is required. A To of 0 means AsOfNow.
	From, To Timestamp
	// Width is the time that a bucket covers. 0 gives about 60 buckets.
	Width time.Duration
	// MaxTags, if not 0, bounds the memory that a chart takes. If more tags than that have written, the writes
	// are read twice, and only the busiest tags get a line.
	MaxTags int
	// Tags, if not nil, are the only ones that get a line.
	Tags []string
}

// Activity is writes over time, by tag. Bucket i covers the writes after From+i*Width, up to and
// including From+(i+1)*Width.
type Activity struct {
	From, To Timestamp
	Width    time.Duration
	Buckets  int
	// Tags has the busiest first.
	Tags []TagActivity
	// Others has a count for each bucket of the writes whose tags have no line. It is nil if there are none.
	Others []uint64
}

// TagActivity is one tag's line in an activity chart.
type TagActivity struct {
	Tag string
	// Writes has a count for each bucket.
	Writes                []uint64
	Total                 uint64
	FirstWrite, LastWrite Timestamp
	// Users divides Total among those who were logged in, the busiest first. Without logins it has one, with no name.
	Users []UserActivity
}

// UserActivity is one user's part of a tag's writes.
type UserActivity struct {
	User                  string
	Total                 uint64
	FirstWrite, LastWrite Timestamp
}

func (t *TagActivity) add(b *pb.Bucket) {
	t.Writes[b.Index] += b.Writes
	t.Total += b.Writes
	t.FirstWrite, t.LastWrite = min(t.FirstWrite, Timestamp(b.FirstWrite)), max(t.LastWrite, Timestamp(b.LastWrite))
	i := slices.IndexFunc(t.Users, func(u UserActivity) bool { return u.User == b.User })
	if i < 0 {
		i, t.Users = len(t.Users), append(t.Users, UserActivity{User: strings.Clone(b.User), FirstWrite: Timestamp(b.FirstWrite)})
	}
	u := &t.Users[i]
	u.Total, u.FirstWrite, u.LastWrite = u.Total+b.Writes, min(u.FirstWrite, Timestamp(b.FirstWrite)), max(u.LastWrite, Timestamp(b.LastWrite))
}

// Activity counts the writes to spans over time, on the nodes. A bad deploy's FirstWrite is where
// its damage starts.
func (c *Client) Activity(ctx context.Context, spans []Span, opts ActivityOptions) (Activity, error) {
	to, err := c.instant(ctx, spans, opts.To, opts.From)
	if err != nil {
		return Activity{}, err
	}
	length, width := int64(to-opts.From), opts.Width.Microseconds()
	if opts.Width == 0 {
		width = max((length+defaultBuckets-1)/defaultBuckets, 1)
	}
	q := query{spans: spans, at: to, kind: &pb.Page{Query: &pb.Page_Activity{Activity: &pb.ActivityQuery{From: int64(opts.From), Width: width}}}}
	empty := Activity{From: opts.From, To: to, Width: micros(width), Buckets: int((length + width - 1) / width)}
	if opts.Tags != nil || opts.MaxTags <= 0 {
		return chart(c.pages(ctx, q), empty, opts.Tags, nil)
	}
	tally := &busiest{most: opts.MaxTags, writes: map[string]uint64{}}
	a, err := chart(c.pages(ctx, q), empty, nil, tally)
	if err != nil || !tally.crowded() {
		return a, err
	}
	return chart(c.pages(ctx, q), empty, tally.tags(), nil)
}

// chart fills in a with a line for each of some tags, or if those are nil for all. If there is a tally, it is
// told of every write, and the chart is given up once it is crowded.
func chart(pages iter.Seq2[*pb.PageResult, error], a Activity, tags []string, tally *busiest) (Activity, error) {
	const unplaced = -1
	lines := make(map[string]int, len(tags))
	for _, tag := range tags {
		lines[tag] = unplaced
	}
	for page, err := range pages {
		if err != nil {
			return Activity{}, err
		}
		for _, b := range page.Buckets {
			if int(b.Index) >= a.Buckets {
				return Activity{}, errorf(nil, "a node counted writes in bucket %d of %d", b.Index, a.Buckets)
			}
			if tally != nil {
				if tally.add(b.Tag, b.Writes); tally.crowded() {
					continue
				}
			}
			line, known := lines[b.Tag]
			if !known && tags != nil {
				if a.Others == nil {
					a.Others = make([]uint64, a.Buckets)
				}
				a.Others[b.Index] += b.Writes
				continue
			}
			if !known || line == unplaced {
				line, a.Tags = len(a.Tags), append(a.Tags, TagActivity{Tag: strings.Clone(b.Tag), Writes: make([]uint64, a.Buckets), FirstWrite: math.MaxInt64})
				lines[a.Tags[line].Tag] = line
			}
			a.Tags[line].add(b)
		}
	}
	slices.SortFunc(a.Tags, func(x, y TagActivity) int {
		return cmp.Or(cmp.Compare(y.Total, x.Total), strings.Compare(x.Tag, y.Tag))
	})
	for _, t := range a.Tags {
		slices.SortFunc(t.Users, func(x, y UserActivity) int { return cmp.Or(cmp.Compare(y.Total, x.Total), cmp.Compare(x.User, y.User)) })
	}
	return a, nil
}

// SomeWrite returns the time of some write to spans after from, up to and including to, or 0 if there
// was none. It stops at the first that it finds, where Activity reads them all.
func (c *Client) SomeWrite(ctx context.Context, spans []Span, from, to Timestamp) (Timestamp, error) {
	kind := &pb.Page{Query: &pb.Page_Activity{Activity: &pb.ActivityQuery{From: int64(from), Width: int64(max(to-from, 1))}}}
	for page, err := range c.pages(ctx, query{spans: spans, at: to, limit: 1, kind: kind}) {
		if err != nil {
			return 0, err
		}
		if len(page.Buckets) > 0 {
			return Timestamp(page.Buckets[0].FirstWrite), nil
		}
	}
	return 0, nil
}
