package mvcc

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
)

// A walk for some timestamps, or for the latest writes, wants few of a range's keys, but every change of those. Merging a change costs six times as much as
// decoding it. So the walk decodes the chunks twice: once to learn its keys, and once to copy their changes, which alone are merged.

// sifter copies the changes of some keys, and of a few others.
type sifter struct {
	// The keys are those of span, or if that is nil those whose hashes are in keys.
	span *pb.Span
	keys timeSieve
	// kept counts the changes that it has copied.
	kept int
	// The rest is room for one chunk.
	key, last, body, facts []byte
}

// newSifter returns one for the keys that have a change at some of the times that a listing wants.
func newSifter(store *chunks, l *writesListing) *sifter {
	s := new(sifter)
	s.keys = sieveOf(s.hashesOf(store, l, func(chunk *writesChunk) func(*bodyReader) bool {
		if len(chunk.wanted.Times) == 0 {
			return nil
		}
		times := newTimeSieve(chunk.wanted.Times, l.size/len(l.chunks))
		return func(b *bodyReader) bool { return times.passes(b.at) && chunk.wanted.listsTime(b.at) }
	}))
	return s
}

// sifterOfWanted returns one for the keys of some spans that have a change in a listing's time, and how many such changes there are.
func sifterOfWanted(store *chunks, l *writesListing, spans []*pb.Span) (_ *sifter, changes int) {
	s := new(sifter)
	hashes := s.hashesOf(store, l, func(chunk *writesChunk) func(*bodyReader) bool {
		return func(b *bodyReader) bool {
			return chunk.wanted.hasTime(b.at) && (chunk.inside || keys.Has(spans, b.key))
		}
	})
	s.keys = sieveOf(hashes)
	return s, len(hashes)
}

// hashesOf returns those of the keys of the changes that pass their chunk's test. A chunk that has none is not read.
func (s *sifter) hashesOf(store *chunks, l *writesListing, testOf func(*writesChunk) func(*bodyReader) bool) (hashes []int64) {
	for i := 0; i < len(l.chunks) && store.err == nil; i++ {
		test := testOf(&l.chunks[i])
		if test == nil {
			continue
		}
		store.reader.yield()
		b := store.withoutFacts(&l.chunks[i])
		for b.key = s.key[:0]; b.next(); {
			if test(&b) {
				hashes = append(hashes, int64(xxhash.Sum64(b.key)))
			}
		}
		if s.key = b.key; b.malformed {
			store.err = errMalformedIndex
		}
	}
	return hashes
}

func (s *sifter) wants(key []byte) bool {
	if s.span != nil {
		return keys.Contains(s.span, key)
	}
	return s.keys.passes(int64(xxhash.Sum64(key)))
}

// sift returns a reader of those changes of a body and its facts. It is valid until the next call. A nil sifter keeps them all.
func (s *sifter) sift(b bodyReader) bodyReader {
	if s == nil || b.facts == nil {
		return b
	}
	s.last, s.body, s.facts = s.last[:0], s.body[:0], s.facts[:0]
	for b.key = s.key[:0]; b.next(); {
		if !s.wants(b.key) {
			continue
		}
		if b.malformed = b.factsRead > len(b.facts); !b.malformed {
			s.kept++
			s.body = appendChange(s.body, s.last, b.key, uint64(b.at-b.earliest), b.writer)
			s.last, s.facts = append(s.last[:0], b.key...), append(s.facts, b.facts[b.fact-1:b.factsRead]...)
		}
	}
	if s.key = b.key; b.malformed {
		return bodyReader{malformed: true}
	}
	return bodyReader{body: s.body, facts: s.facts, earliest: b.earliest}
}

// appendChange adds one to a body, given the key before.
func appendChange(body, last, key []byte, since, writer uint64) []byte {
	shared := sharedBytes(last, key)
	body = rows.AppendField(binary.AppendUvarint(body, uint64(shared)), key[shared:])
	return binary.AppendUvarint(binary.AppendUvarint(body, since), writer)
}
