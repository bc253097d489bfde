package rounds

// beginRound stages what the last round found, while it reads what has been written since.
func (n *move) beginRound(who int) {
	c := &n.coordinators[who]
	if c.caughtUp {
		n.prepareStage(c)
	}
	c.phase, c.unread, c.upTo = catchingUp, allRanges, [ranges]uint8{n.now, n.now}
}

func (n *move) endRound(who int) {
	c := &n.coordinators[who]
	n.solve(c)
	c.phase, c.caughtUp, c.upTo = between, true, [ranges]uint8{}
}

// read takes in one range's events. Today an erasure among them costs a fix its plan. A rewind meets none, since a purge waits for it.
func (n *move) read(who, r int) {
	c := &n.coordinators[who]
	found := n.in(r, c.read[r], c.upTo[r])
	if !n.Keeps && found&n.of(erasure) != 0 && c.seen[r] != 0 {
		n.dropPlan(who)
		return
	}
	c.seen[r], c.read[r], c.unread = c.seen[r]|found, c.upTo[r], c.unread&^(1<<r)
}

// failRead leaves the range to the next round if the plan is kept. Inside the fence that costs the attempt.
func (n *move) failRead(who, r int) {
	c := &n.coordinators[who]
	if !n.Keeps {
		n.dropPlan(who)
		return
	}
	if c.unread &^= 1 << r; n.Mistake == MarksBeforePages {
		c.read[r] = c.upTo[r]
	}
	if c.phase != catchingUp {
		n.giveUp(who)
	}
}

func (n *move) dropPlan(who int) {
	c := &n.coordinators[who]
	if n.Mistake == LostPlanKeepsAttempt && c.phase == catchingUp {
		*c = coordinator{phase: between, attempt: c.attempt}
		return
	}
	c.plan, c.unread = plan{}, 0
	n.giveUp(who)
}

func (n *move) solve(c *coordinator) {
	if n.Local {
		n.solveLocally(c)
		return
	}
	kept := n.exceptions(c.seen)
	for r := range ranges {
		c.wanted[r] = kept & n.damage(r, c.seen[r])
	}
}

// solveLocally passes only crossing transactions between the ranges, until none finds another that stays.
func (n *move) solveLocally(c *coordinator) {
	crossing, hidden := n.crossing(), set(0)
	if n.Mistake == ReportsDirectOnly {
		hidden = n.of(bad) &^ crossing
	}
	var kept set
	for again := true; again; {
		before := kept
		for r := range ranges {
			kept |= n.held(r, c.seen[r]&^hidden, kept) & crossing
		}
		again = kept != before
	}
	for r := range ranges {
		c.wanted[r] = n.held(r, c.seen[r], kept)
	}
}

func (n *move) prepareStage(c *coordinator) {
	for r := range ranges {
		if n.Mistake == SkipsQuietRange && (c.wanted[r]^c.told[r])&n.crossing() == 0 {
			continue
		}
		c.unsent[r] = piece{c.wanted[r] &^ c.told[r], c.told[r] &^ c.wanted[r]}
		if c.told[r] = c.wanted[r]; n.Mistake == NeverWithdraws {
			c.unsent[r].withdrawn = 0
		}
	}
}

// name returns what a coordinator's pieces are stored under: the attempt today, and the plan if that is kept.
func (n *move) name(who int) uint8 {
	switch {
	case !n.Keeps:
		return n.coordinators[who].attempt
	case n.Mistake == SuccessorSharesPieces:
		return 0
	}
	return uint8(who)
}

func (n *move) logPiece(who, r int) {
	p, staged := n.coordinators[who].unsent[r], &n.shards[r].pieces[n.name(who)]
	*staged = *staged&^p.withdrawn | p.added
}

// failStage ends the attempt today. A plan that keeps its pieces sends the same one again, before any other.
func (n *move) failStage(who, r int) {
	switch c := &n.coordinators[who]; {
	case !n.Keeps:
		n.giveUp(who)
	case n.Mistake == UnansweredIsLost && c.phase == catchingUp:
		c.told[r], c.unsent[r] = c.told[r]&^c.unsent[r].added|c.unsent[r].withdrawn, piece{}
	}
}
