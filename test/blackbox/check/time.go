package check

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/ebbkv/ebb/test/blackbox/record"
)

const (
	// grace is how far the edge of the retention window may be from where the test puts it.
	grace = 3 * time.Second
	// outage is the longest silence of the meta range through which the edge must go on moving.
	outage = time.Second
	// slip is how far a timestamp may be from the wall clocks' time during its call.
	slip = 100 * time.Millisecond
	// writeLife is how long after its call has ended a write may still be stamped.
	writeLife = 10 * time.Second
)

// edge is where the window must have got to by some moment.
type edge struct {
	when time.Duration
	at   record.Timestamp
}

// followEdge works out where the window starts at each pulse. It is the retention behind the
// cluster's time, but for this: it stands still while the meta range is down, and after that or a
// jump of the clocks it catches up at twice real time. The test asks for one and a half times.
func (t *trial) followEdge() {
	t.edges = t.edges[max(len(t.edges)-1, 0):]
	for _, pulse := range t.round.Pulses {
		next := edge{pulse.When, pulse.Now - record.Timestamp(t.round.Retention.Microseconds())}
		if len(t.edges) > 0 {
			last := t.edges[len(t.edges)-1]
			if gap := pulse.When - last.when; gap <= outage {
				last.at += record.Timestamp(gap.Microseconds() * 3 / 2)
			}
			next.at = min(next.at, last.at)
		}
		t.edges = append(t.edges, next)
	}
}

// overdue returns how far outside the window a read's timestamp was when it was sent.
func (t *trial) overdue(op *record.Op) time.Duration {
	known := sort.Search(len(t.edges), func(i int) bool { return t.edges[i].when > op.Call })
	if known == 0 {
		return 0
	}
	return time.Duration(t.edges[known-1].at-op.AsOf) * time.Microsecond
}

// horizon returns the latest timestamp that can have left the window by the time a rewind ended.
func (t *trial) horizon(op *record.Op) record.Timestamp {
	now, pulses := t.round.End, t.round.Pulses
	// The first pulse to end after the call may have read the time before it. A job whose client has gone ends within the round.
	if i := 1 + sort.Search(len(pulses), func(i int) bool { return pulses[i].When > op.Return }); i < len(pulses) && op.Outcome != record.Unknown {
		now = pulses[i].Now
	}
	return now - record.Timestamp((t.round.Retention - slip).Microseconds())
}

// checkWindow checks that a time is refused once it has left the window, and not before or under a pin.
// A refusal is judged by the test's monotonic clock, since a step of the wall clocks must not erase history.
func (t *trial) checkWindow(op *record.Op) {
	retention, known := t.round.Retention, op.Born != record.Interval{}
	switch {
	case op.Outcome == record.TooOld && op.Pinned:
		t.violate(WrongRefusal, op, firstKey(op), "a pin held it: %s", op.Error)
	case op.Outcome == record.TooOld && known && op.Return-op.Born.Call < retention-grace:
		t.violate(WrongRefusal, op, firstKey(op), "it was at most %v old: %s", op.Return-op.Born.Call, op.Error)
	case op.Outcome == record.TooOld && op.Kind == record.Expired && op.Earliest <= op.AsOf:
		t.violate(WrongRefusal, op, firstKey(op), "the refusal of %d names %d as the earliest readable time", op.AsOf, op.Earliest)
	case op.Outcome == record.TooOld:
		if t.Tally["refused past retention"]++; op.Kind == record.Expired && t.overdue(op) > grace {
			t.Tally["refused past retention, where serving would have failed the test"]++
		}
	case op.Outcome == record.OK && op.Kind == record.Expired && t.overdue(op) > grace:
		t.violate(NotRefused, op, 0, "it was at least %v outside the window, and nothing pinned it", t.overdue(op))
	case op.Outcome == record.OK && op.Pinned && known && op.Call-op.Born.Return > retention:
		t.Tally["served past retention under a pin"]++
	}
}

// checkRealTime wants each commit's timestamp to name a moment of its call, where the wall clocks are right.
func (t *trial) checkRealTime() {
	for _, c := range t.commits {
		if t.round.Epoch == 0 {
			return
		}
		named := time.Duration(c.at-t.round.Epoch) * time.Microsecond
		early, late := c.op.Call-named, named-c.op.Return
		switch {
		case c.op.Outcome == record.OK:
		case c.op.Kind == record.Txn && !c.op.Etcd:
			late -= writeLife
		default: // a job goes on by itself, and etcd's requests carry no date
			late = 0
		}
		t.Worst["earliest timestamp before its call, in ms"] = max(t.Worst["earliest timestamp before its call, in ms"], int(early.Milliseconds()))
		t.Worst["latest timestamp after its answer, in ms"] = max(t.Worst["latest timestamp after its answer, in ms"], int(late.Milliseconds()))
		if max(early, late) > slip {
			t.violate(WrongTime, c.op, firstKey(c.op), "it was answered at %v, and its timestamp stands for %v", c.op.Return, named)
		}
	}
}

// checkOrder checks what is promised of timestamps and real time: "now" covers every acknowledged
// write, and a write or a rewind that begins after another was acknowledged has a later timestamp.
func (t *trial) checkOrder() {
	acknowledged := slices.DeleteFunc(slices.Clone(t.commits), func(c *commit) bool { return c.op.Outcome != record.OK })
	slices.SortFunc(acknowledged, func(a, b *commit) int { return cmp.Compare(a.op.Return, b.op.Return) })
	ops := slices.SortedFunc(slices.Values(t.round.Ops), func(a, b *record.Op) int { return cmp.Compare(a.Call, b.Call) })

	var latest record.Timestamp
	byKey, committed := map[record.Key]record.Timestamp{}, map[*record.Op]record.Timestamp{}
	for _, c := range t.commits {
		committed[c.op] = c.at
	}
	for _, op := range ops {
		for ; len(acknowledged) > 0 && acknowledged[0].op.Return < op.Call; acknowledged = acknowledged[1:] {
			c := acknowledged[0]
			latest = max(latest, c.at)
			for k := range c.versions {
				byKey[k] = max(byKey[k], c.at)
			}
		}
		switch at, wrote := committed[op]; {
		case wrote && at <= latest:
			t.violate(OutOfOrder, op, firstKey(op), "it committed at %d, and a write at %d had been acknowledged before it began", at, latest)
		case op.Outcome != record.OK:
		case op.Kind == record.Now && op.At < latest:
			t.violate(OutOfOrder, op, 0, "now is %d, and a write at %d had been acknowledged", op.At, latest)
		case op.AsOf == record.AsOfNow:
			keys := keysOf(op.Spans...)
			if i := slices.IndexFunc(keys, func(k record.Key) bool { return byKey[k] > op.At }); i >= 0 {
				t.violate(OutOfOrder, op, keys[i], "it read as of now at %d, and a write to key %d at %d had been acknowledged", op.At, keys[i], byKey[keys[i]])
			}
		}
	}
}
