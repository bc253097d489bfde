package repair

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// Two things that a plan needs grow with its rewind: the censuses that would be dear to read again, and where each transaction wrote.
// No one node has room for those, so each node caches a share, in the memory that its own plans are not using.
//
//	cached_pages.go    a page's census, which the slices take their writes from
//	cached_slices.go   a slice that has been counted, in which later exceptions are looked up
//
// A node may refuse or lose anything. The plan then reads it from the ranges, which costs only time. An id is a hash of what it
// names, so no restart or late message can make it name anything else.

// cachePatience is how long a node may take to cache a page or to look something up. The plan then does without it.
const cachePatience = 3 * time.Second

// address is a place in some node's cache. Its id is 0 if there is none.
type address struct {
	node uint32
	id   uint64
}

// cache is safe for concurrent use. What it holds is never changed.
type cache struct {
	mu sync.Mutex
	// rounds has first the one that has been idle for longest.
	rounds []*cachedRound
	bytes  int64
	// expiring says that a task is dropping the idle rounds.
	expiring bool
}

// cachedRound is what a node has of the round of some plan that read at a timestamp.
type cachedRound struct {
	at int64
	// items has a *cachedPage or a *cachedSlice for each id.
	items map[uint64]any
	// order has the oldest first. So pages go before the slices that were counted from them.
	order []charge
	bytes int64
	// used is the monotonic time at which it was last asked about.
	used time.Duration
}

// charge is the size of an item.
type charge struct {
	id    uint64
	bytes int64
}

// UseCache serves some node's plan.
func (e *Env) UseCache(req *pb.UseCache) (result *pb.CacheResult, err error) {
	result = new(pb.CacheResult)
	switch {
	case req.Put != nil:
		result.Id, err = e.putPage(req)
	case req.Slice != 0:
		if s, ok := e.cached(req.At, req.Slice).(*cachedSlice); ok {
			result.Count = s.lookUp(req.Wanted, req.WantedTimes)
		}
	default:
		for _, id := range req.Pages {
			if page, ok := e.cached(req.At, id).(*cachedPage); ok {
				result.Pages = append(result.Pages, page.share(req))
				e.Runtime.Yield()
			}
		}
	}
	return result, err
}

// askCache returns nil if the node does not answer in time.
func (e *Env) askCache(ctx context.Context, node uint32, patience time.Duration, req *pb.UseCache) *pb.CacheResult {
	router, ok := e.Router.(nodeRouter)
	if !ok || node == e.Node {
		result, _ := e.UseCache(req) // whoever reads the page instead meets the error too
		return result
	}
	ctx, cancel := e.Runtime.WithTimeout(ctx, patience)
	defer cancel()
	resp, _ := router.Node(ctx, node, &pb.Request{Op: &pb.Request_UseCache{UseCache: req}})
	return resp.GetCacheResult()
}

// cached returns an item, or nil.
func (e *Env) cached(at int64, id uint64) any {
	e.cache.mu.Lock()
	defer e.cache.mu.Unlock()
	if r := e.cache.touch(at, e.Runtime.Mono()); r != nil {
		return r.items[id]
	}
	return nil
}

// touch returns a round, or nil, and makes it the last to go.
func (c *cache) touch(at int64, now time.Duration) *cachedRound {
	i := slices.IndexFunc(c.rounds, func(r *cachedRound) bool { return r.at == at })
	if i < 0 {
		return nil
	}
	r := c.rounds[i]
	r.used, c.rounds = now, append(slices.Delete(c.rounds, i, i+1), r)
	return r
}

// dropWhile drops the idlest round for as long as it is doomed.
func (c *cache) dropWhile(doomed func(*cachedRound) bool) {
	for len(c.rounds) > 0 && doomed(c.rounds[0]) {
		c.bytes -= c.rounds[0].bytes
		c.rounds = slices.Delete(c.rounds, 0, 1)
	}
}

// cacheRoom leaves some of the plans' memory for the slices that are being counted.
func (e *Env) cacheRoom() int64 { return min(e.CacheBytes, e.Memory*2/3, e.Memory-e.Used()) }

// addToCache returns an item's id, given its hash, or 0 if there is no room. It displaces no round that is in use, or two
// plans would take turns to read everything.
func (e *Env) addToCache(at int64, hash uint64, item any, bytes int64) (id uint64) {
	const idleShare = 30 // of a round's life
	c, now, room := &e.cache, e.Runtime.Mono(), e.cacheRoom()
	id = cmp.Or(hash, 1)
	c.mu.Lock()
	r := c.touch(at, now)
	c.dropWhile(func(old *cachedRound) bool { return c.bytes+bytes > room && now-old.used > e.CacheLife/idleShare })
	switch {
	case r != nil && r.items[id] != nil:
	case c.bytes+bytes > room:
		id = 0
	default:
		if r == nil {
			r = &cachedRound{at: at, items: map[uint64]any{}, used: now}
			c.rounds = append(c.rounds, r)
		}
		r.items[id], r.bytes, c.bytes = item, r.bytes+bytes, c.bytes+bytes
		r.order = append(r.order, charge{id, bytes})
	}
	begins := !c.expiring && e.Spawn != nil
	c.expiring = true
	if c.mu.Unlock(); begins {
		e.Spawn(e.expireCache)
	}
	return id
}

// trimCache gives way to the node's own plans, an item at a time. An undo grows in every round, and must count again each slice that it loses.
func (e *Env) trimCache() {
	c := &e.cache
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(c.rounds) > 0 && c.bytes > e.cacheRoom() {
		r := c.rounds[0]
		oldest := r.order[0]
		delete(r.items, oldest.id)
		r.order, r.bytes, c.bytes = r.order[1:], r.bytes-oldest.bytes, c.bytes-oldest.bytes
		c.dropWhile(func(r *cachedRound) bool { return len(r.order) == 0 })
	}
}

// expireCache runs for as long as anything is cached.
func (e *Env) expireCache(ctx context.Context) {
	const looksInALife = 4
	for c, more := &e.cache, true; more && sched.Sleep(ctx, e.Runtime, e.CacheLife/looksInALife); {
		now := e.Runtime.Mono()
		c.mu.Lock()
		c.dropWhile(func(r *cachedRound) bool { return now-r.used > e.CacheLife })
		more = len(c.rounds) > 0
		c.expiring = more
		c.mu.Unlock()
	}
}

// hasCaches reports whether every node has a cache.
func (e *Env) hasCaches() bool { return e.Policy != nil && e.Policy().Allows(pb.GateCensusCaches) }
