package route

import (
	"bytes"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

const (
	getWidth = 64
	// collectKeys is the most keys worth reading twice to avoid locking them.
	collectKeys = 128
)

// ReadOptions changes how Get and Pages read. The zero value suits most reads.
type ReadOptions struct {
	// AsOfNow makes a read at timestamp 0 include every acknowledged write without being
	// linearizable. It takes no locks, and may cover any number of ranges.
	AsOfNow bool
	// Replica, if not 0, has only each range's nth voter answer, counting round and round.
	Replica int
	// Pinned says that the caller holds a pin on what is read.
	Pinned bool
	// Unordered lets Pages yield pages as they arrive.
	Unordered bool
	// Narrow has Pages read one page at a time, for a process that runs many scans within a memory limit.
	Narrow bool
	// Separately makes a current Get read each range once, at a timestamp of its own. The versions
	// may never have coexisted, so they suit only a transaction that has conditions on them all.
	Separately bool
	// Claim and CountClaims are those of pb.Get, for a read that is made Separately.
	Claim       *pb.Claim
	CountClaims bool
}

func options(opts []ReadOptions) (o ReadOptions) {
	if len(opts) > 0 {
		o = opts[0]
	}
	return o
}

// Get reads keys, in any order and in any ranges, as of at, or linearizably if at is 0.
// It returns a version for each key.
func (r *Router) Get(ctx context.Context, ks [][]byte, at int64, opts ...ReadOptions) (*pb.GetResult, error) {
	o := options(opts)
	if len(ks) == 1 && o.Replica == 0 {
		return r.getOnce(ctx, ks, at, &o)
	}
	if len(ks) == 0 {
		return nil, pb.Errorf(pb.Code_INVALID, "no keys are given")
	}
	g := getter{r: r, opts: o, keys: slices.CompactFunc(slices.SortedFunc(slices.Values(ks), bytes.Compare), bytes.Equal)}
	result, err := g.read(ctx, at)
	if err != nil {
		return nil, err
	}
	versions := make([]*pb.Version, len(ks))
	for i, key := range ks {
		versions[i] = result.Versions[g.index(key)]
	}
	return &pb.GetResult{Versions: versions, At: result.At}, nil
}

// getOnce reads sorted keys that should be in one range.
func (r *Router) getOnce(ctx context.Context, ks [][]byte, at int64, o *ReadOptions) (*pb.GetResult, error) {
	m := &struct {
		op  pb.Request_Get
		get pb.Get
		key [1][]byte
	}{get: pb.Get{At: at, Claim: o.Claim, CountClaims: o.CountClaims}}
	m.op.Get, m.get.Keys = &m.get, append(m.key[:0], ks...)
	c := call{r: r, ctx: ctx}
	c.req.Op, c.req.Pinned = &m.op, o.Pinned
	c.begin()
	resp, err := c.toReplica(&search{replica: o.Replica})
	return GetResultOf(resp, err, len(ks))
}

// GetResultOf unpacks the end of a call for so many keys.
func GetResultOf(resp *pb.Response, err error, keys int) (*pb.GetResult, error) {
	if err != nil {
		return nil, err
	}
	result := resp.GetGet()
	if len(result.GetVersions()) != keys {
		return nil, pb.Errorf(pb.Code_INTERNAL, "a get of %d keys was answered with %d versions", keys, len(result.GetVersions()))
	}
	return result, nil
}

// getter reads keys that are sorted and distinct.
type getter struct {
	r     *Router
	opts  ReadOptions
	keys  [][]byte
	spans []*pb.Span // one for each key
}

func (g *getter) index(key []byte) int {
	i, _ := slices.BinarySearchFunc(g.keys, key, bytes.Compare)
	return i
}

func (g *getter) read(ctx context.Context, at int64) (*pb.GetResult, error) {
	leaderPicks := at == 0 && g.opts.Replica == 0
	if at > 0 || leaderPicks {
		if result, err := g.r.getOnce(ctx, g.keys, at, &g.opts); !pb.Is(err, pb.Code_WRONG_RANGE) {
			return result, err
		}
	}
	for _, key := range g.keys {
		g.spans = append(g.spans, keys.Point(key))
	}
	if at == 0 && !g.opts.Separately {
		var err error
		if leaderPicks && !g.opts.AsOfNow && len(g.keys) <= collectKeys {
			if result, err := g.collectTwice(ctx); result != nil || err != nil {
				return result, err
			}
		}
		if at, err = g.r.Instant(ctx, g.spans, !g.opts.AsOfNow); err != nil {
			return nil, err
		}
	}
	result, _, err := g.collect(ctx, at)
	return result, err
}

// collect reads each range once. The result has the highest timestamp that any of them read at.
func (g *getter) collect(ctx context.Context, at int64) (result *pb.GetResult, lowest int64, err error) {
	result, lowest = &pb.GetResult{Versions: make([]*pb.Version, len(g.keys))}, math.MaxInt64
	var mu sync.Mutex
	progressed := g.r.rt.Mono()
	// A part may be refused for as long as the answers to others fill a slow link. So it is asked again if any of those came.
	for left := g.spans; len(left) > 0; {
		var refused []*pb.Span
		var refusals []error
		answered := false
		err = g.r.Each(ctx, left, getWidth, func(ctx context.Context, rg *pb.Range, part []*pb.Span) error {
			first, last := g.index(part[0].Start), g.index(part[len(part)-1].Start)
			got, err := g.r.getOnce(ctx, g.keys[first:last+1], at, &g.opts)
			mu.Lock()
			defer mu.Unlock()
			switch now := g.r.rt.Mono(); {
			case err == nil:
				copy(result.Versions[first:], got.Versions)
				result.At, lowest = max(result.At, got.At), min(lowest, got.At)
				answered, progressed = true, now
			case pb.Is(err, pb.Code_OVERLOADED) && ctx.Err() == nil && (answered || len(refusals) < getWidth-1):
				refused, refusals = append(refused, part...), append(refusals, err)
				return nil
			case pb.Is(err, pb.Code_WRONG_RANGE) && g.r.outlasts(ctx, now-progressed):
				return pb.Errorf(pb.Code_UNAVAILABLE, "%s (%v)", unanswered(ctx, describe(rg)), err)
			}
			return err
		})
		if err == nil && !answered {
			err = refusals[0]
		}
		if err != nil {
			return nil, 0, err
		}
		left = slices.SortedFunc(slices.Values(refused), func(a, b *pb.Span) int { return bytes.Compare(a.Start, b.Start) })
	}
	return result, lowest, nil
}

// outlasts reports whether a wait has passed the router's timeout, where that applies.
func (r *Router) outlasts(ctx context.Context, waited time.Duration) bool {
	return r.cfg.Timeout > 0 && waited > r.cfg.Timeout && r.rt.Remaining(ctx) == sched.Forever
}

// collectTwice is a linearizable read without locks. It returns nothing if a write got in its way.
//
// If no key changed between two rounds, all the versions were current together between them, in real
// time. If the second round also read at or above the first's highest timestamp, they are the state
// as of that timestamp. Even the range that gave it is read again: that is the real-time half.
func (g *getter) collectTwice(ctx context.Context) (*pb.GetResult, error) {
	first, _, err := g.collect(ctx, 0)
	if err != nil {
		return nil, err
	}
	g.r.choose(first.At)
	second, lowest, err := g.collect(ctx, 0)
	if err != nil {
		return nil, err
	}
	same := func(a, b *pb.Version) bool { return a.GetAt() == b.GetAt() }
	if lowest < first.At || !slices.EqualFunc(first.Versions, second.Versions, same) {
		return nil, nil
	}
	return first, nil
}

// Instant returns a timestamp at or above every write acknowledged in spans. If linearizable is set,
// so is a read at it, and at most keys.MaxCurrentRanges of the ranges may keep being written.
func (r *Router) Instant(ctx context.Context, spans []*pb.Span, linearizable bool) (int64, error) {
	resp, err := r.Any(ctx, &pb.Request{Op: &pb.Request_Instant{Instant: &pb.Instant{Spans: spans, Linearizable: linearizable}}})
	if err != nil {
		return 0, err
	}
	if resp.At <= 0 {
		return 0, pb.Errorf(pb.Code_INTERNAL, "the answer to a request for a timestamp has none")
	}
	r.choose(resp.At)
	return resp.At, nil
}
