package rewind

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/meta"
	"github.com/ebbkv/ebb/internal/cluster/repair"
)

// A saved preview is a plan and a timestamp under a short id. What the rewind would do follows from those and from history
// that no longer changes, so any node can work it out again, and a saved preview can be lost but never be stale.
//
// To read the data as the rewind would leave it, a range needs only the rule and the exceptions. Those are stored as a list
// of transactions when the first reader asks, and nodes load that as they do a filter's. No node's plan has to survive.

const (
	previewEntryPrefix = "rewind/preview-entry/" // + the id: a pb.PreviewEntry
	previewPrefix      = "rewind/preview/"       // + the id: a pb.SavedPreview
	// savedLife is how long a preview is kept: long enough for a second person to get to it.
	savedLife = 24 * time.Hour
	// Past these, a user's oldest previews make room. Nobody's are dropped for another's.
	maxSaved      = 100
	maxSavedBytes = 4 << 20
	maxSavedIDs   = 2 * keys.MaxListedTransactions
)

// SavePreview serves that request.
func (j *Jobs) SavePreview(ctx context.Context, user string, req *pb.SavePreview) (*pb.SavedPreview, error) {
	if req.Plan.GetFix().GetRestore() != nil || req.Question.GetFix().GetRestore() != nil { // whoever may read its keys could see it
		return nil, pb.Errorf(pb.Code_INVALID, "the preview of a restore cannot be saved")
	}
	saved := &pb.SavedPreview{Plan: req.Plan, Question: req.Question, User: user}
	data := encode(saved)
	sum := sha256.Sum256(data)
	saved.Id = fmt.Sprintf("p%x", sum[:6])
	entry := &pb.PreviewEntry{User: user, Bytes: uint64(len(data)), Chosen: req.Question.Rule.GetFilter().GetList()}
	err := j.cfg.Meta.Update(ctx, func(tx *meta.Tx) error {
		switch known, err := j.savedPreview(tx, saved.Id); {
		case pb.Is(err, pb.Code_NOT_FOUND):
		case err != nil:
			return err
		case known.User == "" && user != "": // an earlier user of that name saved the same
		case known.User != user || !bytes.Equal(encode(known.Plan), encode(saved.Plan)) || digestOf(known.Question) != digestOf(saved.Question):
			return pb.Errorf(pb.Code_CONFLICT, "another preview has the id %s; preview the rewind again", saved.Id)
		default:
			saved.Expires = known.Expires
			return nil
		}
		lists := chosenLists{}
		count, size, ids := 1, entry.Bytes, lists.add(entry)
		_, err := j.dropPreviews(tx, func(other *pb.PreviewEntry) bool {
			if other.User != user {
				return false
			}
			count, size, ids = count+1, size+other.Bytes, ids+lists.add(other)
			return count > maxSaved || size > maxSavedBytes || ids > maxSavedIDs
		})
		saved.Expires = j.cfg.Clock.Now() + savedLife.Microseconds()
		entry.Expires = saved.Expires
		tx.PutMessage(previewPrefix+saved.Id, saved)
		tx.PutMessage(previewEntryPrefix+saved.Id, entry)
		return err
	})
	return saved, err
}

// GetPreview serves that request.
func (j *Jobs) GetPreview(ctx context.Context, id string) (saved *pb.SavedPreview, err error) {
	err = j.cfg.Meta.Update(ctx, func(tx *meta.Tx) (err error) {
		saved, err = j.savedPreview(tx, id)
		return err
	})
	if err == nil && (saved.Plan.GetNarrowing() != nil || saved.Plan.GetFix().GetSet() != nil) {
		err = j.awaitErasures(ctx)
		unquotePreview(saved, j.erasures())
	}
	return saved, err
}

func (j *Jobs) savedPreview(tx *meta.Tx, id string) (*pb.SavedPreview, error) {
	e, err := tx.Get(previewPrefix + id)
	if err != nil {
		return nil, err
	} else if e.At == 0 {
		return nil, pb.Errorf(pb.Code_NOT_FOUND, "there is no preview %s; the cluster keeps each user's last %d, for a day", id, maxSaved)
	}
	saved, err := meta.Decode[pb.SavedPreview](e)
	if err != nil {
		return nil, err
	}
	namesake, err := tx.WasNamesake(saved.User, e.At)
	if namesake {
		saved.User = ""
	}
	return saved, err
}

