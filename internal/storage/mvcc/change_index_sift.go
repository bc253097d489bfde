package mvcc

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/ebbkv/ebb/internal/base/rows"
)

// A walk for some timestamps wants few of a range's keys, but every change of those. Merging a change costs six times as much as
// decoding it. So the walk decodes the chunks twice: once to learn its keys, and once to copy their changes, which alone are merged.

// sifter copies the changes of some keys, and of a few others.
type sifter struct {
	// keys has their hashes.
	keys timeSieve
	// The rest is room for one chunk.
	key, last, body, facts []byte
}

// newSifter returns one for the keys that have a change at some of the times that a listing wants.
func newSifter(store *chunks, l *writesListing) *sifter {
	s := new(sifter)
	var hashes []int64
	for i := 0; i < len(l.chunks) && store.err == nil; i++ {
		chunk := &l.chunks[i]
		if len(chunk.wanted.Times) == 0 {
			continue
		}
		store.reader.yield()
		b, times := store.withoutFacts(chunk), newTimeSieve(chunk.wanted.Times, l.size/len(l.chunks))
		for b.key = s.key[:0]; b.next(); {
			if times.passes(b.at) && chunk.wanted.listsTime(b.at) {
				hashes = append(hashes, int64(xxhash.Sum64(b.key)))
			}
		}
		if s.key = b.key; b.malformed {
			store.err = errMalformedIndex
		}
	}
	s.keys = sieveOf(hashes)
	return s
}

// sift returns a reader of those changes of a body and its facts. It is valid until the next call. A nil sifter keeps them all.
func (s *sifter) sift(b bodyReader) bodyReader {
	if s == nil || b.facts == nil {
		return b
	}
	s.last, s.body, s.facts = s.last[:0], s.body[:0], s.facts[:0]
	for b.key = s.key[:0]; b.next(); {
		if !s.keys.passes(int64(xxhash.Sum64(b.key))) {
			continue
		}
		if b.malformed = b.factsRead > len(b.facts); !b.malformed {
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
