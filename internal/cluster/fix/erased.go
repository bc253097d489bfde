package fix

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// A fix can quote a value that is erased later: in its expressions, or in its draft. A purge takes both out of the meta range.
// It drops every draft from before the erasure, whatever its keys. Such a draft read history that has left the window by then.

var errErasedExpression = pb.Errorf(pb.Code_REFUSED, "the fix's expressions have been removed, since some of its keys were erased and they may have quoted one; give them again")

func erasedAfter(at int64, e *pb.ErasedKeys_Entry) bool { return e.HiddenAt == 0 || e.HiddenAt > at }

// datedErasures asks the meta range, since the node may have yet to hear that the last erasure has been hidden.
func (e *Env) datedErasures(ctx context.Context) (keys.Erasures, error) {
	records, err := e.Meta.Snapshot(ctx)
	if err != nil {
		return keys.Erasures{}, err
	}
	return keys.IndexErasures(records.Erased), nil
}

// Unquote takes the expressions out of a fix of some spans if a later erasure has met those, and reports whether it did. f may be nil.
func Unquote(f *pb.Fix, spans []*pb.Span, erasures []*pb.ErasedKeys_Entry) bool {
	set := f.GetSet()
	if set == nil || set.Where == pb.ErasedExpression || !slices.ContainsFunc(erasures, func(e *pb.ErasedKeys_Entry) bool {
		return erasedAfter(f.At, e) && keys.Meet(e.Spans, spans)
	}) {
		return false
	}
	set.Where, set.Assignments = pb.ErasedExpression, []string{pb.ErasedExpression}
	return true
}

func predates(stored int64, erasures []*pb.ErasedKeys_Entry) bool {
	return slices.ContainsFunc(erasures, func(e *pb.ErasedKeys_Entry) bool { return erasedAfter(stored, e) })
}

// DraftMayQuote reports whether a version in the meta range is a piece of a draft from before one of some erasures.
func DraftMayQuote(key, value []byte, erasures []*pb.ErasedKeys_Entry) bool {
	return bytes.HasPrefix(key, []byte(draftPiecePrefix)) && len(value) >= pieceHead && predates(int64(binary.BigEndian.Uint64(value)), erasures)
}

// DropDraftsBefore drops the drafts that have such pieces.
func DropDraftsBefore(tx *meta.Tx, erasures []*pb.ErasedKeys_Entry) error {
	return dropDrafts(tx, func(stored *pb.StoredDraft) bool { return predates(stored.Begun, erasures) })
}
