package node

// Reverted tells the node of evidence that its machine has gone back to a snapshot, memory and all.
func (n *Node) Reverted(evidence string) {
	if m := n.member.Load(); m != nil && m.store != nil {
		m.store.Reverted(evidence)
	}
}

// newLife gives up the ids that the node had in memory, since it may have used them before it went back.
func (m *member) newLife() {
	m.router.NewLife()
	m.reverted.Store(true)
}
