package route

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

const (
	// A reader's pin outlives a dead reader by pinTTL at most.
	pinTTL   = 30 * time.Second
	pinRenew = pinTTL / 3
	// pinTimeout bounds each request about a pin, and so what a meta range that is down costs a reader.
	pinTimeout = time.Second
	// pinAfter is how long a scan runs before it pins.
	pinAfter = time.Second
	// pinSpans bounds a pin's size, since every node hears of it. A longer list is pinned by its hull, if that is allowed.
	pinSpans = 64
	// edgeMargin is how near the window's edge a scan pins before it starts.
	edgeMargin = 5 * time.Second
	// windowLife is how long the retention window is taken to be unchanged.
	windowLife = 2 * time.Second
)

// window is the retention window and the cluster's clock, in microseconds, as a node last told them.
type window struct {
	retention, now int64
	heard          time.Duration
}

// NearEdge reports whether at is about to leave the retention window, or has only just left it.
// Any older, and the read will be refused or is under another's pin, so it need not hurry to take one.
func (r *Router) NearEdge(ctx context.Context, at int64) bool {
	w, mono := r.window.Load(), r.rt.Mono()
	// The router's clock stands still while the client is idle, so the age is taken from the window's.
	age := func() int64 { return max(w.now+(mono-w.heard).Microseconds(), r.clock.Now()) - at }
	if w == nil || mono-w.heard > windowLife && age() > pinAfter.Microseconds() {
		ctx, cancel := r.rt.WithTimeout(ctx, pinTimeout)
		defer cancel()
		_, _, _ = r.Survey(ctx) // on failure, the old window is the best guess
		w = r.window.Load()
	}
	if w == nil || w.retention == 0 {
		return false
	}
	left := w.retention - age()
	return left < min(edgeMargin.Microseconds(), w.retention*2/3) && left > -pinAfter.Microseconds()
}

// Pin holds history for a reader, and is renewed until it is released.
type Pin struct {
	r   *Router
	pin *pb.Pin
	// exact, if set, are the spans of which pin has the hull.
	exact []*pb.Span
	// from is the time that the pin was granted from.
	from   atomic.Int64
	cancel context.CancelFunc
	keeper *sched.Group
	// taken is set once the pin has been granted, and asked once it may have been.
	taken, asked atomic.Bool
}

// Hold pins spans from at onward, under a name that starts with kind. The error is that of the first
// attempt; unless it is a refusal, more follow. The caller must release the pin in any case.
func (r *Router) Hold(ctx context.Context, kind string, spans []*pb.Span, at int64) (*Pin, error) {
	ctx, cancel := r.rt.WithTimeout(ctx, pinTimeout)
	defer cancel()
	return r.HoldPatiently(ctx, kind, spans, at)
}

// HoldPatiently is Hold for a caller that cannot do without the meta range. Its first attempt lasts as long as ctx.
func (r *Router) HoldPatiently(ctx context.Context, kind string, spans []*pb.Span, at int64) (*Pin, error) {
	p := r.newPin(kind, spans, at)
	err := p.put(ctx)
	p.keep(nextPut(err))
	return p, err
}

// HoldLater is Hold for a reader that will most likely have finished before it needs the pin.
func (r *Router) HoldLater(kind string, spans []*pb.Span, at int64) *Pin {
	p := r.newPin(kind, spans, at)
	p.keep(pinAfter)
	return p
}

func (r *Router) newPin(kind string, spans []*pb.Span, at int64) *Pin {
	name := fmt.Sprintf("%s/%016x", kind, r.rt.Uint64())
	p := &Pin{r: r, pin: &pb.Pin{Name: name, Spans: spans, At: at}, keeper: sched.NewGroup(r.rt)}
	if len(spans) > pinSpans {
		p.pin.Spans, p.exact = []*pb.Span{keys.Hull(spans)}, spans
	}
	return p
}

// nextPut returns how long to wait after an attempt to put a pin.
func nextPut(err error) time.Duration {
	switch {
	case err == nil:
		return pinRenew
	case pb.Is(err, pb.Code_TOO_OLD), pb.Is(err, pb.Code_DENIED):
		return sched.Forever
	}
	return pinAfter
}

func (p *Pin) keep(pause time.Duration) {
	ctx, cancel := p.r.rt.WithCancel(context.Background())
	p.cancel = cancel
	p.keeper.Go(func() {
		for sched.Sleep(ctx, p.r.rt, pause) {
			ctx, cancel := p.r.rt.WithTimeout(ctx, pinTimeout)
			pause = nextPut(p.put(ctx))
			cancel()
		}
	})
}

func (p *Pin) put(ctx context.Context) error {
	resp, err := p.r.Any(ctx, &pb.Request{Op: &pb.Request_PutPin{PutPin: &pb.PutPin{Pin: p.pin, Ttl: pinTTL.Microseconds(), NoWait: true}}})
	// The keys between the spans may be another user's, or have lost their history.
	if p.exact != nil && (pb.Is(err, pb.Code_DENIED) || pb.Is(err, pb.Code_TOO_OLD)) {
		p.pin, p.exact = &pb.Pin{Name: p.pin.Name, Spans: p.exact, At: p.pin.At}, nil
		return p.put(ctx)
	}
	if err == nil {
		p.from.Store(resp.GetPin().GetAt())
		p.taken.Store(true)
	}
	if err == nil || pb.Is(err, pb.Code_UNKNOWN_OUTCOME) {
		p.asked.Store(true)
	}
	return err
}

// Held reports whether the pin has been granted. A nil pin has not. It may have lapsed since, which
// is safe: a range refuses history that it has collected, whatever the reader claims.
func (p *Pin) Held() bool { return p != nil && p.taken.Load() }

// Release drops the pin. It may be called on a nil pin, and more than once, but not concurrently.
func (p *Pin) Release() {
	if p == nil {
		return
	}
	p.cancel()
	p.keeper.Wait()
	p.taken.Store(false)
	if p.asked.Swap(false) {
		ctx, cancel := p.r.rt.WithTimeout(context.Background(), pinTimeout)
		defer cancel()
		// If this fails the pin expires.
		_, _ = p.r.Any(ctx, &pb.Request{Op: &pb.Request_DropPin{DropPin: &pb.DropPin{Name: p.pin.Name, NoWait: true}}})
	}
}
