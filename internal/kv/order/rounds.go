package order

import (
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/replication/lease"
)

// Among more than three nodes, an answer is confirmed in one of two ways. test/models/reads searches both.
//
// By echo. A quorum's echo cannot show that the leader was reverted with its memory, if the follower in it has lost as much time.
// The writes that the leader has forgotten are then on the remaining voter. So the answer also waits for one of these:
//
//   - Every voter has echoed.
//   - A round of the oracle has ended. One that shows a loss of time does not end before the node has noticed.
//   - The oracle is out of reach too, so that nobody is left to ask.
//
// By a round alone, which a busy node makes at every beat anyway. A successor's clock is past the old lease's bound, and it
// writes nothing until the oracle has that clock (see BeforeWrite). So if a round left after a read arrived, and the
// leader's clock is still below its bound after it, no successor had written. That is enough unless:
//
//   - The answer could be changed by what needs no such wait: a command of the old leader's that is in flight, or a resolve.
//     So the replica says which answers qualify, with AllowRound.
//   - There has been a gap in the node's rounds, which could hide a revert. Each range then needs one echo first.

// rounds relates the oracle's rounds to the node's turns.
type rounds struct {
	// asked has the turns that wait for a round, oldest first.
	asked []turnsRound
	// ended is the latest turn after which a round has left and ended, or the oracle has been out of reach.
	ended uint64
	// gapAt is the turn in which the last gap was noticed, and gaps the oracle's count of them then. Being out of reach is one too.
	gapAt, gaps uint64
	// beat is the last in which reads have asked for a round, and beatTurn the turn in which they did.
	beat     time.Duration
	beatTurn uint64
}

type turnsRound struct{ turn, round uint64 }

// AllowRound says that a marked request is a read of the present, and that no command in flight changes its keys.
func (w *Wait) AllowRound() { w.confirmation.byRound = true }

// usesOracle is false where the keepers are the range's own nodes, and for the meta range, which must serve while they are replaced.
func (r *Range) usesOracle() bool {
	return r.stripe.node.Oracle != nil && r.replica.Range().Id != pb.MetaRange && !r.stripe.node.Oracle.Small()
}

// confirmed is the latest turns whose requests a leader may answer: any, and those that allow a round. byEcho <= byRound.
type confirmed struct{ byEcho, byRound uint64 }

func (c confirmed) admits(w *Wait) bool {
	return w.confirmation.turn <= c.byEcho || w.confirmation.byRound && w.confirmation.turn <= c.byRound
}

func (r *Range) confirmed() confirmed {
	echoed, ended := r.echoed(), r.stripe.node.rounds.ended
	if ended > echoed && r.trustsRounds(echoed) {
		return confirmed{echoed, ended}
	}
	return confirmed{echoed, echoed}
}

func (r *Range) echoed() uint64 {
	turn, ended := r.group.Confirmed(), r.stripe.node.rounds.ended
	if turn > ended && r.usesOracle() {
		return min(turn, max(ended, r.group.EchoedByAll()))
	}
	return turn
}

// trustsRounds reports whether the rounds that have ended show that no successor had written. The clock has passed their results.
func (r *Range) trustsRounds(echoed uint64) bool {
	bound, _ := r.group.Lease()
	return r.stripe.needs.Clock.Now() < bound && echoed >= r.stripe.node.rounds.gapAt && r.usesOracle()
}

// HearOracle comes before the stripes run. It reports whether some answers may have waited for what it has heard.
func (n *Node) HearOracle(turn uint64) bool {
	rs := &n.rounds
	if len(rs.asked) == 0 {
		return false
	}
	heard, outOfReach := n.Oracle.Heard()
	if n.noticeGaps(turn); outOfReach != nil {
		rs.gapAt = turn
	}
	i := 0
	for ; i < len(rs.asked) && (rs.asked[i].round <= heard || outOfReach != nil); i++ {
		rs.ended = rs.asked[i].turn
	}
	rs.asked = slices.Delete(rs.asked, 0, i)
	return i > 0
}

// noticeGaps reports whether the next round is likely to end soon, and without a gap.
func (n *Node) noticeGaps(turn uint64) (steady bool) {
	gaps, steady := n.Oracle.Gaps()
	if gaps != n.rounds.gaps {
		n.rounds.gaps, n.rounds.gapAt = gaps, turn
	}
	return steady
}

// latest returns the last turn that a round has been asked for.
func (rs *rounds) latest() uint64 {
	if len(rs.asked) > 0 {
		return rs.asked[len(rs.asked)-1].turn
	}
	return rs.ended
}

// askOracle sees to a round that has left, or will leave, after an earlier turn began.
func (n *Node) askOracle(earlier, turn uint64) {
	if n.rounds.latest() < earlier {
		round, _ := n.Oracle.Want() // HearOracle deals with a failure
		n.rounds.asked = append(n.rounds.asked, turnsRound{turn, round})
	}
}

// AskForConfirmations asks for a round, and pings as few neighbours as will confirm every waiting answer. No stripe may be running.
// A round costs more packets than a ping, so reads get one only at a beat, which brings many together. beat is as from sched.Loop.
func (n *Node) AskForConfirmations(turn uint64, beat time.Duration, ping func(*lease.Peer)) {
	steady := false
	if beat != 0 && n.Oracle != nil && !n.Oracle.Small() {
		for _, s := range n.stripes {
			if s.lastRead > n.rounds.latest() && beat != n.rounds.beat {
				n.rounds.beat, n.rounds.beatTurn = beat, turn
				n.askOracle(s.lastRead, turn)
				s.Hurry()
			}
		}
		steady = n.noticeGaps(turn)
	}
	for _, s := range n.stripes {
		for _, r := range s.confirming {
			r.askForEchoes(turn, steady, ping)
		}
		s.askForAnyEcho(ping)
	}
}

func (r *Range) askForEchoes(turn uint64, steady bool, ping func(*lease.Peer)) {
	if len(r.unconfirmed) == 0 {
		return
	}
	n, last, echoed := r.stripe.node, r.unconfirmed[len(r.unconfirmed)-1].confirmation.turn, r.echoed()
	roundDue := steady && last <= n.rounds.beatTurn
	if roundDue && r.trustsRounds(echoed) {
		last = r.lastByEcho
	}
	if last <= echoed {
		return
	}
	for p := r.group.NextToPing(last); p != nil; p = r.group.NextToPing(last) {
		ping(p)
	}
	if !roundDue && last > n.rounds.ended && r.usesOracle() && !r.group.PingAll(last, ping) { // a voter is late or far away
		n.askOracle(last, turn)
	}
}
