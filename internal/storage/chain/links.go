package chain

import (
	"encoding/binary"
	"iter"

	"github.com/ebbkv/ebb/internal/base/rows"
)

// All of a fix's transactions have one timestamp and one request, but later rewinds take each back by itself. So a version
// that is not a whole transaction says whose it is. Several may add to one key. That has one version, whose Amount is their sum,
// and its chain has a link for each:
//
//	links = (unit (8 bytes), uvarint count of its writes, varint amount)...
//
// Any entries with a count of 0 come last. They are no links, and only record which of a draft's transactions have been applied, or else
// which adds a revert has reversed. A revert's link reverses the add of the transaction that is its unit. For each other add that it
// reverses there is an entry with that transaction, and with the link's unit as its amount. A version that is Added then ends in an
// entry with the unit 0, whose amount is 1 in a revert's. Those of release 0.6.0 have neither kind of entry.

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

// Links yields the links among some packed entries.
func Links(packed []byte) iter.Seq[Link] {
	return func(yield func(Link) bool) {
		for l, rest := CutLink(packed); l.Count > 0 && yield(l); {
			l, rest = CutLink(rest)
		}
	}
}

// ManyLinks reports whether some packed entries have more than one link.
func ManyLinks(links []byte) bool {
	_, rest := CutLink(links)
	second, _ := CutLink(rest)
	return second.Count > 0
}

// AppendReversed packs the entry which says that a revert's link reverses a transaction's add.
func AppendReversed(links []byte, unit, txn uint64) []byte {
	return AppendLink(links, Link{Unit: txn, Amount: int64(unit)})
}

// EndLinks packs the last entry of a version that is Added, and lists all that it reverses.
func EndLinks(links []byte, reverts bool) []byte {
	return AppendLink(links, Link{Amount: int64(bit(reverts))})
}

// ReversalsOf returns what a fix's version that is Added reverses, and whether that is known to be all.
func ReversalsOf(at int64, client uint64, links []byte) (found []Reversal, whole bool) {
	var l Link
	for len(links) > 0 {
		if l, links = CutLink(links); l.Count > 0 {
			found = append(found, Reversal{By: TxnOf(at, client, l.Unit), Of: l.Unit})
		} else if l.Unit != 0 {
			found = append(found, Reversal{By: TxnOf(at, client, uint64(l.Amount)), Of: l.Unit})
		}
	}
	if whole = l.Count == 0 && l.Unit == 0; whole && l.Amount == 0 {
		return nil, true
	}
	return found, whole
}
