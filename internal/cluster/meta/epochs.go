package meta

import (
	"context"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// epochKey holds the latest epoch of timekeepers. It is written at any cluster version, and earlier builds pass over it.
const epochKey = clusterPrefix + "time/epoch"

// Epoch returns the latest epoch, or nil before the first.
func (db *DB) Epoch(ctx context.Context) (*pb.Epoch, error) { return db.begin(ctx).epoch() }

// NameEpoch records the next epoch, with a doubt if it is undated, unless another has taken its number. It returns the latest either way.
func (db *DB) NameEpoch(ctx context.Context, next *pb.Epoch) (latest *pb.Epoch, err error) {
	err = db.Update(ctx, func(tx *Tx) (err error) {
		if latest, err = tx.epoch(); err != nil || latest.GetNumber() >= next.Number {
			return err
		}
		latest = next
		tx.PutMessage(epochKey, next)
		if err := tx.checkSmall(next); err != nil || next.Dated {
			return err
		}
		return tx.beginDoubt(0)
	})
	return latest, err
}

// checkSmall refuses a small epoch that leaves out a node which may hold replicas. Its author may not have heard of that node.
func (tx *Tx) checkSmall(next *pb.Epoch) error {
	if !next.Small {
		return nil
	}
	nodes, err := tx.nodes()
	for _, n := range nodes {
		if !n.Gone() && next.Keeper(n.Id) == nil && (next.Previous == nil || next.Before().Admits(n.Id)) {
			return pb.Errorf(pb.Code_CONFLICT, "epoch %d leaves out node %d", next.Number, n.Id)
		}
	}
	return err
}

// OpenEpoch records the floor of an epoch, unless it has one or is over. It returns the latest epoch.
func (db *DB) OpenEpoch(ctx context.Context, open *pb.Epoch) (latest *pb.Epoch, err error) {
	err = db.Update(ctx, func(tx *Tx) (err error) {
		if latest, err = tx.epoch(); err == nil && open.After(latest) {
			latest = open
			tx.PutMessage(epochKey, open)
		}
		return err
	})
	return latest, err
}

func (tx *Tx) epoch() (*pb.Epoch, error) {
	e, err := tx.Get(epochKey)
	if err != nil || e.At == 0 {
		return nil, err
	}
	return Decode[pb.Epoch](e)
}
