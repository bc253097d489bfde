package mvcc

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math/bits"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
)

// A chunk is some of a range's changes that are close in time. It is stored as a summary, a body and facts, under
//
//	regionOwn | 'i' | range (8 bytes) | 's', 'b' or 'f' | its latest time (8 bytes) | the key of a change at that time
//
// Numbers in the values are uvarints, and text follows its length:
//
//	summary = [0, 1 if it has only small adds, the hashes of its busy keys: see addsNote] earliest time, first key, last key, (writer, count, first time, last time)...
//	writer  = tag, user, 1 if a rewind of format 2 made the version, or else its premisesNote
//	body    = (bytes shared with the key before, rest of the key, time, index of the writer)... in the order of keys
//	facts   = (length, the facts of a change)... in the same order
//
// Times count from the earliest. A chunk may have no facts, as all of release 0.3.0 or before do.
const (
	summaryPart = 's'
	bodyPart    = 'b'
	factsPart   = 'f'
	// partOffset is where a chunk's key names the part, and timeOffset where it has the time.
	partOffset = 2 + 8
	timeOffset = partOffset + 1
)

var errMalformedIndex = fmt.Errorf("%w: the index of changes is malformed", ErrCorrupt)

var everything = []*pb.Span{{}}

func chunkKey(rangeID uint64, part byte, latest int64, key []byte) []byte {
	buf := binary.BigEndian.AppendUint64(append(make([]byte, 0, timeOffset+9+len(key)), regionOwn, 'i'), rangeID)
	return append(append(binary.BigEndian.AppendUint64(append(buf, part), uint64(latest)), key...), 0)
}

// chunkBounds returns the Pebble keys that enclose one part of the chunks whose latest time is in (after, upTo].
func chunkBounds(rangeID uint64, part byte, after, upTo int64) (lower, upper []byte) {
	return chunkKey(rangeID, part, after+1, nil), chunkKey(rangeID, part, upTo+1, nil) // past MaxInt64, the bits still sort last
}

// indexBounds returns the Pebble keys that enclose all of a range's chunks.
func indexBounds(rangeID uint64) (lower, upper []byte) {
	return chunkKey(rangeID, 0, 0, nil), chunkKey(rangeID, 0xff, 0, nil)
}

var chunkParts = []byte{summaryPart, bodyPart, factsPart}

func partKey(summaryKey []byte, part byte) []byte {
	key := bytes.Clone(summaryKey)
	key[partOffset] = part
	return key
}

// change is one logical version. writer is encoded as in a summary.
type change struct {
	key, writer, facts []byte
	at                 int64
}

// changeList is changes as they were found: for each its time (8 bytes), its key, its writer and its facts.
type changeList []byte

func (l changeList) with(key []byte, at int64, v *Stored) changeList {
	var usual [128]byte
	writer := append(rows.AppendField(rows.AppendField(usual[:0], v.Tag), v.User), writerKind(v))
	var facts [48]byte
	return l.append(change{key, writer, appendFacts(facts[:0], key, at, v), at})
}

func (l changeList) append(c change) changeList {
	if size := 16 + len(c.key) + len(c.writer) + len(c.facts); len(l)+size > cap(l) { // append would grow a long list by only a quarter
		l = slices.Grow(l, len(l)+size)
	}
	return rows.AppendField(rows.AppendField(rows.AppendField(binary.LittleEndian.AppendUint64(l, uint64(c.at)), c.key), c.writer), c.facts)
}

func (l changeList) all() iter.Seq[change] {
	return func(yield func(change) bool) {
		for in := (rows.Fields{Rest: l}); len(in.Rest) > 0; {
			at := int64(binary.LittleEndian.Uint64(in.Fixed(8)))
			if !yield(change{in.Bytes(), in.Bytes(), in.Bytes(), at}) {
				return
			}
		}
	}
}

// usualChangeBytes is a change's size in a list.
const usualChangeBytes = 56

func (l changeList) collect() []change {
	return slices.AppendSeq(make([]change, 0, len(l)/usualChangeBytes), l.all())
}

// putChunks stores changes, which it reorders, as chunks of about chunkBytes before they are encoded.
func (x *ChangeIndex) putChunks(batch *pebble.Batch, changes []change, chunkBytes int) (err error) {
	slices.SortStableFunc(changes, compareTimes)
	if !x.NotesAdds {
		forgetPremises(changes)
	}
	for len(changes) > 0 && err == nil {
		n := 0
		// The last chunk takes a short remainder with it.
		for size := 0; n < len(changes) && (size < chunkBytes || len(changes) < n+n/2); n++ {
			size += 8 + len(changes[n].key) + len(changes[n].writer) + len(changes[n].facts)
		}
		key := chunkKey(x.rangeID, summaryPart, changes[n-1].at, changes[n-1].key)
		c := encodeChunk(changes[:n])
		if note := noteOf(changes[:n]); x.NotesAdds && (note.all || len(note.busy) > 0) {
			c.summary = append(note.encode(), c.summary...)
		}
		err = errors.Join(batch.Set(key, c.summary, nil), batch.Set(partKey(key, bodyPart), c.body, nil))
		if !slices.ContainsFunc(changes[:n], func(c change) bool { return len(c.facts) == 1 }) {
			err = errors.Join(err, batch.Set(partKey(key, factsPart), c.facts, nil))
		}
		changes = changes[n:]
	}
	return err
}

