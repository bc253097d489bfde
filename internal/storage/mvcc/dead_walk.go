package mvcc

import (
	"bytes"
	"math"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

const (
	// deadLookahead bounds the dead spans of no use to a walk that it looks at for each seek.
	deadLookahead = 64
	// longestFind divides a long run of deleted keys, since its parts may have been deleted at different times.
	longestFind = 4096
)

// skips reports whether a dead span has nothing for the pass. A marker could bring back a key deleted after its To, and a fix any key.
func (c *Cursor) skips(d *deadSpan) bool {
	if d.latest > c.walk.After && (!c.walk.Live || d.latest > c.walk.UpTo) {
		return false
	} else if slices.ContainsFunc(c.view.Fixes, func(f *pb.StagedFix) bool { return f.At != 0 && keys.Overlap(unsettled(f), d.span()) }) {
		return false
	}
	return d.latest <= c.oldestTo || !slices.ContainsFunc(c.view.Markers, func(m *pb.Marker) bool {
		return m.To < d.latest && len(keys.Overlapping(m.Spans, d.span())) > 0
	})
}

// cutAtDead returns the first piece of a span that the pass must walk, or nil if there is none. It leaves in c.rest what follows that.
func (c *Cursor) cutAtDead(span *pb.Span) *pb.Span {
	c.rest, c.restIsDead = nil, false
	if c.reader.dead == nil || c.walk.After == 0 && !c.walk.Live {
		return span
	}
	// near and far are the piece's bounds in the order of the pass, and order compares two keys likewise.
	near, far, order := span.GetStart(), span.GetEnd(), 1
	if c.walk.Reverse {
		near, far, order = far, near, -1
	}
	between := func(near, far []byte) *pb.Span {
		if c.walk.Reverse {
			return &pb.Span{Start: far, End: near}
		}
		return &pb.Span{Start: near, End: far}
	}
	afterDead, looked := false, 0
	for d := range c.reader.dead.touching(span.GetStart(), span.GetEnd(), c.walk.Reverse) {
		from, to := d.start, d.end
		if c.walk.Reverse {
			from, to = to, from
		}
		c.work++
		skips, reached := c.skips(d), order*bytes.Compare(from, near) <= 0 && (len(near) > 0 || !c.walk.Reverse)
		if skips && reached {
			near, afterDead = to, true
		} else if looked++; !reached && (skips || looked > deadLookahead) {
			if !bytes.Equal(from, far) {
				c.rest = between(from, far)
			}
			far, c.restIsDead = from, skips
			break
		}
	}
	piece := between(near, far)
	if afterDead && (len(near) == 0 || !keys.Below(piece.Start, piece.End)) {
		return nil
	}
	if afterDead {
		c.finder.follow(near)
	}
	c.far = far
	return piece
}

// endPiece follows the last key of a piece.
func (c *Cursor) endPiece() {
	if c.restIsDead && !c.sieving {
		c.finder.reach(c.far)
	}
	c.finder.end()
}

// endFinding follows the pass, and tells the engine what it has found. A run that the budget has cut short ends where the next page begins.
func (c *Cursor) endFinding() {
	if c.inSpan && !c.walk.Reverse && !c.sieving && c.finder.worthKeeping() {
		c.finder.reach(c.Key())
	}
	if c.finder.end(); c.err == nil {
		c.fail(c.reader.deadIndex.learn(c.finder.found, c.reader.seen))
	}
}

// live reports whether the present key exists as of UpTo. It shows the key to the finder.
func (c *Cursor) live() bool {
	before := c.work
	exists := c.newest.At != 0 && c.Load(c.newest).Exists
	if exists && c.walk.onlyLiveCount {
		c.spared += c.work - before
	}
	if !exists && c.newest.At != 0 && c.newest.marker == 0 && c.newest.At == c.newestStored() {
		c.finder.deleted(c.Key(), c.newest.At)
	} else {
		c.finder.end()
	}
	return exists
}

// newestStored returns the timestamp of the present key's newest stored version, or 0 if the iterator may be hiding it.
func (c *Cursor) newestStored() int64 {
	switch {
	case c.sieving:
		return 0
	case c.top == 0:
		return c.find(math.MaxInt64)
	}
	return c.top
}

// deadFinder gathers dead spans from keys that come in order, with none left out.
type deadFinder struct {
	reverse bool
	// least is as in deadIndex. It is 0 if nothing is to be found.
	least uint64
	found []*deadSpan

	// The present run is from the bound near to the key last. abuts says that a dead span ends at near.
	open, abuts bool
	near, last  []byte
	keys        uint64
	latest      int64
}

// follow begins a run where a dead span ends.
func (f *deadFinder) follow(bound []byte) {
	f.open, f.abuts, f.near, f.keys, f.latest = f.least > 0, true, append(f.near[:0], bound...), 0, 0
}

// deleted takes a key whose newest stored version is a deletion.
func (f *deadFinder) deleted(key []byte, at int64) {
	if !f.open {
		if f.follow(key); f.reverse {
			f.near = append(f.near, 0)
		}
		f.abuts = false
	}
	f.last, f.keys, f.latest = append(f.last[:0], key...), f.keys+1, max(f.latest, at)
	if f.open && f.keys >= longestFind {
		far := f.far()
		f.reach(far)
		f.follow(far)
	}
}

func (f *deadFinder) far() []byte {
	if f.reverse {
		return f.last
	}
	return keys.Next(f.last)
}

// reach ends the run where a dead span begins.
func (f *deadFinder) reach(far []byte) {
	if !f.open {
		return
	}
	d := &deadSpan{start: bytes.Clone(f.near), end: bytes.Clone(far), earliest: f.latest, latest: f.latest, keys: f.keys}
	if f.reverse {
		d.start, d.end = d.end, d.start
	}
	if f.keys == 0 { // a gap between two spans, which can join either
		d.earliest = math.MaxInt64
	}
	if f.open = false; bytes.Compare(d.start, d.end) < 0 {
		f.found = append(f.found, d)
	}
}

// end ends the run at its last key.
func (f *deadFinder) end() {
	if f.worthKeeping() {
		f.reach(f.far())
	}
	f.open = false
}

func (f *deadFinder) worthKeeping() bool {
	return f.open && (f.keys >= f.least || f.abuts && f.keys > 0)
}
