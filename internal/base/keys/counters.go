package keys

import (
	"bytes"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// A counter issues numbers, so it must never go back. Ebb cannot tell one from a balance by its writes, and so a cluster declares
// its counters. Then every repair leaves them, and the ranges accept only the writes that raise them.

// Counters is the keys that a cluster has declared so. The zero value has none.
type Counters struct{ prefixes [][]byte }

// CountersOf returns those of some settings, which may be nil.
func CountersOf(s *pb.Settings) Counters { return Counters{s.GetCounters()} }

// Any reports whether some key is a counter.
func (c Counters) Any() bool { return len(c.prefixes) > 0 }

// Has reports whether a key is a counter.
func (c Counters) Has(key []byte) bool {
	return slices.ContainsFunc(c.prefixes, func(prefix []byte) bool { return bytes.HasPrefix(key, prefix) })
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
			return nil, errAllLeft(r.Spans, s)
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

func errAllLeft(spans []*pb.Span, s *pb.Settings) error {
	if !Meet(spans, AlwaysLeft(s.GetAlwaysLeave())) {
		return invalid("these keys are counters, which no repair changes; an administrator can set one with `ebb put --force`")
	}
	return invalid("the cluster's settings have every rewind leave these keys; to change them all the same, add --ignore-always-leave")
}
