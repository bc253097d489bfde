package client

import (
	"cmp"
	"context"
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
}

// Activity is writes over time, by tag. Bucket i covers the writes after From+i*Width, up to and
// including From+(i+1)*Width.
type Activity struct {
	From, To Timestamp
	Width    time.Duration
	Buckets  int
	// Tags has the busiest first.
	Tags []TagActivity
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
		i, t.Users = len(t.Users), append(t.Users, UserActivity{User: b.User, FirstWrite: Timestamp(b.FirstWrite)})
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
	var buckets []*pb.Bucket
	q := query{spans: spans, at: to, kind: &pb.Page{Query: &pb.Page_Activity{Activity: &pb.ActivityQuery{From: int64(opts.From), Width: width}}}}
	if _, err := total(c.pages(ctx, q), func(page *pb.PageResult) { buckets = append(buckets, page.Buckets...) }); err != nil {
		return Activity{}, err
	}
	a := Activity{From: opts.From, To: to, Width: micros(width), Buckets: int((length + width - 1) / width)}
	return a, a.fill(buckets)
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

// fill takes buckets in any order, and several that are alike. There may be a million tags, so it allocates for many at a time.
func (a *Activity) fill(buckets []*pb.Bucket) error {
	lines, lineOf := make(map[string]int, min(len(buckets), 1<<20)), make([]int, len(buckets))
	type line struct {
		tag   string
		total uint64
		place int
	}
	var order []line
	for i, b := range buckets {
		if int(b.Index) >= a.Buckets {
			return errorf(nil, "a node counted writes in bucket %d of %d", b.Index, a.Buckets)
		}
		n, seen := lines[b.Tag]
		if !seen {
			n, order = len(order), append(order, line{tag: b.Tag, place: len(order)})
			lines[b.Tag] = n
		}
		lineOf[i], order[n].total = n, order[n].total+b.Writes
	}
	slices.SortFunc(order, func(x, y line) int {
		if x.total != y.total {
			return cmp.Compare(y.total, x.total)
		}
		return strings.Compare(x.tag, y.tag)
	})
	a.Tags = slices.Grow(a.Tags, len(order))[:len(order)]
	writes, users, places := make([]uint64, len(order)*a.Buckets), make([]UserActivity, len(order)), make([]int, len(order))
	for i, line := range order {
		places[line.place] = i
		a.Tags[i] = TagActivity{Tag: line.tag, Writes: writes[i*a.Buckets:][:a.Buckets:a.Buckets], Users: users[i : i : i+1], FirstWrite: math.MaxInt64}
	}
	for i, b := range buckets {
		a.Tags[places[lineOf[i]]].add(b)
	}
	for _, t := range a.Tags {
		slices.SortFunc(t.Users, func(x, y UserActivity) int { return cmp.Or(cmp.Compare(y.Total, x.Total), cmp.Compare(x.User, y.User)) })
	}
	return nil
}
