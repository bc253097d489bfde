package mvcc

import (
	"encoding/binary"

	"github.com/ebbkv/ebb/internal/base/rows"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// All of a fix's transactions have one timestamp and one request, but later rewinds take each back by itself. So a version
// that is not a whole transaction says whose it is. Several may add to one key. That has one version, whose Amount is their sum,
// and its chain has a link for each:
//
//	links = (unit (8 bytes), uvarint count of its writes, varint amount)...
//
// Any entries with a count of 0 come last. They are no links, and only record which of a draft's transactions have been applied.

// Link is one transaction's part in a fix's version.
type Link struct {
	// Unit names the transaction within its fix.
	Unit   uint64
	Count  uint32
	Amount int64
}

// AppendLink packs a link for Stored.Links. Only a version that is Added may have several.
func AppendLink(links []byte, l Link) []byte {
	return binary.AppendVarint(binary.AppendUvarint(binary.LittleEndian.AppendUint64(links, l.Unit), uint64(l.Count)), l.Amount)
}

// CutLink returns the first of some packed links.
func CutLink(links []byte) (l Link, rest []byte) {
	in := rows.Fields{Rest: links}
	l = Link{Unit: binary.LittleEndian.Uint64(in.Fixed(8)), Count: uint32(in.Uvarint()), Amount: in.Varint()}
	if in.Malformed {
		return l, nil
	}
	return l, in.Rest
}

// isLink reports whether some packed entries begin with a link.
func isLink(links []byte) bool { return len(links) > 8 && links[8] != 0 }

// severalLinks reports whether the version is more than one link of its key's chain.
func (v *Stored) severalLinks() bool {
	if len(v.Links) == 0 {
		return false
	}
	_, rest := CutLink(v.Links)
	return isLink(rest)
}

// takeLink makes w, which stands for a whole version, the first of some of its links.
func takeLink(w *chain.Write, s *Stored, links []byte) (rest []byte) {
	l, rest := CutLink(links)
	if w.Txn, w.Count, w.Alone = chain.TxnOf(w.At, s.Client, l.Unit), int32(l.Count), false; s.Added {
		w.Number = l.Amount
	}
	return rest
}

// appendWrites appends all the links of a version in order, given the first.
func appendWrites(writes []chain.Write, first chain.Write, s *Stored) []chain.Write {
	if len(s.Links) == 0 {
		return append(writes, first)
	}
	for rest := s.Links; isLink(rest); writes = append(writes, first) {
		rest = takeLink(&first, s, rest)
	}
	return writes
}

// linkCount returns how many links of its key's chain a version is.
func (v *Stored) linkCount() (n int) {
	if v.RewoundTo != 0 {
		return 0
	}
	for rest := v.Links; isLink(rest); n++ {
		_, rest = CutLink(rest)
	}
	return max(n, 1)
}

// ManyLinks reports whether a Stored.Links has more than one.
func ManyLinks(links []byte) bool {
	if len(links) > 0 {
		_, links = CutLink(links)
	}
	return len(links) > 0
}
