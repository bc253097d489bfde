package meta

import (
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// The node of a cluster with Settings.SingleNode serves from any copy of its folder, so such a cluster must never have a second.
// Marking it reads the registry, and joining reads the settings, each in the transaction that writes. Only one of the two can commit.

// CheckSingleNode refuses to mark a cluster as a single node if it has several.
func CheckSingleNode(nodes []*pb.Node) error {
	if n := len(slices.DeleteFunc(slices.Clone(nodes), (*pb.Node).Gone)); n > 1 {
		return pb.Errorf(pb.Code_INVALID, "--single-node is for a cluster of one node, and this one has %d", n)
	}
	return nil
}

func (tx *Tx) checkMayGrow() error {
	e, err := tx.Get(settingsKey)
	if err != nil {
		return err
	}
	settings, err := Decode[pb.Settings](e)
	if settings.GetSingleNode() {
		return pb.Errorf(pb.Code_INVALID, "the cluster was marked with --single-node, so no node can ever join it; to grow, export its keys and import them into a new cluster")
	}
	return err
}
