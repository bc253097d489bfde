package node

// Left returns why the node serves nothing, if it has left its cluster or is stopping.
func (n *Node) Left() error {
	if m := n.member.Load(); m != nil {
		_, err := n.active()
		return err
	}
	return nil
}
