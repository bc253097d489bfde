// Package check judges the record of a run against Ebb's promises. It knows nothing of how Ebb
// works, and shares no code with it.
//
// A round is checked in four steps. The evidence settles which writes and rewinds took effect, and
// when (outcomes.go). Those are replayed in timestamp order on package eager's model, into a ledger (ledger.go, rewinds.go).
// Each answer is compared with the ledger at its timestamp (answers.go, time.go), and each refusal must have had a
// reason (refusals.go, rights.go). Last, Porcupine looks for a serial
// order of the current reads and the commits that respects real time (serial.go).
package check

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/harness/eager"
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
	WrongFeed       Rule = "wrong change feed"
	WrongSum        Rule = "wrong sum"
	WrongAccount    Rule = "wrong account of a rewind"
	Groundless      Rule = "refused for no reason"
	FrozenWrite     Rule = "frozen write committed"
	LostChange      Rule = "administrator's change lost"
	WrongTime       Rule = "timestamp names the wrong moment"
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

// Checker checks the rounds of one run, in order.
type Checker struct {
	// model remembers every write. ledger has its versions of the last two rounds.
	model  *eager.Store
	jobs   map[uint64]*eager.Job
	ledger ledger
	// floor is where the ledger's memory starts.
	floor record.Timestamp
	// open holds the last round's unknown outcomes that had not taken effect by its end.
	open     []*record.Op
	receipts int
	edges    []edge
	// freezes holds the last round's, and removed when each grant or pin was known to be gone.
	freezes []*record.Op
	removed map[string]time.Duration
}

// New returns a checker of a span of keys that have never been written.
func New(all record.Span) *Checker {
	var names []string
	for _, k := range keysOf(all) {
		names = append(names, k.Name())
	}
	return &Checker{model: eager.New(names), jobs: map[uint64]*eager.Job{}, ledger: ledger{}, removed: map[string]time.Duration{}}
}

// Verdict is what a round showed.
type Verdict struct {
	Violations []Violation
	// Tally counts what was checked, and Worst has the highest of what was measured, by names for people.
	Tally, Worst map[string]int
	groups       map[int]*group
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
	t := &trial{Checker: c, round: round, Verdict: &Verdict{Tally: map[string]int{}, Worst: map[string]int{}}}
	t.settleOutcomes()
	t.replay()
	t.checkEvidence()
	t.followEdge()
	for _, op := range round.Ops {
		t.checkAnswer(op)
		t.checkWindow(op)
	}
	t.checkRights()
	t.checkNumbers()
	t.checkFreezes()
	t.checkFeeds()
	t.checkAdmins()
	t.checkRealTime()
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

// replay enters the commits in the model and the ledger. On the way it checks their conditions, and
// whatever was said of a rewind.
func (t *trial) replay() {
	slices.SortStableFunc(t.commits, func(a, b *commit) int { return cmp.Compare(a.at, b.at) })
	reports := slices.DeleteFunc(slices.Clone(t.round.Ops), func(op *record.Op) bool { return op.Kind != record.Plan || op.Outcome != record.OK })
	slices.SortFunc(reports, func(a, b *record.Op) int { return cmp.Compare(a.At, b.At) })
	refusals := t.refusals()
	for _, c := range append(t.commits, &commit{at: math.MaxInt64}) {
		for ; len(reports) > 0 && reports[0].At < c.at; reports = reports[1:] {
			t.checkReport(reports[0])
		}
		if refusals = t.explainRefusals(refusals, c); c.op != nil {
			t.apply(c)
		}
	}
}

func (t *trial) apply(c *commit) {
	if c.at <= t.round.Start {
		t.violate(OutOfOrder, c.op, firstKey(c.op), "it committed at %d, which had already been read", c.at)
		return
	}
	enter := t.applyRewind
	if c.op.Kind == record.Txn {
		enter = t.applyTxn
	}
	c.versions = map[record.Key]record.Version{}
	for _, k := range enter(c) {
		v := record.VersionOf(t.model.Get(k.Name(), int64(c.at)))
		if t.ledger.asOf(c.at)(k).At == c.at {
			t.violate(OutOfOrder, c.op, k, "it committed at %d, where key %d had already been written", c.at, k)
		} else if v.At == c.at {
			c.versions[k], t.ledger[k] = v, append(t.ledger[k], v)
		}
	}
}

// applyTxn enters a transaction in the model, and returns the keys that it may have written.
func (t *trial) applyTxn(c *commit) (keys []record.Key) {
	op, before := c.op, t.ledger.asOf(c.at-1)
	if !before.allows(op.If, c.succeeded) {
		t.violate(WrongCondition, op, firstKey(op), "it committed at %d with succeeded=%t, which the state just before contradicts", c.at, c.succeeded)
	}
	txn := &eager.Txn{Name: fmt.Sprint("#", op.ID), At: int64(c.at), Tag: op.Tag, User: t.userOf(op), Alone: op.Batch}
	var sums []int64
	var spans []record.Span
	for _, w := range op.Branch(c.succeeded) {
		write := eager.Write{Key: w.Span.From.Name(), Value: w.Value, Amount: w.Amount}
		switch spans = append(spans, w.Span); w.Action {
		case record.DeleteSpan:
			txn.Clear = append(txn.Clear, w.Span.Named())
			continue
		case record.Delete:
			write.Op = eager.Delete
		case record.Add:
			n, _ := before(w.Span.From).Number()
			write.Op, sums = eager.Add, append(sums, n+w.Amount)
			t.Tally["adds committed"]++
		}
		txn.Writes = append(txn.Writes, write)
	}
	if op.Receipt {
		txn.Writes = append(txn.Writes, eager.Write{Key: fmt.Sprint(record.ReceiptPrefix, op.ID)})
	}
	if err := t.model.Commit(txn); errors.Is(err, eager.ErrNotNumber) || op.Outcome == record.OK && !op.Batch && !slices.Equal(op.Sums, sums) {
		t.violate(WrongSum, op, firstKey(op), "it committed at %d and was told %d, where its adds come to %d (%v)", c.at, op.Sums, sums, err)
	} else if err != nil {
		t.violate(OutOfOrder, op, firstKey(op), "%v", err)
	}
	return keysOf(spans...)
}
