package repair

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/storage/spill"
)

// Two things that a plan needs grow with its rewind: the censuses that would be dear to read again, and where each transaction wrote.
// No one node has room for those, so each node caches a share, in the memory that its own plans are not using and then on its disk.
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
	// disk, if set, has the items that are not in memory.
	disk *spill.Store
}

// movable is an item that can be kept on disk, until it is cached.
type movable interface {
	// sizes returns the bytes that can be moved, and those that stay in memory.
	sizes() (bulk, rest int64)
	moveTo(disk *spill.Store)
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
			if count := s.lookUp(req.Wanted, req.WantedTimes); e.intact(s.prints.Store()) {
				result.Count = count
			}
		}
	default:
		for _, id := range req.Pages {
			if page, ok := e.cached(req.At, id).(*cachedPage); ok {
				if share := page.share(req); e.intact(page.writes.Store()) {
					result.Pages = append(result.Pages, share)
				}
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
		c.drop(0)
	}
}

func (c *cache) drop(i int) {
	if c.bytes -= c.rounds[i].bytes; c.rounds[i].disk != nil {
		c.rounds[i].disk.Close()
	}
	c.rounds = slices.Delete(c.rounds, i, i+1)
}

// intact reports whether what has just been read from an item's store was right. If not, its round is dropped.
func (e *Env) intact(disk *spill.Store) bool {
	if disk.Err() == nil {
		return true
	}
	e.cache.mu.Lock()
	defer e.cache.mu.Unlock()
	if i := slices.IndexFunc(e.cache.rounds, func(r *cachedRound) bool { return r.disk == disk }); i >= 0 {
		e.cache.drop(i)
	}
	return false
}

// diskFor returns the store for some bytes of a round, or nil if they are to stay in memory.
func (e *Env) diskFor(at, bytes int64) *spill.Store {
	const memoryShare, cacheBytes = 8, 256 << 10
	c := &e.cache
	c.mu.Lock()
	defer c.mu.Unlock()
	if e.Disk == nil || c.bytes+bytes <= e.cacheRoom()/memoryShare {
		return nil
	}
	r := c.roundAt(at, e.Runtime.Mono())
	if r.disk == nil {
		r.disk = spill.New(spill.Config{Disk: e.Disk, CacheBytes: min(cacheBytes, e.CacheBytes/memoryShare), Geometry: e.Geometry})
	}
	return r.disk
}

// roundAt is touch, but makes the round if there is none.
func (c *cache) roundAt(at int64, now time.Duration) *cachedRound {
	r := c.touch(at, now)
	if r == nil {
		r = &cachedRound{at: at, items: map[uint64]any{}, used: now}
		c.rounds = append(c.rounds, r)
	}
	return r
}

// keepInCache is addToCache for an item that may go to disk.
func (e *Env) keepInCache(at int64, hash uint64, item movable) (id uint64) {
	const bulkForAByte = 256 // of what a store keeps in memory about its file
	bulk, rest := item.sizes()
	if e.cached(at, cmp.Or(hash, 1)) != nil {
		return cmp.Or(hash, 1)
	} else if disk := e.diskFor(at, bulk+rest); disk != nil && !disk.Overflowed() {
		if item.moveTo(disk); !disk.Overflowed() {
			bulk /= bulkForAByte
		}
	}
	return e.addToCache(at, hash, item, bulk+rest)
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
		r = c.roundAt(at, now)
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
		if r := c.rounds[0]; len(r.order) > 0 {
			oldest := r.order[0]
			delete(r.items, oldest.id)
			r.order, r.bytes, c.bytes = r.order[1:], r.bytes-oldest.bytes, c.bytes-oldest.bytes
		}
		c.dropWhile(func(r *cachedRound) bool { return len(r.order) == 0 })
	}
}

// expireCache runs for as long as anything is cached.
func (e *Env) expireCache(ctx context.Context) {
	const looksInALife = 4
	defer func() {
		if e.cache.mu.Lock(); ctx.Err() != nil { // the node is stopping
			e.cache.dropWhile(func(*cachedRound) bool { return true })
		}
		e.cache.mu.Unlock()
	}()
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
