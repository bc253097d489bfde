package revert

import (
	"cmp"
	"slices"

	"github.com/ebbkv/ebb/internal/base/document"
	"github.com/ebbkv/ebb/internal/base/rows"
)

// A busy document has millions of good puts above a few bad ones, and nearly all of them tell the rule nothing new.
// A run is consecutive puts and deletions that are on, and are neither chosen nor a fix's. Judge and Revert give the same
// for a run as for its two ends and these few writes, each with the one beneath it:
//
//   - The first that replaces the whole value. It holds all that is chosen beneath, so no later one matters.
//   - For each field that a chosen write has changed, the first that changes it outright.
//   - For each writer, the first that changes some of those fields by amounts. It stands for that writer's others that change the same ones.
//     The amounts of those that are left out show in the difference between their neighbours.

// Sieve finds those writes, for one key after another. It keeps no more than two values.
type Sieve struct {
	rule *Rule
	// minded has the fields that chosen writes have changed.
	minded map[string]bool
	// firsts has, for each thing that a write can do, the earliest so far that did.
	firsts map[string]*first
	// above is the write that was given last, and parsed has its value and the one beneath.
	above  Step
	parsed [2]parsed
	// texts is never written over, since a parsed value may share the names of any before it.
	texts, deed, amounts []byte
}

// Step is a write of a run. Value is nil for a deletion.
type Step struct {
	At        int64
	Value     []byte
	Tag, User string
}

// Kept is a write that the rule needs. Stands is how many writes count as Assumed if it is.
type Kept struct {
	At     int64
	Stands int
}

type first struct {
	Kept
	beneath int64
}

// Reset begins a key.
func (s *Sieve) Reset(rule *Rule) {
	if s.rule = rule; s.minded == nil {
		s.minded, s.firsts = map[string]bool{}, map[string]*first{}
	}
	clear(s.minded)
	clear(s.firsts)
	s.above = Step{}
}

// Mind is given each chosen put of the key with the value beneath it, before any run above it.
func (s *Sieve) Mind(before, after []byte) {
	var below, above document.Object
	if below.Parse(before) != nil || above.Parse(after) != nil {
		return
	}
	for d := range document.Differences(&below, &above) {
		if s.rule.covers(d.Name) {
			s.minded[string(d.Name)] = true
		}
	}
}

// Add takes the writes of a run, newest first.
func (s *Sieve) Add(step Step) {
	const textsBytes = 32 << 10
	if len(step.Value) > 0 {
		if len(step.Value) > cap(s.texts)-len(s.texts) {
			s.texts = make([]byte, 0, max(len(step.Value), textsBytes))
		}
		s.texts = append(s.texts, step.Value...)
		step.Value = s.texts[len(s.texts)-len(step.Value):]
	}
	s.parsed[0], s.parsed[1] = s.parsed[1], s.parsed[0]
	below, above := &s.parsed[0], &s.parsed[1]
	if below.loadLike(step.Value, above); s.above.At != 0 {
		s.compare(step.At, below, above)
	}
	s.above = step
}

func (s *Sieve) compare(beneath int64, below, above *parsed) {
	const replaced, outrightly, byAmounts = 'r', 'o', 'a'
	s.amounts = s.amounts[:0]
	switch {
	case below.err == nil && above.err == nil:
		for d := range document.Differences(&below.Object, &above.Object) {
			if !s.minded[string(d.Name)] {
				continue
			}
			if kind := s.rule.kindOfField(d); kind == relative {
				s.amounts = rows.AppendField(s.amounts, d.Name)
			} else if kind == outright {
				s.note(append(append(s.deed[:0], outrightly), d.Name...), beneath, 0)
			}
		}
		if len(s.amounts) == 0 {
			return
		}
	case s.rule.kindOfWhole(below.text, above.text) == outright:
		clear(s.firsts)
		s.note(append(s.deed[:0], replaced), beneath, 0)
		return
	}
	writer := rows.AppendField(rows.AppendField(append(s.deed[:0], byAmounts), []byte(s.above.Tag)), []byte(s.above.User))
	s.note(append(writer, s.amounts...), beneath, 1)
}

// note makes the write above the first that has done a deed.
func (s *Sieve) note(deed []byte, beneath int64, stands int) {
	f := s.firsts[string(deed)]
	if s.deed = deed; f == nil {
		f = new(first)
		s.firsts[string(deed)] = f
	}
	f.At, f.beneath, f.Stands = s.above.At, beneath, f.Stands+stands
}

// Size returns about how many writes End would.
func (s *Sieve) Size() int { return 2 * len(s.firsts) }

// End ends a run, given the timestamp of its newest write. It returns the writes to keep, in order. The oldest stands for itself.
func (s *Sieve) End(newest int64) []Kept {
	kept := []Kept{{At: s.above.At, Stands: 1}, {At: newest}}
	for _, f := range s.firsts {
		kept = append(kept, f.Kept, Kept{At: f.beneath})
	}
	clear(s.firsts)
	s.above = Step{}
	slices.SortFunc(kept, func(a, b Kept) int { return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(b.Stands, a.Stands)) })
	return slices.CompactFunc(kept, func(a, b Kept) bool { return a.At == b.At })
}
