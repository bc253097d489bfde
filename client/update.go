package client

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/ebbkv/ebb/internal/pb"
	"github.com/ebbkv/ebb/internal/route"
)

// Update reads keys, passes their versions to f in the same order, and commits the writes that f
// returns provided that none of the keys has changed. If one has, it runs f again. It returns the
// commit timestamp, or f's error.
//
// Only the last run of f counts, so f should have no other effects. An earlier run may see versions
// that were never current together; even an error from f is returned only once they are known to be.
//
// Update is optimistic until it loses a race for a key. From then on it queues for that key, oldest
// first, so that no caller starves however hot it is.
func (c *Client) Update(ctx context.Context, keys [][]byte, f func(current []Version) ([]Write, error)) (Timestamp, error) {
	u := update{c: c, keys: keys, f: f, hot: make([]bool, len(keys))}
	at, err := u.attempt(ctx)
	if at != 0 || err != nil {
		return at, err
	}
	ctx, cancel := c.bounded(ctx)
	defer cancel()
	for at == 0 && err == nil {
		at, err = u.attempt(ctx)
	}
	return at, err
}

// staleAfter is the wait for a claim, beyond a few round trips, after which the other keys are read again.
const staleAfter = 100 * time.Millisecond

// update is one call of Update.
//
// It claims only the keys that others are after. A claim is short, and while it is held everyone
// else waits, so all that can be done before it is: the other keys are read first.
type update struct {
	c    *Client
	keys [][]byte
	f    func([]Version) ([]Write, error)

	// hot marks the keys to claim. It only grows, which bounds the races that can be lost.
	hot     []bool
	busiest int
	// seen is what the last attempt read.
	seen []*pb.Version
	// claim keeps its age across attempts, and so its place in every queue.
	claim *pb.Claim
}

// attempt runs f once. It returns 0 if a key changed meanwhile.
func (u *update) attempt(ctx context.Context) (Timestamp, error) {
	if err := u.read(ctx); err != nil {
		return 0, err
	}
	writes, verdict := u.f(each(u.seen, versionOf))
	if verdict != nil {
		writes = nil // the transaction still confirms what f saw, and frees the claim
	}
	t, err := u.txn(writes)
	if err != nil {
		return 0, err
	}
	result, err := u.c.commit(ctx, t)
	switch {
	case err != nil || !result.Succeeded:
		return 0, err
	case verdict != nil:
		return 0, verdict
	}
	return Timestamp(result.At), nil
}

func (u *update) read(ctx context.Context) error {
	began := u.c.rt.Mono()
	read, err := u.c.get(ctx, u.keys, Current, route.ReadOptions{Separately: true})
	if err != nil {
		return err
	}
	u.chooseClaims(read)
	u.seen = slices.Clone(read.Versions)
	if !slices.Contains(u.hot, true) {
		return nil
	}
	if u.claim == nil {
		u.claim = &pb.Claim{Owner: u.c.rt.Uint64() | 1, Age: read.At}
	}
	queued := u.c.rt.Mono()
	if err := u.reread(ctx, true, route.ReadOptions{Claim: u.claim}); err != nil {
		return err
	}
	if u.c.rt.Mono()-queued < staleAfter+4*(queued-began) {
		return nil
	}
	// After a long wait the other keys have probably changed, and one more read costs less than a wasted turn.
	return u.reread(ctx, false, route.ReadOptions{Separately: true})
}

// chooseClaims marks the keys to claim. The first claim is for one key only, the busiest: a second
// would be held, and keep others waiting, all the while that the update queues for the first.
// An update that loses even so is by then near the front of every queue.
func (u *update) chooseClaims(read *pb.GetResult) {
	same := func(a, b *pb.Version) bool { return a.GetAt() == b.GetAt() }
	// An attempt that failed with nothing changed has yielded to a claim, on a key that it cannot tell.
	yielded := u.seen != nil && slices.EqualFunc(u.seen, read.Versions, same)
	busiest := -1
	for i, key := range u.keys {
		changed := u.seen != nil && !same(u.seen[i], read.Versions[i])
		if changed {
			u.c.contended.add(key, read.At)
		}
		if !changed && !yielded && !u.c.contended.has(key, read.At) {
			continue
		}
		u.hot[i] = u.hot[i] || u.claim != nil && (changed || yielded)
		if busiest < 0 || read.Versions[i].GetAt() > read.Versions[busiest].GetAt() {
			busiest = i
		}
	}
	if u.claim == nil && busiest >= 0 {
		u.hot[busiest], u.busiest = true, busiest
	}
}

// reread renews what has been seen of the keys that are hot, or of those that are not.
func (u *update) reread(ctx context.Context, hot bool, opts route.ReadOptions) error {
	var keys [][]byte
	for i, key := range u.keys {
		if u.hot[i] == hot {
			keys = append(keys, key)
		}
	}
	if len(keys) == 0 {
		return nil
	}
	read, err := u.c.get(ctx, keys, Current, opts)
	if err != nil {
		return err
	}
	versions := read.Versions
	for i := range u.keys {
		if u.hot[i] == hot {
			u.seen[i], versions = versions[0], versions[1:]
		}
	}
	return nil
}

func (u *update) txn(writes []Write) (*pb.Txn, error) {
	t := Txn{If: make([]Condition, len(u.keys)), Then: writes, Tag: u.c.tag}
	for i, v := range u.seen {
		if t.If[i] = Absent(u.keys[i]); v.GetExists() {
			t.If[i] = WrittenAt(u.keys[i], Timestamp(v.At))
		}
	}
	wire, err := t.wire()
	wire.Claim, wire.Yields = u.claim.GetOwner(), true
	// The range of the first write commits in one log entry, and every other range takes two.
	// So the key that others are waiting for goes first.
	if u.claim != nil {
		if i := slices.IndexFunc(wire.Then, func(w *pb.Write) bool { return bytes.Equal(w.Key, u.keys[u.busiest]) }); i > 0 {
			wire.Then[0], wire.Then[i] = wire.Then[i], wire.Then[0]
		}
	}
	return wire, err
}

// contended remembers, for a second or two, the keys that an Update has lost a race for, so that the
// next need not lose one too. A slot holds a key's hash plus the second in which it was added.
// Forgetting a key, or mistaking one, costs only time.
type contended [256]atomic.Uint64

func (c *contended) slot(key []byte, now int64) (slot *atomic.Uint64, entry uint64) {
	hash := xxhash.Sum64(key)
	return &c[hash%uint64(len(c))], hash + uint64(now)/1e6
}

func (c *contended) add(key []byte, now int64) {
	slot, entry := c.slot(key, now)
	slot.Store(entry)
}

func (c *contended) has(key []byte, now int64) bool {
	slot, entry := c.slot(key, now)
	return entry-slot.Load() <= 1
}
