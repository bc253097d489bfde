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
	var sources []source
	p.result.Resume, err = p.reader.Each(walk, func(c *mvcc.Cursor) bool {
		sources = p.sourcesOf(sources[:0], c, q.From, unswitched())
		var chosen, blended int64
		for _, s := range sources {
			if chain.Chooses(q.Filter, &s.by, s.at) {
				chosen = s.at
			} else if s.blends {
				blended = s.at
			}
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

// sourcesOf appends, newest first, the writes up to a time that the present key's value rests on, as they are switched now.
// unswitched says that no rewind has come since.
func (p *page) sourcesOf(sources []source, c *mvcc.Cursor, upTo int64, unswitched bool) []source {
	base, at := c.AsOf(upTo), p.request.At
	if unswitched {
		at = upTo
	}
	if s := c.Load(base); !unswitched || s.Added || s.RewoundTo != 0 {
		writes := c.Chain(p.reader.Threshold(), at)
		for _, w := range slices.Backward(writes.Writes[:writes.After(upTo)]) {
			if !w.On {
				continue
			}
			if sources = append(sources, source{w.At, *w.By, isRewind(w.By.Tag)}); w.Kind != chain.Add {
				return sources
			}
		}
		base = c.AsOf(writes.Base.From)
	}
	// A deletion may have been collected in another replica.
	if s := c.Load(base); s.Exists {
		sources = append(sources, source{base.At, chain.Writer{Tag: s.Tag, User: s.User}, s.Added || isRewind(s.Tag)})
	}
	return sources
}

func isRewind(tag string) bool { return strings.HasPrefix(tag, pb.RewindTagPrefix) }
