package reads

// Rounds is a model of confirming a read by a round of the timekeepers, with the echo as the fallback.
// journal/reads-by-round.md has the rule in words.
//
// The old leader may make one write, and its successor another. One read goes to the old leader. The clocks of the leader,
// the follower and the keepers tick independently, so any of them may be paused. A quorum of the keepers is one clock here,
// as package epochs justifies, and a heartbeat with its echo is one step, as Model does.
type Rounds struct {
	// Horizon bounds the clocks, and Lease is how many ticks a promise lasts.
	Horizon, Lease uint8
	// Epochs lets the keepers change once.
	Epochs bool
	// Revert lets one machine go back to a snapshot with its memory.
	Revert Revert
	// EchoOnly is the rule without rounds.
	EchoOnly bool
	Mistake  RoundsMistake
}

// Revert says which machine may be reverted, and when.
type Revert uint8

// The reverts. Any packet from the follower shows a leader that it has been reverted.
const (
	// LeaderLosesTime is a revert by which the keepers' clock has passed the snapshot's by more than longestGap.
	LeaderLosesTime Revert = iota + 1
	LeaderLosesNoTime
	FollowerUnnoticed
)

// RoundsMistake is a wrong variant of the rule.
type RoundsMistake uint8

// The mistakes.
const (
	BoundUnchecked RoundsMistake = iota + 1
	EarlierRound
	OutOfReachCounts
	SealedKeepersAnswer
	SmallEpochCounts
	SuccessorLogsUnacked
	InFlightIgnored
	BoundOutlivesTransfer
	LapseLeavesClock
	GapsIgnored
	RoundEndsDoubt
	IDsRepeat
	// AnyUse is no mistake. It objects to every read that a round confirms, and so shows that some are.
	AnyUse
)

// longestGap is how far the clock may move from the sending of one round to the end of the next.
const longestGap = 1

// The values of the key, in order. It starts at 0.
const (
	oldLeaders = iota + 1
	successors
)

// The epochs of the keepers. The first is 0.
const (
	laterEpoch = iota + 1
	smallEpoch
)

// round is one that the old leader has sent.
type round struct {
	// afterRevert stands for an id that the forgotten incarnation cannot have drawn.
	out, afterRead, afterRevert bool
	offer, epoch                uint8
}

// roundLeader is the old leader's memory.
type roundLeader struct {
	// left is how long it still relies on the follower's promise.
	clock, left, bound, epoch uint8
	logged, applied           uint8
	round                     round
	// lastOffer is that of the last round that it has heard. doubt says that there has been a gap since the last echo.
	lastOffer      uint8
	doubt          bool
	resigned, gone bool
}

type roundFollower struct {
	left, bound, logged uint8
}

type roundRead struct {
	// least is the latest value that any client had been told of when it began.
	least, value               uint8
	waiting, answered, byRound bool
	// contested says that a write to its key was in flight as it was served. heard says that a round has left and ended since it arrived.
	contested, heard bool
}

// RoundsState is the whole world.
type RoundsState struct {
	leader, savedLeader     roundLeader
	follower, savedFollower roundFollower
	saved, reverted         bool
	// keepers is the clock of the present epoch, and sealedAt what the first one's showed as it ended.
	keepers, sealedAt, epoch uint8
	// answered is the round whose result is on its way.
	answered round
	result   uint8
	// The successor's first stamp is began.
	elected, quorumAcked bool
	began, value         uint8
	told                 uint8
	read                 roundRead
}

// Initial returns a leader with a fresh lease.
func (m Rounds) Initial() RoundsState {
	return RoundsState{leader: roundLeader{left: m.Lease, bound: m.Lease}, follower: roundFollower{left: m.Lease, bound: m.Lease}}
}

// Wrong judges the read.
func (m Rounds) Wrong(s *RoundsState) string {
	switch r := s.read; {
	case r.answered && r.value < r.least:
		return "a stale read"
	case r.byRound && m.Mistake == AnyUse:
		return "a round confirmed a read"
	}
	return ""
}

func (m Rounds) leased(l *roundLeader) bool {
	return l.left > 0 && !l.gone && (!l.resigned || m.Mistake == BoundOutlivesTransfer)
}

// hear takes the result of a round.
func (m Rounds) hear(s *RoundsState, result uint8) {
	l := &s.leader
	r := l.round
	l.clock, l.round = max(l.clock, result), round{}
	// Without reverts the model does without this check, to show that the promises do not rest on it.
	if m.Revert != 0 && m.Mistake != GapsIgnored {
		l.doubt, l.lastOffer = l.clock > l.lastOffer+longestGap || l.doubt && m.Mistake != RoundEndsDoubt, r.offer
	}
	if s.read.waiting && (r.afterRead || m.Mistake == EarlierRound) && (r.epoch != smallEpoch || m.Mistake == SmallEpochCounts) {
		s.read.heard = true
	}
}

// confirms reports whether the leader may answer the read without an echo. It may ask at any time after the round.
func (m Rounds) confirms(s *RoundsState) bool {
	l := &s.leader
	return s.read.heard && m.leased(l) && !l.doubt &&
		(!s.read.contested || m.Mistake == InFlightIgnored) &&
		(l.clock < l.bound || m.Mistake == BoundUnchecked)
}

// Next visits every successor of a state. A step is its own description.
func (m Rounds) Next(from *RoundsState, visit func(string, *RoundsState)) {
	if from.read.answered {
		return
	}
	var s RoundsState
	offer := func(step string, possible bool, change func(s *RoundsState)) {
		if possible {
			s = *from
			if change(&s); s.read.answered { // nothing else matters any more
				s = RoundsState{read: s.read}
			}
			visit(step, &s)
		}
	}
	m.tick(from, offer)
	m.lead(from, offer)
	m.succeed(from, offer)
	m.revert(from, offer)
	if !m.EchoOnly {
		m.makeRounds(from, offer)
	}
}

// Describe returns the step.
func (Rounds) Describe(step string) string { return step }
