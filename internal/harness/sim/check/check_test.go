package check

import (
	"errors"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/harness/eager"
)

// story builds a record in which each call begins after the last one returned.
type story struct {
	Record
	now time.Duration
}

var everything = []Span{{}}

func (s *story) call() Call {
	s.now += 2
	return Call{Name: "call", Invoked: s.now - 1, Returned: s.now, Outcome: OK, Clock: 1000}
}

func (s *story) put(at int64, tag string, pairs ...string) *Txn {
	t := &Txn{Call: s.call(), Tag: tag, Succeeded: true, At: at, ReadAt: at - 1, Logged: []int64{at}}
	for i := 0; i < len(pairs); i += 2 {
		t.Then.Writes = append(t.Then.Writes, Write{Key: pairs[i], Value: pairs[i+1], Delete: pairs[i+1] == ""})
	}
	s.Txns = append(s.Txns, t)
	return t
}

// add adds to the key c, and commits unless at is 0.
func (s *story) add(at, amount, sum int64) *Txn {
	t := s.put(at, "bad")
	if t.Then.Writes, t.Sums, t.Decided = []Write{{Key: "c", Add: true, Amount: amount}}, []int64{sum}, t.Returned; at == 0 {
		t.Logged = nil
	}
	return t
}

func (s *story) freeze() *Freeze {
	s.Freezes = append(s.Freezes, &Freeze{Call: s.call(), Spans: everything, Filter: eager.Filter{Tags: []string{"bad"}}, At: 65, Expires: 100})
	return s.Freezes[0]
}

func (s *story) rewind(at, to int64, onlyTag, tag string) *Rewind {
	r := &Rewind{Call: s.call(), Plan: eager.Plan{Spans: everything, To: to, Dependents: eager.Cut}, Tag: tag, Told: at, At: at}
	if onlyTag != "" {
		r.Tags = []string{onlyTag}
	}
	s.Rewinds = append(s.Rewinds, r)
	return r
}

// narrow repairs half of a new transaction, and commits unless at is 0.
func (s *story) narrow(at int64) *Rewind {
	s.put(70, "bad", "a", "5", "b", "5")
	r := s.rewind(at, 65, "bad", "r3")
	if r.Spans, r.Dependents = []Span{Point("a")}, eager.Keep; at == 0 {
		r.Outcome = Failed
	}
	return r
}

// found repairs two new transactions, from a time that the store chose.
func (s *story) found(to int64) {
	s.put(leaving+70, "bad", "a", "5")
	s.put(leaving+71, "bad", "b", "5")
	s.rewind(leaving+80, leaving+to, "bad", "r3").FindsTo = true
}

func (s *story) read(q Query, at int64, rows ...Row) *Read {
	r := &Read{Call: s.call(), Query: q, Spans: everything, AsOf: at, At: at, Rows: rows}
	if q == Get || q == History {
		r.Spans = []Span{Point(rows[0].Key)}
	}
	s.Reads = append(s.Reads, r)
	return r
}

func row(key, value string, at int64, tag string) Row {
	return Row{key, Version{At: at, Exists: value != "", Value: value, Tag: tag}}
}

// incident is a correct record, with handles on the parts that the cases below spoil.
type incident struct {
	story
	bad, guarded, lost, refused                    *Txn
	repair                                         *Rewind
	scan, current, history, diff, plan, old, final *Read
	pin                                            *Pin
}

