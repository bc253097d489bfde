package mvcc

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
)

// A chunk is some of a range's changes that are close in time. It is stored as a summary and a body, under
//
//	regionOwn | 'i' | range (8 bytes) | 's' or 'b' | its latest time (8 bytes) | the key of a change at that time
//
// Numbers in the values are uvarints, and text follows its length:
//
//	summary = earliest time, first key, last key, (writer, count, first time, last time)...
//	writer  = tag, user, 1 if a rewind of format 2 made the version
//	body    = (bytes shared with the key before, rest of the key, time, index of the writer)... in the order of keys
//
// Times count from the earliest.
const (
	summaryPart = 's'
	bodyPart    = 'b'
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

func bodyKey(summaryKey []byte) []byte {
	key := bytes.Clone(summaryKey)
	key[partOffset] = bodyPart
	return key
}

// change is one logical version. writer is encoded as in a summary.
type change struct {
	key, writer []byte
	at          int64
}

// changeList is changes as they were found: for each its time (8 bytes), its key and its writer.
type changeList []byte

func (l changeList) with(key []byte, at int64, v *Stored) changeList {
	var usual [128]byte
	writer := append(rows.AppendField(rows.AppendField(usual[:0], v.Tag), v.User), byte(min(v.RewoundTo, 1)))
	return l.append(change{key, writer, at})
}

func (l changeList) append(c change) changeList {
	return rows.AppendField(rows.AppendField(binary.LittleEndian.AppendUint64(l, uint64(c.at)), c.key), c.writer)
}

func (l changeList) all() iter.Seq[change] {
	return func(yield func(change) bool) {
		for in := (rows.Fields{Rest: l}); len(in.Rest) > 0; {
			at := int64(binary.LittleEndian.Uint64(in.Fixed(8)))
			if !yield(change{in.Bytes(), in.Bytes(), at}) {
				return
			}
		}
	}
}

func (l changeList) collect() []change { return slices.Collect(l.all()) }

// putChunks stores changes, which it reorders, as chunks of about chunkBytes before they are encoded.
func putChunks(batch *pebble.Batch, rangeID uint64, changes []change, chunkBytes int) (err error) {
	slices.SortStableFunc(changes, compareTimes)
	for len(changes) > 0 && err == nil {
		n := 0
		// The last chunk takes a short remainder with it.
		for size := 0; n < len(changes) && (size < chunkBytes || len(changes) < n+n/2); n++ {
			size += 8 + len(changes[n].key) + len(changes[n].writer)
		}
		key := chunkKey(rangeID, summaryPart, changes[n-1].at, changes[n-1].key)
		summary, body := encodeChunk(changes[:n])
		err, changes = errors.Join(batch.Set(key, summary, nil), batch.Set(bodyKey(key), body, nil)), changes[n:]
	}
	return err
}

// encodeChunk takes changes in the order of time, and leaves them in that of keys.
func encodeChunk(changes []change) (summary, body []byte) {
	type tally struct {
		writer             []byte
		count, first, last uint64
	}
	var tallies []tally
	indexes, earliest, index := map[string]int{}, changes[0].at, 0
	slices.SortFunc(changes, func(a, b change) int { return bytes.Compare(a.key, b.key) })
	body = make([]byte, 0, 16*len(changes))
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
		shared := sharedBytes(last, c.key)
		body = rows.AppendField(binary.AppendUvarint(body, uint64(shared)), c.key[shared:])
		body, last = binary.AppendUvarint(binary.AppendUvarint(body, since), uint64(index)), c.key
	}
	summary = rows.AppendField(rows.AppendField(binary.AppendUvarint(nil, uint64(earliest)), changes[0].key), last)
	for _, t := range tallies {
		summary = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(append(summary, t.writer...), t.count), t.first), t.last)
	}
	return summary, body
}

// sharedBytes returns how many bytes two keys start with alike.
func sharedBytes(a, b []byte) (n int) {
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
}

func readWriter(f *rows.Fields) Run {
	return Run{Tag: f.Bytes(), User: f.Bytes(), Rewound: f.Uvarint() != 0}
}

// summary is a decoded one. It is valid only until the next is read.
type summary struct {
	key, firstKey, lastKey []byte
	earliest, latest       int64
	runs                   []Run
	count                  int
}

func (s *summary) decode(key, value []byte) bool {
	in := rows.Fields{Rest: value}
	*s = summary{key: key, earliest: int64(in.Uvarint()), firstKey: in.Bytes(), lastKey: in.Bytes(), runs: s.runs[:0]}
	for len(in.Rest) > 0 && !in.Malformed {
		run := readWriter(&in)
		run.Count, run.First, run.Last = in.Uvarint(), s.earliest+int64(in.Uvarint()), s.earliest+int64(in.Uvarint())
		s.runs, s.count, s.latest = append(s.runs, run), s.count+int(run.Count), max(s.latest, run.Last)
	}
	return !in.Malformed
}

// bodyReader steps through the changes of a chunk's body.
type bodyReader struct {
	body      []byte
	read      int
	earliest  int64
	malformed bool

	key    []byte
	at     int64
	writer uint64
}

func (b *bodyReader) next() bool {
	if b.read == len(b.body) {
		return false
	}
	in := rows.Fields{Rest: b.body[b.read:]}
	shared, rest := in.Uvarint(), in.Bytes()
	b.at, b.writer = b.earliest+int64(in.Uvarint()), in.Uvarint()
	b.read = len(b.body) - len(in.Rest)
	if b.malformed = in.Malformed || shared > uint64(len(b.key)); b.malformed {
		return false
	}
	b.key = b.key[:shared]
	b.key = append(b.key, rest...)
	return true
}
