package mvcc

import (
	"bytes"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
)

// The index alone says who wrote how much in some time, and whose version of each key is the newest. That costs about
// 50 ns a change, where reading each key's versions would cost the disk a block or more.

// Written is what one tag wrote.
type Written struct {
	Tag string
	// Versions is exact. Keys counts those whose newest version is the tag's, and is an estimate if a range has more than mostCounted.
	Versions, Keys uint64
	First, Last    int64
	// Thinned says that Keys is such an estimate, so the tag may have some keys although it is 0.
	Thinned bool
	// Sample has some of those keys, at least about one in sampledKeys, in the order in which they were first written.
	Sample [][]byte
}

const (
	// mostCounted bounds a count's memory, to about 6 MB. Past it, only the keys whose hashes end in zeros are counted.
	mostCounted = 128 << 10
	// Of each tag, the first fewestSampled keys are kept as well.
	sampledKeys, fewestSampled = 64, 16
	// mostApart bounds the keys that are set apart.
	mostApart = 4096
	// A thinned count could miss all the keys of a tag that wrote at most rareKeys. So up to mostRare of those are set apart too.
	rareKeys, mostRare = 256, 32 << 10
)

// newestCount finds the newest change of each key.
type newestCount struct {
	spans       []*pb.Span
	after, upTo int64
	apart       map[string]bool

	tags    []Written
	byTag   map[string]int32
	sampled []int
	// rare has every key of each tag, or nil once that has too many. rareCount counts them all.
	rare      []map[string]bool
	rareCount int
	// newest has an entry for each key whose hash has none of the bits of skipped.
	newest  []newestChange
	byHash  map[uint64]int32
	skipped uint64
	names   [][]byte
}

type newestChange struct {
	hash uint64
	at   int64
	// name is one more than an index in names, or 0.
	tag, name int32
}

// CountWritten totals the logical versions of some spans in (after, upTo] by tag. With setApart, it leaves out the keys to which a rewind
// has given one. In a large range, it leaves out those of the tags that wrote few. It returns both kinds in order.
// ok is false if the index lacks some, or if too many would be set apart.
func (r *Reader) CountWritten(spans []*pb.Span, after, upTo int64, setApart bool) (tags []Written, apart [][]byte, ok bool, err error) {
	if spans = keys.Clip(spans, r.view.Span); len(spans) == 0 || !r.view.indexed(after, upTo, false) {
		return nil, nil, false, nil
	}
	newCount := func(apart map[string]bool) *newestCount {
		return &newestCount{spans: spans, after: after, upTo: upTo, apart: apart, byTag: map[string]int32{}, byHash: map[uint64]int32{}}
	}
	n := newCount(map[string]bool{})
	if setApart && r.Rewound(after) {
		if err := r.eachChunk(spans, after, upTo, n.findRewound); err != nil || len(n.apart) > mostApart {
			return nil, nil, false, err
		}
	}
	if err = r.eachChunk(spans, after, upTo, n.take); err == nil && n.skipped != 0 && n.rareCount > 0 {
		for _, written := range n.rare {
			maps.Copy(n.apart, written)
		}
		n = newCount(n.apart)
		err = r.eachChunk(spans, after, upTo, n.take)
	}
	for i := range n.tags {
		n.tags[i].Thinned = n.skipped != 0
	}
	for key := range n.apart {
		apart = append(apart, []byte(key))
	}
	slices.SortFunc(apart, bytes.Compare)
	for _, c := range n.newest {
		t := &n.tags[c.tag]
		if t.Keys += n.skipped + 1; c.name != 0 {
			t.Sample = append(t.Sample, n.names[c.name-1])
		}
	}
	return n.tags, apart, err == nil, err
}

// eachChunk visits the chunks that may have a change of some spans in (after, upTo], and the tail as one more.
// visit is given a way to read the body, and returns false if that is malformed.
func (r *Reader) eachChunk(spans []*pb.Span, after, upTo int64, visit func(*summary, func() bodyReader) bool) error {
	c, sound := chunks{reader: r}, true
	err := c.each(keys.Hull(spans), after, upTo, func(s *summary) bool {
		sound = visit(s, func() bodyReader { r.yield(); return c.body(s.key, s.earliest) })
		return sound
	})
	if tail := r.view.ChangeIndex.tail.collect(); sound && len(tail) > 0 {
		var s summary
		encoded := encodeChunk(tail)
		sound = s.decode(nil, encoded.summary) && visit(&s, func() bodyReader { return bodyReader{body: encoded.body, earliest: s.earliest} })
	}
	if closing := c.close(); err == nil && closing == nil && !sound {
		return errMalformedIndex
	} else if err == nil {
		return closing
	}
	return err
}

