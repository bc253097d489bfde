package order

import (
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/replication/lease"
)

// A quorum's echo cannot show that the leader was reverted with its memory, if the follower in it has lost as much time.
// The writes that the leader has forgotten are then on the remaining voter. So among more than three nodes, an answer also
// waits for one of these:
//
//   - Every voter has echoed.
//   - A round of the oracle has ended. One that shows a loss of time does not end before the node has noticed.
//   - The oracle is out of reach too, so that nobody is left to ask.
//
// A round never stands for the quorum's echo, since only a follower can show a brief revert. See journal/reads-by-round.md.

// rounds relates the oracle's rounds to the node's turns.
type rounds struct {
	// asked has the turns that wait for a round, oldest first.
	asked []turnsRound
	// ended is the latest turn after which a round has left and ended, or the oracle has been out of reach.
	ended uint64
}

type turnsRound struct{ turn, round uint64 }

// usesOracle is false where the keepers are the range's own nodes, and for the meta range, which must serve while they are replaced.
func (r *Range) usesOracle() bool {
	return r.stripe.node.Oracle != nil && r.replica.Range().Id != pb.MetaRange && !r.stripe.node.Oracle.Small()
}

// confirmed returns the latest turn whose requests the leader may answer.
func (r *Range) confirmed() uint64 {
	turn, ended := r.group.Confirmed(), r.stripe.node.rounds.ended
	if turn > ended && r.usesOracle() {
		return min(turn, max(ended, r.group.EchoedByAll()))
	}
	return turn
}

// HearOracle comes before the stripes run. It reports whether some answers may have waited for what it has heard.
func (n *Node) HearOracle() bool {
	rs := &n.rounds
	if len(rs.asked) == 0 {
		return false
	}
	heard, outOfReach := n.Oracle.Heard()
	i := 0
	for ; i < len(rs.asked) && (rs.asked[i].round <= heard || outOfReach != nil); i++ {
		rs.ended = rs.asked[i].turn
	}
	rs.asked = slices.Delete(rs.asked, 0, i)
	return i > 0
}

// askOracle sees to a round that has left, or will leave, after an earlier turn began.
func (n *Node) askOracle(earlier, turn uint64) {
	if rs := &n.rounds; len(rs.asked) == 0 || rs.asked[len(rs.asked)-1].turn < earlier {
		round, _ := n.Oracle.Want() // HearOracle deals with a failure
		rs.asked = append(rs.asked, turnsRound{turn, round})
	}
}

// AskForConfirmations pings as few neighbours as will confirm every waiting answer. It asks for a round only while a voter is
// late or far away. No stripe may be running.
func (n *Node) AskForConfirmations(turn uint64, ping func(*lease.Peer)) {
	for _, s := range n.stripes {
		for _, r := range s.confirming {
			r.askForEchoes(turn, ping)
		}
		s.askForAnyEcho(ping)
	}
}

func (r *Range) askForEchoes(turn uint64, ping func(*lease.Peer)) {
	if len(r.unconfirmed) == 0 {
		return
	}
	n, last := r.stripe.node, r.unconfirmed[len(r.unconfirmed)-1].confirmation.turn
	for p := r.group.NextToPing(last); p != nil; p = r.group.NextToPing(last) {
		ping(p)
	}
	if last > n.rounds.ended && r.usesOracle() && !r.group.PingAll(last, ping) {
		n.askOracle(last, turn)
	}
}
