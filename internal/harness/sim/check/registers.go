package check

import (
	"fmt"
	"slices"
	"time"
)

// Register is one fact in the cluster's records that administrators set, such as whether a user has a
// right. No change to it may be lost, and none may be reversed by an older one.
type Register struct {
	Name    string
	changes []*Assignment
}

// Assignment is one call that sets a register.
type Assignment struct {
	Call
	Value string
	// Began is the highest timestamp anywhere in the cluster when the call began.
	Began int64
}

// ChangeLife is how long after its call has returned a change may still be made, in cluster time.
const ChangeLife = 25 * time.Second

// NewRegister returns a register that holds a value.
func NewRegister(name, value string) *Register {
	return &Register{name, []*Assignment{{Call: Call{Name: "the start", Returned: 1, Outcome: OK}, Value: value}}}
}

// Add records a change as its call begins.
func (r *Register) Add(c *Assignment) { r.changes = append(r.changes, c) }

// precedes reports whether c, if it is made at all, is made before later.
func (c *Assignment) precedes(later *Assignment) bool {
	if c.Returned == 0 || c.Returned >= later.Invoked {
		return false
	}
	return c.Outcome == OK || c.Clock+ChangeLife.Microseconds() < later.Began
}

// Check returns a violation unless a read that has just returned, and began at a true time, may find value.
func (r *Register) Check(began time.Duration, value string) error {
	for _, c := range r.changes {
		replaced := slices.ContainsFunc(r.changes, func(later *Assignment) bool {
			return later.Returned != 0 && later.Returned < began && later.Outcome == OK && c.precedes(later)
		})
		if refused := c.Returned != 0 && c.Outcome == Failed; c.Value == value && !refused && !replaced {
			return nil
		}
	}
	detail := fmt.Sprintf("a read from %v finds %s to be %q, after", began, r.Name, value)
	for _, c := range r.changes[max(0, len(r.changes)-6):] {
		detail += fmt.Sprintf("; %q by %v (%v)", c.Value, &c.Call, c.Err)
	}
	return &Violation{Rule: "change lost or reversed", Detail: detail}
}
