package restarts

// In a range of three voters, the two followers may commit an entry that their leader has not yet synced. Each acknowledgement
// names its sender's incarnation, and the highest incarnation of the other follower that the sender has answered. The two count together
// only if neither names an incarnation later than the one in which the other acknowledged.

// ack is a follower's latest acknowledgement.
type ack struct{ index, incarnation, otherIncarnation uint8 }

// third returns the node of three that is neither of two.
func third(a, b uint8) uint8 { return 3 - a - b }

func (m *model) noteAck(s *cluster, q request) {
	if m.unsynced {
		from := &s.node[q.to]
		s.node[q.from].replica[parent].acks[q.to] = ack{q.log.n, from.incarnation, from.answered[third(q.from, q.to)]}
	}
}

// followersSuffice reports whether a leader may count an entry without its own disk.
func (m *model) followersSuffice(r *replica, leader, index uint8) bool {
	a, b := r.acks[(leader+1)%3], r.acks[(leader+2)%3]
	return m.commitUnsynced ||
		m.members(parent, r.applied) == members{in: 0b111} && min(a.index, b.index) >= index && a.otherIncarnation <= b.incarnation && b.otherIncarnation <= a.incarnation
}

// nextIncarnation returns what a node has of these after a restart. Incarnations are numbered only where it can matter.
func (m *model) nextIncarnation(me *node) (incarnation uint8, answered [3]uint8) {
	if !m.unsynced {
		return 0, answered
	} else if m.askersInMemory {
		return me.incarnation + 1, answered
	}
	return me.incarnation + 1, me.answered
}
