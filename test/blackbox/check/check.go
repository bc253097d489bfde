// Package check judges the record of a run against Ebb's promises. It knows nothing of how Ebb
// works, and shares no code with it.
//
// A round is checked in four steps. The evidence settles which writes and rewinds took effect, and
// when (outcomes.go). Those are replayed in timestamp order into a ledger (ledger.go). Each answer
// is compared with the ledger at its timestamp (answers.go, time.go, rights.go). Last, Porcupine looks for a
// serial order of the current reads and the commits that respects real time (serial.go).
package check

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/ebbkv/ebb/test/blackbox/record"
)

// Rule names a way of breaking a promise.
type Rule string

// The rules.
const (
	LostWrite       Rule = "lost write"
	AppliedTwice    Rule = "applied twice"
	FailureApplied  Rule = "failure applied"
	Phantom         Rule = "phantom write"
	WrongCondition  Rule = "wrong condition"
	WrongRead       Rule = "wrong read"
	WrongHistory    Rule = "wrong history"
	WrongChanges    Rule = "wrong changes"
	NotSerializable Rule = "not strictly serializable"
	OutOfOrder      Rule = "timestamps out of order"
	WrongRefusal    Rule = "readable time refused"
	NotRefused      Rule = "expired time served"
	Trespass        Rule = "forbidden call served"
	WrongDenial     Rule = "allowed call denied"
	UnexpectedError Rule = "unexpected error"
)

// Violation is a broken promise.
type Violation struct {
	Rule   Rule
	Detail string
	// Op is the call that shows it, if one does, and Key is a key that it concerns.
	Op  *record.Op
	Key record.Key
}

// Checker checks the rounds of one run, in order. It remembers one round of history.
type Checker struct {
	ledger ledger
	// floor is where the ledger's memory starts.
	floor record.Timestamp
	// open holds the last round's unknown outcomes that had not taken effect by its end.
	open     []*record.Op
	receipts int
	edges    []edge
}

// New returns a checker of keys that have never been written.
func New() *Checker { return &Checker{ledger: ledger{}} }

// Verdict is what a round showed.
type Verdict struct {
	Violations []Violation
	// Tally counts what was checked, by a name for people.
	Tally  map[string]int
	groups map[int]*group
}

// trial is the checking of one round.
type trial struct {
	*Checker
	*Verdict
	round   *record.Round
	commits []*commit
}

// commit is a transaction or a rewind that took effect.
type commit struct {
	op        *record.Op
	at        record.Timestamp
	succeeded bool
	job       uint64
	versions  map[record.Key]record.Version
}

// Check checks the next round.
func (c *Checker) Check(round *record.Round) *Verdict {
	t := &trial{Checker: c, round: round, Verdict: &Verdict{Tally: map[string]int{}}}
	t.settleOutcomes()
	t.replay()
	t.checkEvidence()
	t.followEdge()
	for _, op := range round.Ops {
		t.checkAnswer(op)
		t.checkWindow(op)
	}
	t.checkRights()
	t.checkOrder()
	t.checkSerial()
	c.floor = round.Start
	c.ledger.forget(c.floor)
	return t.Verdict
}

func (t *trial) violate(rule Rule, op *record.Op, k record.Key, format string, args ...any) {
	t.Violations = append(t.Violations, Violation{Rule: rule, Op: op, Key: k, Detail: fmt.Sprintf(format, args...)})
}

// firstKey returns a key that op touches.
func firstKey(op *record.Op) record.Key {
	switch {
	case len(op.Then) > 0:
		return op.Then[0].Span.From
	case len(op.Spans) > 0:
		return op.Spans[0].From
	}
	return 0
}

// replay enters the commits in the ledger, and checks their conditions on the way.
func (t *trial) replay() {
	slices.SortStableFunc(t.commits, func(a, b *commit) int { return cmp.Compare(a.at, b.at) })
	for _, c := range t.commits {
		op, before, tag := c.op, t.ledger.asOf(c.at-1), c.op.Tag
		if op.Kind == record.Txn {
			if before.holds(op.If) != c.succeeded {
				t.violate(WrongCondition, op, firstKey(op), "it committed at %d with succeeded=%t, which the state just before contradicts", c.at, c.succeeded)
			}
			c.versions = before.written(op.Branch(c.succeeded))
		} else {
			tag, c.versions = record.RewindTag(c.job), map[record.Key]record.Version{}
			for _, change := range t.ledger.plan(op.Spans, op.Since, op.Tag, c.at-1) {
				if !change.Conflict {
					c.versions[change.Key] = change.After
				}
			}
			t.Tally["keys rewound"] += len(c.versions)
		}
		for k, v := range c.versions {
			if c.at <= t.round.Start || t.ledger.asOf(c.at)(k).At == c.at {
				t.violate(OutOfOrder, op, k, "it committed at %d, where key %d had already been written or read", c.at, k)
				delete(c.versions, k)
				continue
			}
			v.At, v.Tag = c.at, tag
			c.versions[k], t.ledger[k] = v, append(t.ledger[k], v)
		}
	}
}
