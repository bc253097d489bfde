package client

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding"
	"encoding/base64"
	"hash"
	"slices"

	"github.com/go-json-experiment/json"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// DraftOutline lets a gateway store a draft of which it sees only one piece at a time. Other programs give a whole Draft to a FixPlan.
//
// The cluster files a draft under its digest, which is known only after the last piece. So every piece is first given to Add,
// and then again to Fixes.StorePiece. Between those calls the outline can travel as text.
type DraftOutline struct{ wire outlineWire }

type outlineWire struct {
	Pieces []outlinePiece
	// Hash is the state of SHA-256 after the pieces, whose encodings in a row are that of the whole draft.
	Hash        []byte
	Spans       []*pb.Span
	First, Last Timestamp
}

type outlinePiece struct {
	Digest [sha256.Size]byte
	Bytes  uint32
}

// Add appends the transactions of a piece.
func (o *DraftOutline) Add(piece *Draft) error {
	_, err := o.extend(piece.transactions())
	return err
}

// extend appends a piece, and returns its encoding.
func (o *DraftOutline) extend(transactions []*pb.DraftTxn) ([]byte, error) {
	id, data, err := encodeDraft(transactions)
	if err != nil {
		return nil, err
	} else if o.offsetOf(len(o.wire.Pieces))+id.bytes > keys.MaxDraftBytes {
		return nil, errLargeDraft()
	}
	w := &o.wire
	sum, _ := w.hash() // UnmarshalText has checked it
	sum.Write(data)
	spans, first, last := extentOf(transactions)
	w.Pieces, w.Spans = append(w.Pieces, outlinePiece{id.digest, uint32(id.bytes)}), keys.Normalize(append(spans, w.Spans...))
	w.First, w.Last = min(cmp.Or(w.First, first), first), max(w.Last, last)
	w.Hash, err = sum.(encoding.BinaryMarshaler).MarshalBinary()
	return data, err
}

func errLargeDraft() error {
	return errorf(ErrLimit, "a draft can take %d MiB; divide it into several fixes", keys.MaxDraftBytes>>20)
}

func (w *outlineWire) hash() (hash.Hash, error) {
	sum := sha256.New()
	if len(w.Pieces) == 0 {
		return sum, nil
	}
	return sum, sum.(encoding.BinaryUnmarshaler).UnmarshalBinary(w.Hash)
}

func (o *DraftOutline) offsetOf(piece int) (offset uint64) {
	for _, p := range o.wire.Pieces[:piece] {
		offset += uint64(p.Bytes)
	}
	return offset
}

func (o *DraftOutline) id() DraftID {
	sum, _ := o.wire.hash()
	return DraftID{[sha256.Size]byte(sum.Sum(nil)), o.offsetOf(len(o.wire.Pieces))}
}

// MarshalText returns text that only UnmarshalText reads.
func (o *DraftOutline) MarshalText() ([]byte, error) {
	data, err := json.Marshal(o.wire)
	return base64.RawURLEncoding.AppendEncode(nil, data), err
}

// UnmarshalText reads what MarshalText returns.
func (o *DraftOutline) UnmarshalText(text []byte) error {
	var w outlineWire
	data, badText := base64.RawURLEncoding.AppendDecode(nil, text)
	badJSON := json.Unmarshal(data, &w)
	_, badHash := w.hash()
	if cmp.Or(badText, badJSON, badHash) != nil || len(w.Pieces) == 0 || slices.Contains(w.Spans, nil) || keys.CheckSpans(w.Spans) != nil {
		return errorf(ErrInvalid, "that is not the outline of a draft")
	}
	o.wire = w
	return nil
}

// StorePiece uploads the piece of an outline that has a position, from 0. The pieces go in order, and sending one again does no harm.
// After the last one, it returns the plan of the draft's fix.
func (f Fixes) StorePiece(ctx context.Context, o *DraftOutline, position int, piece *Draft) (*FixPlan, error) {
	id, data, err := encodeDraft(piece.transactions())
	if err != nil {
		return nil, err
	} else if position < 0 || position >= len(o.wire.Pieces) || o.wire.Pieces[position] != (outlinePiece{id.digest, uint32(id.bytes)}) {
		return nil, errorf(ErrInvalid, "these transactions are not piece %d of the outline", position)
	} else if err := f.checkNonces(ctx, piece.transactions()); err != nil {
		return nil, err
	}
	plan, err := f.storePiece(ctx, FixPlan{}, o, o.offsetOf(position), data)
	if err != nil || position < len(o.wire.Pieces)-1 {
		return nil, err
	}
	return &plan, nil
}
