package backup

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// A client restores spans into a running cluster by itself. The cluster only records how far it has got.

const (
	// restorePrefix is followed by an id, and holds a pb.LiveRestore.
	restorePrefix = "backup/restore/"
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
	if err := j.requireLiveRestores(ctx); err != nil {
		return err
	}
	next := req.Restore.CloneVT()
	return j.cfg.Meta.For(call).Once(ctx, nil, func(tx *meta.Tx) error {
		if req.Step == pb.RecordRestore_START {
			if err := makeRoomForRestore(tx); err != nil {
				return err
			}
		} else if stored, err := getRestore(tx, next.Id); err != nil || req.Step != pb.RecordRestore_ADVANCE || !isAhead(next, stored) {
			return err
		}
		next.Updated = tx.Now()
		tx.PutMessage(restorePrefix+next.Id, next)
		return nil
	})
}

func (j *Jobs) requireLiveRestores(ctx context.Context) error {
	return j.cfg.Meta.Require(ctx, pb.Version4, "a restore into a running cluster")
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
	tx.Delete(restorePrefix + slices.MinFunc(records, func(a, b *pb.LiveRestore) int { return cmp.Compare(a.Updated, b.Updated) }).Id)
	return nil
}
