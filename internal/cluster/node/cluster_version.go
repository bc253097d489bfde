package node

// ClusterVersion returns the cluster's version as last heard, or 0 if the node has not joined one.
func (n *Node) ClusterVersion() uint32 {
	if m := n.member.Load(); m != nil {
		return m.known.Load().Policy.ClusterVersion()
	}
	return 0
}
