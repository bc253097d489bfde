package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/route"
)

// Update reads keys, passes their versions to f in the same order, and commits the writes that f
// returns provided that the keys hold just those versions. If not, it runs f again. It returns the
// commit timestamp, or f's error.
//
// Only the last run of f counts, so f should have no other effects. An earlier run may see versions
// that were never current together, or a Pending one that is then lost. Even an error from f is
// returned only once what it saw is known to be current.
//
// Update is optimistic unless others want one of its keys. Then it queues for that key, oldest
// first, so that no caller starves however hot it is. If the queue is too long for the time that
// the caller has, Update fails with ErrOverloaded. Other writers of the key wait while f has the
// turn, which can last a minute at most.
func (c *Client) Update(ctx context.Context, keys [][]byte, f func(current []Version) ([]Write, error)) (Timestamp, error) {
	u := update{c: c, keys: keys, f: f}
	ctx, cancel := c.bounded(ctx)
	defer cancel()
	defer u.leave()
	defer u.withdraw()
	if key, contended := c.lines.longest(keys); contended {
		if _, err := u.enter(ctx, key); err != nil {
			return 0, err
		}
	}
	for ; ; u.lost++ {
		if at, err := u.attempt(ctx); at != 0 || err != nil {
			return at, err
		}
	}
}

// A key counts as busy if it was last written no longer ago than this many times an update's wait.
const recent = 4

// update is one call of Update.
//
// While it has the turn at a key everyone else waits, so all that can be done before is. It reads
// every key, queues for the busiest alone, and only then claims any others that need it.
type update struct {
	c    *Client
	keys [][]byte
	f    func([]Version) ([]Write, error)

	// seen is what the attempt has read, and busiest indexes the key that it queued for.
	seen    []*pb.Version
	busiest int
	// lost counts the attempts that have failed.
	lost int
	// claim keeps its age across attempts, and so its place in every queue.
	claim *pb.Claim
	// turnBegan is when the attempt had read its busiest key, and slowest the longest that a failed one has taken from there.
	turnBegan, slowest time.Duration
	// claimed are the keys at which it may have a turn, or a place in the queue for one.
	claimed [][]byte
	// line is where the update has a place, if anywhere. It takes only one, so that no two wait for each other.
	line *line
}

func (u *update) enter(ctx context.Context, key []byte) (waited bool, err error) {
	u.line, waited, err = u.c.lines.enter(ctx, key)
	return waited, err
}

func (u *update) leave() {
	if u.line != nil {
		u.c.lines.leave(u.line)
	}
}

// withdraw gives back the claims of an update that has ended without using them, in a transaction that writes nothing.
// If that fails, they expire.
func (u *update) withdraw() {
	if len(u.claimed) == 0 {
		return
	}
	wire, _ := (&Txn{If: each(u.claimed, Absent)}).wire()
	wire.Claim, wire.Age, wire.Yields = u.claim.Owner, u.claim.Age, true
	u.c.rt.Go(func() { _, _ = u.c.commit(context.Background(), wire) })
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
	t, err := u.txn(ctx, writes)
	if err != nil {
		return 0, err
	}
	result, err := u.c.commit(ctx, t)
	if err != nil {
		return 0, err
	}
	switch u.claimed = nil; {
	case !result.Succeeded:
		u.slowest = max(u.slowest, u.c.rt.Mono()-u.turnBegan)
		return 0, nil
	case verdict != nil:
		return 0, verdict
	}
	return Timestamp(result.At), nil
}

func (u *update) read(ctx context.Context) error {
	first, err := u.c.get(ctx, u.keys, Current, route.ReadOptions{Separately: true, CountClaims: true})
	if err != nil {
		return err
	}
	u.seen, u.turnBegan = slices.Clone(first.Versions), u.c.rt.Mono()
	busiest := slices.MaxFunc(u.seen, func(a, b *pb.Version) int { return cmp.Or(cmp.Compare(a.Claims, b.Claims), cmp.Compare(a.At, b.At)) })
	if busiest.Claims == 0 && u.lost == 0 {
		return nil
	}
	u.busiest = slices.Index(u.seen, busiest)
	if u.line == nil {
		if waited, err := u.enter(ctx, u.keys[u.busiest]); err != nil {
			return err
		} else if waited {
			return u.read(ctx)
		}
	}
	if u.claim == nil {
		u.claim = &pb.Claim{Owner: u.c.rt.Uint64() | 1, Age: first.At}
	}
	now, err := u.take(ctx, u.ask(ctx, false), []int{u.busiest})
	if err != nil {
		return err
	}
	u.turnBegan = u.c.rt.Mono()
	// Another claim lengthens the turn, and a key that has changed wastes it. So only those that may
	// well have changed are claimed, and all of them once two races have been lost.
	var others []int
	for i, v := range u.seen {
		if i != u.busiest && (v.Claims > 0 || first.At-v.At <= recent*(now-u.claim.Age) || u.lost > 1) {
			others = append(others, i)
		}
	}
	if len(others) > 0 {
		_, err = u.take(ctx, u.ask(ctx, true), others)
	}
	return err
}

// ask returns a claim for twice the time that the update has been seen to need, so that a slow one does not lose every turn.
func (u *update) ask(ctx context.Context, holding bool) *pb.Claim {
	life := min(2*u.slowest, u.c.rt.Remaining(ctx), time.Hour)
	return &pb.Claim{Owner: u.claim.Owner, Age: u.claim.Age, Holding: holding, LifeMs: uint32(max(life, 0).Milliseconds())}
}

// take claims some of the keys, renews what has been seen of them, and returns the time.
func (u *update) take(ctx context.Context, claim *pb.Claim, which []int) (now int64, err error) {
	keys := each(which, func(i int) []byte { return u.keys[i] })
	read, err := u.c.get(ctx, keys, Current, route.ReadOptions{Separately: true, Claim: claim})
	if claim != nil && errors.Is(err, ErrDenied) {
		// A claim takes the right to write, and f may only want to read this key.
		return u.take(ctx, nil, which)
	}
	if claim != nil {
		u.claimed = append(u.claimed, keys...)
	}
	if err != nil {
		return 0, err
	}
	for n, i := range which {
		u.seen[i] = read.Versions[n]
	}
	return read.At, nil
}

func (u *update) txn(ctx context.Context, writes []Write) (*pb.Txn, error) {
	t := Txn{If: make([]Condition, len(u.keys)), Then: writes, Tag: u.c.tag}
	for i, v := range u.seen {
		if t.If[i] = Absent(u.keys[i]); v.GetExists() {
			t.If[i] = WrittenAt(u.keys[i], Timestamp(v.At))
		} else {
			t.If[i].wire.NotDeletedAfter = new(v.GetAt())
		}
	}
	wire, err := t.wire()
	wire.Claim, wire.Age, wire.Yields = u.claim.GetOwner(), u.claim.GetAge(), true
	if u.claim != nil && keys.WritesKey(wire.Then, u.keys[u.busiest]) {
		wire.Anchor = u.keys[u.busiest]
	}
	return wire, err
}