func newIncident() *incident {
	s := &incident{story: story{Record: Record{Keys: []string{"a", "b", "c"}, Retention: 999}}}
	a10, b10, a20, b20 := row("a", "1", 10, ""), row("b", "1", 10, ""), row("a", "2", 20, "bad"), row("b", "2", 20, "bad")
	c20, b30, a40 := row("c", "2", 20, "bad"), row("b", "3", 30, ""), row("a", "1", 40, "r1")
	s.put(10, "", "a", "1", "b", "1")
	s.bad = s.put(20, "bad", "a", "2", "b", "2", "c", "2")
	s.guarded = s.put(30, "", "b", "3")
	s.guarded.Conditions = []Condition{{Test: ValueIs, Span: Point("b"), Value: "2"}, {Test: UnchangedSince, At: 20}}
	s.refused = s.put(31, "", "a", "x")
	s.refused.Conditions, s.refused.Succeeded, s.refused.Logged = []Condition{{Test: WrittenAt, Span: Point("a"), At: 10}}, false, nil
	s.plan = s.read(Plan, 39)
	s.plan.Report = eager.Report{Preview: true,
		Keys: []eager.KeyReport{
			{Key: "a", Rewound: true, Before: a20.Version, After: a10.Version},
			{Key: "b", Conflict: true, Before: b30.Version, Undamaged: b10.Version},
			{Key: "c", Rewound: true, Before: c20.Version}},
		Txns: []eager.TxnReport{{At: 20, Tag: "bad", Fate: eager.WasCut, Writes: []eager.WriteReport{
			{Key: "a", Version: a20.Version}, {Key: "b", Version: b20.Version, InForce: true}, {Key: "c", Version: c20.Version}}}}}
	s.repair = s.rewind(40, 15, "bad", "r1")
	s.plan.Since, s.plan.Of, s.repair.Counts = 15, s.repair, &eager.Counts{Cut: 1}
	s.scan = s.read(Scan, 40, a40, b30)
	s.current = s.read(Get, 41, a40)
	s.current.AsOf = 0
	s.history = s.read(History, 41, a40, a20, a10)
	s.diff = s.read(Diff, 41)
	s.diff.Since, s.diff.Changes = 10, []Change{{Key: "b", Before: b10.Version, After: b30.Version}}
	s.rewind(50, 0, "", "r2").Undoes = s.repair
	s.read(Scan, 50, row("a", "2", 50, "r2"), b30, row("c", "2", 50, "r2"))
	s.lost = s.put(60, "", "b", "4")
	s.lost.Outcome, s.lost.At, s.lost.Then.Clear = Unknown, 0, everything
	s.final = s.read(Scan, 60, row("b", "4", 60, ""))
	s.pin = &Pin{Call: s.call(), Spans: everything, At: 20}
	s.old = s.read(Scan, 20, a20, b20, c20)
	s.Instants = []*Instant{{Call: s.call(), Spans: everything, At: 50}}
	return s
}

