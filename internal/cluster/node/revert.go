package node

import "github.com/ebbkv/ebb/internal/kv/store"

// ErrSuperseded is given to Config.Fatal by a node that finds a later copy of itself running.
// It should not be started again until someone has looked, for it would displace that copy in turn.
var ErrSuperseded = store.ErrSuperseded

// Reverted tells the node of evidence that its machine has gone back to a snapshot, memory and all.
func (n *Node) Reverted(evidence string) {
	if m := n.member.Load(); m != nil && m.store != nil {
		m.store.Reverted(evidence)
	}
}

// newIncarnation gives up the ids that the node had in memory, since it may have used them before it went back.
func (m *member) newIncarnation() {
	m.router.NewLife()
	m.epochs.NewIncarnation()
	m.reverted.Store(true)
	m.noteStray()
	m.node.enteredNow.Store(false)
	m.node.usersCheck.began.Store(nil)
	m.node.leaderCheck.began.Store(nil)
	m.wake.Notify()
}
