package route

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

const (
	// lookupTimeout bounds one node's answer to a lookup.
	lookupTimeout = 2 * time.Second
	// The time between two surveys in the background grows from the first of these to the second.
	surveyPause, longestSurveyPause = 200 * time.Millisecond, 2 * time.Second
	// nodesLife is how long lookups go without the registry once one has brought it.
	nodesLife = time.Second
)

// Locate returns the cached route for key, after looking it up if there is none.
func (r *Router) Locate(ctx context.Context, key []byte) (*pb.Route, error) {
	seg, err := r.locate(ctx, key)
	if err != nil {
		return nil, err
	}
	return seg.Route(), nil
}

func (r *Router) locate(ctx context.Context, key []byte) (segment, error) {
	if seg := r.dir.find(key); seg.Known() {
		return seg, nil
	}
	c := call{r: r, ctx: ctx}
	c.begin()
	defer c.end()
	return c.locate(key)
}

func (c *call) locate(key []byte) (segment, error) {
	for misses, fresh := 0, false; ; misses++ {
		in := c.r.dir.ranges
		if c.req.Meta {
			in = c.r.dir.meta
		}
		if seg := find(in, key); seg.Known() {
			return seg, nil
		}
		c.bound()
		if misses > 0 {
			c.backOff(nodePause)
		}
		if c.timeLeft() == 0 {
			if c.req.Meta {
				return segment{}, c.expire("the meta range")
			}
			return segment{}, c.expire(fmt.Sprintf("the range that holds %q", key))
		}
		out := c.discover(key, fresh)
		if out.err != nil {
			return segment{}, c.fail(out.err)
		}
		// Nodes that are only slow must not make every client turn to the meta leader.
		fresh = fresh || out.answered || c.req.Meta
	}
}

// discover makes one attempt to find a missing route. The outcome's error is one that retrying cannot cure.
func (c *call) discover(key []byte, retry bool) (out outcome) {
	if c.req.Meta {
		out = c.r.lookup(c.ctx, &pb.Lookup{}, retry)
	} else {
		w := &lookupRequest{span: &pb.Span{Start: slices.Clone(key)}, fresh: retry, done: c.r.rt.NewSignal()}
		c.awaitsIdentity()
		c.r.misses.add(w)
		if !w.done.Wait(c.ctx, sched.Forever) {
			c.blameStrangers()
			return outcome{}
		}
		out = w.outcome
	}
	for _, cause := range out.causes {
		c.note(cause.from, cause.err)
	}
	return out
}

// outcome is the result of one round of asking for a lookup: an answer, a refusal, or only causes.
type outcome struct {
	answered bool
	// covered is the keys that the answer had routes for, if any.
	covered *pb.Span
	err     *pb.Error
	causes  []cause
}

func (r *Router) lookup(ctx context.Context, q *pb.Lookup, anyone bool) outcome {
	// The registry of a large cluster costs more than a thousand routes, and a new client makes many lookups in a row.
	q.WithNodes = q.Span == nil || q.Fresh || r.rt.Mono() >= time.Duration(r.nodesDue.Load())
	q.Packed = q.Span != nil && (r.cfg.Self != 0 || r.packs.Load())
	c := call{r: r, ctx: ctx}
	c.req.Op, c.req.TimeoutMs = &pb.Request_Lookup{Lookup: q}, uint32(lookupTimeout.Milliseconds())
	resp, err := c.round(anyone)
	if err != nil {
		return outcome{err: pb.AsError(err)}
	}
	if resp == nil {
		return outcome{causes: c.causes}
	}
	return outcome{answered: true, covered: r.absorb(resp), causes: c.causes}
}

// absorb learns all that the answer to a lookup says, and returns the keys that it has routes for.
func (r *Router) absorb(resp *pb.Response) *pb.Span {
	result := resp.GetLookup()
	var yields func(*trouble) bool
	if r.cfg.Self == 0 {
		yields = (*trouble).hopeless
	}
	r.planners.placed.Store(result.GetPlaces())
	if r.packs.Store(result.GetPacks()); len(result.GetNodes()) > 0 {
		r.dir.mergeNodes(result.Nodes, false)
		r.nodesDue.Store(int64(r.rt.Mono() + nodesLife))
	}
	r.dir.setMeta(result.GetMeta(), yields)
	r.window.Store(&window{retention: result.GetRetention(), now: resp.Clock, heard: r.rt.Mono()})
	return r.dir.absorb(result, yields)
}

// Survey asks any node for the registry, the meta range's route and the retention window.
// It also returns that node's clock. It works while the meta range is down.
func (r *Router) Survey(ctx context.Context) (*pb.LookupResult, int64, error) {
	for again := true; ; again = false {
		resp, err := r.Any(ctx, &pb.Request{Op: &pb.Request_Lookup{Lookup: &pb.Lookup{WithNodes: true}}})
		if err != nil {
			return nil, 0, err
		}
		r.absorb(resp)
		if f := r.favourite.Load(); f != nil && r.hasLeft(*f) {
			if r.favourite.CompareAndSwap(f, nil); again {
				continue
			}
		}
		return resp.GetLookup(), resp.Clock, nil
	}
}

// surveySoon asks another node, in the background, in case an address or the meta range has moved.
// A dead node gives cause for that for hours, so a run of surveys slows down as it goes on.
func (r *Router) surveySoon() {
	now, last := r.rt.Mono(), r.surveyed.Load()
	pause := min(max(surveyPause, time.Duration(last-r.surveysBegan.Load())/2), longestSurveyPause)
	if (last == 0 || now-time.Duration(last) >= pause) && r.surveyed.CompareAndSwap(last, int64(now)) {
		if last == 0 || now-time.Duration(last) > 2*pause {
			r.surveysBegan.Store(int64(now))
		}
		r.rt.Go(func() { r.lookup(context.Background(), &pb.Lookup{}, true) })
	}
}
