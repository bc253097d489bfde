package chain

import (
	"encoding/binary"
	"fmt"
	"sort"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/spill"
)

// Shelved stands for the Transactions and the Times of a piece that a node has no memory for. They lie in a scratch file,
// each hash beside its time, and a search reads one stretch of them.
type Shelved struct {
	blob   *spill.Blob
	length int
	// firsts has the first hash of each stretch, and last is the highest of all.
	firsts []uint64
	last   uint64
}

const stretchLength = 128

// Shelve returns nil if the disk does not take the lists, or if the piece has no times.
func Shelve(shelf *spill.Shelf, piece *pb.Exceptions) *Shelved {
	s := &Shelved{length: len(piece.Transactions) / 8}
	if s.length == 0 || len(piece.Transactions) != 8*s.length || len(piece.Times) != 4*s.length {
		return nil
	}
	packed := make([]byte, 0, s.length*ExceptionBytes)
	for i := range s.length {
		if s.last = binary.BigEndian.Uint64(piece.Transactions[8*i:]); i%stretchLength == 0 {
			s.firsts = append(s.firsts, s.last)
		}
		packed = append(append(packed, piece.Transactions[8*i:][:8]...), piece.Times[4*i:][:4]...)
	}
	if s.blob = shelf.Put(packed); s.blob == nil {
		return nil
	}
	return s
}

// read panics if the disk fails, since no answer would be right. The piece is among its range's records too, so a restart mends that.
func (s *Shelved) read(first int, packed []byte) {
	if err := s.blob.Read(first*ExceptionBytes, packed); err != nil {
		panic(fmt.Sprintf("reading a rewind's exceptions from the node's scratch file: %v", err))
	}
}

// Lists returns the piece's Transactions and Times.
func (s *Shelved) Lists() (txns, times []byte) {
	packed := make([]byte, s.length*ExceptionBytes)
	s.read(0, packed)
	for txns, times = make([]byte, 0, 8*s.length), make([]byte, 0, 4*s.length); len(packed) > 0; packed = packed[ExceptionBytes:] {
		txns, times = append(txns, packed[:8]...), append(times, packed[8:ExceptionBytes]...)
	}
	return txns, times
}

// Bytes returns the size that those would have. A nil Shelved has none.
func (s *Shelved) Bytes() int {
	if s == nil {
		return 0
	}
	return s.length * ExceptionBytes
}

func (s *Shelved) has(x Exception) bool {
	if s == nil || x.Txn < s.firsts[0] || x.Txn > s.last {
		return false
	}
	// Several with one hash may lie on both sides of the start of a stretch.
	stretch := max(sort.Search(len(s.firsts), func(i int) bool { return s.firsts[i] >= x.Txn })-1, 0)
	for ; stretch < len(s.firsts) && s.firsts[stretch] <= x.Txn; stretch++ {
		var room [stretchLength * ExceptionBytes]byte
		n := min(s.length-stretch*stretchLength, stretchLength)
		s.read(stretch*stretchLength, room[:n*ExceptionBytes])
		txn := func(i int) uint64 { return binary.BigEndian.Uint64(room[i*ExceptionBytes:]) }
		for i := sort.Search(n, func(i int) bool { return txn(i) >= x.Txn }); i < n && txn(i) == x.Txn; i++ {
			if binary.BigEndian.Uint32(room[i*ExceptionBytes+8:]) == uint32(x.At) {
				return true
			}
		}
	}
	return false
}
