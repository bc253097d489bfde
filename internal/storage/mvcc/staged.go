package mvcc

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
)

// A fix commits any number of versions at one timestamp, which is chosen last. So they are first staged, in a region of their own:
//
//	key     regionStaged | user's key | 0x00 | job (8 bytes) | plan (8 bytes) | 0x11
//	value   that of the version
//
// Until the fix commits, no read looks there. From then on they pass for stored versions (overlay.go), until settling has
// copied them among the others.

const stagedSuffixBytes = 8 + 8 + 1

var errMalformedPiece = pb.Errorf(pb.Code_INVALID, "a fix's staged versions are malformed")

func stagedSuffix(f *pb.StagedFix) []byte {
	return append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, stagedSuffixBytes), f.Job), f.Plan), stagedSuffixBytes)
}

// splitStaged returns the user's key in the Pebble key of a staged version.
func splitStaged(key []byte) (name []byte, ok bool) {
	n := len(key) - stagedSuffixBytes
	if n < 2 || key[0] != regionStaged || split(key) != n || key[n-1] != 0 {
		return nil, false
	}
	return nameOf(key[:n]), true
}

// unsettled returns the span of a committed fix's versions that may be only in the staged region.
func unsettled(f *pb.StagedFix) *pb.Span {
	if len(f.Settled) == 0 {
		return f.Span
	}
	return &pb.Span{Start: f.Settled, End: f.Span.End}
}

// ClipFix returns the part of a fix that is in one half of a split, or nil.
func ClipFix(f *pb.StagedFix, half *pb.Span) *pb.StagedFix {
	if !keys.Overlap(f.Span, half) {
		return nil
	}
	f = f.CloneVT()
	if f.Span = keys.Intersect(f.Span, half); !keys.Contains(f.Span, f.Settled) {
		f.Settled = nil // a half that has been settled is so again
	}
	return f
}

// AppendStaged packs a key's version for Batch.Stage. Nil takes back what was staged for the key.
func AppendStaged(packed, key []byte, v *Stored) []byte {
	if packed = rows.AppendField(packed, key); v == nil {
		return append(packed, 0)
	}
	var usual [256]byte
	header := v.appendHeader(usual[:0])
	return append(append(binary.AppendUvarint(packed, uint64(len(header)+len(v.Value))), header...), v.Value...)
}

// StagesWithin reports whether some packed versions are all of a set of keys. Those that only take one back may be of any.
func StagesWithin(packed []byte, set []*pb.Span) bool {
	for in := (rows.Fields{Rest: packed}); len(in.Rest) > 0; {
		if key, value := in.Bytes(), in.Bytes(); in.Malformed || len(value) > 0 && !keys.Has(set, key) {
			return false
		}
	}
	return true
}

// Stage stores some packed versions of a fix, but for those of a set of keys.
func (b *Batch) Stage(f *pb.StagedFix, packed []byte, except []*pb.Span) {
	suffix, in := stagedSuffix(f), rows.Fields{Rest: packed}
	for len(in.Rest) > 0 {
		key, value := in.Bytes(), in.Bytes()
		switch b.scratch = append(appendPrefix(b.scratch[:0], regionStaged, key), suffix...); {
		case in.Malformed || !keys.Contains(f.Span, key):
			b.check(errMalformedPiece)
			return
		case keys.Has(except, key):
		case len(value) == 0:
			b.check(b.batch.Delete(b.scratch, nil))
		default:
			b.check(b.batch.Set(b.scratch, value, nil))
		}
	}
}

// Unstage removes a fix's staged versions, given the range's other fixes. Those that lie among another's go with that one's.
func (b *Batch) Unstage(f *pb.StagedFix, others []*pb.StagedFix) {
	spans := []*pb.Span{f.Span}
	for _, other := range others {
		spans = keys.Subtract(spans, []*pb.Span{other.Span})
	}
	for _, span := range spans {
		b.clearVersions(regionBounds(regionStaged, span))
	}
}

// SettleFix takes one step towards storing a committed fix's versions among the others. A pass starts with from nil, or
// with the fix's Settled, and goes on from resume until that is nil. A step copies about budget versions, and may be repeated.
func (r *Reader) SettleFix(f *pb.StagedFix, from []byte, budget int) (edits *Edits, resume []byte, err error) {
	it, err := r.clone(regionBounds(regionStaged, unsettled(&pb.StagedFix{Span: f.Span, Settled: from})))
	if err != nil {
		return nil, nil, err
	}
	edits = &Edits{}
	suffix, budget := stagedSuffix(f), max(budget, 1)
	var key []byte
	for it.First(); it.Valid() && err == nil; it.Next() {
		name, ok := splitStaged(it.Key())
		if !ok {
			err = errMalformed
			break
		} else if (budget <= 0 || edits.Added >= maxEditBytes) && !bytes.Equal(name, nameOf(key[:len(key)-suffixBytes])) {
			resume = bytes.Clone(name)
			break
		}
		if budget--; budget%yieldWork == 0 {
			r.yield()
		}
		if key = appendSuffix(appendPrefix(key[:0], regionUser, name), f.At); bytes.HasSuffix(it.Key(), suffix) {
			err = edits.store(key, it)
		}
	}
	edits.standalone = resume != nil
	return edits, resume, errors.Join(err, it.Close())
}

// store copies the version that an iterator is on to a Pebble key.
func (e *Edits) store(key []byte, it *pebble.Iterator) error {
	value, err := it.ValueAndErr()
	if err != nil {
		return err
	}
	if e.Added += uint64(len(key) + len(value)); len(value) > 0 && value[0]&flagExists == 0 {
		e.Deletions.Note(nameOf(key[:len(key)-suffixBytes]))
	}
	return e.batch.Set(key, value, nil)
}
