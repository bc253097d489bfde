package rewind

import (
	"bytes"
	"context"
	"crypto/sha256"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/base/text"
)

// cachedListLife is how long a node keeps a list of transactions after its last use.
const cachedListLife = 2 * time.Minute

// listCache has the lists of transactions that a node has loaded from the meta range. A list never changes, so none can be stale.
type listCache struct {
	mu sync.Mutex
	// lists has the one used last at its end.
	lists []*cachedList
	// swept is the monotonic time at which this node last looked for expired lists in the meta range.
	swept atomic.Int64
}

type cachedList struct {
	name  string
	bytes int64
	used  time.Duration
	// loading guards the rest. A request that runs out of time leaves its pieces for the next.
	loading sched.Mutex
	ids     keys.TransactionSet
	pieces  uint32
	checked bool
}

// LoadList returns the ids of a list of transactions. They must not be modified.
func (j *Jobs) LoadList(ctx context.Context, list *pb.TransactionList) (keys.TransactionSet, error) {
	c, err := j.cacheList(list)
	if err != nil {
		return nil, err
	}
	return sched.WithLock(ctx, c.loading, func() (keys.TransactionSet, error) {
		for int64(len(c.ids)) < c.bytes {
			piece, err := j.cfg.Meta.Get(ctx, keyOfIDs(list, c.pieces))
			if err != nil {
				return nil, err
			} else if piece.At == 0 {
				c.ids, c.pieces = nil, 0 // it may be sent again in other pieces
				return nil, errListGone
			}
			c.ids, c.pieces = append(slices.Grow(c.ids, int(c.bytes)-len(c.ids)), piece.Value...), c.pieces+1
		}
		if c.checked = c.checked || hasDigest(c.ids, list.Digest) && c.ids.Valid(); !c.checked {
			c.ids, c.pieces = nil, 0
			return nil, pb.Errorf(pb.Code_INVALID, "the stored list of transactions is out of order, or does not have its digest")
		}
		return c.ids, nil
	})
}

func hasDigest(data, digest []byte) bool {
	sum := sha256.Sum256(data)
	return bytes.Equal(sum[:], digest)
}

// cacheList finds or adds a list's place in the cache. Together they take no more memory than plans may.
func (j *Jobs) cacheList(list *pb.TransactionList) (*cachedList, error) {
	cache, name, size := &j.loaded, nameOfList(list), int64(list.Count)*keys.TransactionBytes
	if size > j.plans.Memory {
		return nil, pb.Errorf(pb.Code_LIMIT, "a list of %s does not fit in the %s that node %d has for plans: take it in parts, or give the nodes more memory",
			text.Count(list.Count, "transaction"), text.Bytes(uint64(j.plans.Memory)), j.cfg.Node)
	}
	cache.mu.Lock()
	defer cache.mu.Unlock()
	var c *cachedList
	if i := slices.IndexFunc(cache.lists, func(c *cachedList) bool { return c.name == name }); i >= 0 {
		c = cache.lists[i]
		cache.lists = slices.Delete(cache.lists, i, i+1)
	} else {
		c = &cachedList{name: name, bytes: size, loading: sched.NewMutex(j.rt)}
		j.runner.Spawn(func() { j.forgetWhenIdle(name) })
	}
	for i, other := range slices.Backward(cache.lists) {
		if size += other.bytes; size > j.plans.Memory {
			cache.lists = slices.Delete(cache.lists, 0, i+1)
			break
		}
	}
	c.used, cache.lists = j.rt.Mono(), append(cache.lists, c)
	return c, nil
}

func (j *Jobs) forgetWhenIdle(name string) {
	cache := &j.loaded
	for cached := true; cached && sched.Sleep(j.ctx, j.rt, cachedListLife); {
		cache.mu.Lock()
		cache.lists = slices.DeleteFunc(cache.lists, func(other *cachedList) bool { return j.rt.Mono()-other.used >= cachedListLife })
		cached = slices.ContainsFunc(cache.lists, func(other *cachedList) bool { return other.name == name })
		cache.mu.Unlock()
	}
}
