package epochs

// Dates has one write, and one node that checks dates. Cluster time may fall behind the true time, as when every machine is paused,
// or leap past it. A quorum of keepers always includes a right wall clock. The unit of time is longer than the error that dates allow.
type Dates struct {
	steps
	// Top is the latest time, and Epochs how many follow the first, which is dated.
	Top, Epochs uint8
	Mistake     Mistake
}

// The mistakes of Dates.
const (
	StampUnchecked     Mistake = "the round before the stamp ignores the wall clocks"
	QuorumAckUnchecked Mistake = "the round after the stamp ignores the wall clocks"
	DoubtFromNow       Mistake = "a doubt begins when it is recorded"
	DoubtComesLater    Mistake = "a doubt is recorded after its epoch"
	StaleConfirmation  Mistake = "readings from an earlier epoch end a doubt"
	NoFreshRound       Mistake = "a recent date is accepted without a round"
	StaleDoubts        Mistake = "a recent date is accepted by the doubts of an earlier epoch"
	EndsWithTheNaming  Mistake = "a doubt ends when a dated epoch is named"
	ConfirmsWhileNamed Mistake = "a doubt ends before the dated epoch is open"
)

// record is what the meta range has about dates.
type record struct {
	epoch, confirmed uint8
	// ended is the set of times in doubts that have ended. If lasting is set, every time after from is in doubt too.
	ended, from uint8
	lasting     bool
}

func (r record) doubts(date uint8) bool { return has(r.ended, date) || r.lasting && date > r.from }

func (r *record) begin(from uint8) {
	if !r.lasting {
		r.lasting, r.from = true, from
	}
}

func (r *record) end(to uint8) {
	if r.lasting && r.from < to {
		for at := r.from + 1; at < to; at++ {
			r.ended |= 1 << at
		}
		r.lasting, r.from = false, 0
	}
}

// DatesState is a state of Dates.
type DatesState struct {
	wall, clock uint8
	// undated is a set of epochs. Rounds are made in the open one, and meta.epoch is the named one.
	undated, open uint8
	// meta is the record, and known the checking node's copy.
	meta, known record
	// reading is the last time that most wall clocks were seen to agree, and the epoch that was open then.
	reading struct{ at, epoch uint8 }
	// round is the checking node's last one.
	round struct{ at, epoch uint8 }
	// began and ended are true times.
	write struct{ phase, began, stamp, ended uint8 }
	// accepted is a set of dates.
	accepted uint8
}

// Initial implements search.Model.
func (Dates) Initial() (s DatesState) { return s }

// Wrong implements search.Model.
func (m Dates) Wrong(s *DatesState) string {
	for date := range m.Top + 1 {
		switch w := s.write; {
		case w.phase != acknowledged || !has(s.accepted, date):
		case w.stamp < date && date < w.began:
			return "a read as of an accepted date has a write that began after it"
		case w.ended < date && date < w.stamp:
			return "a read as of an accepted date lacks a write that was acknowledged before it"
		}
	}
	return ""
}

// Next implements search.Model.
func (m Dates) Next(s *DatesState, visit func(Step, *DatesState)) {
	t := *s
	emit := func(format string, a uint8) { visit(Step{format, a, 0}, &t); t = *s }
	if s.wall < m.Top {
		t.wall++
		emit("the true time reaches %d", t.wall)
	}
	if s.clock < m.Top {
		t.clock++
		emit("cluster time reaches %d", t.clock)
	}
	m.metaSteps(s, &t, emit)
	roundPasses := has(s.undated, s.open) || s.clock == s.wall
	switch w := &t.write; {
	case w.phase == idle:
		w.phase, w.began = arrived, s.wall
		emit("a write begins", 0)
	case w.phase == arrived && (roundPasses || m.Mistake == StampUnchecked):
		w.phase = heard
		emit("it hears the keepers of epoch %d", s.open)
	case w.phase == heard:
		w.phase, w.stamp = stamped, s.clock
		emit("it is stamped %d", s.clock)
	case w.phase == stamped && (roundPasses || m.Mistake == QuorumAckUnchecked):
		w.phase, w.ended = acknowledged, s.wall
		emit("it is quorum-acked in epoch %d, and acknowledged", s.open)
	}

	t.known = s.meta
	emit("the checking node gets the record", 0)
	if roundPasses {
		t.round.at, t.round.epoch = s.clock, s.open
		emit("the checking node makes a round in epoch %d", s.open)
	}
	latest := s.known.confirmed
	if s.known.epoch >= s.round.epoch || m.Mistake == StaleDoubts {
		latest = max(latest, s.round.at)
	}
	if m.Mistake == NoFreshRound {
		latest = s.clock
	}
	for date := range latest + 1 {
		if s.accepted == 0 && !s.known.doubts(date) {
			t.accepted = 1 << date
			emit("it accepts the date %d", date)
		}
	}
}

func (m Dates) metaSteps(s, t *DatesState, emit func(string, uint8)) {
	named := s.meta.epoch
	if named > s.open {
		t.open = named
		emit("epoch %d opens", named)
	} else if named < m.Epochs {
		if t.meta.epoch++; m.Mistake == EndsWithTheNaming {
			t.meta.end(s.clock)
		}
		emit("the meta range names epoch %d, which is dated", named+1)
		t.meta.epoch, t.undated = named+1, s.undated|1<<(named+1)
		if m.Mistake == DoubtFromNow {
			t.meta.begin(s.clock)
		} else if m.Mistake != DoubtComesLater {
			t.meta.begin(s.meta.confirmed)
		}
		emit("the meta range names epoch %d, which is undated", named+1)
	}
	if has(s.undated, named) && m.Mistake == DoubtComesLater {
		t.meta.begin(s.meta.confirmed)
		emit("the doubt is recorded", 0)
	}
	if s.clock == s.wall {
		if t.reading.at, t.reading.epoch = s.clock, s.open; m.Mistake == ConfirmsWhileNamed {
			t.reading.epoch = named
		}
		emit("most nodes report that their wall clocks agree at %d", s.clock)
	}
	if !has(s.undated, named) && (s.reading.epoch == named || m.Mistake == StaleConfirmation) {
		t.meta.confirmed = max(s.meta.confirmed, s.reading.at)
		t.meta.end(s.reading.at)
		emit("the meta range records that the time was right at %d", s.reading.at)
	}
}
