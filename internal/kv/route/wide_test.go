package route

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/kinds"
	"github.com/ebbkv/ebb/internal/base/pb"
)

func probeOf(spans []*pb.Span) *pb.Request {
	return &pb.Request{Op: &pb.Request_Probe{Probe: &pb.Probe{Spans: spans}}}
}

// spread has nodes serve wide requests, up to most ranges at a time. With quiet they name only the refusals.
func (f *fake) spread(most int, quiet bool) {
	f.before = func(node uint32, req *pb.Request) *pb.Response {
		if !req.Wide {
			return nil
		}
		result := new(pb.WideResult)
		for rest, n := kinds.Spans(req), 0; len(rest) > 0; n++ {
			if n == most {
				result.Resume = rest[0].Start
				break
			}
			bounds := f.routes[f.index(rest[0].Start)].Range.Span
			if resp := f.serveRange(node, kinds.Narrowed(req, keys.Clip(rest, bounds))); quiet && resp.Error == nil {
				result.Quiet++
			} else {
				result.Parts = append(result.Parts, &pb.WideResult_Part{Bounds: bounds, Response: resp})
			}
			rest = keys.Subtract(rest, []*pb.Span{bounds})
		}
		return &pb.Response{Result: &pb.Response_Wide{Wide: result}}
	}
}

func TestAnswersTileUnderChurn(t *testing.T) {
	for seed := range seeds(50) {
		run(t, seed, 30, func(f *fake) {
			f.spread(1+f.w.Rand.IntN(8), false)
			f.churn(300)
			spans := f.randomSpans(300)
			d, err := f.r.Divide(f.ctx, spans)
			f.succeeds(err)
			for range 10 { // the division grows stale
				var done []*pb.Span
				f.succeeds(f.r.Ask(f.ctx, d, Question{Request: probeOf, Take: func(a Answer) error {
					f.require(!keys.Meet(keys.Normalize(done), a.Spans), "%v was answered twice", a.Spans)
					done = append(done, a.Spans...)
					return a.Err
				}}))
				f.require(keys.Subtract(spans, keys.Normalize(done)) == nil && keys.Subtract(keys.Normalize(done), spans) == nil, "did %v of %v", done, spans)
				f.rt.Sleep(time.Second)
			}
		})
	}
}

func TestAQuestionCostsARequestForEachNode(t *testing.T) {
	const ranges = 3000
	run(t, 1, ranges, func(f *fake) {
		f.spread(ranges, true)
		d, err := f.r.Divide(f.ctx, []*pb.Span{keys.All()})
		f.succeeds(err)
		var tally Tally
		f.succeeds(f.r.Ask(f.ctx, d, Question{Request: probeOf, Take: tally.TakeAll}))
		sent := count(f, (*pb.Request).GetProbe)
		f.require(d.Ranges == ranges && tally.Ranges == ranges && sent <= len(f.nodes), "%d of %d ranges answered %d requests", tally.Ranges, d.Ranges, sent)
	})
}

// The nodes serve a few ranges at a time. Those that are left when time is up must cost neither a call nor a probe each.
func TestManyRangesRunOutOfTimeTogether(t *testing.T) {
	const ranges = 3000
	run(t, 1, ranges, func(f *fake) {
		f.spread(1, true)
		d, err := f.r.Divide(f.ctx, []*pb.Span{keys.All()})
		f.succeeds(err)
		var tally Tally
		failures := 0
		f.succeeds(f.r.Ask(f.within(300*time.Millisecond), d, Question{Request: probeOf, Take: func(a Answer) error {
			if a.Err != nil {
				failures++
			}
			return tally.Take(a)
		}}))
		f.fails(tally.Err, pb.Code_UNAVAILABLE)
		f.require(tally.Ranges == ranges && failures <= len(f.nodes), "%d ranges are accounted for, with %d failures", tally.Ranges, failures)
	})
}

// Node 1 dies, and for a second its ranges elect one or the other of their followers.
func TestManyRangesFindTheirNewLeadersTogether(t *testing.T) {
	const ranges = 4 * ManyRanges
	run(t, 1, ranges, func(f *fake) {
		f.spread(ranges, true)
		ask := func() (single int) {
			d, err := f.r.Divide(f.ctx, []*pb.Span{keys.All()})
			f.succeeds(err)
			var tally Tally
			f.delivered = nil
			f.succeeds(f.r.Ask(f.ctx, d, Question{Request: probeOf, Take: tally.TakeAll}))
			f.require(tally.Ranges == ranges, "%d ranges answered", tally.Ranges)
			return len(slices.DeleteFunc(slices.Clone(f.delivered), (*pb.Request).GetWide))
		}
		ask()
		f.down[1] = true
		f.rt.After(time.Second, func() {
			for i := 0; i < ranges; i += 3 {
				f.elect(key(10*i), uint32(2+i%2))
			}
		})
		began, single := f.rt.Mono(), ask()
		f.require(single < 10 && len(f.delivered) < 50 && f.rt.Mono()-began < 1200*time.Millisecond,
			"it took %v and %d requests, %d of them not wide", f.rt.Mono()-began, len(f.delivered), single)
		ask()
		f.require(len(f.delivered) == 2, "the next question took %d requests", len(f.delivered))
	})
}

func TestAnswersOfManyRangesTileWhileTheyMove(t *testing.T) {
	const ranges = 6 * ManyRanges
	for seed := range seeds(5) {
		run(t, seed, ranges, func(f *fake) {
			f.spread(100+f.w.Rand.IntN(ranges), false)
			d, err := f.r.Divide(f.ctx, []*pb.Span{keys.All()})
			f.succeeds(err)
			for i := range ranges {
				if k := key(10 * i); i%3 == 0 || f.w.OneIn(20) { // all of one share, and a few of the others
					f.move(k, 4, 5, 6)
				} else {
					f.elect(k, uint32((i+1+f.w.Rand.IntN(2))%3+1))
				}
			}
			f.churn(10 * ranges)
			var done []*pb.Span
			f.succeeds(f.r.Ask(f.ctx, d, Question{Request: probeOf, Take: func(a Answer) error {
				done = append(done, a.Spans...)
				return a.Err
			}}))
			slices.SortFunc(done, func(a, b *pb.Span) int { return bytes.Compare(a.Start, b.Start) })
			var end []byte
			for _, s := range done {
				f.require(bytes.Equal(s.Start, end), "an answer for %v follows one that ends at %q", s, end)
				end = s.End
			}
			f.require(len(done) >= ranges && len(end) == 0, "%d answers end at %q", len(done), end)
		})
	}
}
