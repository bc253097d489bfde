package keys

import (
	"bytes"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// A counter issues numbers, so it must never go back. Ebb cannot tell one from a balance by its writes, and so a cluster declares
// its counters. Then every repair leaves them, and the ranges accept only the writes that raise them.
//
// A forced deletion does not lower a counter either. Its version keeps the number as its value, is never collected, and is copied
// to backups. The next draw goes on from there, so it does not matter which records come back, how, or when.
//
// A recovery or a whole restore may lose draws, so their prefixes are held until an operator has moved them ahead: see pb.LostDraws.

// Counters is the keys that a cluster has declared so. The zero value has none.
type Counters struct {
	prefixes [][]byte
	lost     []*pb.LostDraws
	// Forced lets a transaction lower and delete them, and draw from those that are held.
	Forced bool
	// Logged says that the cluster's ranges log their rules.
	Logged bool
}

// CountersOf returns those of some settings, which may be nil.
func CountersOf(s *pb.Settings) Counters {
	return Counters{prefixes: s.GetCounters(), lost: s.GetLostDraws(), Logged: s.LogsCounters()}
}

// CountersBy returns those of the rules that a range has logged.
func CountersBy(rules *pb.CounterRules) Counters {
	return Counters{prefixes: rules.GetPrefixes(), lost: rules.GetLostDraws(), Logged: true}
}

// Any reports whether some key is a counter.
func (c Counters) Any() bool { return len(c.prefixes) > 0 }

// Has reports whether a key is a counter.
func (c Counters) Has(key []byte) bool {
	return slices.ContainsFunc(c.prefixes, func(prefix []byte) bool { return bytes.HasPrefix(key, prefix) })
}

// Meet reports whether some key of a span is a counter.
func (c Counters) Meet(s *pb.Span) bool {
	return slices.ContainsFunc(c.prefixes, func(prefix []byte) bool { return Contains(s, prefix) || bytes.HasPrefix(s.GetStart(), prefix) })
}

// Spans returns the counters as a set.
func (c Counters) Spans() []*pb.Span { return AlwaysLeft(c.prefixes) }

// CountersAnswered reports whether a cluster has said which keys are counters, or that none is.
func CountersAnswered(s *pb.Settings) bool {
	return CountersOf(s).Any() || s.GetNoCounters() || s.GetCountersNamed()
}

// ErrCountersUndeclared refuses a repair for which neither the cluster nor the caller has answered.
var ErrCountersUndeclared = pb.Errorf(pb.Code_REFUSED, "the cluster has not declared its counters, and a counter that is set back issues its numbers twice: "+
	"run `ebb settings --counters PREFIX` or `ebb settings --no-counters` once, or answer for this call alone by leaving the counters and adding --no-counters")

// Repair is what the caller of a rewind, a fix or a restore has said about the keys to leave.
type Repair struct {
	// Spans are the keys to repair, and Leave those that the caller leaves itself.
	Spans, Leave []*pb.Span
	// IgnoreAlwaysLeave has it change the keys of Settings.always_leave. It never changes counters.
	IgnoreAlwaysLeave bool
	// NoCounters says that none of the keys to change is a counter, for a cluster that has not answered.
	NoCounters bool
}

// Left returns all the keys that a repair leaves under some settings. The error is INVALID if nothing remains to repair.
// Otherwise it is ErrCountersUndeclared if nobody has answered, and the keys are returned all the same.
func (r Repair) Left(s *pb.Settings) ([]*pb.Span, error) {
	left := r.Leave
	if always := LeftBySettings(s, r.IgnoreAlwaysLeave); len(always) > 0 {
		if left = Normalize(slices.Concat(left, always)); len(Subtract(r.Spans, left)) == 0 {
			return nil, errAllLeft(r.Spans, Union(r.Leave, CountersOf(s).Spans()))
		} else if err := checkLeave(r.Spans, left); err != nil {
			return nil, err
		}
	}
	if !r.NoCounters && !CountersAnswered(s) {
		return left, ErrCountersUndeclared
	}
	return left, nil
}

// LeftBySettings returns the counters and, unless a repair ignores them, the keys that are always left.
func LeftBySettings(s *pb.Settings, ignoreAlwaysLeave bool) []*pb.Span {
	if ignoreAlwaysLeave {
		return CountersOf(s).Spans()
	}
	return Union(CountersOf(s).Spans(), AlwaysLeft(s.GetAlwaysLeave()))
}

// LeaveInUndo has an undo leave the counters that were declared after the job that it undoes.
// The undo of a rewind cannot, since it finds its transactions by all that the rewind switched. It is refused if it could lower one.
func (c Counters) LeaveInUndo(undo *pb.Job) error {
	if undo.Rule.GetUndoes() != 0 {
		return nil
	}
	switched := Subtract(undo.Spans, undo.Leave)
	met := slices.DeleteFunc(c.Spans(), func(s *pb.Span) bool { return len(Overlapping(switched, s)) == 0 })
	if len(met) == 0 {
		return nil
	} else if len(Subtract(switched, met)) == 0 {
		return ErrOnlyCounters
	}
	undo.AlwaysLeft, undo.Leave = Union(undo.AlwaysLeft, Subtract(met, undo.Leave)), Union(undo.Leave, met)
	return nil
}

// ErrOnlyCounters refuses a repair that would leave all its keys, since they are counters.
var ErrOnlyCounters = invalid("these keys are counters, which no repair changes; an administrator can set one with `ebb put --force`")

// errAllLeft is given the keys that would be left even with IgnoreAlwaysLeave.
func errAllLeft(spans, stillLeft []*pb.Span) error {
	if len(Subtract(spans, stillLeft)) == 0 {
		return ErrOnlyCounters
	}
	return invalid("the cluster's settings have every rewind leave these keys; to change them all the same, add --ignore-always-leave")
}

// Count returns how many of a transaction's writes name a counter.
func (c Counters) Count(t *pb.Txn) (n int) {
	if !c.Any() {
		return 0
	}
	for _, branch := range [...][]*pb.Write{t.GetThen(), t.GetOtherwise()} {
		for _, w := range branch {
			if !DeletesSpan(w) && c.Has(w.Key) {
				n++
			}
		}
	}
	return n
}

// Remembers reports whether a version is a counter's deletion, which keeps its number.
func Remembers(exists bool, value []byte) bool { return !exists && len(value) > 0 }

// Drawn returns the number that a counter's next draw goes on from.
func Drawn(exists bool, value []byte) (n int64, ok bool) {
	return Number(exists || len(value) > 0, value)
}

// lostDraws returns whether a counter is held, and the number that it goes on from if it has no key.
func (c Counters) lostDraws(key []byte) (held bool, floor int64) {
	for _, lost := range c.lost {
		if bytes.HasPrefix(key, lost.Prefix) {
			held, floor = held || lost.Held, max(floor, lost.Floor)
		}
	}
	return held, floor
}

// LostDraws returns the prefixes that may have lost some.
func (c Counters) LostDraws() []*pb.LostDraws { return c.lost }

// Unusual reports whether a write to a key that holds a version depends on more than its value, and on whether it is a counter.
func (c Counters) Unusual(key []byte, v *pb.Version) bool {
	held, floor := c.lostDraws(key)
	return held || floor > 0 && !v.Exists || Remembers(v.Exists, v.Value)
}

// Write returns a write to a counter that holds a version, as it is to be carried out. Unless it is forced, it must raise the counter.
// A put may also start a new one at 0, and an add of 0 brings a deleted one back.
// A deleted one reads as absent, so whoever puts it, or adds under a condition that has read it, has counted from 0, and may not draw.
// Under a prefix that has a floor, a counter that was never drawn counts as deleted at that number.
// The refusal does not tell what the counter holds, since the writer may have no right to read it.
func (c Counters) Write(w *pb.Write, held *pb.Version, conditions []*pb.Condition) (*pb.Write, error) {
	onHold, floor := c.lostDraws(w.Key)
	absence := "once it has been deleted"
	if floor > 0 && !held.Exists && len(held.Value) == 0 && w.Kind != pb.Write_DELETE {
		held, absence = &pb.Version{Value: NumberValue(floor)}, "as a recovery or a restore may have lost it"
	}
	was, wasNumber := Drawn(held.Exists, held.Value)
	deleted := Remembers(held.Exists, held.Value)
	switch n, isNumber := Number(true, w.Value); {
	case c.Forced:
	case onHold && w.Kind != pb.Write_DELETE:
		return nil, pb.Errorf(pb.Code_FROZEN, "the counter %.200q refuses draws, %s", w.Key, WhyCountersAreHeld)
	case w.Kind == pb.Write_DELETE && held.Exists:
		return nil, refuseCounterWrite(w.Key, "it cannot be deleted")
	case w.Kind == pb.Write_ADD && (w.Amount < 0 || w.Amount == 0 && !deleted):
		return nil, refuseCounterWrite(w.Key, "an add to it must be above zero")
	case w.Kind == pb.Write_ADD && w.Amount != 0 && deleted && slices.ContainsFunc(conditions, func(read *pb.Condition) bool { return Contains(OfCondition(read), w.Key) }):
		return nil, refuseCounterWrite(w.Key, absence+", an add of 0 must bring it back before a transaction both reads it and adds to it")
	case w.Kind != pb.Write_PUT:
	case !isNumber:
		return nil, refuseCounterWrite(w.Key, "its value must be a whole number")
	case deleted:
		return nil, refuseCounterWrite(w.Key, absence+", an add of 0 must bring it back before a put")
	case !wasNumber || n < was || n == was && held.Exists:
		return nil, refuseCounterWrite(w.Key, "a put must raise it")
	}
	switch sum, fits := Add(was, w.Amount); {
	case w.Kind == pb.Write_DELETE && wasNumber && was > 0:
		return &pb.Write{Kind: w.Kind, Key: w.Key, Value: NumberValue(was), Premises: w.Premises}, nil
	case w.Kind != pb.Write_ADD || !deleted:
		return w, nil
	case !fits:
		return nil, invalid("adding %d to the deleted counter %.200q overflows a signed 64-bit integer", w.Amount, w.Key)
	default: // to an add, a deleted key holds 0
		return &pb.Write{Kind: w.Kind, Key: w.Key, Amount: sum, Premises: w.Premises}, nil
	}
}

// WhyCountersAreHeld ends a sentence that says which counters refuse draws.
const WhyCountersAreHeld = "since a recovery or a restore may have lost some: an administrator must run `ebb counters --advance N`, " +
	"with more than any counter can have issued, or `ebb ranges confirm counters` if no lost number is in use"

// HeldCounters returns the prefixes that refuse draws.
func HeldCounters(s *pb.Settings) (prefixes [][]byte) {
	for _, lost := range s.GetLostDraws() {
		if lost.Held {
			prefixes = append(prefixes, lost.Prefix)
		}
	}
	return prefixes
}

func refuseCounterWrite(key []byte, rule string) error {
	return invalid("%.200q is a counter, so %s, or its numbers could be issued twice; an administrator can force the write", key, rule)
}

// Watched returns the left keys whose numbers the damage must not have set back: those that the settings have a repair leave,
// and in a cluster that has not answered also the caller's own, since those then stand for its counters.
func (r Repair) Watched(s *pb.Settings) []*pb.Span {
	if !CountersAnswered(s) {
		return Union(r.Leave, LeftBySettings(s, r.IgnoreAlwaysLeave))
	}
	return LeftBySettings(s, r.IgnoreAlwaysLeave)
}

// LoweredRefusal refuses a rewind or an undo for the numbers that it would leave too low. It names no key, since its user may have no right to them.
func LoweredRefusal(isUndo bool) *pb.Error {
	if isUndo {
		return pb.Errorf(pb.Code_REFUSED, "it could lower a counter, whose numbers would then be issued twice; "+
			"if it revives one after a recovery or a whole restore, first bring that back with `ebb add KEY 0`")
	}
	return pb.Errorf(pb.Code_REFUSED, "it would bring back records after a transaction deleted or lowered a number that it leaves, which could then be issued twice: "+
		"first raise that again to what it was; or, if it is no counter, add --ignore-always-leave and name with --leave all that should stay")
}

// SaysNoCounters reports whether the keys that a rewind's caller says are no counters include all that it may change.
func SaysNoCounters(said, switched []*pb.Span) bool { return len(Subtract(switched, said)) == 0 }
