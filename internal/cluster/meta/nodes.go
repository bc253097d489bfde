package meta

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Replicas is how many nodes a range wants.
const Replicas = 3

// Records of nodes are never deleted, so no id has been given above those of the registry and of Policy.Forgotten.
func nodeKey(id uint32) string { return fmt.Sprintf("%s%010d", nodePrefix, id) }

// FindNode returns the node with an id in a list that is sorted by id, or nil.
func FindNode(nodes []*pb.Node, id uint32) *pb.Node {
	// The registry keeps every node that has ever joined, so a place in it follows from the id. Every packet comes this way.
	if i := int(id) - 1; i >= 0 && i < len(nodes) && nodes[i].Id == id {
		return nodes[i]
	}
	i, found := slices.BinarySearchFunc(nodes, id, func(n *pb.Node, id uint32) int { return cmp.Compare(n.Id, id) })
	if !found {
		return nil
	}
	return nodes[i]
}

// Register gives an empty node an id: the same one every time for one token. Any other node
// that is registered at its address stays as it is, for its disk may yet return.
func (db *DB) Register(ctx context.Context, joiner *pb.Node) (id uint32, err error) {
	err = db.Update(ctx, func(tx *Tx) error {
		nodes, err := tx.nodes()
		if err != nil {
			return err
		}
		if i := slices.IndexFunc(nodes, func(n *pb.Node) bool { return n.Token == joiner.Token }); i >= 0 {
			id = nodes[i].Id
			return nil
		}
		if err := tx.checkMayGrow(); err != nil {
			return err
		}
		forgotten, err := getMessage[pb.NodeIDs](tx, forgottenKey)
		if err != nil {
			return err
		}
		id = max(nodes[len(nodes)-1].Id, forgotten.Highest()) + 1
		tx.PutMessage(nodeKey(id), &pb.Node{Id: id, Address: joiner.Address, Zone: joiner.Zone, Token: joiner.Token})
		return nil
	})
	return id, err
}

// Relocate records the address and zone that a node has returned with, unless later ones are recorded.
func (db *DB) Relocate(ctx context.Context, moved *pb.Node) error {
	return db.changeNode(ctx, moved.Id, func(n *pb.Node, _ []*pb.Node) error {
		if moved.Revision > n.Revision {
			n.Address, n.Zone, n.Revision = moved.Address, moved.Zone, moved.Revision
		}
		return nil
	})
}

// SetNodeState changes a node's state. A node that is gone stays gone, only one that is being
// decommissioned can be removed, and decommissioning must leave every range somewhere to live.
func (db *DB) SetNodeState(ctx context.Context, id uint32, state pb.Node_State) error {
	return db.SetNodeStateIf(ctx, id, state, func([]*pb.Node) error { return nil })
}

// SetNodeStateIf is SetNodeState, unless check fails on the registry as it is when the change commits.
func (db *DB) SetNodeStateIf(ctx context.Context, id uint32, state pb.Node_State, check func(all []*pb.Node) error) error {
	return db.changeNode(ctx, id, func(n *pb.Node, all []*pb.Node) error {
		staying := 0
		for _, other := range all {
			if other != n && !other.Gone() && other.State != pb.Node_DECOMMISSIONING {
				staying++
			}
		}
		switch {
		case n.State == state, n.State == pb.Node_REMOVED && state == pb.Node_DECOMMISSIONING:
			return nil
		case n.Gone(), state == pb.Node_REMOVED && n.State != pb.Node_DECOMMISSIONING:
			return pb.Errorf(pb.Code_CONFLICT, "node %d is %s, so it cannot become %s", id, StateName(n.State), StateName(state))
		case state == pb.Node_DECOMMISSIONING && staying < Replicas:
			return pb.Errorf(pb.Code_CONFLICT,
				"decommissioning node %d would leave %d nodes for %d replicas of each range; add a node first", id, staying, Replicas)
		}
		n.State = state
		return check(all)
	})
}

// StateName shows a node's state in a message.
func StateName(state pb.Node_State) string { return strings.ToLower(state.String()) }

func (db *DB) changeNode(ctx context.Context, id uint32, change func(n *pb.Node, all []*pb.Node) error) error {
	return db.Once(ctx, nil, func(tx *Tx) error {
		nodes, err := tx.nodes()
		if err != nil {
			return err
		}
		n := FindNode(nodes, id)
		if n == nil {
			return pb.Errorf(pb.Code_NOT_FOUND, "there is no node %d", id)
		}
		before := n.CloneVT()
		if err := change(n, nodes); err != nil || proto.Equal(n, before) {
			return err
		}
		tx.PutMessage(nodeKey(id), n)
		return nil
	})
}

// nodes returns the registry, which is never empty.
func (tx *Tx) nodes() ([]*pb.Node, error) {
	entries, err := tx.List(nodePrefix)
	if err != nil {
		return nil, err
	}
	if len(entries) == 0 {
		return nil, errUnseeded
	}
	return DecodeAll[pb.Node](entries)
}
