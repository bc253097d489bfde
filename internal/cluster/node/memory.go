package node

// LendCache has the storage engine do with some bytes less, in place of the last loan. It reports whether there is one yet.
func (n *Node) LendCache(bytes int64) bool {
	m, err := n.active()
	if err == nil {
		m.store.Engine().Lend(bytes)
	}
	return err == nil
}
