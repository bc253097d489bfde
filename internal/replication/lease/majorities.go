package lease

import "slices"

// No member echoes a node that it knows to have been given up. Nodes that were given up together do echo each other, so one
// echo shows little. Echoes from a majority of some range show that this node was a member, unless that majority is lost too.

// Voters are the neighbours that vote in a range of this node's. Ranges with the same voters share one.
type Voters struct {
	peers []*Peer
	// needed is how many of them make a majority, with this node if it votes.
	needed int
	ranges int
}

// AddVoters notes the other voters of a range, until DropVoters. It keeps peers, and returns nil if there are none.
func (t *Table) AddVoters(peers []*Peer, thisNodeVotes bool) *Voters {
	if len(peers) == 0 {
		return nil
	}
	needed := len(peers)/2 + 1
	if thisNodeVotes {
		needed = (len(peers) + 1) / 2
	}
	slices.SortFunc(peers, func(a, b *Peer) int { return int(a.Node) - int(b.Node) })
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, v := range peers[0].votesIn {
		if v.needed == needed && slices.Equal(v.peers, peers) {
			v.ranges++
			return v
		}
	}
	v := &Voters{peers: peers, needed: needed, ranges: 1}
	for _, p := range peers {
		p.votesIn = append(p.votesIn, v)
	}
	return v
}

// DropVoters undoes one AddVoters.
func (t *Table) DropVoters(v *Voters) {
	if v == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if v.ranges--; v.ranges == 0 {
		for _, p := range v.peers {
			p.votesIn = slices.DeleteFunc(p.votesIn, func(other *Voters) bool { return other == v })
		}
	}
}

// Votes reports whether the peer votes in any range of this node's. No replica may be running.
func (p *Peer) Votes() bool { return len(p.votesIn) > 0 }

// InMajority reports whether has holds for a majority of some range in which the peer votes. No replica may be running.
func (p *Peer) InMajority(has func(*Peer) bool) bool {
	return slices.ContainsFunc(p.votesIn, func(v *Voters) bool {
		lacking := v.needed
		for _, voter := range v.peers {
			if has(voter) {
				lacking--
			}
		}
		return lacking <= 0
	})
}

// EchoedByMajority returns the latest turn that a majority of any one range has echoed, or 0.
func (t *Table) EchoedByMajority() uint64 { return t.echoedByMajority }

// countEcho follows an echo from p. That can complete a majority for its own turn, or for an earlier one that others have echoed.
func (t *Table) countEcho(p *Peer) {
	for _, v := range p.votesIn {
		if t.echoedByMajority >= p.echoes.turn {
			return
		}
		var buf [8]uint64
		turns := buf[:0]
		for _, voter := range v.peers {
			turns = append(turns, voter.echoes.turn)
		}
		slices.Sort(turns)
		t.echoedByMajority = max(t.echoedByMajority, turns[len(turns)-v.needed])
	}
}
