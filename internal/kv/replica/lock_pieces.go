package replica

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// A lock can be as large as a transaction, and the engine makes four copies of a record as it flushes it. So
// a large lock's encoding is stored in pieces, which are set and deleted in one batch.
// The first has the lock's own key, and the others add their number to it.

// lockPieceBytes is part of the stored form, since a lock's size says how many pieces there are to delete.
const lockPieceBytes = 1 << 20

func pieceKey(key string, piece int) string {
	if piece == 0 {
		return key
	}
	return string(binary.BigEndian.AppendUint16([]byte(key), uint16(piece)))
}

func (w recordWriter) setPieces(key string, value []byte) {
	w.batch.Grow(len(value))
	for i, piece := range slices.Collect(slices.Chunk(value, lockPieceBytes)) {
		w.batch.SetRecord(w.desc.Id, pieceKey(key, i), piece)
	}
}

// deletePieces does no harm if the lock, which has size bytes, was stored whole.
func (w recordWriter) deletePieces(key string, size int) {
	for i := 0; i*lockPieceBytes < size; i++ {
		w.delete(pieceKey(key, i))
	}
}

// cutRecord returns the first of some sorted records, with its pieces joined if it is a lock, and those that follow.
func cutRecord(records []mvcc.Record) (first mvcc.Record, rest []mvcc.Record, err error) {
	first, rest = records[0], records[1:]
	if !strings.HasPrefix(first.Key, lockKey) {
		return first, rest, nil
	}
	pieces := [][]byte{first.Value}
	for ; len(rest) > 0 && strings.HasPrefix(rest[0].Key, first.Key); rest = rest[1:] {
		if rest[0].Key != pieceKey(first.Key, len(pieces)) {
			return first, nil, fmt.Errorf("it lacks piece %d", len(pieces))
		}
		pieces = append(pieces, rest[0].Value)
	}
	if len(pieces) > 1 {
		first.Value = bytes.Join(pieces, nil)
	}
	return first, rest, nil
}

// CanPutOffLarge reports whether applying the committed entries may store over so many bytes, and could wait.
// The entry that resolves a lock is small, but it stores all of the lock's writes.
func (r *Replica) CanPutOffLarge(bytes int64) bool {
	if slices.ContainsFunc(r.locks.table.All(), func(l *lock) bool { return int64(intentOf(l).size) > bytes }) {
		bytes = 0
	}
	return r.group.CanPutOff(bytes)
}
