package mvcc

import (
	"bytes"
	"errors"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// writesChunk is a chunk that is to be read with its facts.
type writesChunk struct {
	// summaryKey is nil for the tail, whose body is made at once.
	summaryKey       []byte
	earliest, latest int64
	body             *bodyReader
	writers          []chunkWriter
	// wanted has only the times that the chunk may have.
	wanted Selection
	// inside says that all its keys are in the spans.
	inside bool
}

type chunkWriter struct {
	// by is nil for a rewind.
	by     *chain.Writer
	wanted bool
}

// writer returns nil if the chunk lacks it.
func (c *writesChunk) writer(i uint64) *chunkWriter {
	if i >= uint64(len(c.writers)) {
		return nil
	}
	return &c.writers[i]
}

// writesListing is the chunks that have the writes of some spans in some time.
type writesListing struct {
	chunks []writesChunk
	// size is how many changes they have, and wanted at least how many of those are selected.
	size, wanted int
	writers      map[chain.Writer]*chain.Writer
	// timed says that only the writes of some timestamps are wanted.
	timed bool
	// weight is size as summary.weight counts it.
	weight int
	// room is how many of them a walk for chains may hold at once.
	room int
}

// errNoFacts is for a chunk that was sealed by release 0.3.0 or before, or has a version with several links.
var errNoFacts = errors.New("the chunk has no facts")

// listWrites lists the chunks of (after, upTo], or with onlyWanted those in which a selection may have a write.
// It returns nil if they weigh more than mostSize changes.
func (r *Reader) listWrites(spans []*pb.Span, after, upTo int64, wanted Selection, onlyWanted bool, mostSize int) (*writesListing, error) {
	l, c, hull := &writesListing{writers: map[chain.Writer]*chain.Writer{}, timed: wanted.Times != nil}, chunks{reader: r}, keys.Hull(spans)
	add := func(s *summary) *writesChunk {
		selected, chunk := 0, writesChunk{earliest: s.earliest, latest: s.latest, wanted: wanted.during(s.earliest, s.latest)}
		for i := range s.runs {
			if run := &s.runs[i]; !run.Rewound {
				selected += wanted.among(run)
			}
		}
		if wanted.Times != nil && len(chunk.wanted.Times) == 0 {
			selected = 0
		}
		if onlyWanted && selected == 0 || !slices.ContainsFunc(s.runs, func(run Run) bool { return !run.Rewound }) {
			return nil
		}
		around := keys.Overlapping(spans, keys.Point(s.firstKey))
		chunk.summaryKey, chunk.inside = bytes.Clone(s.key), len(around) > 0 && keys.Contains(around[0], s.lastKey)
		for i := range s.runs {
			chunk.writers = append(chunk.writers, l.writerOf(&s.runs[i], &wanted))
		}
		l.weight += s.weight()
		l.chunks, l.size, l.wanted = append(l.chunks, chunk), l.size+s.count, l.wanted+selected
		return &l.chunks[len(l.chunks)-1]
	}
	err := c.each(hull, after, upTo, func(s *summary) bool {
		add(s)
		return l.weight <= mostSize
	})
	if err != nil || l.weight > mostSize {
		return nil, err
	}
	var recent []change
	for c := range r.view.ChangeIndex.tail.all() {
		if after < c.at && c.at <= upTo && (!onlyWanted || wanted.hasTime(c.at)) && keys.Contains(hull, c.key) {
			recent = append(recent, c)
		}
	}
	if len(recent) > 0 {
		var s summary
		encoded := encodeChunk(recent)
		if s.decode(nil, encoded.summary); add(&s) != nil {
			l.chunks[len(l.chunks)-1].body = &bodyReader{body: encoded.body, facts: encoded.facts, earliest: s.earliest}
		}
	}
	return l, nil
}

func (l *writesListing) writerOf(run *Run, wanted *Selection) chunkWriter {
	if run.Rewound {
		return chunkWriter{}
	}
	by := l.writers[chain.Writer{Tag: string(run.Tag), User: string(run.User)}]
	if by == nil {
		by = &chain.Writer{Tag: string(run.Tag), User: string(run.User)}
		l.writers[*by] = by
	}
	return chunkWriter{by, wanted.matches(run)}
}

// withoutFacts returns a reader of a listed chunk's body. Only that of the tail has facts.
func (c *chunks) withoutFacts(chunk *writesChunk) bodyReader {
	if chunk.body != nil {
		return *chunk.body
	}
	return c.body(chunk.summaryKey, chunk.earliest)
}

// withFacts returns a reader of a listed chunk's body and facts.
func (c *chunks) withFacts(chunk *writesChunk) bodyReader {
	b := c.withoutFacts(chunk)
	if chunk.body != nil {
		return b
	}
	if b.facts = c.part(&c.facts, chunk.summaryKey, factsPart); b.facts == nil && c.err == nil {
		c.err = errNoFacts
	}
	return b
}

// WritesWalk describes a pass over writes, in no order.
type WritesWalk struct {
	Spans []*pb.Span
	// Selection names the writes. The pass may visit others in its time.
	Selection
	// SwitchedAt, unless it is 0, is the timestamp as of which rewinds have switched them.
	SwitchedAt int64
	// Most is how many changes the pass may have to decode.
	Most int
	// Together lets one chain have the writes of many keys, in no order, if no rewind has switched any. It then has no key.
	Together bool
}

// EachWrite visits writes from the index alone, each as a chain that has no other write and no base. What a rewind sets out to do
// with a write does not depend on the key's other writes. It reports whether it has visited them all, which it cannot if the index
// lacks some, or if visit returns false. The chain is valid during the call, which may change its writes.
func (r *Reader) EachWrite(w WritesWalk, visit func(*chain.Chain) bool) (all bool, err error) {
	rewinds, known := r.view.rewindsIn(w.After, w.SwitchedAt)
	if !known || w.After < w.UpTo && !r.view.indexed(w.After, w.UpTo, true) {
		return false, nil
	}
	spans := keys.Clip(w.Spans, r.view.Span)
	if len(spans) == 0 || w.After >= w.UpTo {
		return true, nil
	}
	l, err := r.listWrites(spans, w.After, w.UpTo, w.Selection, true, w.Most)
	if l == nil {
		return false, err
	}
	c, together := chunks{reader: r}, w.Together && len(rewinds) == 0
	spare, sieve := newChangedKeys(nil), newTimeSieve(w.Times, l.size)
	defer spare.release()
	found := chain.Chain{Writes: spare.writes}
	defer func() { spare.writes = found.Writes }()
	flush := func() bool {
		applyRewinds(&found, rewinds)
		more := visit(&found)
		found.Reset(nil, chain.Value{})
		return more
	}
	all = true
	for i := 0; i < len(l.chunks) && c.err == nil && all; i++ {
		r.yield()
		chunk := &l.chunks[i]
		b := c.withFacts(chunk)
		for b.keyless = together && chunk.inside; c.err == nil && all && b.next(); {
			by := chunk.writer(b.writer)
			if by != nil && (!sieve.passes(b.at) || by.by == nil || !by.wanted && !w.suspects(b.at) || b.at <= w.After || b.at > w.UpTo || !chunk.wanted.hasTime(b.at) || !chunk.inside && !keys.Has(spans, b.key)) {
				continue
			}
			n := len(found.Writes)
			if found.Writes = slices.Grow(found.Writes, 1)[:n+1]; by == nil {
				c.err = errMalformedIndex
			} else if _, ok := readFacts(b.facts[b.fact:], b.at, by.by, &found.Writes[n]); !ok {
				c.err = errMalformedIndex
			} else if !together {
				found.Key = b.key
				all = flush()
			}
		}
		if b.malformed {
			c.err = errMalformedIndex
		} else if c.err == nil && len(found.Writes) > 0 {
			all = flush()
		}
	}
	if err = c.close(); errors.Is(err, errNoFacts) {
		return false, nil
	}
	return all && err == nil, err
}

// WritesSwitchedBy is SwitchedBy for a pass over writes: it selects those themselves, and none of a rewind's versions.
// It fails if the rewind is an undo, and the index does not know what that reverses.
func (r *Reader) WritesSwitchedBy(rule *pb.Rule, to, upTo int64) (_ Selection, known bool) {
	return r.view.writesOf(SwitchedBy(rule, to, upTo))
}

// writesOf returns a selection of writes that names at least the keys of another, and has the writes that its rewinds switched.
func (v *View) writesOf(s Selection) (_ Selection, known bool) {
	for !s.Writes {
		floor, rewinds, known := v.chainFloor(s.After, s.UpTo)
		if !known {
			return s, false
		}
		// One timestamp stands for the versions of an undone rewind, or for none if that did not reach the range.
		if s.UpTo-s.After == 1 && s.Undone {
			switch here := slices.DeleteFunc(rewinds, func(r indexedRewind) bool { return r.marker.At != s.UpTo }); len(here) {
			case 0:
				return Selection{After: s.UpTo, UpTo: s.UpTo, Writes: true}, true
			case 1:
				m := here[0].marker
				s = SwitchedBy(here[0].exceptions.Narrow(m.Rule, m.To, m.At), m.To, s.After)
				continue
			}
		}
		s = Selection{After: floor, UpTo: s.UpTo, Writes: true}
	}
	return s, true
}
