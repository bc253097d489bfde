package txn

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/route"
)

// A current read of more ranges than it may hold holds only those that are being written, and shows that the others stood still:
//
//  1. A survey has every range apply its writes up to a timestamp, and say whether it has later ones.
//  2. Those that have are held and released, like all the ranges of a narrow read. That gives the timestamp to read at.
//  3. A second survey has every range pass that timestamp. The try fails if one that was not held has a later write by now.
//
// A range that was not held had one state from the first survey to the second. It therefore had that state while the others
// were held, and has it as of the read's timestamp. A survey costs one request for each node.

const (
	// lately is how far back a write suggests that there will be another. Such ranges are held too, while there is room.
	lately = 10 * time.Second
	// crowdedTries is how often a read may fail for want of that room before it is refused. One wide write or rewind must not get it refused.
	crowdedTries = 4
)

var errCrowded = pb.Errorf(pb.Code_LIMIT, "a current read may cover at most %d ranges that are being written: read as of now instead, which includes every acknowledged write", keys.MaxCurrentRanges)

// wideRead is the state that the tries of such a read share.
type wideRead struct {
	*Coordinator
	age     int64
	crowded int
}

// writtenPart is a range's part of a read, and pb.Written.At.
type writtenPart struct {
	spans []*pb.Span
	at    int64
}

// try is freeze for any number of ranges.
func (w *wideRead) try(ctx context.Context, d *route.Division, distance *time.Duration) (int64, error) {
	since := w.clock.Now()
	written, err := w.survey(ctx, d, w.age-lately.Microseconds(), since)
	if err != nil {
		return 0, err
	}
	crowded := len(written) > keys.MaxCurrentRanges
	if crowded && written[keys.MaxCurrentRanges].at > since {
		return 0, w.overtaken(crowded)
	}
	var held []*pb.Span
	for _, part := range written[:min(len(written), keys.MaxCurrentRanges)] {
		held = append(held, part.spans...)
	}
	at := since
	if held = keys.Normalize(held); len(held) > 0 {
		if at, err = w.freeze(ctx, held, w.age, distance); err != nil {
			return 0, err
		}
	}
	if written, err = w.survey(ctx, d, since, at); err != nil {
		return 0, err
	}
	if at < since || slices.ContainsFunc(written, func(p writtenPart) bool { return len(keys.Subtract(p.spans, held)) > 0 }) {
		return 0, w.overtaken(crowded)
	}
	return at, nil
}

// overtaken returns the error of a try that has met a write in a range that it does not hold.
func (w *wideRead) overtaken(crowded bool) error {
	if crowded {
		if w.crowded++; w.crowded == crowdedTries {
			return errCrowded
		}
	}
	return pb.Errorf(pb.Code_CONFLICT, "ranges that were idle have been written")
}

// survey returns the parts that have been written after one timestamp, the latest first, once every range has reached another.
func (w *wideRead) survey(ctx context.Context, d *route.Division, after, through int64) (written []writtenPart, err error) {
	var mu sync.Mutex
	err = w.router.Ask(ctx, d, route.Question{
		Request: func(spans []*pb.Span) *pb.Request {
			return &pb.Request{Op: &pb.Request_Probe{Probe: &pb.Probe{Spans: spans, WrittenAfter: max(after, 1), Through: through}}}
		},
		Take: func(a route.Answer) error {
			if last := a.Response.GetWritten(); last != nil {
				mu.Lock()
				defer mu.Unlock()
				written = append(written, writtenPart{a.Spans, last.At})
			}
			return a.Err
		},
	})
	slices.SortFunc(written, func(a, b writtenPart) int {
		return cmp.Or(cmp.Compare(b.at, a.at), bytes.Compare(a.spans[0].Start, b.spans[0].Start))
	})
	return written, err
}
