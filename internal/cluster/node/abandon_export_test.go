package node

// CurrentReads counts those that the node is choosing a timestamp for.
func (n *Node) CurrentReads() (count int) {
	for range n.abandonable.Range {
		count++
	}
	return count
}
