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

// A filtered rewind must not set a counter back, since the numbers beyond its new value have been issued, some of them to writes
// that stay. Ebb has no schema, so it refuses to set back any key that may be one, as query/counters.go defines those, until the
// user or the cluster's settings have said that it is none.
//
// The check has two steps, so that the usual repair pays for no second reading. As the ranges are read, they say which prefixes
// have such keys. Once the exceptions are known, those prefixes alone are asked whether any is really lowered.

// trends is what the ranges have said of such keys.
type trends struct {
	prefixes map[string]bool
	// crowded has the stretches of keys whose prefixes did not fit. All of them are asked again.
	crowded []*pb.Span
}

const (
	maxTrends  = 1 << 14
	trendBytes = 64
)

// take adds the trends of a page, and returns how many bytes that took.
func (t *trends) take(covered *pb.Span, page []*pb.Trend) (size int64) {
	crowded := false
	for _, next := range page {
		if next.Counting+next.Rising == 0 || t.prefixes[string(next.Prefix)] {
			continue
		} else if crowded = len(t.prefixes) == maxTrends; crowded {
			break
		} else if t.prefixes == nil {
			t.prefixes = map[string]bool{}
		}
		t.prefixes[string(next.Prefix)], size = true, size+trendBytes+int64(len(next.Prefix))
	}
	if crowded {
		t.crowded, size = append(t.crowded, covered), size+partBytes
	}
	return size
}

// suspects returns a set that holds every key which may be a counter.
func (t *trends) suspects() []*pb.Span {
	spans := slices.Clone(t.crowded)
	for prefix := range t.prefixes {
		spans = append(spans, keys.Prefix([]byte(prefix)))
	}
	return keys.Normalize(spans)
}

// MayLowerCounters reports whether LoweredCounters has anything to look at.
func (p *Plan) MayLowerCounters() bool { return len(p.trends.prefixes) > 0 }

// LoweredCounters returns the prefixes in which the rewind, as last solved, sets back what may be counters, or the key if it is the only
// such among others that change. It passes over the keys that are said to be none.
func (p *Plan) LoweredCounters(ctx context.Context, notCounters []*pb.Span) ([]*pb.PrefixCount, error) {
	suspects := keys.Subtract(keys.Common(p.trends.suspects(), p.Spans), notCounters)
	if len(suspects) == 0 || p.Rule.UndoesFormat1() { // such an undo has a filter
		return nil, nil
	}
	var mu sync.Mutex
	lowered := map[string]*pb.Trend{}
	take := func(_ *pb.Span, page *pb.PageResult) error {
		mu.Lock()
		defer mu.Unlock()
		for _, t := range page.Trends {
			if sum := lowered[string(t.Prefix)]; sum != nil {
				if sum.Counting, sum.Rising, sum.Fallen = sum.Counting+t.Counting, sum.Rising+t.Rising, sum.Fallen+t.Fallen; t.Counting > 0 {
					sum.FirstCounting = t.FirstCounting
				}
			} else if len(lowered) < maxTrends/2 || t.Counting+t.Rising > 0 && len(lowered) < maxTrends {
				lowered[string(t.Prefix)] = t.CloneVT()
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
	for _, prefix := range slices.Sorted(maps.Keys(lowered)) {
		switch t := lowered[prefix]; {
		case t.Counting == 1 && t.Rising == 0 && t.Fallen > 0: // leaving the whole prefix would leave the others unrepaired
			found = append(found, &pb.PrefixCount{Prefix: t.FirstCounting, Count: 1})
		case t.Counting+t.Rising > 0:
			found = append(found, &pb.PrefixCount{Prefix: t.Prefix, Count: t.Counting + t.Rising})
		}
	}
	return found[:min(len(found), rows.MaxPrefixes)], err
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
	return pb.Errorf(pb.Code_REFUSED, "it would set back what may be counters, in %s, and those would issue numbers twice: "+
		"leave the counters and say that the other keys are none, or name all the cluster's counters once with `ebb settings --always-leave`", strings.Join(names, ", "))
}
