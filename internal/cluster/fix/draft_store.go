package fix

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// The meta range stores a draft under its digest, so sending it twice costs nothing, and a sender that was cut off goes on where it stopped.

const (
	draftRecordPrefix = "fix/draft/"       // + the draft's name: a pb.StoredDraft
	draftPiecePrefix  = "fix/draft-piece/" // + the draft's name + index: StoredDraft.begun, in pieceHead bytes, and some of the draft's
	pieceHead         = 8
	// draftLife is how long a draft is kept after it was last sent or started. That outlasts a saved preview of it.
	draftLife = 25 * time.Hour
	// Past these, a user's oldest drafts make room. Nobody's are dropped for another's.
	maxDrafts      = 100
	maxDraftsBytes = 2 * keys.MaxDraftBytes
	maxDraftPieces = 256
)

var errDraftGone = pb.Errorf(pb.Code_NOT_FOUND, "the cluster does not have the fix's draft: it keeps a user's latest %d, up to %d MiB in all, for a day or until a later erasure is purged; send it again", maxDrafts, maxDraftsBytes>>20)

func nameOfDraft(d *pb.Draft) string { return fmt.Sprintf("%x-%d", d.Digest, d.Bytes) }

func keyOfPiece(d *pb.Draft, piece uint32) string {
	return fmt.Sprintf("%s%s/%04d", draftPiecePrefix, nameOfDraft(d), piece)
}

// getDraft returns an empty record for a draft that is not stored.
func getDraft(tx *meta.Tx, d *pb.Draft) (*pb.StoredDraft, error) {
	e, err := tx.Get(draftRecordPrefix + nameOfDraft(d))
	if err != nil {
		return nil, err
	}
	return meta.Decode[pb.StoredDraft](e)
}

func renewDraft(tx *meta.Tx, stored *pb.StoredDraft) {
	stored.Expires = tx.Now() + draftLife.Microseconds()
	tx.PutMessage(draftRecordPrefix+nameOfDraft(stored.Draft), stored)
}

// PutDraft serves that request.
func PutDraft(ctx context.Context, db *meta.DB, user string, put *pb.PutDraft) (stored *pb.StoredDraft, err error) {
	if err := db.Require(ctx, pb.GateFix, "a fix"); err != nil {
		return nil, err
	}
	err = db.Update(ctx, func(tx *meta.Tx) (err error) {
		if stored, err = getDraft(tx, put.Draft); err != nil {
			return err
		}
		switch size := uint64(len(put.Data)); {
		case size == 0 || put.Offset != stored.Bytes:
		case stored.Bytes+size > put.Draft.Bytes || stored.Pieces == maxDraftPieces:
			return pb.Errorf(pb.Code_INVALID, "the draft has more bytes than it says, or too many pieces")
		default:
			if stored.Draft == nil {
				stored.Draft, stored.User, stored.Begun, err = put.Draft, user, tx.Now(), makeRoomForDraft(tx, user, put.Draft)
			}
			tx.Put(keyOfPiece(put.Draft, stored.Pieces), append(binary.BigEndian.AppendUint64(nil, uint64(stored.Begun)), put.Data...))
			stored.Bytes, stored.Pieces = stored.Bytes+size, stored.Pieces+1
		}
		if stored.Draft != nil {
			renewDraft(tx, stored)
		}
		return err
	})
	return stored, err
}

func makeRoomForDraft(tx *meta.Tx, user string, d *pb.Draft) error {
	count, size := 1, d.Bytes
	return dropDrafts(tx, func(other *pb.StoredDraft) bool {
		if other.User != user {
			return false
		}
		count, size = count+1, size+other.Draft.Bytes
		return count > maxDrafts || size > maxDraftsBytes
	})
}

// UseDraft goes in the transaction that records the fix of a draft. It makes the draft last while that runs.
func UseDraft(tx *meta.Tx, f *pb.Fix) error {
	stored, err := getDraft(tx, f.GetDraft())
	if err != nil {
		return err
	} else if stored.Bytes != f.GetDraft().Bytes {
		return errDraftGone
	}
	renewDraft(tx, stored)
	return nil
}

// DropExpiredDrafts is a duty of the meta range's leader.
func DropExpiredDrafts(tx *meta.Tx, now int64) error {
	return dropDrafts(tx, func(stored *pb.StoredDraft) bool { return stored.Expires < now })
}

// dropDrafts deletes some of the drafts. It asks about them newest first.
func dropDrafts(tx *meta.Tx, doomed func(*pb.StoredDraft) bool) error {
	entries, err := tx.List(draftRecordPrefix)
	if err != nil {
		return err
	}
	drafts, err := meta.DecodeAll[pb.StoredDraft](entries)
	slices.SortStableFunc(drafts, func(a, b *pb.StoredDraft) int { return cmp.Compare(b.Expires, a.Expires) })
	for i, deletes := 0, uint32(0); err == nil && i < len(drafts) && deletes < keys.MaxTxnOps/4; i++ {
		if stored := drafts[i]; doomed(stored) {
			tx.Delete(draftRecordPrefix + nameOfDraft(stored.Draft))
			for piece := range stored.Pieces {
				tx.Delete(keyOfPiece(stored.Draft, piece))
			}
			deletes += 1 + stored.Pieces
		}
	}
	return err
}

// loadDraft reads and decodes a draft.
func loadDraft(ctx context.Context, db *meta.DB, d *pb.Draft) (*pb.DraftContent, error) {
	data := make([]byte, 0, d.Bytes)
	for piece := uint32(0); uint64(len(data)) < d.Bytes; piece++ {
		e, err := db.Get(ctx, keyOfPiece(d, piece))
		if err != nil {
			return nil, err
		} else if len(e.Value) <= pieceHead {
			return nil, errDraftGone
		}
		data = append(data, e.Value[pieceHead:]...)
	}
	content := new(pb.DraftContent)
	if sum := sha256.Sum256(data); !bytes.Equal(sum[:], d.Digest) || content.UnmarshalVT(data) != nil {
		return nil, pb.Errorf(pb.Code_INVALID, "the stored draft is malformed, or does not have its digest")
	}
	return content, nil
}