type encodedChunk struct{ summary, body, facts []byte }

// encodeChunk leaves the changes in the order of keys.
func encodeChunk(changes []change) encodedChunk {
	type tally struct {
		writer             []byte
		count, first, last uint64
	}
	var tallies []tally
	indexes, earliest, index := map[string]int{}, slices.MinFunc(changes, compareTimes).at, 0
	slices.SortFunc(changes, func(a, b change) int {
		if order := bytes.Compare(a.key, b.key); order != 0 {
			return order
		}
		return compareTimes(a, b)
	})
	body, facts := make([]byte, 0, 16*len(changes)), make([]byte, 0, 16*len(changes))
	var last []byte
	for _, c := range changes {
		since := uint64(c.at - earliest)
		if len(tallies) == 0 || !bytes.Equal(tallies[index].writer, c.writer) {
			var known bool
			if index, known = indexes[string(c.writer)]; !known {
				index, tallies = len(tallies), append(tallies, tally{writer: c.writer, first: since})
				indexes[string(c.writer)] = index
			}
		}
		t := &tallies[index]
		t.count, t.first, t.last = t.count+1, min(t.first, since), max(t.last, since)
		body, last = appendChange(body, last, c.key, since, uint64(index)), c.key
		facts = rows.AppendField(facts, c.facts)
	}
	summary := rows.AppendField(rows.AppendField(binary.AppendUvarint(nil, uint64(earliest)), changes[0].key), last)
	for _, t := range tallies {
		summary = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(append(summary, t.writer...), t.count), t.first), t.last)
	}
	return encodedChunk{summary, body, facts}
}

// sharedBytes returns how many bytes two keys start with alike.
func sharedBytes(a, b []byte) (n int) {
	for ; n+8 <= min(len(a), len(b)); n += 8 {
		if differ := binary.LittleEndian.Uint64(a[n:]) ^ binary.LittleEndian.Uint64(b[n:]); differ != 0 {
			return n + bits.TrailingZeros64(differ)/8
		}
	}
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return n
}

// Run is some versions that have one writer.
type Run struct {
	// Tag and User are valid only during the call that is given the run.
	Tag, User []byte
	// Rewound says that a rewind of format 2 made them.
	Rewound     bool
	Count       uint64
	First, Last int64
	premises    premisesNote
}

func readWriter(f *rows.Fields) Run {
	tag, user, kind := f.Bytes(), f.Bytes(), f.Uvarint()
	return Run{Tag: tag, User: user, Rewound: kind == byRewind, premises: premisesNote(kind)}
}

// summary is a decoded one. It is valid only until the next is read.
type summary struct {
	key, firstKey, lastKey []byte
	earliest, latest       int64
	runs                   []Run
	count                  int
	adds                   addsNote
}

func (s *summary) decode(key, value []byte) bool {
	in := rows.Fields{Rest: value}
	var adds addsNote
	if len(value) > 0 && value[0] == 0 { // no timestamp is
		in.Rest = value[1:]
		adds = addsNote{all: in.Uvarint() != 0, busy: in.Bytes()}
	}
	*s = summary{key: key, adds: adds, earliest: int64(in.Uvarint()), firstKey: in.Bytes(), lastKey: in.Bytes(), runs: s.runs[:0]}
	for len(in.Rest) > 0 && !in.Malformed {
		run := readWriter(&in)
		run.Count, run.First, run.Last = in.Uvarint(), s.earliest+int64(in.Uvarint()), s.earliest+int64(in.Uvarint())
		s.runs, s.count, s.latest = append(s.runs, run), s.count+int(run.Count), max(s.latest, run.Last)
	}
	return !in.Malformed
}

// weight returns how many changes of usual keys take as much memory as the chunk's, and as much time to decode.
func (s *summary) weight() int {
	const usualKey, bytesPerChange = 64, 8
	unshared := (len(s.firstKey)+len(s.lastKey))/2 - sharedBytes(s.firstKey, s.lastKey)
	return s.count * (1 + max(unshared-usualKey, 0)/bytesPerChange)
}

