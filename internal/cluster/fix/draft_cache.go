package fix

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/base/text"
)

const (
	// draftMemory is about how many bytes a draft takes in memory, for each that it is stored in.
	draftMemory = 8
	// cachedDraftLife is how long a node keeps a draft after its last use.
	cachedDraftLife = 30 * time.Second
)

// draftCache has the drafts that a node has loaded. A draft never changes, so none can be stale.
type draftCache struct {
	mu     sync.Mutex
	drafts []*cachedDraft
}

type cachedDraft struct {
	name  string
	bytes int64
	users int
	used  time.Duration
	// loading guards draft.
	loading sched.Mutex
	draft   *draft
}

// holdDraftOf is holdDraft for a fix, which the draft must lie within.
func (e *Env) holdDraftOf(ctx context.Context, s Spec) (*draft, func(), error) {
	d, release, err := e.holdDraft(ctx, s.Fix.GetDraft())
	if err == nil {
		if err = d.checkWithin(s); err != nil {
			release()
		}
	}
	return d, release, err
}

// CheckDraft serves that request.
func (e *Env) CheckDraft(ctx context.Context, req *pb.CheckDraft) error {
	d, release, err := e.holdDraft(ctx, req.Draft)
	if err != nil {
		return err
	}
	defer release()
	if !d.liesIn(keys.Normalize(req.Spans)) {
		return pb.Errorf(pb.Code_DENIED, "the draft names other keys")
	}
	return nil
}

// holdDraft returns a draft, which counts towards the node's memory until some time after it is released.
func (e *Env) holdDraft(ctx context.Context, name *pb.Draft) (_ *draft, release func(), _ error) {
	c, err := e.cacheDraft(name)
	if err != nil {
		return nil, nil, err
	}
	release = func() {
		e.drafts.mu.Lock()
		defer e.drafts.mu.Unlock()
		c.users, c.used = c.users-1, e.Runtime.Mono()
	}
	d, err := sched.WithLock(ctx, c.loading, func() (*draft, error) {
		if c.draft != nil {
			return c.draft, nil
		}
		content, err := loadDraft(ctx, e.Meta, name)
		if err == nil {
			c.draft, err = newDraft(content)
		}
		return c.draft, err
	})
	if err != nil {
		release()
	}
	return d, release, err
}

func (e *Env) cacheDraft(name *pb.Draft) (*cachedDraft, error) {
	c := &cachedDraft{name: nameOfDraft(name), bytes: draftMemory * int64(name.Bytes), users: 1, loading: sched.NewMutex(e.Runtime)}
	if c.bytes > e.Memory {
		return nil, pb.Errorf(pb.Code_LIMIT, "a draft of %s does not fit in the %s that a node has for plans: take it in parts, or give the nodes more memory",
			text.Bytes(name.Bytes), text.Bytes(uint64(e.Memory)))
	}
	cache := &e.drafts
	cache.mu.Lock()
	defer cache.mu.Unlock()
	if i := slices.IndexFunc(cache.drafts, func(other *cachedDraft) bool { return other.name == c.name }); i >= 0 {
		cache.drafts[i].users++
		return cache.drafts[i], nil
	}
	if e.dropIdleDrafts(0); !e.Charge(c.bytes) {
		e.Charge(-c.bytes)
		return nil, errNoMemory(e.Memory)
	}
	cache.drafts = append(cache.drafts, c)
	e.Spawn(func(ctx context.Context) {
		for cached := true; cached && sched.Sleep(ctx, e.Runtime, cachedDraftLife); {
			cache.mu.Lock()
			e.dropIdleDrafts(cachedDraftLife)
			cached = slices.Contains(cache.drafts, c)
			cache.mu.Unlock()
		}
	})
	return c, nil
}

// dropIdleDrafts needs the cache's lock.
func (e *Env) dropIdleDrafts(idle time.Duration) {
	e.drafts.drafts = slices.DeleteFunc(e.drafts.drafts, func(c *cachedDraft) bool {
		doomed := c.users == 0 && e.Runtime.Mono()-c.used >= idle
		if doomed {
			e.Charge(-c.bytes)
		}
		return doomed
	})
}

func errNoMemory(memory int64) error {
	return pb.Errorf(pb.Code_OVERLOADED, "other fixes, rewinds and previews are using the %s that the node has for plans", text.Bytes(uint64(memory)))
}
