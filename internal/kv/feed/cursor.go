package feed

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"math"
	"strings"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
)

// Position is a place in the one order that all of a cluster's changes have: by commit, and within a commit by key.
// It lies just after a commit, or just after one of its keys.
type Position struct {
	pb.CommitKey
	// Key is empty once the commit is complete.
	Key string
}

// Watermark returns the position after every change at or below a timestamp.
func Watermark(at int64) Position {
	return Position{CommitKey: pb.CommitKey{At: at, Client: math.MaxUint64, Sequence: math.MaxUint64}}
}

// IsWatermark reports whether nothing with the position's timestamp can follow it.
func (p Position) IsWatermark() bool { return p == Watermark(p.At) }

// InsideCommit reports whether more of the position's commit follows it.
func (p Position) InsideCommit() bool { return p.Key != "" }

// Resolved returns the latest timestamp with nothing after the position. A feed needs the history from then on.
func (p Position) Resolved() int64 {
	if p.IsWatermark() {
		return p.At
	}
	return p.At - 1
}

// Compare gives the order of positions.
func (p Position) Compare(other Position) int {
	byKey := strings.Compare(p.Key, other.Key)
	if !p.InsideCommit() || !other.InsideCommit() {
		byKey = -byKey // no key stands for the commit's end
	}
	return cmp.Or(p.CommitKey.Compare(other.CommitKey), byKey)
}

// Cursor is a position in one cluster's changes. Users and the meta range store its text, which is base64url of
//
//	format (1 byte) | cluster (8) | in format 2: scope (8) | at (8) | unless it is a watermark: client (8), uvarint sequence, key | CRC-32 (4)
//
// A cursor that was cut short, or that came from another cluster or other keys, would skip changes without a sign. So all are refused.
type Cursor struct {
	Cluster uint64
	Scope   Scope
	Position
}

const (
	bareFormat   = 1
	scopedFormat = 2
)

// Append appends the cursor's text.
func (c Cursor) Append(dst []byte) []byte {
	b := binary.BigEndian.AppendUint64(append(make([]byte, 0, 56), bareFormat), c.Cluster)
	if c.Scope != 0 {
		b[0] = scopedFormat
		b = binary.BigEndian.AppendUint64(b, uint64(c.Scope))
	}
	b = binary.BigEndian.AppendUint64(b, uint64(c.At))
	if !c.IsWatermark() {
		b = append(binary.AppendUvarint(binary.BigEndian.AppendUint64(b, c.Client), c.Sequence), c.Key...)
	}
	return base64.RawURLEncoding.AppendEncode(dst, binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b)))
}

func (c Cursor) String() string { return string(c.Append(nil)) }

// ParseCursor is the reverse of Cursor.String. Its error is INVALID.
func ParseCursor(text string) (Cursor, error) {
	b, err := base64.RawURLEncoding.DecodeString(text)
	if body := len(b) - crc32.Size; err == nil && body > 0 && binary.BigEndian.Uint32(b[body:]) == crc32.ChecksumIEEE(b[:body]) && (b[0] == bareFormat || b[0] == scopedFormat) {
		in := rows.Fields{Rest: b[1:body]}
		c := Cursor{Cluster: binary.BigEndian.Uint64(in.Fixed(8))}
		if b[0] == scopedFormat {
			c.Scope = Scope(binary.BigEndian.Uint64(in.Fixed(8)))
		}
		c.Position = Watermark(int64(binary.BigEndian.Uint64(in.Fixed(8))))
		if len(in.Rest) > 0 {
			c.Client, c.Sequence = binary.BigEndian.Uint64(in.Fixed(8)), in.Uvarint()
			c.Key = string(in.Rest)
		}
		if !in.Malformed && c.Resolved() > 0 && len(c.Key) <= keys.MaxKey {
			return c, nil
		}
	}
	return Cursor{}, pb.Errorf(pb.Code_INVALID, "%.80q is not a feed's cursor, or has been cut short or altered", text)
}

// CheckCluster refuses a cursor that another cluster gave out.
func (c Cursor) CheckCluster(id uint64) error {
	if c.Cluster != id {
		return pb.Errorf(pb.Code_INVALID, "the cursor is from cluster %016x, and this is cluster %016x", c.Cluster, id)
	}
	return nil
}
