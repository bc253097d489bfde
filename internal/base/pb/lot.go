package pb

// Lot orders nodes for duties to the whole cluster. Nodes with near ids share ranges, and their lots are far apart.
func (n *Node) Lot() int {
	const goldenRatio = 0x9E3779B9
	return int(n.Id * goldenRatio >> 1)
}
