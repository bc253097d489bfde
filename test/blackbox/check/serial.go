package check

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/ebbkv/ebb/test/blackbox/record"
)

// searchLimit bounds the search of one group. To run out is a failure, never a pass.
const searchLimit = 2 * time.Minute

// state is a group's keys.
type state [record.GroupSize]record.Version

// step is the part of an operation that falls in one group.
type step struct {
	op *record.Op
	// succeeded is what its conditions came to, and reads is the keys whose versions it reported.
	succeeded bool
	reads     map[record.Key]record.Version
	writes    map[record.Key]record.Version
	// replaces holds, for each key written, the timestamp of the version before. Timestamps are
	// promised to order the writes of one key, so only orders that agree with them are searched.
	replaces map[record.Key]record.Timestamp
}

func (s *step) apply(from state) (bool, state) {
	current := view(func(k record.Key) record.Version { return from[k%record.GroupSize] })
	if s.op.Kind == record.Txn && !current.allows(s.op.If, s.succeeded) {
		return false, from
	}
	for k, got := range s.reads {
		if !same(s.op, got, current(k)) {
			return false, from
		}
	}
	to := from
	for k, version := range s.writes {
		if current(k).At != s.replaces[k] {
			return false, from
		}
		to[k%record.GroupSize] = version
	}
	return true, to
}

func (s *step) String() string {
	return fmt.Sprintf("#%d %s (%s) at %d: if %v was %t, read %v, wrote %v", s.op.ID, s.op.Kind, s.op.Outcome, s.op.At, s.op.If, s.succeeded, s.reads, s.writes)
}

// group is the history of one group in one round. Linearizability is a local property, so if
// each group's transactions have an order that respects real time, so have all of them together.
type group struct {
	first   state
	history []porcupine.Operation
}

func (g *group) model() porcupine.Model {
	return porcupine.Model{
		Init:              func() any { return g.first },
		Step:              func(from, input, _ any) (bool, any) { return input.(*step).apply(from.(state)) },
		DescribeOperation: func(input, _ any) string { return input.(*step).String() },
	}
}

// observed returns the version that a read reported for each key that its answer speaks of.
func observed(op *record.Op) map[record.Key]record.Version {
	keys := keysOf(op.Spans...)
	if op.Reverse {
		slices.Reverse(keys)
	}
	if n := len(op.Rows); op.Limit > 0 && n >= op.Limit {
		keys = keys[:slices.Index(keys, op.Rows[n-1].Key)+1]
	}
	versions := map[record.Key]record.Version{}
	for _, k := range keys {
		versions[k] = record.Version{}
	}
	for _, row := range op.Rows {
		versions[row.Key] = row.Version
	}
	return versions
}

// addSteps divides an operation among the groups that it touches.
func (t *trial) addSteps(op *record.Op, succeeded bool, writes map[record.Key]record.Version, end time.Duration) {
	steps := map[int]*step{}
	in := func(k record.Key) *step {
		if steps[k.Group()] == nil {
			steps[k.Group()] = &step{op: op, succeeded: succeeded, reads: map[record.Key]record.Version{},
				writes: map[record.Key]record.Version{}, replaces: map[record.Key]record.Timestamp{}}
		}
		return steps[k.Group()]
	}
	if op.Kind == record.Txn {
		in(firstKey(op))
	}
	if op.Kind != record.Rewind && op.Outcome == record.OK {
		for k, version := range observed(op) {
			in(k).reads[k] = version
		}
	}
	for k, version := range writes {
		in(k).writes[k], in(k).replaces[k] = version, t.ledger.asOf(version.At-1)(k).At
	}
	for number, s := range steps {
		if t.groups[number] == nil {
			t.groups[number] = &group{}
			for i, k := range keysOf(record.GroupSpan(number)) {
				t.groups[number].first[i] = t.ledger.asOf(t.round.Start)(k)
			}
		}
		g := t.groups[number]
		g.history = append(g.history, porcupine.Operation{Input: s, Call: int64(op.Call), Return: int64(end)})
	}
	t.Tally["operations in a serial order"]++
}

