// Package epochs has three small models of the timekeepers. None is timed, so every pause, loss and partition is some order of the steps.
//
//   - Order checks P8 through crashes, old disks, reverts, changes of keepers and an operator's override.
//   - Growth checks P8 while three nodes go from their ranges' echoes to rounds.
//   - Dates checks that an accepted date names the right writes.
//
// They leave out liveness. A relay appears only as a round that two nodes share, and a rewind only as a write.
package epochs

import (
	"fmt"
	"strings"
)

// Step names a transition. It is formatted only if it is part of a trace.
type Step struct {
	format string
	a, b   uint8
}

// steps gives a model its Describe.
type steps struct{}

func (steps) Describe(s Step) string {
	return fmt.Sprintf(s.format, []any{s.a, s.b}[:strings.Count(s.format, "%")]...)
}

// Mistake is a fault that is planted in a model, to show that the search can fail.
type Mistake string

// The phases of a write.
const (
	idle = iota
	arrived
	heard // it may be stamped
	stamped
	committed
	acknowledged
)

const reversed = "a write is stamped no later than one that was acknowledged before it began"
