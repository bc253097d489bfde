package backup

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// A client of release 0.5.0 restores spans into a running cluster by itself, and the cluster only records how far it has got. Later ones start a fix.

const (
	// restorePrefix is followed by an id, and holds a pb.LiveRestore.
	restorePrefix = pb.RestoreRecordPrefix
	// keptRestores bounds those records.
	keptRestores = 100
)

// GetLiveRestore serves the request of that name.
func (j *Jobs) GetLiveRestore(ctx context.Context, id string) (record *pb.LiveRestore, _ error) {
	err := j.cfg.Meta.Update(ctx, func(tx *meta.Tx) (err error) {
		record, err = getRestore(tx, id)
		return err
	})
	return record, err
}

func getRestore(tx *meta.Tx, id string) (*pb.LiveRestore, error) {
	e, err := tx.Get(restorePrefix + id)
	if err != nil {
		return nil, err
	} else if e.At == 0 {
		return nil, pb.Errorf(pb.Code_NOT_FOUND, "the cluster has no record of a restore %s", id)
	}
	return meta.Decode[pb.LiveRestore](e)
}

// RecordRestore serves the request of that name.
func (j *Jobs) RecordRestore(ctx context.Context, call *pb.Call, req *pb.RecordRestore) error {
	if req.Step == pb.RecordRestore_START {
		if err := j.checkCounters(ctx, req); err != nil {
			return err
		}
	}
	next := req.Restore.CloneVT()
	return j.cfg.Meta.For(call).Once(ctx, nil, func(tx *meta.Tx) error {
		if req.Step == pb.RecordRestore_START {
			if err := cmp.Or(checkStillHeld(tx, next), makeRoomForRestore(tx)); err != nil {
				return err
			}
		} else if stored, err := getRestore(tx, next.Id); err != nil {
			return err
		} else if req.Step != pb.RecordRestore_ADVANCE || !isAhead(next, stored) {
			return holdForRestore(tx, stored)
		}
		next.Updated = tx.Now()
		tx.PutMessage(restorePrefix+next.Id, next)
		return holdForRestore(tx, next)
	})
}

func restoreHold(id string) string { return "restore/" + id }

// holdForRestore keeps the backups of a restore that can be left half done. One of a single part has read all its rows when it starts.
func holdForRestore(tx *meta.Tx, r *pb.LiveRestore) error {
	if r.Finished || !r.InParts {
		dropHold(tx, restoreHold(r.Id))
		return nil
	}
	_, err := putHold(tx, r.Url, restoreHold(r.Id), &pb.BackupHold{Reader: "restore " + r.Id, From: r.At, Until: tx.Now() + jobHoldLife.Microseconds()})
	return err
}

// checkStillHeld keeps a restore from starting if its client has stood still for so long since its first read that its chain may have expired.
func checkStillHeld(tx *meta.Tx, r *pb.LiveRestore) error {
	expired, err := expiredAt(tx, r.Url)
	if err != nil || !r.InParts || r.At > expired.Last {
		return err
	}
	before, err := unheldBefore(tx, r.At+1)
	if err == nil && before > r.At {
		return errExpired(r.Url)
	}
	return err
}

// isAhead keeps a record from going back when two clients resume one restore.
func isAhead(next, stored *pb.LiveRestore) bool {
	return !stored.Finished && (next.Finished || bytes.Compare(next.Next, stored.Next) > 0)
}

// makeRoomForRestore drops the oldest finished record, or else the one that has stood still for longest.
func makeRoomForRestore(tx *meta.Tx) error {
	entries, err := tx.List(restorePrefix)
	if err != nil || len(entries) < keptRestores {
		return err
	}
	records, err := meta.DecodeAll[pb.LiveRestore](entries)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(records, (*pb.LiveRestore).GetFinished) {
		records = slices.DeleteFunc(records, func(r *pb.LiveRestore) bool { return !r.Finished })
	}
	oldest := slices.MinFunc(records, func(a, b *pb.LiveRestore) int { return cmp.Compare(a.Updated, b.Updated) })
	tx.Delete(restorePrefix + oldest.Id)
	dropHold(tx, restoreHold(oldest.Id))
	return nil
}
