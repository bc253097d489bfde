package reads

type roundsStepper func(step string, possible bool, change func(s *RoundsState))

func (m Rounds) tick(from *RoundsState, offer roundsStepper) {
	offer("the leader's clock ticks", from.leader.clock < m.Horizon, func(s *RoundsState) {
		s.leader.clock, s.leader.left = s.leader.clock+1, max(s.leader.left, 1)-1
	})
	offer("the follower's clock ticks", from.follower.left > 0 && !from.elected && m.Horizon >= m.Lease, func(s *RoundsState) { s.follower.left-- })
	offer("the keepers' clock ticks", from.keepers < m.Horizon, func(s *RoundsState) { s.keepers++ })
}

func (m Rounds) lead(from *RoundsState, offer roundsStepper) {
	l := &from.leader
	leaderReverted := from.reverted && m.Revert != FollowerUnnoticed
	offer("the follower's packet shows the leader its revert", leaderReverted, func(s *RoundsState) { s.leader.gone = true })
	followed := !from.elected && !l.resigned && !leaderReverted
	offer("the follower echoes a heartbeat, and promises", followed, func(s *RoundsState) {
		s.follower.left, s.follower.bound = m.Lease, max(s.follower.bound, l.clock+m.Lease)
		s.leader.left, s.leader.bound, s.leader.doubt = m.Lease, s.follower.bound, false
		s.read.waiting, s.read.answered = false, s.read.waiting
	})
	offer("the leader logs a write", m.leased(l) && l.logged == 0, func(s *RoundsState) { s.leader.logged = oldLeaders })
	offer("the follower stores it", followed && l.logged > from.follower.logged, func(s *RoundsState) { s.follower.logged = l.logged })
	offer("the leader applies it", from.follower.logged > l.applied && l.logged != 0, func(s *RoundsState) { s.leader.applied = l.logged })
	offer("a client is told of it", l.applied > from.told, func(s *RoundsState) { s.told = l.applied })
	offer("the leader resigns, to hand over", followed, func(s *RoundsState) { s.leader.resigned = true })
	offer("a read reaches the old leader", m.leased(l) && !from.read.waiting, func(s *RoundsState) {
		s.read = roundRead{least: s.told, value: l.applied, waiting: true, contested: l.logged != l.applied}
	})
	offer("the read is served only now, as after a wait for a lock", m.leased(l) && from.read.waiting, func(s *RoundsState) {
		s.read.value, s.read.contested = l.applied, l.logged != l.applied
	})
	offer("the leader answers by the round", m.confirms(from), func(s *RoundsState) {
		s.read.waiting, s.read.answered, s.read.byRound = false, true, true
	})
}

func (m Rounds) succeed(from *RoundsState, offer roundsStepper) {
	elect := func(s *RoundsState, began uint8) {
		s.elected, s.began, s.value, s.follower.left, s.follower.bound = true, began, s.follower.logged, 0, 0
	}
	offer("the promise has lapsed, and a successor is elected", !from.elected && from.follower.left == 0, func(s *RoundsState) {
		if elect(s, s.follower.bound); m.Mistake == LapseLeavesClock {
			s.began = 0
		}
	})
	offer("the successor takes over", !from.elected && from.leader.resigned, func(s *RoundsState) { elect(s, s.leader.clock) })
	offer("a quorum acks the successor's first stamp", from.elected && !from.quorumAcked, func(s *RoundsState) {
		s.keepers, s.quorumAcked, s.began = max(s.keepers, s.began), true, 0
	})
	mayLog := from.quorumAcked || from.epoch == smallEpoch || m.Mistake == SuccessorLogsUnacked
	offer("the successor commits its part of a transaction", from.elected && mayLog, func(s *RoundsState) { s.value = successors })
	offer("a client reads at the successor, by echo", from.value > from.told, func(s *RoundsState) { s.told = s.value })
}

func (m Rounds) makeRounds(from *RoundsState, offer roundsStepper) {
	l := &from.leader
	offer("the leader sends a round", !l.round.out, func(s *RoundsState) {
		s.leader.round = round{out: true, afterRead: s.read.waiting, afterRevert: s.reverted && m.Mistake != IDsRepeat, offer: l.clock, epoch: l.epoch}
	})
	offer("the keepers answer", l.round.out && l.round.epoch == from.epoch, func(s *RoundsState) {
		s.keepers = max(s.keepers, l.round.offer)
		s.answered, s.result = l.round, s.keepers
	})
	offer("the leader hears the result", l.round.out && l.round == from.answered, func(s *RoundsState) {
		m.hear(s, s.result)
		s.answered, s.result = round{}, 0
	})
	offer("the leader gives the keepers up", l.round.out && m.Mistake == OutOfReachCounts, func(s *RoundsState) { m.hear(s, 0) })
	offer("the sealed keepers answer", l.round.out && l.round.epoch != from.epoch && m.Mistake == SealedKeepersAnswer, func(s *RoundsState) {
		m.hear(s, s.sealedAt)
	})
	offer("the leader learns of the new epoch", l.epoch != from.epoch, func(s *RoundsState) {
		s.leader.epoch, s.leader.clock, s.leader.round = s.epoch, max(l.clock, s.sealedAt), round{}
	})
	offer("other keepers take over", m.Epochs && from.epoch == 0, func(s *RoundsState) { s.epoch, s.sealedAt = laterEpoch, s.keepers })
	offer("the cluster shrinks to three nodes", m.Epochs && from.epoch == 0, func(s *RoundsState) { s.epoch, s.sealedAt = smallEpoch, s.keepers })
}

func (m Rounds) revert(from *RoundsState, offer roundsStepper) {
	if m.Revert == 0 || from.reverted || from.read.waiting {
		return
	}
	if m.Revert == FollowerUnnoticed {
		offer("the follower's machine is saved", !from.saved, func(s *RoundsState) { s.saved, s.savedFollower = true, s.follower })
		offer("the follower is reverted", from.saved, func(s *RoundsState) {
			s.reverted, s.follower, s.savedFollower = true, s.savedFollower, roundFollower{}
		})
		return
	}
	offer("the leader's machine is saved", !from.saved, func(s *RoundsState) { s.saved, s.savedLeader = true, s.leader })
	lostTime := from.keepers > from.savedLeader.clock+longestGap
	offer("the leader is reverted", from.saved && (lostTime || m.Revert == LeaderLosesNoTime), func(s *RoundsState) {
		s.reverted, s.leader, s.savedLeader = true, s.savedLeader, roundLeader{}
	})
}
