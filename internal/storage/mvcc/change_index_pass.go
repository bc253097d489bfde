package mvcc

import (
	"bytes"
	"slices"
	"sync"

	"github.com/ebbkv/ebb/internal/base/keys"
)

// Collection and settling go through a range in thousands of short steps. Loading the index's chunks for each would cost more
// than following it saves. So a step that ends early leaves its merge with the engine, for the next to go on with.
// A node does a few such passes at a time. If more come between two steps, the second only has to load them again.

// memoryPerListedChange lets the chunks of a pass take about a sixteenth of the engine's memory.
const memoryPerListedChange = 256

// MostPasses is how many passes may go on side by side.
const MostPasses = 8

// pausedPass is what a step leaves.
type pausedPass struct {
	passName
	from []byte
	// keys is nil if the index was of no use.
	keys *changedKeys
}

// pausedPasses has at most one for each range, oldest first.
type pausedPasses struct {
	mu  sync.Mutex
	all []*pausedPass
}

// take returns a range's, or nil.
func (s *pausedPasses) take(rangeID uint64) (p *pausedPass) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := slices.IndexFunc(s.all, func(p *pausedPass) bool { return p.rangeID == rangeID }); i >= 0 {
		p = s.all[i]
		s.all = slices.Delete(s.all, i, i+1)
	}
	return p
}

func (s *pausedPasses) put(p *pausedPass) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.all = append(slices.Delete(s.all, 0, max(len(s.all)+1-MostPasses, 0)), p)
}

// passName settles which keys a pass visits, since no version is written in a time that it may be given.
type passName struct {
	rangeID     uint64
	after, upTo int64
	storedOnly  bool
}

func (c *Cursor) passName() passName {
	return passName{c.view.ChangeIndex.rangeID, c.walk.After, c.walk.UpTo, c.walk.StoredOnly}
}

// resumePass reports whether a step follows the index from its start.
func (c *Cursor) resumePass() bool {
	e, w := c.reader.engine, &c.walk
	switch p := e.pausedPasses.take(c.view.ChangeIndex.rangeID); {
	case w.After == 0 || len(c.spans) == 0:
	case p != nil && p.passName == c.passName() && bytes.Equal(p.from, w.From):
		if c.changed = p.keys; p.keys != nil {
			p.keys.yield = c.yield
		}
	default:
		if s, ok := c.view.listable(Selection{After: w.After, UpTo: w.UpTo, expired: w.StoredOnly}, w.Spans); ok {
			hull, most := keys.Intersect(keys.Hull(c.spans), c.bounds), int(e.options.Memory/memoryPerListedChange)
			var err error
			if c.listing, err = c.reader.list(s, hull, most, most); c.listing != nil {
				c.openChanges(hull.Start)
			}
			c.fail(err)
		}
	}
	return c.changed != nil
}

// pausePass reports whether it has left the merge for the next step.
func (c *Cursor) pausePass() bool {
	paused := c.walk.inSteps && c.chains == nil && len(c.resume) > 0 && c.err == nil
	if paused {
		c.reader.engine.pausedPasses.put(&pausedPass{c.passName(), bytes.Clone(c.resume), c.changed})
	}
	return paused
}