// bodyReader steps through the changes of a chunk's body, and through its facts unless those are nil.
// A step writes no pointer, which would cost the garbage collector's barrier.
type bodyReader struct {
	body, facts []byte
	// So many bytes of each have been read.
	read, factsRead int
	earliest        int64
	malformed       bool
	// keyless says that the keys are not wanted.
	keyless bool

	key []byte
	// shared is how many bytes key has in common with the one before.
	shared int
	at     int64
	writer uint64
	// fact is where the change's facts start.
	fact int
}

// shortSuffix is the most bytes by which a usual key differs from the one before. One move of that fixed size covers them.
const shortSuffix = 16

// next decodes a usual change, and leaves any other to nextAny. Where a change starts depends on the length of the one before.
// The times of a chunk are mostly of one length, so branching on that lets the processor run ahead, as computing it would not.
func (b *bodyReader) next() bool {
	const window = 32
	if b.read+window > len(b.body) || b.malformed {
		return b.nextAny()
	}
	in := (*[window]byte)(b.body[b.read:])
	shared, length := int(in[0]), int(in[1])
	if shared >= 0x80 || length > shortSuffix || !b.keyless && (shared > len(b.key) || shared+shortSuffix > cap(b.key)) {
		return b.nextAny()
	}
	var size int
	x := binary.LittleEndian.Uint64(in[2+length:])
	since := x&0x7f | x>>1&(0x7f<<7) | x>>2&(0x7f<<14) | x>>3&(0x7f<<21)
	switch {
	case x&0x80808080 == 0x00008080:
		since, x, size = since&(1<<21-1), x>>24, 3
	case x&0x8080808080 == 0x0000808080:
		x, size = x>>32, 4
	case x&0x808080 == 0x000080:
		since, x, size = since&(1<<14-1), x>>16, 2
	default:
		return b.nextAny()
	}
	if !b.keyless {
		b.key, b.shared = b.key[:shared+length], shared
		*(*[shortSuffix]byte)(b.key[shared : shared+shortSuffix]) = *(*[shortSuffix]byte)(in[2:])
	}
	b.at, b.writer, b.read = b.earliest+int64(since), x&0x7f, b.read+2+length+size+1
	return b.nextFacts()
}

func (b *bodyReader) nextAny() bool {
	in := b.body[b.read:]
	if len(in) == 0 {
		return false
	}
	var shared, length, start int
	if len(in) > 2 && in[0]|in[1] < 0x80 {
		shared, length, start = int(in[0]), int(in[1]), 2
	} else {
		long := rows.Fields{Rest: in}
		shared, length = int(min(long.Uvarint(), farthest)), int(min(long.Uvarint(), farthest))
		start, b.malformed = len(in)-len(long.Rest), long.Malformed
	}
	if b.malformed = b.malformed || shared > len(b.key) && !b.keyless || start+length >= len(in); b.malformed {
		return false
	}
	if !b.keyless {
		if shared+max(length, shortSuffix) > cap(b.key) {
			b.key = slices.Grow(b.key[:shared], length+2*shortSuffix)
		}
		b.key, b.shared = b.key[:shared+length], shared
		copy(b.key[shared:], in[start:])
	}
	in = in[start+length:]
	since, i := uvarint(in)
	if b.malformed = i <= 0 || i == len(in); b.malformed {
		return false
	}
	j := 1
	if b.writer = uint64(in[i]); b.writer >= 0x80 {
		b.writer, j = uvarint(in[i:])
	}
	b.at, b.read, b.malformed = b.earliest+int64(since), b.read+start+length+i+j, j <= 0
	return b.nextFacts()
}

func (b *bodyReader) nextFacts() bool {
	if b.factsRead < len(b.facts) { // no facts are long enough for their length to take two bytes
		b.fact, b.factsRead = b.factsRead+1, b.factsRead+1+int(b.facts[b.factsRead])
	} else if b.facts != nil {
		b.malformed = true
	}
	return !b.malformed
}

// uvarint is binary.Uvarint. It has no loop for a number of up to eight bytes, whose length would be hard to predict.
func uvarint(buf []byte) (uint64, int) {
	if len(buf) < 8 {
		return binary.Uvarint(buf)
	}
	x := binary.LittleEndian.Uint64(buf)
	ends := ^x & 0x8080808080808080
	if ends == 0 {
		return binary.Uvarint(buf)
	}
	x &= (ends ^ (ends - 1)) & 0x7f7f7f7f7f7f7f7f
	x = x&0x007f007f007f007f | x&0x7f007f007f007f00>>1
	x = x&0x00003fff00003fff | x&0x3fff00003fff0000>>2
	return x&0x0fffffff | x>>32<<28, bits.TrailingZeros64(ends)/8 + 1
}
