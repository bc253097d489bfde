package route

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// A reading of many ranges lasts until its last page. Among hundreds of machines some are always short of CPU, and which
// ones changes within seconds. Any replica gives the same page as of a timestamp, so the last few are also asked of the
// others, and the first answer stands. See journal/stragglers.md.

const (
	// A page is late once all but one in hedgedOneIn of its reading's have come, and it has taken twice their mean time
	// and leastLate. That factor doubles each time that the same share has been asked for again.
	hedgedOneIn = 10
	leastLate   = 20 * time.Millisecond
	// hedgedBytes bounds what is gathered in place of one node's answer for many ranges.
	hedgedBytes = 4 << 20
)

// pace is how one reading's pages have fared.
type pace struct {
	mu                     sync.Mutex
	sent, answered, hedged int
	took                   time.Duration
}

type paceKey struct{}

// FanOut returns the context for n parts of a reading that run at once. Under it, Do asks again for the last pages.
func FanOut(ctx context.Context, n int) context.Context {
	if n < hedgedOneIn || paceOf(ctx) != nil {
		return ctx
	}
	return context.WithValue(ctx, paceKey{}, new(pace))
}

func paceOf(ctx context.Context) *pace {
	p, _ := ctx.Value(paceKey{}).(*pace)
	return p
}

func (p *pace) add(sent, answered int, took time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sent, p.answered, p.took = p.sent+sent, p.answered+answered, p.took+took
}

// admits reports whether a page that has taken so long is to be asked for again.
func (p *pace) admits(waited time.Duration) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.sent-p.answered > p.sent/hedgedOneIn {
		return false
	}
	if mean := p.took / time.Duration(p.answered); waited < 2*mean<<min(p.hedged*hedgedOneIn/p.sent, hedgedOneIn) {
		return false
	}
	p.hedged++
	return true
}

// hedged returns what first does, unless req is a late page and second has it sooner. second returns nil if it fails.
func (r *Router) hedged(ctx context.Context, req *pb.Request, first func(context.Context) (*pb.Response, error), second func(context.Context) *pb.Response) (*pb.Response, error) {
	p := paceOf(ctx)
	if p == nil || req.GetPage().GetAt() == 0 || req.GetPage().GetVersions().GetOnlyLocked() {
		return first(ctx)
	}
	ctx, cancel := r.rt.WithCancel(ctx)
	var sooner *pb.Response
	began, hedge := r.rt.Mono(), sched.NewGroup(r.rt)
	p.add(1, 0, 0)
	hedge.Go(func() {
		for sched.Sleep(ctx, r.rt, max(leastLate, (r.rt.Mono()-began)/4)) {
			if p.admits(r.rt.Mono() - began) {
				if sooner = second(ctx); sooner != nil {
					cancel()
				}
				return
			}
		}
	})
	resp, err := first(ctx)
	p.add(0, 1, r.rt.Mono()-began)
	cancel()
	if hedge.Wait(); sooner != nil {
		return sooner, nil
	}
	return resp, err
}

// page is Do for a page.
func (r *Router) page(ctx context.Context, req *pb.Request) (*pb.Response, error) {
	s := &search{load: loadOf(ctx)}
	return r.hedged(ctx, req, func(ctx context.Context) (*pb.Response, error) {
		var c call
		c.init(ctx, r, req)
		return c.toReplica(s)
	}, func(ctx context.Context) *pb.Response { return r.fromOthers(ctx, req, s.asked.Load()) })
}

// fromOthers asks a page's replicas, but for one, until ctx ends. Followers refuse a timestamp until they have closed it.
func (r *Router) fromOthers(ctx context.Context, req *pb.Request, late uint32) *pb.Response {
	for pause := leastLate; ctx.Err() == nil; pause = min(pause*3/2, maxPause) {
		for _, m := range r.dir.find(req.GetPage().Spans[0].Start).members() {
			if m.Node != late && !r.isDown(m.Node) && ctx.Err() == nil {
				if resp, err := r.Node(ctx, m.Node, req); err == nil {
					return resp
				}
			}
		}
		sched.Sleep(ctx, r.rt, pause)
	}
	return nil
}

// node asks a share's node for some of its spans. If that is late, its answer may be put together from the other replicas'.
func (a asking) node(ctx context.Context, s *share, spans []*pb.Span, req *pb.Request) (*pb.Response, error) {
	return a.r.hedged(ctx, req, func(ctx context.Context) (*pb.Response, error) { return a.r.Node(ctx, s.node, req) }, func(ctx context.Context) *pb.Response {
		parts, err := a.r.divide(ctx, spans)
		if err != nil || len(parts) > allRanges {
			return nil
		}
		var bytes atomic.Int64
		result := &pb.WideResult{Parts: make([]*pb.WideResult_Part, len(parts))}
		sched.Parallel(a.r.rt, len(parts), 2*leastApart, func(i int) {
			if bytes.Load() <= hedgedBytes {
				resp := a.r.fromOthers(ctx, a.Request(parts[i].spans), s.node)
				result.Parts[i] = &pb.WideResult_Part{Bounds: keys.Hull(parts[i].spans), Response: resp}
				bytes.Add(int64(resp.SizeVT()))
			}
		})
		if ctx.Err() != nil || bytes.Load() > hedgedBytes {
			return nil
		}
		return &pb.Response{Result: &pb.Response_Wide{Wide: result}}
	})
}
