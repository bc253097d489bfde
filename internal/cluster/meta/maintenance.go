package meta

import (
	"context"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Maintain sets the MaintainedUntil and Rebuild of some nodes: of all, or after an error of none.
func (db *DB) Maintain(ctx context.Context, ids []uint32, until int64, rebuild bool) error {
	return db.Once(ctx, nil, func(tx *Tx) error {
		nodes, err := tx.nodes()
		if err != nil {
			return err
		}
		for _, id := range slices.Compact(slices.Sorted(slices.Values(ids))) {
			n := FindNode(nodes, id)
			switch {
			case n == nil:
				return pb.Errorf(pb.Code_NOT_FOUND, "there is no node %d", id)
			case n.Gone():
				return pb.Errorf(pb.Code_CONFLICT, "node %d is %s", id, StateName(n.State))
			}
			n.MaintainedUntil, n.Rebuild = until, rebuild
			tx.PutMessage(nodeKey(id), n)
		}
		return nil
	})
}

// EndRebuild records that a node is back, so that its next absence has the usual grace.
func (db *DB) EndRebuild(ctx context.Context, id uint32) error {
	return db.changeNode(ctx, id, func(n *pb.Node, _ []*pb.Node) error {
		n.Rebuild = false
		return nil
	})
}