// eachChange visits those of a chunk that are to be counted, and reports whether its body is sound.
func (n *newestCount) eachChange(s *summary, b bodyReader, visit func(b *bodyReader)) bool {
	around := keys.Overlapping(n.spans, keys.Point(s.firstKey))
	inside := len(around) > 0 && keys.Contains(around[0], s.lastKey)
	for b.next() {
		if b.writer >= uint64(len(s.runs)) {
			return false
		} else if n.after < b.at && b.at <= n.upTo && (inside || keys.Has(n.spans, b.key)) {
			visit(&b)
		}
	}
	return !b.malformed
}

func (n *newestCount) findRewound(s *summary, body func() bodyReader) bool {
	return len(n.apart) > mostApart || !slices.ContainsFunc(s.runs, func(run Run) bool { return run.Rewound }) || n.eachChange(s, body(), func(b *bodyReader) {
		if s.runs[b.writer].Rewound {
			n.apart[string(b.key)] = true
		}
	})
}

func (n *newestCount) take(s *summary, body func() bodyReader) bool {
	var usual [8]int32
	tags := usual[:0]
	for i := range s.runs {
		tags = append(tags, n.tagOf(s.runs[i].Tag))
	}
	if !bytes.Equal(s.firstKey, s.lastKey) || s.earliest <= n.after || s.latest > n.upTo {
		return n.eachChange(s, body(), func(b *bodyReader) { n.add(b.key, tags[b.writer], 1, b.at, b.at) })
	}
	for i := 0; i < len(s.runs) && keys.Has(n.spans, s.firstKey); i++ { // a busy key has the chunk to itself
		n.add(s.firstKey, tags[i], s.runs[i].Count, s.runs[i].First, s.runs[i].Last)
	}
	return true
}

func (n *newestCount) tagOf(tag []byte) int32 {
	i, known := n.byTag[string(tag)]
	if !known {
		i = int32(len(n.tags))
		n.byTag[string(tag)], n.tags, n.sampled = i, append(n.tags, Written{Tag: string(tag)}), append(n.sampled, 0)
		n.rare = append(n.rare, map[string]bool{})
	}
	return i
}

func (n *newestCount) add(key []byte, tag int32, versions uint64, first, last int64) {
	if len(n.apart) > 0 && n.apart[string(key)] {
		return
	}
	n.noteRare(key, tag)
	t, hash := &n.tags[tag], xxhash.Sum64(key)
	if t.Versions, t.First, t.Last = t.Versions+versions, rows.Earlier(t.First, first), max(t.Last, last); hash&n.skipped != 0 {
		return
	}
	i, known := n.byHash[hash]
	if !known {
		i = int32(len(n.newest))
		n.byHash[hash], n.newest = i, append(n.newest, newestChange{hash: hash})
	}
	c := &n.newest[i]
	if last > c.at {
		c.at, c.tag = last, tag
	}
	if c.name == 0 && (n.sampled[tag] < fewestSampled || hash>>32%sampledKeys == 0) {
		n.names, n.sampled[tag] = append(n.names, bytes.Clone(key)), n.sampled[tag]+1
		c.name = int32(len(n.names))
	}
	if len(n.newest) > mostCounted {
		n.thin()
	}
}

func (n *newestCount) noteRare(key []byte, tag int32) {
	switch written := n.rare[tag]; {
	case written == nil || written[string(key)]:
	case len(written) == rareKeys || n.rareCount == mostRare:
		n.rare[tag], n.rareCount = nil, n.rareCount-len(written)
	default:
		written[string(key)], n.rareCount = true, n.rareCount+1
	}
}

// thin halves the keys that are counted.
func (n *newestCount) thin() {
	n.skipped = 2*n.skipped + 1
	n.newest = slices.DeleteFunc(n.newest, func(c newestChange) bool { return c.hash&n.skipped != 0 })
	clear(n.byHash)
	for i, c := range n.newest {
		n.byHash[c.hash] = int32(i)
	}
}
