package node

import (
	"fmt"
	"math"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// checkVersion refuses a policy whose cluster version this build cannot run at.
func (n *Node) checkVersion(p *pb.Policy) error {
	if p == nil || n.cfg.Versions.Has(p.ClusterVersion()) {
		return nil
	}
	return fmt.Errorf("the cluster is at version %d, and this build (%s) runs at %s; start the node with a build that has version %d",
		p.ClusterVersion(), n.cfg.Version, n.cfg.Versions.Format(), p.ClusterVersion())
}

// foundingVersion returns the highest cluster version at which all of a new cluster's nodes can run.
func foundingVersion(hellos []*pb.HelloResult) (uint32, error) {
	version := uint32(math.MaxUint32)
	for _, h := range hellos {
		version = min(version, h.Versions.GetNewest())
	}
	for _, h := range hellos {
		if !h.Versions.Has(version) {
			return 0, pb.Errorf(pb.Code_INVALID, "the build at %s runs at cluster versions %s, and another node's at none above %d",
				h.Node.Address, h.Versions.Format(), version)
		}
	}
	return version, nil
}
