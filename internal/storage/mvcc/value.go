package mvcc

import (
	"encoding/binary"
	"fmt"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
)

// Stored is what a write leaves under a key and a timestamp.
type Stored struct {
	// Exists is false for a deletion. That has a Value only if it is a counter's: see keys.Remembers.
	Exists bool
	Value  []byte
	// Added says that the write added Amount to the key's number. Value is the result.
	Added  bool
	Amount int64

	// The writer chooses Tag, but not User, which is empty in a cluster without logins.
	Tag, User string
	// Client and Sequence name the request, and so the transaction. A rewind's versions have none.
	Client, Sequence uint64
	// Count is how many versions the transaction wrote, in all ranges.
	Count uint64
	// SpanSum is the keys.Sum of the spans that it deleted, in all ranges. It is 0 if it was made below cluster version 3.
	SpanSum uint32
	// Alone says that the write is a transaction of its own, though others have its request. Count is 1.
	Alone bool
	// Links, if set, says which of a fix's transactions made the version, in place of Alone and Count. See chain.Link.
	Links []byte
	// Created is when the key last came to exist, or 0 if that is not recorded.
	Created int64
	// Premises is a pb.Premises, in at most one version of a transaction. None has it below cluster version 4.
	Premises []byte

	// RewoundTo is set in a rewind's version, which is then a chain.Switch and no write. It is the rewind's To.
	RewoundTo int64
	// Switched names the writes that the rewind switched, as chain.Flipped packs them. It is empty for a plain
	// rewind, which puts them all back as they were at RewoundTo.
	Switched []byte

	// Format1 marks a write made in disk format 1, which recorded only Tag, the request and Share.
	Format1 bool
	// Share was format 1's check that a transaction is whole. Nothing uses it.
	Share uint32
}

// A Pebble value is a uvarint of flags, the fields that they announce in this order, and the user's
// value. Format 1 had only the first four flags, and every version of format 2 has flagCount.
const (
	flagExists  = 1 << iota
	flagTag     // uvarint length, bytes
	flagRequest // client (8 bytes), uvarint sequence
	flagShare   // 4 bytes
	flagCount   // uvarint
	flagUser    // uvarint length, bytes
	flagAdded   // varint amount
	flagAlone
	flagCreated  // uvarint
	flagRewound  // uvarint to, uvarint length, bytes
	flagSpanSum  // 4 bytes
	flagPremises // uvarint length, bytes
	flagLinks    // uvarint length, bytes; since format 4

	knownFlags = 1<<iota - 1
)

// errMalformed is for a version that has passed its block's checksum, and so is as some build wrote it.
var errMalformed = fmt.Errorf("storage holds a version with an unknown flag or layout: %w", pb.ErrUnknown)

// Collectable reports whether a version says nothing once the history beneath it has gone.
func (v *Stored) Collectable() bool { return !v.Exists && len(v.Value) == 0 }

// Size returns the bytes that a version counts for in Edits and in SplitKey.
func Size(key []byte, v Stored) uint64 { return uint64(len(key) + keyOverhead + v.size()) }

func (v *Stored) size() int {
	var usual [256]byte
	return len(v.appendHeader(usual[:0])) + len(v.Value)
}

// encode fills buf, which is v.size() long.
func (v *Stored) encode(buf []byte) { copy(buf[len(v.appendHeader(buf[:0])):], v.Value) }

func (v *Stored) flags() uint64 {
	flag := func(set bool, flag uint64) uint64 {
		if set {
			return flag
		}
		return 0
	}
	return flag(v.Exists, flagExists) | flag(v.Tag != "", flagTag) | flag(v.Client|v.Sequence != 0, flagRequest) |
		flag(v.Share != 0, flagShare) | flag(!v.Format1, flagCount) | flag(v.User != "", flagUser) |
		flag(v.Added, flagAdded) | flag(v.Alone, flagAlone) | flag(v.Created != 0, flagCreated) |
		flag(v.RewoundTo != 0, flagRewound) | flag(v.SpanSum != 0, flagSpanSum) | flag(len(v.Premises) > 0, flagPremises) |
		flag(len(v.Links) > 0, flagLinks)
}

