package chain

import (
	"encoding/binary"

	"github.com/ebbkv/ebb/internal/base/rows"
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

// AppendLink packs a link for a version. Only a version that is Added may have several.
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

// ManyLinks reports whether some packed entries are more than one.
func ManyLinks(links []byte) bool {
	if len(links) > 0 {
		_, links = CutLink(links)
	}
	return len(links) > 0
}
