package lease

import "time"

// An incarnation is one run of a node, named by a boot id. A node takes messages only from a peer's highest
// incarnation, and remembers in memory which one came before it, so that it can vouch for a clean restart.

// Incarnation returns the boot id of this node's present incarnation.
func (t *Table) Incarnation() uint64 { return t.boot }

// NewIncarnation makes the table what it would be after a restart of the process. The peers keep their
// identities, for replicas point to them. What was promised is kept as after any start, by waiting for Quiet.
func (t *Table) NewIncarnation(boot uint64) {
	t.boot, t.started, t.incarnations.standing, t.echoedByMajority = boot, t.now, standing{}, 0
	for _, p := range t.peers {
		t.owed = max(t.owed, p.given.bound)
		*p = Peer{Node: p.Node, Shared: p.Shared, votesIn: p.votesIn, heard: t.now, needed: t.now}
	}
}

// Promised returns the highest bound that this process has asked for or promised.
func (t *Table) Promised() int64 { return t.promised }

// Incarnation returns the boot id of the peer's newest known incarnation, or 0.
func (p *Peer) Incarnation() uint64 { return p.boot }

// PreviousIncarnation returns the last incarnation of the peer that this node heard before the present one, or 0,
// and the last turn that it heard from it.
func (p *Peer) PreviousIncarnation() (incarnation, turn uint64) { return p.previous, p.previousTurn }

// InTouch reports whether the peer has adopted this node's present incarnation, and has been heard lately.
// A promise shows that, and so does an echo, which is all that a node gets before it knows the time.
func (p *Peer) InTouch(now time.Duration) bool {
	return (p.held.epoch != 0 || p.echoes.turn != 0) && !p.Silent(now)
}

// Heard returns when the peer last showed that it hears this node's present incarnation.
func (p *Peer) Heard() time.Duration { return p.heard }