func (v *Stored) appendHeader(b []byte) []byte {
	flags := v.flags()
	b = binary.AppendUvarint(b, flags)
	if flags&flagTag != 0 {
		b = rows.AppendField(b, v.Tag)
	}
	if flags&flagRequest != 0 {
		b = binary.AppendUvarint(binary.LittleEndian.AppendUint64(b, v.Client), v.Sequence)
	}
	if flags&flagShare != 0 {
		b = binary.LittleEndian.AppendUint32(b, v.Share)
	}
	if flags&flagCount != 0 {
		b = binary.AppendUvarint(b, v.Count)
	}
	if flags&flagUser != 0 {
		b = rows.AppendField(b, v.User)
	}
	if flags&flagAdded != 0 {
		b = binary.AppendVarint(b, v.Amount)
	}
	if flags&flagCreated != 0 {
		b = binary.AppendUvarint(b, uint64(v.Created))
	}
	if flags&flagRewound != 0 {
		b = rows.AppendField(binary.AppendUvarint(b, uint64(v.RewoundTo)), v.Switched)
	}
	if flags&flagSpanSum != 0 {
		b = binary.LittleEndian.AppendUint32(b, v.SpanSum)
	}
	if flags&flagPremises != 0 {
		b = rows.AppendField(b, v.Premises)
	}
	if flags&flagLinks != 0 {
		b = rows.AppendField(b, v.Links)
	}
	return b
}

// decode overwrites v. Value, Switched, Premises and Links alias buf. Tag and User do not, and are reused when they are the same as before.
func (v *Stored) decode(buf []byte) bool {
	return v.decodeAmong(buf, &recentNames{v.Tag}, &recentNames{v.User})
}

// recentNames are the last few different tags, or users, that a reader has met. A pass over damaged keys meets
// two or three in turn, and would otherwise make a new string for every version.
type recentNames [4]string

func (r *recentNames) of(field []byte) string {
	for _, name := range r {
		if name == string(field) {
			return name
		}
	}
	copy(r[1:], r[:])
	r[0] = string(field)
	return r[0]
}

func (v *Stored) decodeAmong(buf []byte, tags, users *recentNames) bool {
	in := rows.Fields{Rest: buf}
	flags := in.Uvarint()
	*v = Stored{Exists: flags&flagExists != 0, Added: flags&flagAdded != 0, Alone: flags&flagAlone != 0, Format1: flags&flagCount == 0}
	if flags&flagTag != 0 {
		v.Tag = tags.of(in.Bytes())
	}
	if flags&flagRequest != 0 {
		v.Client, v.Sequence = binary.LittleEndian.Uint64(in.Fixed(8)), in.Uvarint()
	}
	if flags&flagShare != 0 {
		v.Share = binary.LittleEndian.Uint32(in.Fixed(4))
	}
	if flags&flagCount != 0 {
		v.Count = in.Uvarint()
	}
	if flags&flagUser != 0 {
		v.User = users.of(in.Bytes())
	}
	if flags&flagAdded != 0 {
		v.Amount = in.Varint()
	}
	if flags&flagCreated != 0 {
		v.Created = int64(in.Uvarint())
	}
	if flags&flagRewound != 0 {
		v.RewoundTo, v.Switched = int64(in.Uvarint()), in.Bytes()
	}
	if flags&flagSpanSum != 0 {
		v.SpanSum = binary.LittleEndian.Uint32(in.Fixed(4))
	}
	if flags&flagPremises != 0 {
		v.Premises = in.Bytes()
	}
	if flags&flagLinks != 0 {
		v.Links = in.Bytes()
	}
	v.Value = in.Rest
	return !in.Malformed && flags&^knownFlags == 0
}

// Version returns v as users see it, at a timestamp. It shares v's value.
func (v *Stored) Version(at int64) *pb.Version {
	return &pb.Version{At: at, Exists: v.Exists, Value: v.Value, Tag: v.Tag, User: v.User, Added: v.Added, Amount: v.Amount}
}
