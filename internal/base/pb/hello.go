package pb

// CheckUnfounded refuses to start a cluster if one of some nodes belongs to a running one. It passes over nil.
func CheckUnfounded(hellos ...*HelloResult) error {
	for _, h := range hellos {
		if h.GetCluster() != 0 && !h.Founding {
			return Errorf(Code_CONFLICT, "the cluster is already initialized, so nothing was changed: %s is node %d of cluster %016x", h.Node.GetAddress(), h.Node.GetId(), h.Cluster)
		}
	}
	return nil
}
