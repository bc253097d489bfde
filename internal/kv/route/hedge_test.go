package route

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

const hedgedNodes, hedgedRanges = 30, 120

// readings plays a story for each way of reading every range. read returns how long that took, and how many requests.
func readings(t *testing.T, story func(f *fake, read func() (time.Duration, int))) {
	for seed := range seeds(10) {
		run(t, seed, hedgedRanges, func(f *fake) {
			for n := uint32(len(f.nodes)); n < hedgedNodes; n++ {
				f.nodes = append(f.nodes, &pb.Node{Id: n + 1, Address: fmt.Sprint("n", n+1)})
			}
			for i := range uint32(hedgedRanges) {
				f.move(key(10*int(i)), i%hedgedNodes+1, (i+1)%hedgedNodes+1, (i+7)%hedgedNodes+1)
			}
			f.spread(hedgedRanges, false)
			f.pageRows = 10
			f.fill(10 * hedgedRanges)
			_, err := f.r.Divide(f.ctx, span(0, 10*hedgedRanges))
			f.succeeds(err)
			story(f, func() (time.Duration, int) { return f.readEveryRange(seed%2 == 0) })
		})
	}
}

func (f *fake) readEveryRange(wide bool) (took time.Duration, requests int) {
	at, began, spans := f.now(), f.w.Now(), span(0, 10*hedgedRanges)
	f.r.clock.Forward(at)
	f.delivered = nil
	request := func(part []*pb.Span) *pb.Request {
		return &pb.Request{Op: &pb.Request_Page{Page: &pb.Page{Spans: part, At: at, Query: rowsQuery(false)}}}
	}
	var done []*pb.Span
	take := func(a Answer) error {
		f.succeeds(a.Err)
		f.require(!keys.Meet(keys.Normalize(slices.Clone(done)), a.Spans), "%v was answered twice", a.Spans)
		f.require(a.Response.GetPage().At == at && a.Response.GetPage().Count == 10, "%v has the page %v", a.Spans, a.Response)
		done = append(done, a.Spans...)
		return nil
	}
	if d, _ := f.r.Divide(f.ctx, spans); wide {
		f.succeeds(f.r.Ask(f.ctx, d, Question{Request: request, Take: take}))
	} else {
		f.succeeds(f.r.Each(f.ctx, spans, hedgedRanges, func(ctx context.Context, rg *pb.Range, part []*pb.Span) error {
			resp, err := f.r.Do(ctx, request(part))
			return take(Answer{Spans: part, Range: rg, Response: resp, Err: err})
		}))
	}
	f.require(len(done) == hedgedRanges, "%d ranges answered", len(done))
	return f.w.Now() - began, count(f, (*pb.Request).GetPage)
}

// The fake's followers refuse a timestamp for 200 ms.
func TestAReadingDoesNotWaitForSlowLeaders(t *testing.T) {
	readings(t, func(f *fake, read func() (time.Duration, int)) {
		f.slow = map[uint32]time.Duration{3: 2 * time.Second, 20: 2 * time.Second}
		took, _ := read()
		f.require(took < 400*time.Millisecond, "it took %v", took)
	})
}

func TestASlowLeaderAnswersIfNoOtherReplicaCan(t *testing.T) {
	readings(t, func(f *fake, read func() (time.Duration, int)) {
		f.slow, f.down[4], f.down[10] = map[uint32]time.Duration{3: 2 * time.Second}, true, true
		for i := range hedgedRanges {
			if route := f.routes[i]; f.down[route.Leader] {
				f.elect(key(10*i), route.Range.Members[1].Node)
			}
		}
		took, _ := read()
		f.require(took < 2100*time.Millisecond, "it took %v, so the leader was asked again", took)
	})
}

func TestNoPageIsAskedForTwiceWhereAllAreSlow(t *testing.T) {
	readings(t, func(f *fake, read func() (time.Duration, int)) {
		_, usual := read()
		f.slow = map[uint32]time.Duration{}
		for _, n := range f.nodes {
			f.slow[n.Id] = f.w.Between(time.Second, 3*time.Second/2)
		}
		_, requests := read()
		f.require(requests == usual, "it took %d requests, and %d on quick nodes", requests, usual)
	})
}