// dropPreviews deletes some of the saved previews, and returns the others. It asks about them newest first.
func (j *Jobs) dropPreviews(tx *meta.Tx, doomed func(*pb.PreviewEntry) bool) (kept []*pb.PreviewEntry, _ error) {
	stored, err := tx.List(previewEntryPrefix)
	if err != nil {
		return nil, err
	}
	entries, err := meta.DecodeAll[pb.PreviewEntry](stored)
	ids := make(map[*pb.PreviewEntry]string, len(entries))
	for i, entry := range entries {
		ids[entry] = strings.TrimPrefix(stored[i].Key, previewEntryPrefix)
	}
	slices.SortStableFunc(entries, func(a, b *pb.PreviewEntry) int { return cmp.Compare(b.Expires, a.Expires) })
	deletes := 0
	return slices.DeleteFunc(entries, func(entry *pb.PreviewEntry) bool {
		if deletes >= keys.MaxTxnOps/4 || !doomed(entry) {
			return false
		}
		tx.Delete(previewEntryPrefix + ids[entry])
		tx.Delete(previewPrefix + ids[entry])
		deletes += 2
		return true
	}), err
}

// dropExpiredPreviews returns the names of the lists of transactions that the others need.
// It goes by paced time, as pins do, so that a step of the clocks does not take a preview from someone who is checking it.
func (j *Jobs) dropExpiredPreviews(tx *meta.Tx, paced int64) (needed map[string]bool, _ error) {
	kept, err := j.dropPreviews(tx, func(entry *pb.PreviewEntry) bool { return entry.Expires < paced })
	needed = map[string]bool{}
	for _, entry := range kept {
		for _, list := range []*pb.TransactionList{entry.Chosen, entry.Exceptions} {
			if list != nil {
				needed[nameOfList(list)] = true
			}
		}
	}
	return needed, err
}

// previewed reports whether a saved preview is of a rewind as of a timestamp.
func previewed(saved *pb.SavedPreview, spec repair.Spec, at int64) bool {
	q := saved.Question
	if !spec.Rule.Selective() { // what it leaves outside its spans changes nothing
		spec.Leave = q.Leave
	}
	return q.At == at && digestOfSpec(specOfQuestion(q)) == digestOfSpec(spec)
}

// editEntry lets edit change the entry of a saved preview, unless that is gone or is not of the given rewind.
func (j *Jobs) editEntry(ctx context.Context, id string, spec repair.Spec, at int64, edit func(*meta.Tx, *pb.PreviewEntry) error) error {
	if id == "" {
		return nil
	}
	return j.cfg.Meta.Update(ctx, func(tx *meta.Tx) error {
		saved, err := j.savedPreview(tx, id)
		if pb.Is(err, pb.Code_NOT_FOUND) || err == nil && !previewed(saved, spec, at) {
			return nil
		} else if err != nil {
			return err
		}
		e, err := tx.Get(previewEntryPrefix + id)
		if err != nil {
			return err
		}
		entry, err := meta.Decode[pb.PreviewEntry](e)
		if err != nil {
			return err
		}
		return edit(tx, entry)
	})
}

// storedExceptions returns those of a saved preview that has been read before, or nil if the cluster does not have them.
func (j *Jobs) storedExceptions(ctx context.Context, id string, spec repair.Spec, at int64) (list *pb.TransactionList, err error) {
	err = j.editEntry(ctx, id, spec, at, func(tx *meta.Tx, entry *pb.PreviewEntry) error {
		if list = entry.Exceptions; list.GetCount() == 0 {
			return nil
		}
		_, stored, err := getStoredList(tx, list)
		if stored.GetIds() != list.Count { // it has made room for others
			list = nil
		}
		return err
	})
	return list, err
}

// storeExceptions stores those of a solved plan, and tells its saved preview, if id names one.
func (j *Jobs) storeExceptions(ctx context.Context, id string, plan *repair.Plan) (*pb.TransactionList, error) {
	ids, err := plan.ExceptionSet()
	if err != nil {
		return nil, err
	}
	list, err := j.storeList(ctx, ids)
	if err != nil {
		return nil, err
	}
	return list, j.noteExceptions(ctx, id, plan.Spec, plan.At(), list)
}

func (j *Jobs) storeList(ctx context.Context, ids keys.TransactionSet) (*pb.TransactionList, error) {
	sum := sha256.Sum256(ids)
	list := &pb.TransactionList{Digest: sum[:], Count: uint64(ids.Len())}
	for offset := 0; offset < ids.Len(); {
		piece := ids.Slice(offset, min(offset+keys.MaxTransactionPiece, ids.Len()))
		stored, err := j.PutTransactionList(ctx, &pb.PutTransactionList{List: list, Offset: uint64(offset), Ids: piece})
		if err != nil {
			return nil, err
		}
		offset = int(stored.Ids)
	}
	return list, nil
}

func (j *Jobs) noteExceptions(ctx context.Context, id string, spec repair.Spec, at int64, list *pb.TransactionList) error {
	return j.editEntry(ctx, id, spec, at, func(tx *meta.Tx, entry *pb.PreviewEntry) error {
		entry.Exceptions = list
		tx.PutMessage(previewEntryPrefix+id, entry)
		return nil
	})
}
