package node

import (
	"fmt"
	"math"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// checkVersion refuses a policy whose cluster version this build cannot run at.
func (n *Node) checkVersion(p *pb.Policy) error {
	if p == nil || p.ClusterVersion() <= n.cfg.Versions.Newest {
		return nil
	}
	return fmt.Errorf("the cluster is at version %d, and this build (%s) runs at %s; start the node with a build that has version %d",
		p.ClusterVersion(), n.cfg.Version, n.cfg.Versions.Format(), p.ClusterVersion())
}

// adoptVersion acts on the cluster version that a node starts with. Below the oldest of its build, it is about to
// store what that version's releases would misread, so it first closes the folder to them.
func (n *Node) adoptVersion(known *pb.Known) error {
	if err := n.checkVersion(known.Policy); err != nil {
		return err
	}
	version := known.Policy.ClusterVersion()
	if n.cfg.NoteVersion(version); version >= n.cfg.Versions.Oldest {
		return nil
	}
	n.cfg.Logger.Warn("the cluster's version is too old for a rolling upgrade, so this node works only with others of its release; "+
		"stop every node, and start them all with this build", "cluster_version", version)
	return n.folder.stamp(knownFile, known)
}

// ClusterVersion returns the version that every node within reach understands, or 0 if the node has not joined a cluster.
func (n *Node) ClusterVersion() uint32 {
	if m := n.member.Load(); m != nil {
		return max(m.policy().ClusterVersion(), n.cfg.Versions.Oldest)
	}
	return 0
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
