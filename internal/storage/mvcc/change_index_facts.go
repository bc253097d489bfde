package mvcc

import (
	"encoding/binary"

	"github.com/ebbkv/ebb/internal/storage/chain"
)

// The facts of a change are what a chain needs of it besides its time and its writer, so that a plan need not read the version:
//
//	facts = uvarint of (count + 1) << 4 | summed << 3 | alone << 2 | kind, transaction (8 bytes),
//	        varint number unless it has none, varint result of an add, span sum (4 bytes) if summed
//
// A rewind's version is no write, and its facts are empty. Those of a version with several links are one zero byte, which
// leaves its whole chunk without facts.
const (
	factKind = 1<<2 - 1

	factAlone      = 1 << 2
	factSummed     = 1 << 3
	factCountShift = 4
)

func appendFacts(buf, key []byte, at int64, s *Stored) []byte {
	if s.RewoundTo != 0 {
		return buf
	} else if s.severalLinks() {
		return append(buf, 0)
	}
	w := linkOf(key, at, s)
	head := uint64(int64(w.Count)-chain.Unknown)<<factCountShift | uint64(w.Kind)
	if w.Alone {
		head |= factAlone
	}
	if w.SpanSum != 0 {
		head |= factSummed
	}
	if buf = binary.LittleEndian.AppendUint64(binary.AppendUvarint(buf, head), w.Txn); w.Kind >= chain.Number {
		buf = binary.AppendVarint(buf, w.Number)
	}
	if w.Kind == chain.Add {
		_, result := chain.KindOf(s.Exists, s.Value)
		buf = binary.AppendVarint(buf, result)
	}
	if w.SpanSum != 0 {
		buf = binary.LittleEndian.AppendUint32(buf, w.SpanSum)
	}
	return buf
}

// readFacts overwrites w with a write that is on, given bytes that start with its facts. It returns an add's result,
// and false if the facts are malformed.
func readFacts(facts []byte, at int64, by *chain.Writer, w *chain.Write) (result int64, ok bool) {
	head, n := binary.Uvarint(facts) // which is inlined, and quicker for one byte
	if n <= 0 || len(facts) < n+8 {
		return 0, false
	}
	if w.By != by { // see heldChange
		w.By = by
	}
	w.At, w.Txn, w.Number, w.SpanSum = at, binary.LittleEndian.Uint64(facts[n:]), 0, 0
	w.Count, w.Kind, w.On, w.Alone = int32(int64(head>>factCountShift)+chain.Unknown), chain.Kind(head&factKind), true, head&factAlone != 0
	w.Role, w.Moved, w.Counted, w.Flips, w.Held = chain.StaysOff, false, false, false, false
	if facts = facts[n+8:]; w.Kind >= chain.Number {
		if w.Number, n = varint(facts); n > 0 && w.Kind == chain.Add {
			facts = facts[n:]
			result, n = varint(facts)
		}
		facts = facts[max(n, 0):]
	}
	if head&factSummed != 0 && len(facts) >= 4 {
		w.SpanSum = binary.LittleEndian.Uint32(facts)
	}
	return result, n > 0 && (head&factSummed == 0) == (w.SpanSum == 0)
}

func varint(buf []byte) (int64, int) {
	x, n := uvarint(buf)
	return int64(x>>1) ^ -int64(x&1), n
}
