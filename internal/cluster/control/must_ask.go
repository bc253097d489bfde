package control

import (
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// MustAsk returns with how many others a node must check its users. It is MaySilent for the registry, which knows nothing yet of unrecorded losses.
func MustAsk(k *pb.Known) int {
	nodes := slices.Clone(k.Nodes)
	for i, n := range nodes {
		if slices.Contains(k.Unrecorded, n.Id) {
			nodes[i] = &pb.Node{Id: n.Id}
		}
	}
	return MaySilent(nodes)
}

// MayAllMissARevocation reports whether one could have done without so many nodes. They cannot go by their registry, since it may have grown meanwhile.
func MayAllMissARevocation(nodes int) bool { return nodes <= mostSilent }
