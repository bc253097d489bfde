package rewind

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
	"github.com/ebbkv/ebb/internal/cluster/fix"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// A filter may name millions of transactions. Requests, records and markers then carry only the digest of that list.
// The client stores the ids in the meta range, and a node loads them from there when a page names them (list_cache.go).
// A list is stored under its digest, so sending it twice costs nothing, and a sender that was cut off goes on where it stopped.
//
// Only previews, plans and the listings of a rewind need the list. Reads do not, since each range logs its own share
// before it is fenced. So losing a list can fail a rewind, and never changes the data.

const (
	listRecordPrefix = "rewind/transaction-list/" // + the list's name: a pb.StoredTransactionList
	listPiecePrefix  = "rewind/transaction-ids/"  // + the list's name + index: a keys.TransactionSet
	// A list is kept for listLife after it was last sent. Once a rewind has used it, it also stays as long as that rewind's history.
	listLife = time.Hour
	// listSweepEvery is how often the expired ones are dropped, and a list that is sent again is marked as in use.
	listSweepEvery = time.Minute
	// The meta range keeps at most so many lists that no rewind has used, with so many ids in all.
	maxUnusedLists = 256
	maxUnusedIDs   = 2 * keys.MaxListedTransactions
)

var errListGone = pb.Errorf(pb.Code_TOO_OLD, "the cluster no longer has the rewind's list of transactions")

func nameOfList(list *pb.TransactionList) string {
	return fmt.Sprintf("%x-%d", list.Digest, list.Count)
}

func keyOfIDs(list *pb.TransactionList, piece uint32) string {
	return fmt.Sprintf("%s%s/%04d", listPiecePrefix, nameOfList(list), piece)
}

// getStoredList returns an empty record for a list that is not stored.
func getStoredList(tx *meta.Tx, list *pb.TransactionList) (meta.Entry, *pb.StoredTransactionList, error) {
	e, err := tx.Get(listRecordPrefix + nameOfList(list))
	if err != nil {
		return e, nil, err
	}
	stored, err := meta.Decode[pb.StoredTransactionList](e)
	return e, stored, err
}

// PutTransactionList serves that request.
func (j *Jobs) PutTransactionList(ctx context.Context, put *pb.PutTransactionList) (stored *pb.StoredTransactionList, err error) {
	err = j.cfg.Meta.Update(ctx, func(tx *meta.Tx) (err error) {
		var e meta.Entry
		if e, stored, err = getStoredList(tx, put.List); err != nil {
			return err
		}
		ids := uint64(keys.TransactionSet(put.Ids).Len())
		switch {
		case ids == 0 || put.Offset != stored.Ids:
			if e.At != 0 && j.ageOf(e) > listSweepEvery {
				tx.PutMessage(e.Key, stored)
			}
			return nil
		case stored.Ids+ids > put.List.Count || stored.Pieces == keys.MaxTransactionPieces:
			return pb.Errorf(pb.Code_INVALID, "the list of transactions has more ids than it says, or too many pieces")
		case e.At == 0:
			err = j.makeRoomForList(tx, put.List)
		}
		tx.Put(keyOfIDs(put.List, stored.Pieces), put.Ids)
		stored.List, stored.Ids, stored.Pieces = put.List, stored.Ids+ids, stored.Pieces+1
		tx.PutMessage(e.Key, stored)
		return err
	})
	return stored, err
}

// makeRoomForList drops the unused lists that were sent longest ago, as far as a new one needs their place.
// Those that saved previews choose by stay, and count towards their own users' limits.
func (j *Jobs) makeRoomForList(tx *meta.Tx, list *pb.TransactionList) error {
	previews, err := j.dropPreviews(tx, func(*pb.PreviewEntry) bool { return false })
	if err != nil {
		return err
	}
	previewed := chosenLists{}
	for _, entry := range previews {
		previewed.add(entry)
	}
	var busy error
	lists, ids := 1, list.Count
	err = j.dropLists(tx, func(stored *pb.StoredTransactionList, age time.Duration) bool {
		if stored.RewoundTo != 0 || previewed[nameOfList(stored.List)] {
			return false
		}
		lists, ids = lists+1, ids+stored.List.Count
		excess := lists > maxUnusedLists || ids > maxUnusedIDs
		if excess && age < idleAfter {
			busy = pb.Errorf(pb.Code_OVERLOADED, "other lists of transactions are being sent, and take the room that there is")
		}
		return excess
	})
	return cmp.Or(err, busy)
}

// chosenLists has the names of the lists in the filters of some saved previews.
type chosenLists map[string]bool

// add returns how many ids that adds.
func (c chosenLists) add(entry *pb.PreviewEntry) uint64 {
	if entry.Chosen == nil || c[nameOfList(entry.Chosen)] {
		return 0
	}
	c[nameOfList(entry.Chosen)] = true
	return entry.Chosen.Count
}

// dropLists deletes some of the lists. It asks about them newest first.
func (j *Jobs) dropLists(tx *meta.Tx, doomed func(stored *pb.StoredTransactionList, age time.Duration) bool) error {
	entries, err := tx.List(listRecordPrefix)
	slices.SortStableFunc(entries, func(a, b meta.Entry) int { return cmp.Compare(b.At, a.At) })
	for i, deletes := 0, uint32(0); err == nil && i < len(entries) && deletes < keys.MaxTxnOps/2; i++ {
		var stored *pb.StoredTransactionList
		if stored, err = meta.Decode[pb.StoredTransactionList](entries[i]); err == nil && doomed(stored, j.ageOf(entries[i])) {
			tx.Delete(entries[i].Key)
			for piece := range stored.Pieces {
				tx.Delete(keyOfIDs(stored.List, piece))
			}
			deletes += 1 + stored.Pieces
		}
	}
	return err
}

// dropExpiredLists is a duty of the meta range's leader.
func (j *Jobs) dropExpiredLists(ctx context.Context) error {
	if last, now := j.loaded.swept.Load(), j.rt.Mono(); now-time.Duration(last) < listSweepEvery || !j.loaded.swept.CompareAndSwap(last, int64(now)) {
		return nil
	}
	policy := j.cfg.Policy()
	kept := policy.GetHorizon()
	for _, pin := range policy.GetPins() { // a rewind that is still running has one
		kept = min(kept, pin.At)
	}
	paced, err := j.cfg.Meta.Paced(ctx)
	if err != nil {
		return err
	}
	return j.cfg.Meta.Update(ctx, func(tx *meta.Tx) error {
		previewed, err := j.dropExpiredPreviews(tx, paced)
		return cmp.Or(err, fix.DropExpiredDrafts(tx, paced), j.dropLists(tx, func(stored *pb.StoredTransactionList, age time.Duration) bool {
			return err == nil && age > listLife && (stored.RewoundTo == 0 || stored.RewoundTo < kept) && !previewed[nameOfList(stored.List)]
		}))
	})
}

// useTransactionList makes a new job's list, if it has one, last as long as the job's history.
func useTransactionList(tx *meta.Tx, job *pb.Job) error {
	list := job.Rule.GetFilter().GetList()
	if list == nil {
		return nil
	}
	e, stored, err := getStoredList(tx, list)
	if err != nil {
		return err
	} else if stored.Ids != list.Count {
		return errListGone
	}
	stored.RewoundTo = rows.Earlier(stored.RewoundTo, job.To)
	tx.PutMessage(e.Key, stored)
	return nil
}
