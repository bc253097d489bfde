package order

import (
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// A quorum's echo cannot show that the leader was reverted with its memory, if the follower in it has lost as much time.
// The writes that the leader has forgotten are then on the remaining voter. So an answer also waits for one of these:
//
//   - Every voter has echoed.
//   - A round of the timekeepers has ended. One that shows a loss of time does not end before the node has noticed.
//   - The timekeepers are out of reach too, so that nobody is left to ask.
//
// A round is asked for only while a voter is late or far away.

// oracleWitness is how far the timekeepers stand in for voters that have not echoed.
type oracleWitness struct {
	// turn is the latest for which they do.
	turn uint64
	// asked has the later turns that wait for a round, oldest first.
	asked []turnsRound
}

type turnsRound struct{ turn, round uint64 }

// needsWitness is false where the keepers are the range's own nodes, and for the meta range, which must serve while they are replaced.
func (r *Range) needsWitness() bool {
	return r.stripe.node.Oracle != nil && r.replica.Range().Id != pb.MetaRange && !r.stripe.node.Oracle.Small()
}

// confirmed returns the latest turn whose requests the leader may answer.
func (r *Range) confirmed() uint64 {
	turn := r.group.Confirmed()
	if turn > r.stripe.node.witness.turn && r.needsWitness() {
		return min(turn, max(r.stripe.node.witness.turn, r.group.EchoedByAll()))
	}
	return turn
}

// askOracle sees to a round that leaves after a turn began.
func (s *Stripe) askOracle(turn uint64) {
	if w := &s.node.witness; len(w.asked) == 0 || w.asked[len(w.asked)-1].turn < turn {
		round, _ := s.node.Oracle.Want() // HearOracle deals with a failure
		w.asked = append(w.asked, turnsRound{s.needs.Leases.Turn(), round})
	}
}

// HearOracle comes before the stripes run. It reports whether some answers may have waited for what it has heard.
func (n *Node) HearOracle() bool {
	w := &n.witness
	if len(w.asked) == 0 {
		return false
	}
	heard, outOfReach := n.Oracle.Heard()
	ended := 0
	for ; ended < len(w.asked) && (w.asked[ended].round <= heard || outOfReach != nil); ended++ {
		w.turn = w.asked[ended].turn
	}
	w.asked = slices.Delete(w.asked, 0, ended)
	return ended > 0
}
