package rounds

// named reports whether the record still has a coordinator and its attempt.
func (n *move) named(who int) bool {
	return !n.record.committed && int(n.record.owner) == who && n.record.attempt == n.coordinators[who].attempt
}

func (n *move) beginFence(who int) {
	c := &n.coordinators[who]
	if !n.named(who) {
		n.giveUp(who)
		return
	}
	if c.since = c.read; !n.Keeps || n.Mistake == OneSince {
		latest := max(c.read[0], c.read[1])
		c.since = [ranges]uint8{latest, latest}
	}
	n.beginSweep(c, holding)
}

func (n *move) beginSweep(c *coordinator, p phase) {
	c.phase, c.unasked, c.fenced, c.written, c.above = p, allRanges, 0, 0, false
	if c.commit = n.now; p == holding {
		c.began = n.now
	}
}

// ask is a range's answer to a sweep. If the repair does not concern it, it holds its writers and then confirms that none got through.
func (n *move) ask(who, r int) {
	c, sh := &n.coordinators[who], &n.shards[r]
	c.unasked &^= 1 << r
	unseen := n.in(r, c.since[r], n.now)
	if sh.fence == 0 {
		concerned := c.seen[r]&n.of(bad) != 0 || unseen&n.of(bad) != 0 && n.Mistake != SparesByPlanAlone
		undisturbed := sh.hold != 0 || !concerned && (n.in(r, c.began, n.now) == 0) || n.Mistake == ConfirmsBlindly
		if sh.hold = 0; c.phase == holding && !concerned {
			sh.hold = c.attempt
			return
		} else if c.phase == confirming && undisturbed {
			return
		}
		sh.fence, sh.stamp, sh.claim, c.above = c.attempt, n.now, n.name(who), true
	}
	if c.fenced |= 1 << r; unseen != 0 {
		c.written |= 1 << r
		if c.finished>>r&1 == 0 {
			c.upTo[r] = sh.stamp
		}
	}
}

func (n *move) endSweep(who int) {
	switch c := &n.coordinators[who]; {
	case c.phase == confirming && (!c.above || n.Mistake == CommitsBelowFence):
		c.phase = lastReading
	case c.fenced == allRanges:
		c.phase, c.commit = lastReading, n.now
	case c.phase == confirming:
		n.beginSweep(c, holding)
	default:
		if !c.early {
			c.early = true
			n.readWritten(c)
		}
		n.beginSweep(c, confirming)
	}
}

// readWritten starts to read the ranges that the last sweep found written, each as of its own fence.
func (n *move) readWritten(c *coordinator) {
	if n.Mistake != NoLastReading {
		c.unread |= c.written &^ c.finished
	}
	c.finished |= c.written
}

// solveLast follows the early reading. It first reads whichever ranges that one lacked.
func (n *move) solveLast(who int) {
	c := &n.coordinators[who]
	if !c.early || n.Mistake != OnlyEarlyReading {
		n.readWritten(c)
	}
	if c.unread != 0 {
		return
	}
	n.solve(c)
	if c.phase = lastStaging; n.Mistake != NoLastStaging {
		n.prepareStage(c)
	}
}

func (n *move) commit(who int) {
	c := &n.coordinators[who]
	if !n.named(who) && n.Mistake != CommitsUnchecked {
		n.giveUp(who)
		return
	}
	n.record = record{attempt: c.attempt, owner: uint8(who), committed: true, at: c.commit}
	*c = coordinator{}
}

// giveUp lifts the fences before the record says so, and lets a reading go on.
func (n *move) giveUp(who int) {
	c := &n.coordinators[who]
	for r := range ranges {
		n.lift(r, c.attempt)
	}
	rest := coordinator{plan: c.plan, phase: givingUp, attempt: c.attempt, unread: c.unread}
	if c.unread != 0 {
		rest.upTo = c.upTo
	}
	if n.Keeps {
		rest.unsent = c.unsent
	}
	*c = rest
}

// lift ends an attempt in a range. Today its pieces go with it.
func (n *move) lift(r int, attempt uint8) {
	sh := &n.shards[r]
	if sh.hold == attempt {
		sh.hold = 0
	}
	if !n.Keeps {
		sh.pieces[attempt] = 0
	}
	if sh.fence == attempt && !sh.marked {
		if n.Mistake == AbortDropsPieces {
			sh.pieces[sh.claim] = 0
		}
		sh.fence, sh.stamp, sh.claim = 0, 0, 0
	}
}

func (n *move) withdraw(who int) {
	if n.named(who) {
		n.record.attempt++
	}
	c := &n.coordinators[who]
	if n.record.committed || int(n.record.owner) != who {
		*c = coordinator{}
		return
	}
	*c = coordinator{plan: c.plan, phase: between, attempt: n.record.attempt}
	if !n.Keeps && n.Mistake != NotStagedAgain {
		c.told = [ranges]set{}
	}
}
