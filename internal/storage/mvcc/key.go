package mvcc

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Space is a set of keys that is kept apart from the others.
type Space byte

// The spaces are the users' keys and the meta range's.
const (
	User Space = iota
	Meta
)

// A Pebble key is a prefix and, for a version, a suffix:
//
//	prefix   region (1 byte) | name | 0x00
//	suffix   ^timestamp (8 bytes, big-endian) | 0x09
//
// The last byte is the suffix's length, so names need no escaping. Keys sort by prefix and then
// by suffix, which puts a key's newest version first.
const (
	regionOwn = iota // what is this node's alone: the format's stamp, the dead spans and the index of changes
	regionRecords
	regionMeta
	regionUser
	regionReceipts // see receipts.go
	regionStaged   // see staged.go
	regionPostings // see postings.go
	regionPadding  // see scrub_manifest.go

	suffixBytes = 9
	// keyOverhead is how much longer a version's Pebble key is than the user's.
	keyOverhead = 2 + suffixBytes
)

func (s Space) region() byte {
	if s == Meta {
		return regionMeta
	}
	return regionUser
}

func appendPrefix(buf []byte, region byte, name []byte) []byte {
	return append(append(append(buf, region), name...), 0)
}

func appendSuffix(buf []byte, at int64) []byte {
	return append(binary.BigEndian.AppendUint64(buf, ^uint64(at)), suffixBytes)
}

// nameOf returns the user's key in a prefix.
func nameOf(prefix []byte) []byte { return prefix[1 : len(prefix)-1 : len(prefix)-1] }

// splitVersion takes apart the Pebble key of a version.
func splitVersion(key []byte) (prefix []byte, at int64, ok bool) {
	n := len(key) - suffixBytes
	if n < 2 || key[len(key)-1] != suffixBytes || key[n-1] != 0 {
		return nil, 0, false
	}
	at = int64(^binary.BigEndian.Uint64(key[n:]))
	return key[:n], at, at > 0
}

// bounds returns the Pebble keys that enclose every version in a span.
func (s Space) bounds(span *pb.Span) (lower, upper []byte) { return regionBounds(s.region(), span) }

func regionBounds(region byte, span *pb.Span) (lower, upper []byte) {
	start, end := span.GetStart(), span.GetEnd()
	buf := appendPrefix(make([]byte, 0, len(start)+len(end)+4), region, start)
	lower, upper = buf[:len(buf):len(buf)], buf[len(buf):]
	if len(end) == 0 {
		return lower, appendPrefix(upper, region+1, nil)
	}
	return lower, appendPrefix(upper, region, end)
}

// A record's name is its range's id (8 bytes, big-endian) and then its key.
func appendRecordKey(buf []byte, rangeID uint64, key string) []byte {
	buf = binary.BigEndian.AppendUint64(append(buf, regionRecords), rangeID)
	return append(append(buf, key...), 0)
}

func splitRecordKey(key []byte) (rangeID uint64, name string, ok bool) {
	if len(key) < 10 || key[0] != regionRecords || key[len(key)-1] != 0 {
		return 0, "", false
	}
	return binary.BigEndian.Uint64(key[1:]), string(key[9 : len(key)-1]), true
}

// recordBounds returns the Pebble keys that enclose a range's records.
func recordBounds(rangeID uint64) (lower, upper []byte) {
	if rangeID == math.MaxUint64 {
		return appendRecordKey(nil, rangeID, ""), appendPrefix(nil, regionRecords+1, nil)
	}
	return appendRecordKey(nil, rangeID, ""), appendRecordKey(nil, rangeID+1, "")
}

func split(key []byte) int {
	if len(key) == 0 {
		return 0
	}
	return len(key) - int(key[len(key)-1])
}

func compare(a, b []byte) int {
	i, j := split(a), split(b)
	if i == j {
		return bytes.Compare(a, b)
	}
	// Prefixes of different lengths cannot be equal.
	return bytes.Compare(a[:i], b[:j])
}

// separator appends a short key that is at least a and below b, for a table's index.
func separator(dst, a, b []byte) []byte {
	i, j := split(a), split(b)
	if i == 0 || j == 0 {
		return append(dst, a...)
	}
	n := len(dst)
	dst = append(pebble.DefaultComparer.Separator(dst, a[:i-1], b[:j-1]), 0)
	if compare(a, dst[n:]) < 0 && compare(dst[n:], b) < 0 {
		return dst
	}
	return append(dst[:n], a...)
}

var comparer = &pebble.Comparer{
	Name:                 "ebb.versions",
	Split:                split,
	Compare:              compare,
	Equal:                bytes.Equal,
	ComparePointSuffixes: bytes.Compare,
	CompareRangeSuffixes: bytes.Compare,
	AbbreviatedKey:       func(key []byte) uint64 { return pebble.DefaultComparer.AbbreviatedKey(key[:split(key)]) },
	Separator:            separator,
	Successor:            func(dst, a []byte) []byte { return append(dst, a...) },
	ImmediateSuccessor:   func(dst, a []byte) []byte { return append(append(dst, a...), 0) },
	FormatKey:            pebble.DefaultComparer.FormatKey,
}

// timeProperty names the interval of timestamps that every block and table records of its keys.
const timeProperty = "ebb.time"

type timeMapper struct{}

// MapPointKey looks only at the key, so a deletion is filtered exactly as the version it deletes.
func (timeMapper) MapPointKey(key sstable.InternalKey, _ []byte) (sstable.BlockInterval, error) {
	_, at, ok := splitVersion(key.UserKey)
	if !ok {
		at, ok = receiptTime(key.UserKey)
	}
	if !ok {
		return sstable.BlockInterval{}, nil
	}
	return sstable.BlockInterval{Lower: uint64(at), Upper: uint64(at) + 1}, nil
}

// MapRangeKeys has nothing to do: Ebb writes no range keys.
func (timeMapper) MapRangeKeys(sstable.Span) (sstable.BlockInterval, error) {
	return sstable.BlockInterval{}, nil
}

func newTimeCollector() pebble.BlockPropertyCollector {
	return sstable.NewBlockIntervalCollector(timeProperty, timeMapper{}, nil)
}

// timeFilter lets an iterator skip the blocks that have no version in (after, upTo].
func timeFilter(after, upTo int64) []pebble.BlockPropertyFilter {
	// Pebble appends a filter of its own; the spare room saves it an allocation.
	filters := make([]pebble.BlockPropertyFilter, 1, 2)
	filters[0] = sstable.NewBlockIntervalFilter(timeProperty, uint64(after)+1, uint64(upTo)+1, nil)
	return filters
}
