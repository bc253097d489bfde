package client

import (
	"context"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// UnseenWriters returns those of a filter's tags, tag prefixes and users that choose no write to spans in the history kept.
// They may be misspelt. It takes the history right.
func (c *Client) UnseenWriters(ctx context.Context, spans []Span, f Filter) (unseen Filter, _ error) {
	set, err := wireSpans(spans)
	search := func(names []string, alone func(name string) Filter) (missing []string) {
		for i := 0; i < len(names) && err == nil; i++ {
			var wrote bool
			if wrote, err = c.plans().hasWritten(ctx, set, alone(names[i])); !wrote && err == nil {
				missing = append(missing, names[i])
			}
		}
		return missing
	}
	unseen.Tags = search(f.Tags, func(tag string) Filter { return Filter{Tags: []string{tag}, Users: f.Users} })
	unseen.TagPrefixes = search(f.TagPrefixes, func(prefix string) Filter { return Filter{TagPrefixes: []string{prefix}, Users: f.Users} })
	unseen.Users = search(f.Users, func(user string) Filter { return Filter{Users: []string{user}} })
	return unseen, err
}

func (c planner) hasWritten(ctx context.Context, spans []*pb.Span, f Filter) (bool, error) {
	var first Timestamp
	err := c.fromEarliest(ctx, spans, false, func(from Timestamp, _ bool) (err error) {
		q := query{spans: spansOf(spans), limit: 1, opts: fromTheEdge}
		if q.at, err = c.instant(ctx, q.spans, AsOfNow, from); err == nil {
			_, first, err = c.chosen(ctx, q, from, f.message())
		}
		return err
	})
	return first != 0, err
}