func TestEachRuleCanFail(t *testing.T) {
	past := func(s *incident) { s.old.Clock = 5000 }
	for _, c := range []struct {
		name, rule string
		spoil      func(s *incident)
	}{
		{"nothing wrong", "", func(*incident) {}},
		{"a scan misses a key", "wrong answer", func(s *incident) { s.scan.Rows = s.scan.Rows[:1] }},
		{"a limit explains it", "", func(s *incident) { s.scan.Rows, s.scan.Limit = s.scan.Rows[:1], 1 }},
		{"a count is off", "wrong answer", func(s *incident) { s.scan.Query, s.scan.Count = Count, 3 }},
		{"half a rewind", "wrong answer", func(s *incident) { s.scan.Rows = append(s.scan.Rows, row("c", "2", 20, "bad")) }},
		{"a filter is ignored", "wrong answer", func(s *incident) { s.scan.Rows[1] = row("b", "1", 40, "r1") }},
		{"a rewind keeps the old timestamp", "wrong answer", func(s *incident) { s.scan.Rows[0].At = 10 }},
		{"a rewind changes the past", "wrong answer", func(s *incident) { s.old.Rows[0] = row("a", "1", 10, "") }},
		{"a history skips a version", "wrong answer", func(s *incident) { s.history.Rows = s.history.Rows[:2] }},
		{"it had left the window", "", func(s *incident) { s.history.Rows, s.history.Clock = s.history.Rows[:2], 1020 }},
		{"a diff misses a key", "wrong answer", func(s *incident) { s.diff.Changes = nil }},
		{"activity is counted", "", func(s *incident) { s.diff.Query, s.diff.Writes = Activity, map[string]int{"bad": 3, "": 1, "r1": 2} }},
		{"activity leaves out a rewind", "wrong answer", func(s *incident) { s.diff.Query, s.diff.Writes = Activity, map[string]int{"bad": 3, "": 1} }},
		{"a plan hides a conflict", "wrong account", func(s *incident) { s.plan.Report.Keys[1].Conflict = false }},
		{"a plan has a wrong value", "wrong account", func(s *incident) { s.plan.Report.Keys[0].After = Version{} }},
		{"a plan hides a cut transaction", "wrong account", func(s *incident) { s.plan.Report.Txns = s.plan.Report.Txns[:0] }},
		{"it says that a write went", "wrong account", func(s *incident) { s.plan.Report.Txns[0].Writes[1].InForce = false }},
		{"a job miscounts", "wrong account", func(s *incident) { s.repair.Counts.Undone++ }},
		{"a rewind cuts unasked", "wrong answer", func(s *incident) { s.repair.Dependents, s.repair.Counts, s.plan.Outcome = eager.Keep, nil, Failed }},
		{"a rewind should have been refused", "wrong account", func(s *incident) { s.narrow(80) }},
		{"it was", "", func(s *incident) { s.narrow(0).Refused = true }},
		{"a whole one is refused", "refused for no reason", func(s *incident) { r := s.narrow(0); r.Refused, r.Spans = true, everything }},
		{"a tag that wrote is not found", "refused for no reason", func(s *incident) { s.narrow(0).Outcome = NotFound }},
		{"a mistyped one is not", "", func(s *incident) { r := s.narrow(0); r.Outcome, r.Tags[0] = NotFound, "bda" }},
		{"the store finds the first bad write", "", func(s *incident) { s.found(69) }},
		{"it misses that", "wrong account", func(s *incident) { s.found(70) }},
		{"a mistyped one commits", "wrong account", func(s *incident) { s.narrow(80).Tags[0] = "bda" }},
		{"a fresh deletion is forgotten", "wrong answer", func(s *incident) { s.read(Get, 45, row("c", "", 0, "")) }},
		{"an old deletion is collected", "", func(s *incident) { s.read(Get, 45, row("c", "", 0, "")).Clock = 1040 }},
		{"a read of what a restore left out", "answered across a restore", func(s *incident) { s.restoredAt, s.RestoreEnded = 19, 21 }},
		{"it is refused", "", func(s *incident) { s.restoredAt, s.RestoreEnded, s.old.Outcome = 19, 21, TooOld }},
		{"so is the restored moment", "refused in the window", func(s *incident) { s.restoredAt, s.RestoreEnded, s.old.Outcome = 20, 21, TooOld }},
		{"a failed write shows", "wrong answer", func(s *incident) { s.lost.Outcome = Failed }},
		{"a failed write hides", "failure applied", func(s *incident) { s.lost.Outcome, s.final.Outcome = Failed, Failed }},
		{"a retry applies again", "applied twice", func(s *incident) { s.bad.Logged = []int64{19, 20} }},
		{"an answer at another time", "read timestamp", func(s *incident) { s.scan.At++ }},
		{"a false condition passes", "condition", func(s *incident) { s.guarded.Conditions[1].At = 19 }},
		{"a true condition fails", "condition", func(s *incident) { s.refused.Conditions[0].At = 20 }},
		{"a transaction reads too early", "read timestamp", func(s *incident) { s.guarded.ReadAt = 19 }},
		{"two writes share a timestamp", "timestamp", func(s *incident) { s.put(10, "", "a", "x") }},
		{"a cancelled rewind commits", "rewind outcome", func(s *incident) { s.repair.Outcome, s.repair.Told = Failed, 0 }},
		{"now misses a write", "stale now", func(s *incident) { s.Instants[0].At = 49 }},
		{"a current read is stale", "not strictly serializable", func(s *incident) { s.current.At, s.current.Rows[0] = 39, row("a", "2", 20, "bad") }},
		{"it overlapped the write", "", func(s *incident) {
			s.current.At, s.current.Rows[0], s.current.Invoked = 39, row("a", "2", 20, "bad"), s.repair.Invoked
		}},
		{"a failed condition is stale", "not strictly serializable", func(s *incident) { s.refused.ReadAt = 5 }},
		{"a write lands in the past", "not strictly serializable", func(s *incident) { s.put(5, "", "a", "x"); s.history.Outcome = Failed }},
		{"refused too soon", "refused in the window", func(s *incident) { s.old.Outcome = TooOld }},
		{"refused in time", "", func(s *incident) { past(s); s.old.Outcome = TooOld }},
		{"refused though pinned", "refused under a pin", func(s *incident) { past(s); s.old.Outcome, s.old.Pin = TooOld, s.pin }},
		{"the pin had expired", "", func(s *incident) { past(s); s.old.Outcome, s.old.Pin, s.pin.Expires = TooOld, s.pin, 4000 }},
		{"an add is right", "", func(s *incident) { s.add(70, 5, 5); s.add(71, -7, -2) }},
		{"an add misses the one before", "wrong sum", func(s *incident) { s.add(70, 5, 5); s.add(71, 7, 7) }},
		{"an add lands on text", "added to no number", func(s *incident) { s.put(69, "", "c", "text"); s.add(70, 5, 5) }},
		{"text is refused", "", func(s *incident) { s.put(69, "", "c", "text"); s.add(0, 5, 0).Outcome = Invalid }},
		{"a number is refused", "refused a number", func(s *incident) {
			s.put(69, "", "c", "text")
			s.put(70, "", "c", "1")
			s.add(0, 5, 0).Outcome = Invalid
		}},
		{"an account is overdrawn", "condition", func(s *incident) {
			s.add(70, -5, -5).Conditions = []Condition{{Test: AtLeast, Span: Point("c"), Number: 5}}
		}},
		{"a frozen write is refused", "", func(s *incident) { s.freeze(); s.add(0, 1, 0).Outcome = Frozen }},
		{"a frozen write commits", "frozen write", func(s *incident) { s.freeze(); s.add(70, 1, 1) }},
		{"it commits late, below the freeze", "frozen write", func(s *incident) { s.freeze(); s.add(61, 1, 1) }},
		{"the freeze had expired", "", func(s *incident) { s.freeze(); s.add(100, 1, 1) }},
		{"it was being released", "", func(s *incident) { s.freeze().Releasing = s.call().Invoked; s.add(70, 1, 1) }},
		{"a released freeze refuses", "refused by no freeze", func(s *incident) { s.freeze().Released = s.call().Returned; s.add(0, 1, 0).Outcome = Frozen }},
		{"a freeze refuses another tag", "refused by no freeze", func(s *incident) { s.freeze().Filter.Tags[0] = "x"; s.add(0, 1, 0).Outcome = Frozen }},
		{"answered with no pin left", "answered past the window", func(s *incident) { s.old.Expired = true }},
	} {
		s := newIncident()
		c.spoil(s)
		err, rule := s.Check(), ""
		if v, ok := errors.AsType[*Violation](err); ok {
			rule = v.Rule
		}
		if rule != c.rule {
			t.Errorf("%s: got %v, want %q", c.name, err, c.rule)
		}
	}
}

// Writes to different keys may be stamped against real time, so long as no one reader sees that.
func TestTimestampsNeedNotFollowRealTime(t *testing.T) {
	s := &story{Record: Record{Keys: []string{"a", "b"}, Retention: 999}}
	s.put(20, "", "a", "1")
	s.put(10, "", "b", "1")
	scan := s.read(Scan, 15, row("b", "1", 10, ""))
	if err := s.Check(); err != nil {
		t.Error(err)
	}
	scan.AsOf, scan.Invoked = 0, 0
	if err := s.Check(); err == nil {
		t.Error("a current read saw the second write without the first")
	}
}

func TestWriteSkewAtOneTimestamp(t *testing.T) {
	s := &story{Record: Record{Keys: []string{"a", "b"}}}
	for _, keys := range [][2]string{{"a", "b"}, {"b", "a"}} {
		txn := s.put(10, "", keys[0], "1")
		txn.Invoked, txn.Conditions = 0, []Condition{{Test: WrittenAt, Span: Point(keys[1])}}
	}
	if err := s.Check(); err == nil {
		t.Error("two transactions each found the other's key absent")
	}
}
