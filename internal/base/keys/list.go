package keys

import (
	"bytes"
	"encoding/binary"
	"sort"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// The limits on a rewind of listed keys.
const (
	MaxListedKeys = 10_000_000
	// MaxListBytes bounds the list once it is packed, since a node may have to hold it all.
	MaxListBytes = 256 << 20
	// MaxListPiece bounds one piece of it, and MaxListPieces their number.
	MaxListPiece  = 272 << 10
	MaxListPieces = 2048
)

// List is keys in ascending order, packed so that they can be searched where they lie. It is part of the disk format:
//
//	count | length of the prefix | where each key's rest ends... | the prefix that they all share | the rests
//
// The numbers have four bytes, little-endian. Only Valid may be called on a List that has not passed it.
type List []byte

// PackList packs n keys, which must ascend. There must be at least one.
func PackList(n int, key func(i int) []byte) List {
	shared := SharedPrefix(key(0), key(n-1))
	l := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, uint32(n)), uint32(shared))
	for i, end := 0, 0; i < n; i++ {
		end += len(key(i)) - shared
		l = binary.LittleEndian.AppendUint32(l, uint32(end))
	}
	l = append(l, key(0)[:shared]...)
	for i := range n {
		l = append(l, key(i)[shared:]...)
	}
	return l
}

// SharedPrefix returns the length of the prefix that two keys share.
func SharedPrefix(a, b []byte) (n int) {
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return n
}

func (l List) number(i int) int { return int(binary.LittleEndian.Uint32(l[4*i:])) }

// Len returns the number of keys.
func (l List) Len() int { return l.number(0) }

func (l List) prefix() []byte { return l[8+4*l.Len():][:l.number(1)] }

func (l List) rest(i int) []byte {
	start := 0
	if i > 0 {
		start = l.number(i + 1)
	}
	return l[8+4*l.Len()+l.number(1):][start:l.number(i+2)]
}

// Key returns a copy of the ith key.
func (l List) Key(i int) []byte {
	prefix, rest := l.prefix(), l.rest(i)
	return append(append(make([]byte, 0, len(prefix)+len(rest)+1), prefix...), rest...)
}

// Search returns how many keys are below key, and whether the next is key itself.
func (l List) Search(key []byte) (i int, found bool) {
	rest, shares := bytes.CutPrefix(key, l.prefix())
	switch {
	case shares:
		return sort.Find(l.Len(), func(i int) int { return bytes.Compare(rest, l.rest(i)) })
	case bytes.Compare(key, l.prefix()) < 0:
		return 0, false
	}
	return l.Len(), false
}

// Within returns the positions of the keys in a span.
func (l List) Within(span *pb.Span) (from, to int) {
	if from, _ = l.Search(span.GetStart()); len(span.GetEnd()) == 0 {
		return from, l.Len()
	}
	to, _ = l.Search(span.End)
	return from, to
}

// Hull returns the smallest span that holds the keys.
func (l List) Hull() *pb.Span { return &pb.Span{Start: l.Key(0), End: Next(l.Key(l.Len() - 1))} }

// Valid reports whether l is a list of at least one key, none empty or too long.
func (l List) Valid() bool {
	if len(l) < 8 || l.Len() == 0 || len(l) < 8+4*l.Len() || len(l) != 8+4*l.Len()+l.number(1)+l.number(l.Len()+1) {
		return false
	}
	for i, start := 0, 0; i < l.Len(); i++ {
		end := l.number(i + 2)
		if size := l.number(1) + end - start; end < start || end > l.number(l.Len()+1) || size == 0 || size > MaxKey ||
			i > 0 && bytes.Compare(l.rest(i-1), l.rest(i)) >= 0 {
			return false
		}
		start = end
	}
	return true
}

func checkList(r *pb.StartRewind, filtered bool) error {
	list, piece := r.GetList(), r.GetPiece()
	switch {
	case list == nil && piece == nil:
		return nil
	case list.GetId() == 0 || list.Pieces == 0 || piece.GetIndex() >= list.Pieces || piece != nil && !List(piece.Keys).Valid():
		return invalid("the list of keys is malformed")
	case filtered || r.Undoes != 0:
		return invalid("a rewind of more than %d keys cannot have a filter", MaxRewindSpans)
	case piece != nil && len(piece.Keys) > MaxListPiece:
		return within("a piece of the list", len(piece.Keys), "bytes", MaxListPiece)
	case len(list.Digest) > maxToken:
		return within("the list's digest", len(list.Digest), "bytes", maxToken)
	case list.Pieces > MaxListPieces:
		return within("the list", int(list.Pieces), "pieces", MaxListPieces)
	}
	return within("the list", int(min(list.Keys, 1<<40)), "keys", MaxListedKeys)
}