// checkSerial checks the commits and the current reads for strict serializability. A commit whose
// client never learnt of it stays open: it may take effect at any time after its call.
func (t *trial) checkSerial() {
	t.groups = map[int]*group{}
	var last time.Duration
	for _, op := range t.round.Ops {
		last = max(last, op.Return)
		reads := (op.Kind == record.Get || op.Kind == record.Scan) && op.AsOf == record.Current
		if op.Outcome == record.OK && (reads || op.Kind == record.Txn && len(op.Branch(op.Succeeded)) == 0) {
			t.addSteps(op, op.Succeeded, nil, op.Return)
		}
	}
	for _, c := range t.commits {
		end := c.op.Return
		if c.op.Outcome != record.OK {
			end = max(end, last) + 1
		}
		t.addSteps(c.op, c.succeeded, c.versions, end)
	}
	for _, number := range slices.Sorted(maps.Keys(t.groups)) {
		g := t.groups[number]
		if result := porcupine.CheckOperationsTimeout(g.model(), g.history, searchLimit); result != porcupine.Ok {
			stuck := g.firstLeftOut()
			t.violate(NotSerializable, stuck.op, record.GroupSpan(number).From, "Porcupine's result for group %d is %s, and its longest order stops at %v", number, result, stuck)
			return
		}
	}
}

// firstLeftOut returns the step that ended first, of those that the longest serial order lacks.
func (g *group) firstLeftOut() *step {
	_, info := porcupine.CheckOperationsVerbose(g.model(), g.history, searchLimit)
	placed := map[any]bool{}
	if orders := slices.Concat(info.PartialLinearizationsOperations()...); len(orders) > 0 {
		for _, op := range slices.MaxFunc(orders, func(a, b []porcupine.Operation) int { return len(a) - len(b) }) {
			placed[op.Input] = true
		}
	}
	rank := func(op porcupine.Operation) int64 {
		if placed[op.Input] {
			return math.MaxInt64
		}
		return op.Return
	}
	return slices.MinFunc(g.history, func(a, b porcupine.Operation) int { return cmp.Compare(rank(a), rank(b)) }).Input.(*step)
}

// Picture writes a web page with the timeline of the group that a violation concerns: its
// operations, the longest serial order of them that there is, the faults and the violation.
func (v *Verdict) Picture(w io.Writer, violation Violation, faults []record.Fault) error {
	g := v.groups[violation.Key.Group()]
	if g == nil {
		g = &group{}
	}
	var lanes []int64 // each operation is drawn in the first lane that is free at its call
	slices.SortFunc(g.history, func(a, b porcupine.Operation) int { return cmp.Compare(a.Call, b.Call) })
	for i, op := range g.history {
		lane := slices.IndexFunc(lanes, func(busyUntil int64) bool { return busyUntil < op.Call })
		if lane < 0 {
			lane, lanes = len(lanes), append(lanes, 0)
		}
		g.history[i].ClientId, lanes[lane] = lane, op.Return
	}
	_, info := porcupine.CheckOperationsVerbose(g.model(), g.history, searchLimit)
	var notes []porcupine.Annotation
	for _, f := range faults {
		notes = append(notes, porcupine.Annotation{Tag: f.Kind, Start: int64(f.Call), End: int64(f.Return), Description: fmt.Sprint(f.Kind, " ", f.Nodes)})
	}
	if op := violation.Op; op != nil {
		notes = append(notes, porcupine.Annotation{Tag: "violation", Start: int64(op.Call), End: int64(op.Return),
			Description: fmt.Sprintf("#%d %s: %s", op.ID, op.Kind, violation.Rule), Details: violation.Detail, BackgroundColor: "#f88"})
	}
	info.AddAnnotations(notes)
	return porcupine.Visualize(g.model(), info, w)
}
