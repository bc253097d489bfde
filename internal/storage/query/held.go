package query

import (
	"slices"
	"strings"
	"sync"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
	"github.com/ebbkv/ebb/internal/storage/chain"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// A value rests on the key's last put that is on, and on the adds above that. Of those from before the threshold only
// one version is left. If an add or a rewind made it, it stands for other writes, and nothing says whose they were.

// longestHeld bounds the chain that the search replays, to about 2 MB. It reads keys that the rewind never would.
const longestHeld = 16 << 10

// source is a write that a value rests on.
type source struct {
	at int64
	by chain.Writer
	// blends says that it stands for earlier writes too.
	blends bool
}

// held counts the keys whose value as of a time rests on a chosen write, and those of which that cannot be told. No index goes back
// before the threshold, so it scans, but only the blocks that have versions of the time that it is asked about.
// A key counts for the time of its first such write, and so only once if several times are asked about.
func (p *page) held(q *pb.ChosenQuery) (err error) {
	unswitched := sync.OnceValue(func() bool { return p.reader.NoRewind(p.request.Spans, q.From, p.request.At) })
	walk := mvcc.Walk{Spans: p.request.Spans, After: q.HeldAfter, UpTo: rows.Earlier(q.From, q.Filter.GetUntil()), SeesLater: true, Budget: p.Work}
	p.result.Resume, err = p.reader.Each(walk, func(c *mvcc.Cursor) bool {
		at := p.request.At
		if unswitched() {
			at = q.From
		}
		var chosen, blended int64
		known := p.eachSource(c, q.From, at, func(s source) {
			if chain.Chooses(q.Filter, &s.by, s.at) {
				chosen = s.at
			} else if s.blends {
				blended = s.at
			}
		})
		if !known {
			chosen, blended = 0, p.oldestKept(c, walk.After)
		}
		if chosen > walk.After {
			p.result.Count, p.result.FirstWrite = p.result.Count+1, rows.Earlier(p.result.FirstWrite, chosen)
		}
		if walk.After < blended && blended <= walk.UpTo {
			p.result.Unattributed++
		}
		return true
	})
	p.result.More = p.result.Resume != nil
	return err
}

// eachSource visits, newest first, the writes up to a time that the present key's value rests on, as they are switched at a later one.
// It holds none of them, unless it meets a rewind. It then needs the key's chain, and returns false if that is too long.
func (p *page) eachSource(c *mvcc.Cursor, upTo, at int64, visit func(source)) (known bool) {
	floor := p.reader.Threshold()
	v := c.AsOf(at)
	for ; v.At > floor && c.Load(v).RewoundTo == 0; v = c.Before(v) {
		if v.At > upTo {
			continue
		}
		s := c.Load(v)
		if visit(source{v.At, chain.Writer{Tag: s.Tag, User: s.User}, isRewind(s.Tag)}); !s.Added {
			return true
		}
	}
	if v.At > floor {
		writes := c.ShortChain(floor, v.At, longestHeld)
		if writes == nil {
			return false
		}
		for _, w := range slices.Backward(writes.Writes[:writes.After(upTo)]) {
			if !w.On {
				continue
			}
			if visit(source{w.At, *w.By, isRewind(w.By.Tag)}); w.Kind != chain.Add {
				return true
			}
		}
		v = c.AsOf(writes.Base.From)
	}
	// A deletion may have been collected in another replica.
	if s := c.Load(v); s.Exists {
		visit(source{v.At, chain.Writer{Tag: s.Tag, User: s.User}, s.Added || isRewind(s.Tag)})
	}
	return true
}

// oldestKept returns a time at which to count the present key once: that of its version at the threshold,
// or else of its newest in the pass, if it has none between the threshold and the pass's start.
func (p *page) oldestKept(c *mvcc.Cursor, after int64) int64 {
	floor := p.reader.Threshold()
	if v := c.AsOf(floor); c.Load(v).Exists {
		return v.At
	} else if c.AsOf(after).At <= floor && c.Newest().At > floor {
		return c.Newest().At
	}
	return 0
}

func isRewind(tag string) bool { return strings.HasPrefix(tag, pb.RewindTagPrefix) }
