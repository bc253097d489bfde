package node

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// A client that asks for many routes will soon want them all, and clients start together. So a node that is asked for many
// copies the whole directory into its cache, once for all who ask, and again when that copy is old. Routes flow down a tree:
//
//	the meta leader's records ─▶ its own node's cache ─▶ the relays' caches ─▶ the other nodes' caches ─▶ clients
//
// A cluster of up to smallCluster nodes has no relays. A node that nobody asks copies nothing.

const (
	// A lookup starts a copy if it asks for manyRoutes, or if the cache has failed manyMisses since the last copy.
	manyRoutes, manyMisses = 128, 8
	// copyLife is how long a copy is used before a lookup starts the next.
	copyLife = 5 * time.Second
	// copyPage is how many routes a copy asks for at once, and copyTimeout bounds it all.
	copyPage    = 16 << 10
	copyTimeout = 5 * time.Second
	// copyPatience is the longest that a lookup waits for a copy. It then makes do with what the cache has, or fetches its own span.
	copyPatience = 400 * time.Millisecond
)

// tier is where a node turns for routes that it lacks. A node may serve at several at once.
type tier int

const (
	fromRelay   tier = iota
	fromLeader       // the meta leader's node
	fromRecords      // which only that node has
	tiers
)

// routeCopy is the copying at one tier. Each has its own, or two nodes could each wait for the other's, or keep passing
// the same old routes round as new.
type routeCopy struct {
	running sched.Mutex
	// expires is on the monotonic clock.
	expires atomic.Int64
	misses  atomic.Int64
}

func newRouteCopies(rt sched.Runtime) (copies *[tiers]routeCopy) {
	copies = new([tiers]routeCopy)
	for i := range copies {
		copies[i].running = sched.NewMutex(rt)
	}
	return copies
}

// renewCopy copies every route into the cache if a lookup calls for that, and may wait a little for it.
func (m *member) renewCopy(ctx context.Context, from tier, l *pb.Lookup, cached bool) {
	c := &m.routeCopies[from]
	if l.Limit < manyRoutes && (cached || c.misses.Add(1) < manyMisses) {
		return
	}
	recent := func() bool { return m.rt.Mono() < time.Duration(c.expires.Load()) }
	if recent() || m.metaDown.Load() {
		return
	}
	ended := m.rt.NewSignal()
	m.node.tasks.Go(func() {
		defer ended.Notify()
		ctx, cancel := m.rt.WithTimeout(m.ctx, copyTimeout)
		defer cancel()
		_, _ = sched.WithLock(ctx, c.running, func() (any, error) { // a failed copy leaves each lookup to fetch its own span
			if !recent() {
				m.copyRoutes(ctx, from)
				c.expires.Store(int64(m.rt.Mono() + copyLife))
				c.misses.Store(0)
			}
			return nil, nil
		})
	})
	// A client would rather have some old leaders than wait. Another node's copy would keep them for long.
	if !cached || l.Limit == copyPage {
		ended.Wait(ctx, min(copyPatience, m.rt.Remaining(ctx)/4))
	}
}

func (m *member) copyRoutes(ctx context.Context, from tier) {
	for rest := keys.All(); ; {
		page, _ := m.fetchFrom(ctx, from, &pb.Lookup{Span: rest, Limit: copyPage, Packed: true})
		covered := m.router.Directory().Absorb(page)
		if covered == nil || len(covered.End) == 0 || !keys.Below(rest.Start, covered.End) {
			return
		}
		rest = &pb.Span{Start: covered.End}
	}
}
