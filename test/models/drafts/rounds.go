package drafts

import "fmt"

// Rounds is a model of a client's commit, which makes one fix after another and runs again the functions that each leaves out.
//
// Three functions work on two keys. One of them first reads a flag, which others may change, and the flag decides what it
// does. So it may name other keys each time, or write nothing. A commit that succeeds must leave what the functions would,
// if they were run in the order in which they were drafted.
type Rounds struct {
	// Flips counts how often others may change the flag.
	Flips   uint8
	Mistake RoundsMistake
}

// RoundsMistake is a wrong variant of the rule of rounds.
type RoundsMistake uint8

// The mistakes.
const (
	// WritersPassReaders commits a transaction that writes what an earlier one read, though that one is left out.
	WritersPassReaders RoundsMistake = iota + 1
	// SilentForgotten never runs again a function that wrote nothing.
	SilentForgotten
	// SilentMindsOnlyOldWrites runs such a function again only for the writes that were left out, and not for their replacements.
	SilentMindsOnlyOldWrites
	// NewKeysUnchecked lets a function that is run again name a key which a later one has committed.
	NewKeysUnchecked
)

const functions = 3

type verb uint8

const (
	rests verb = iota
	increments
	copies
	fills // it writes only if it reads 0
	heeds // it writes only if it reads anything else
)

// deed is what a function does, from one key to another.
type deed struct {
	verb     verb
	from, to uint8
}

// footprint has a bit for each key. A key that is put counts as read.
type footprint struct{ read, written uint8 }

func (f footprint) clashes(other footprint) bool {
	return f.read&other.written != 0 || f.written&other.read != 0
}

func (f *footprint) join(other footprint) {
	f.read, f.written = f.read|other.read, f.written|other.written
}

func (d deed) run(function uint8, values *[2]uint8) footprint {
	switch {
	case d.verb == rests:
		return footprint{}
	case d.verb == increments:
		values[d.to] += 1 + function
		return footprint{written: 1 << d.to}
	case d.verb == fills && values[d.from] != 0, d.verb == heeds && values[d.from] == 0:
		return footprint{read: 1 << d.from}
	}
	values[d.to] = 5*values[d.from] + 7 + function
	return footprint{1<<d.from | 1<<d.to, 1 << d.to}
}

// run is the latest run of a function.
type run struct {
	footprint
	flag      uint8
	committed bool
}

// RoundsState is the whole world.
type RoundsState struct {
	script         RoundsStep
	runs           [functions]run
	values         [2]uint8
	flag, flips    uint8
	begun, ended   bool
	wrong, refused bool
}

// RoundsStep drafts a script, changes the flag, or makes a fix and drafts its rest.
type RoundsStep struct {
	flip, fix bool
	// deeds has what each function does at each value of the flag, which only the function wary reads.
	deeds [functions][2]deed
	wary  uint8
}

// Initial returns a world with nothing drafted.
func (Rounds) Initial() RoundsState { return RoundsState{} }

// Next visits every successor of a state.
func (m Rounds) Next(from *RoundsState, visit func(RoundsStep, *RoundsState)) {
	if !from.begun {
		m.scripts(visit)
		return
	} else if from.ended {
		return
	}
	if s := *from; s.flips < m.Flips {
		s.flag, s.flips = s.flag^1, s.flips+1
		visit(RoundsStep{flip: true}, &s)
	}
	s := *from
	m.redraft(&s, m.fix(&s))
	visit(RoundsStep{fix: true}, &s)
}

func (Rounds) scripts(visit func(RoundsStep, *RoundsState)) {
	deeds := []deed{{}, {verb: increments}, {verb: increments, to: 1}}
	for code := range uint8(12) {
		deeds = append(deeds, deed{copies + verb(code>>2), code >> 1 & 1, code & 1})
	}
	n := len(deeds)
	for code := range functions * n * n * n * n {
		step := RoundsStep{wary: uint8(code % functions)}
		code /= functions
		for i := range step.deeds {
			step.deeds[i], code = [2]deed{deeds[code%n], deeds[code%n]}, code/n
		}
		step.deeds[step.wary][1] = deeds[code]
		s, drafted := RoundsState{script: step, begun: true}, [2]uint8{}
		for i := range uint8(functions) {
			s.runs[i].footprint = step.deeds[i][0].run(i, &drafted)
		}
		visit(step, &s)
	}
}

// fix commits what it may, and returns the transactions that it leaves out. With nobody else writing the two keys, a deed
// that is done again gives the writes that were drafted, unless it lacks one that it saw.
func (m Rounds) fix(s *RoundsState) (left [functions]bool) {
	var held footprint
	for i := range uint8(functions) {
		r := &s.runs[i]
		if r.committed || r.written == 0 {
			continue
		}
		left[i] = i == s.script.wary && r.flag != s.flag || r.read&held.written != 0 || r.written&held.read != 0 && m.Mistake != WritersPassReaders
		if r.committed = !left[i]; left[i] {
			held.join(r.footprint)
		} else {
			s.script.deeds[i][r.flag].run(i, &s.values)
		}
	}
	return left
}

func (m Rounds) redraft(s *RoundsState, left [functions]bool) {
	var changed footprint
	drafted := s.values
	s.ended = true
	for i := range uint8(functions) {
		r := &s.runs[i]
		if !left[i] && (r.committed || !r.clashes(changed) || m.Mistake == SilentForgotten) {
			continue
		}
		changed.written |= r.written
		*r = run{footprint: s.script.deeds[i][s.flag].run(i, &drafted), flag: s.flag}
		if m.Mistake != SilentMindsOnlyOldWrites {
			changed.written |= r.written
		}
		for _, later := range s.runs[i+1:] {
			s.refused = s.refused || later.committed && later.clashes(r.footprint) && m.Mistake != NewKeysUnchecked
		}
		s.ended = s.ended && r.written == 0
	}
	if s.ended = s.ended || s.refused; s.ended {
		s.judge()
	}
}

// judge also allows no refusal if every function writes, and names the same keys in every run.
func (s *RoundsState) judge() {
	var values [2]uint8
	steady := true
	for i, deeds := range s.script.deeds {
		deeds[s.runs[i].flag].run(uint8(i), &values)
		steady = steady && deeds[0] == deeds[1] && deeds[0].verb < fills
	}
	s.wrong = s.refused && steady || !s.refused && values != s.values
}

// Wrong returns what the last step was found to have done.
func (Rounds) Wrong(s *RoundsState) string {
	switch {
	case !s.wrong:
		return ""
	case s.refused:
		return "the commit was refused needlessly"
	}
	return "running the functions in their order gives other values"
}

// Describe tells a step in words.
func (Rounds) Describe(step RoundsStep) string {
	switch {
	case step.flip:
		return "somebody changes the flag"
	case step.fix:
		return "a fix commits, and its rest is drafted"
	}
	return fmt.Sprintf("the functions %v are drafted, of which %d reads the flag", step.deeds, step.wary)
}
