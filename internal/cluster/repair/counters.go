package repair

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
)

// A filtered rewind must not lower a counter, since the numbers above its new value have been issued, some of them to writes
// that stay. Ebb has no schema, so it goes by how a number has moved since the rewind's time. A key may be a counter if
//
//   - it only rose, by one, by a steady step or in a transaction of its own, and nothing under its prefix fell, as balances do; or
//   - it only rose, and mostly by one, whatever its neighbours did.
//
// The check has two steps, so that the usual repair pays for no second reading. As the ranges are read, they say which prefixes
// have such keys. Once the exceptions are known, those prefixes alone are asked whether any is really lowered.

// trends is what the ranges have said of the numbers that the rewind may change.
type trends struct {
	byPrefix map[string]trend
	// crowded has the stretches of keys whose prefixes did not fit in byPrefix. All of them are asked again.
	crowded []*pb.Span
}

// trend says which of the counts of a pb.Trend are above zero.
type trend struct{ counting, rising, fallen bool }

const (
	maxTrends  = 1 << 14
	trendBytes = 64
)

// take adds the trends of a page, and returns how many bytes that took.
func (t *trends) take(covered *pb.Span, page []*pb.Trend) (size int64) {
	crowded := false
	for _, next := range page {
		was, known := t.byPrefix[string(next.Prefix)]
		if !known && len(t.byPrefix) == maxTrends {
			crowded = crowded || next.Counting+next.Rising > 0
			continue
		}
		if t.byPrefix == nil {
			t.byPrefix = map[string]trend{}
		}
		t.byPrefix[string(next.Prefix)] = trend{was.counting || next.Counting > 0, was.rising || next.Rising > 0, was.fallen || next.Fallen > 0}
		if !known {
			size += trendBytes + int64(len(next.Prefix))
		}
	}
	if crowded {
		t.crowded, size = append(t.crowded, covered), size+partBytes
	}
	return size
}

// suspects returns a set that holds every key which may be a counter.
func (t *trends) suspects() []*pb.Span {
	spans := slices.Clone(t.crowded)
	for prefix, is := range t.byPrefix {
		if is.counting || is.rising && !is.fallen {
			spans = append(spans, keys.Prefix([]byte(prefix)))
		}
	}
	return keys.Normalize(spans)
}

// LoweredCounters returns the prefixes in which the rewind, as last solved, lowers what may be counters. It passes over the keys
// that the user says are none.
func (p *Plan) LoweredCounters(ctx context.Context, notCounters []*pb.Span) ([]*pb.PrefixCount, error) {
	suspects := keys.Subtract(keys.Common(p.trends.suspects(), p.Spans), notCounters)
	if len(suspects) == 0 {
		return nil, nil
	}
	var mu sync.Mutex
	lowered := map[string]uint64{}
	take := func(_ *pb.Span, page *pb.PageResult) error {
		mu.Lock()
		defer mu.Unlock()
		for _, t := range page.Trends {
			where, n := string(t.Prefix), t.Counting+t.Rising
			if p.trends.byPrefix[where].fallen { // leaving the whole prefix would leave balances unrepaired
				where, n = string(t.FirstCounting), min(t.Counting, 1)
			}
			if n > 0 && (len(lowered) < maxTrends || lowered[where] > 0) {
				lowered[where] += n
			}
		}
		return nil
	}
	// Each stretch is asked at the timestamp at which it was read. Inside the fence, a later one would wait for the rewind.
	var asked []Reading
	concerned, excepted := p.atlases()
	for _, r := range p.read {
		for _, stretch := range concerned.stretches(keys.Common(suspects, r.Spans), len(p.parts)) {
			asked = append(asked, Reading{stretch, r.At})
		}
	}
	err := p.parallel(ctx, len(asked), p.env.readers(), func(ctx context.Context, i int) error {
		q := p.ask(excepted.within(keys.Hull(asked[i].Spans)), nil)
		q.Counters = true
		query := &pb.Page{Query: &pb.Page_Plan{Plan: q}}
		return pass{Plan: p, at: asked[i].At, query: func([]*pb.Span, *pb.PageResult) *pb.Page { return query }, take: take}.run(ctx, asked[i].Spans, nil)
	})
	var found []*pb.PrefixCount
	for _, prefix := range slices.Sorted(maps.Keys(lowered))[:min(len(lowered), rows.MaxPrefixes)] {
		found = append(found, &pb.PrefixCount{Prefix: []byte(prefix), Count: lowered[prefix]})
	}
	return found, err
}

// CounterRefusal returns the refusal for what LoweredCounters has found, or nil if that is nothing.
func CounterRefusal(lowered []*pb.PrefixCount) *pb.Error {
	const named = 5
	if len(lowered) == 0 {
		return nil
	}
	var names []string
	for _, c := range lowered[:min(len(lowered), named)] {
		names = append(names, fmt.Sprintf("%.80q", c.Prefix))
	}
	if len(lowered) > named {
		names = append(names, "and more")
	}
	return pb.Errorf(pb.Code_REFUSED, "numbers that only ever rose would be lowered in %s, and a counter would then issue numbers twice: "+
		"leave those keys, or say that they are not counters", strings.Join(names, ", "))
}
