package route

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

func probeOf(spans []*pb.Span) *pb.Request {
	return &pb.Request{Op: &pb.Request_Probe{Probe: &pb.Probe{Spans: spans}}}
}

// spread has nodes serve wide probes, up to most ranges at a time. With quiet they name only the refusals.
func (f *fake) spread(most int, quiet bool) {
	f.before = func(node uint32, req *pb.Request) *pb.Response {
		if !req.Wide {
			return nil
		}
		result := new(pb.WideResult)
		for rest, n := req.GetProbe().Spans, 0; len(rest) > 0; n++ {
			if n == most {
				result.Resume = rest[0].Start
				break
			}
			bounds := f.routes[f.index(rest[0].Start)].Range.Span
			if resp := f.serveRange(node, probeOf(keys.Clip(rest, bounds))); quiet && resp.Error == nil {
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
