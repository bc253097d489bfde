package meta

import (
	"context"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// NoteAbandoned records the set of keys whose ranges can never serve again, as some nodes have shown it since a timestamp.
// It fails if a recovery has run meanwhile, or if the registry has a node besides those, which may just have joined.
func (db *DB) NoteAbandoned(ctx context.Context, spans []*pb.Span, asked []*pb.Node, since int64) error {
	return db.Update(ctx, func(tx *Tx) error {
		if err := tx.checkNoRecovery(since); err != nil {
			return err
		}
		nodes, err := tx.nodes()
		if err != nil {
			return err
		}
		if slices.ContainsFunc(nodes, func(n *pb.Node) bool { return !n.Gone() && FindNode(asked, n.Id) == nil }) {
			return pb.Errorf(pb.Code_CONFLICT, "a node has joined since the others were asked")
		}
		tx.PutMessage(abandonedKey, &pb.Abandoned{Spans: spans})
		return nil
	})
}
