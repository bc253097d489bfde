package replica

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

// keeperWitness is how far the timekeepers stand in for voters that have not echoed.
type keeperWitness struct {
	// turn is the latest for which they do.
	turn uint64
	// asked has the later turns that wait for a round, oldest first.
	asked []turnsRound
}

type turnsRound struct{ turn, round uint64 }

// needsWitness is false where the keepers are the range's own nodes, and for the meta range, which must serve while they are replaced.
func (r *Replica) needsWitness() bool {
	return r.env.Order != nil && r.desc.Id != pb.MetaRange && !r.env.Order.Small()
}

// confirmed returns the latest turn whose requests the leader may answer.
func (r *Replica) confirmed() uint64 {
	turn := r.group.Confirmed()
	if turn > r.env.witness.turn && r.needsWitness() {
		return min(turn, max(r.env.witness.turn, r.group.EchoedByAll()))
	}
	return turn
}

// askKeepers sees to a round that leaves after a turn began.
func (e *Env) askKeepers(turn uint64) {
	if w := &e.witness; len(w.asked) == 0 || w.asked[len(w.asked)-1].turn < turn {
		round, _ := e.Order.Want() // HearKeepers deals with a failure
		w.asked = append(w.asked, turnsRound{e.Leases.Turn(), round})
	}
}

// HearKeepers comes before the stripes run. It reports whether some answers may have waited for what it has heard.
func (s *Shared) HearKeepers() bool {
	w := &s.witness
	if len(w.asked) == 0 {
		return false
	}
	heard, outOfReach := s.Order.Heard()
	n := 0
	for ; n < len(w.asked) && (w.asked[n].round <= heard || outOfReach != nil); n++ {
		w.turn = w.asked[n].turn
	}
	w.asked = slices.Delete(w.asked, 0, n)
	return n > 0
}
