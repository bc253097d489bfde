package check

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/harness/eager"
	"github.com/ebbkv/ebb/test/blackbox/record"
)

// The keys of the story. c is in another group than a and b.
const a, b, c, d record.Key = 0, 1, record.GroupSize, 2 * record.GroupSize

var allKeys = record.Span{To: 4 * c}

var everything = []record.Span{{From: a, To: c + 1}}

// story is a right record, written out by hand. Its calls are a second apart and do not overlap.
type story struct {
	*record.Round
	named map[string]*record.Op
}

func (s *story) add(name string, op record.Op) *record.Op {
	op.ID = int64(len(s.Ops) + 1)
	op.Worker, op.Call = int(op.ID), time.Duration(op.ID)*time.Second
	if op.Return = op.Call + time.Millisecond; op.Outcome == "" {
		op.Outcome = record.OK
	}
	s.Ops, s.named[name] = append(s.Ops, &op), &op
	return &op
}

// put adds a transaction that puts keys, and returns the version that it gives them. It leaves no evidence.
func (s *story) put(name string, outcome record.Outcome, at record.Timestamp, tag string, keys ...record.Key) record.Version {
	op := s.add(name, record.Op{Kind: record.Txn, Outcome: outcome, Tag: tag})
	if outcome == record.OK {
		op.At, op.ReadAt, op.Succeeded = at, at-1, true
	}
	for _, k := range keys {
		op.Then = append(op.Then, record.Write{Action: record.Put, Span: record.One(k), Value: record.Mark(op.ID, true)})
	}
	return record.Version{Exists: true, Value: record.Mark(op.ID, true), At: at, Tag: tag}
}

func (s *story) leaveReceipt(v record.Version) record.Version {
	s.Receipts, s.AllReceipts = append(s.Receipts, v), s.AllReceipts+1
	return v
}

func (s *story) rewind(name string, job uint64, to record.Timestamp, onlyTag string, at record.Timestamp) {
	op := s.add(name, record.Op{Kind: record.Rewind, Spans: everything, Since: to, Dependents: eager.Cut, At: at, Job: job, Succeeded: true})
	if onlyTag != "" {
		op.Filter.Tags = []string{onlyTag}
	}
	s.Jobs = append(s.Jobs, record.Job{ID: job, Reason: record.Mark(op.ID, true), At: at})
}

// post adds a transaction that adds to the key d, and commits unless at is 0.
func (s *story) post(name string, outcome record.Outcome, at record.Timestamp, amount, sum int64) {
	op := s.add(name, record.Op{Kind: record.Txn, Outcome: outcome, Tag: "bad", Then: []record.Write{{Action: record.Add, Span: record.One(d), Amount: amount}}})
	if at != 0 {
		op.At, op.ReadAt, op.Succeeded, op.Sums = at, at-1, true, []int64{sum}
		s.leaveReceipt(record.Version{Value: record.Mark(op.ID, true), At: at})
	}
}

// keepBooks adds, freezes and administers.
func (s *story) keepBooks() {
	s.post("deposit", record.OK, 70, 5, 5)
	s.post("withdrawal", record.OK, 71, -5, 0)
	s.named["withdrawal"].If = []record.Condition{{Test: record.AtLeast, Span: record.One(d), Number: 5}}
	spans := []record.Span{record.One(d)}
	freeze := s.add("freeze", record.Op{Kind: record.Freeze, Spans: spans, Filter: eager.Filter{Tags: []string{"bad"}}, At: 72, Expires: 100})
	s.post("frozen", record.Frozen, 0, 1, 0)
	freeze.Release = s.add("release", record.Op{Outcome: record.Failed}).Interval
	s.post("thawed", record.OK, 80, 1, 1)
	s.add("mistyped", record.Op{Kind: record.Rewind, Spans: spans, Since: 60, Filter: eager.Filter{Tags: []string{"bda"}}, Outcome: record.NotFound})
	s.add("grant", record.Op{Kind: record.AddItem, Items: []string{"x"}})
	s.add("granted", record.Op{Kind: record.ListItems, Items: []string{"x"}})
	s.add("revoke", record.Op{Kind: record.RemoveItem, Items: []string{"x"}})
	s.add("revoked", record.Op{Kind: record.ListItems})
}

func modelled(v record.Version) eager.Version {
	return eager.Version{At: int64(v.At), Exists: v.Exists, Value: v.Value, Tag: v.Tag}
}

func (s *story) scan(name string, asOf, at record.Timestamp, versions ...record.Version) {
	op := s.add(name, record.Op{Kind: record.Scan, Spans: everything, AsOf: asOf, At: at})
	for i, v := range versions {
		op.Rows = append(op.Rows, record.Row{Key: []record.Key{a, b, c}[i], Version: v})
	}
}

func restored(v record.Version, job uint64, at record.Timestamp) record.Version {
	v.At, v.Tag = at, record.RewindTag(job)
	return v
}

func newStory() *story {
	s := &story{Round: &record.Round{Number: 1, Start: 1, End: 1000, Retention: 10 * time.Second}, named: map[string]*record.Op{}}
	good := s.leaveReceipt(s.put("good", record.OK, 10, "good", a, b))
	bad := s.leaveReceipt(s.put("bad", record.OK, 20, "bad", a, b))
	created := s.put("created", record.OK, 25, "bad", c)
	s.Histories = []record.Row{{Key: c, Version: created}}
	s.put("failed", record.Failed, 0, "good", a)
	s.put("unknown, not applied", record.Unknown, 0, "good", a)
	paid := s.leaveReceipt(s.put("unknown, applied", record.Unknown, 30, "good", b))
	s.scan("before it lands", record.Current, 29, bad, bad, created)
	s.scan("after it lands", record.Current, 31, bad, paid, created)
	s.add("condition", record.Op{Kind: record.Txn, At: 32, ReadAt: 32, Then: s.named["good"].Then,
		If: []record.Condition{{Test: record.Unchanged, Span: record.Span{From: a, To: b + 1}, At: 20}}})

	s.rewind("filtered", 1, 10, "bad", 40)
	s.scan("rewound", record.Current, 41, restored(good, 1, 40), paid)
	s.scan("below the rewind", 39, 39, bad, paid, created)
	s.Jobs[0].Counts = &eager.Counts{Undone: 1, Cut: 1}
	s.add("changes", record.Op{Kind: record.Plan, Spans: everything, Job: 1, At: 40, Report: eager.Report{Keys: []eager.KeyReport{
		{Key: a.Name(), Rewound: true, Before: modelled(bad), After: modelled(good)},
		{Key: b.Name(), Conflict: true, Before: modelled(paid), Undamaged: modelled(good)},
		{Key: c.Name(), Rewound: true, Before: modelled(created)}}}})
	s.rewind("undo", 2, 39, "", 50)
	s.named["undo"].Undoes = 1
	s.scan("undone", record.AsOfNow, 51, restored(bad, 2, 50), paid, restored(created, 2, 50))
	s.rewind("plain", 3, 10, "", 60)
	s.scan("all back", record.Current, 61, restored(good, 3, 60), restored(good, 3, 60))
	s.add("cancelled", record.Op{Kind: record.Rewind, Spans: everything, Since: 20, Cancel: true, Outcome: record.Failed})

	s.add("lone get", record.Op{Kind: record.Get, Spans: []record.Span{record.One(b)}, Rows: []record.Row{{Key: b, Version: restored(good, 3, 60)}}})
	s.add("count", record.Op{Kind: record.Count, Spans: everything, AsOf: 25, At: 25, Count: 3})
	s.add("diff", record.Op{Kind: record.Diff, Spans: everything, Since: 20, AsOf: 50, At: 50,
		Changes: []record.Change{{Key: b, Before: bad, After: paid}, {Key: c, After: restored(created, 2, 50)}}})
	s.add("activity", record.Op{Kind: record.Activity, Spans: everything, Since: 40, AsOf: 50, At: 50,
		Tags: map[string]record.Tally{record.RewindTag(2): {Count: 2, First: 50, Last: 50}}})
	s.add("history", record.Op{Kind: record.History, Spans: []record.Span{record.One(b)}, AsOf: 59, At: 59, Pinned: true,
		Rows: []record.Row{{Key: b, Version: paid}, {Key: b, Version: bad}, {Key: b, Version: good}}})
	s.add("now", record.Op{Kind: record.Now, At: 60})
	s.add("expired", record.Op{Kind: record.Expired, AsOf: 10, At: 10, Born: s.named["good"].Interval, Outcome: record.TooOld, Earliest: 10e6})
	s.put("forbidden", record.Denied, 0, "good", a)
	s.named["forbidden"].Forbidden = true
	for when := time.Duration(0); when < s.named["expired"].Call; when += 100 * time.Millisecond {
		s.Pulses = append(s.Pulses, record.Pulse{When: when, Now: record.Timestamp(when.Microseconds())})
	}
	s.keepBooks()
	return s
}

func rules(v *Verdict) []Rule {
	var broken []Rule
	for _, violation := range v.Violations {
		broken = append(broken, violation.Rule)
	}
	return broken
}

func TestARightRecordPasses(t *testing.T) {
	verdict := New(allKeys).Check(newStory().Round)
	if len(verdict.Violations) > 0 || verdict.Tally["transactions committed"] != 7 || verdict.Tally["keys rewound"] != 7 {
		t.Fatalf("%+v", verdict)
	}
}

func TestEachWrongRecordFails(t *testing.T) {
	type ops = map[string]*record.Op
	late := func(v record.Version) record.Version { v.At = 900; return v }
	for name, test := range map[string]struct {
		breaks Rule
		spoil  func(*story, ops)
	}{
		"an acknowledged write is gone":      {LostWrite, func(s *story, _ ops) { s.Histories = nil }},
		"an earlier round's receipt is gone": {LostWrite, func(s *story, _ ops) { s.AllReceipts-- }},
		"an acknowledged rewind is gone":     {LostWrite, func(s *story, _ ops) { s.Jobs = s.Jobs[:2] }},
		"a retry is applied too": {AppliedTwice, func(s *story, _ ops) {
			s.Histories = append(s.Histories, record.Row{Key: c, Version: late(s.Histories[0].Version)})
		}},
		"a retry overwrites its receipt": {AppliedTwice, func(s *story, _ ops) { s.Receipts[0] = late(s.Receipts[0]) }},
		"a rewind runs twice":            {AppliedTwice, func(s *story, _ ops) { s.Jobs = append(s.Jobs, record.Job{ID: 4, Reason: s.Jobs[2].Reason, At: 900}) }},
		"a failed write is applied":      {FailureApplied, func(s *story, op ops) { s.leaveReceipt(record.Version{Value: op["failed"].Then[0].Value, At: 900}) }},
		"a cancelled rewind commits": {FailureApplied, func(s *story, op ops) {
			s.Jobs = append(s.Jobs, record.Job{ID: 4, Reason: record.Mark(op["cancelled"].ID, true), At: 900})
		}},
		"nobody made a write":           {Phantom, func(s *story, _ ops) { s.leaveReceipt(record.Version{Value: record.Mark(999, true), At: 900}) }},
		"a false condition holds":       {WrongCondition, func(_ *story, op ops) { op["bad"].If = []record.Condition{{Test: record.Absent, Span: record.One(a)}} }},
		"a true condition fails":        {WrongCondition, func(_ *story, op ops) { op["condition"].If[0].At = 30 }},
		"a scan skips a range":          {WrongRead, func(_ *story, op ops) { op["below the rewind"].Rows = op["below the rewind"].Rows[:2] }},
		"a replica answers too early":   {WrongRead, func(_ *story, op ops) { op["below the rewind"].Rows = op["before it lands"].Rows }},
		"a rewind changes the past":     {WrongRead, func(_ *story, op ops) { op["below the rewind"].Rows = op["rewound"].Rows }},
		"a rewind skips a range":        {WrongRead, func(_ *story, op ops) { op["all back"].Rows[1] = op["undone"].Rows[1] }},
		"a filter is ignored":           {WrongRead, func(_ *story, op ops) { op["rewound"].Rows[1].Version = op["rewound"].Rows[0].Version }},
		"an undo does nothing":          {WrongRead, func(_ *story, op ops) { op["undone"].Rows = op["rewound"].Rows }},
		"another time is read":          {WrongRead, func(_ *story, op ops) { op["below the rewind"].At = 38 }},
		"a count is short":              {WrongRead, func(_ *story, op ops) { op["count"].Count-- }},
		"a diff misses a key":           {WrongChanges, func(_ *story, op ops) { op["diff"].Changes = op["diff"].Changes[1:] }},
		"a chart misses a rewind":       {WrongChanges, func(_ *story, op ops) { op["activity"].Tags = nil }},
		"a conflict is not flagged":     {WrongAccount, func(_ *story, op ops) { op["changes"].Report.Keys[1].Conflict = false }},
		"a job miscounts":               {WrongAccount, func(s *story, _ ops) { s.Jobs[0].Counts.Cut = 0 }},
		"a transaction is cut unasked":  {WrongRead, func(_ *story, op ops) { op["filtered"].Dependents = eager.Keep }},
		"a tag that wrote is not found": {Groundless, func(_ *story, op ops) { op["mistyped"].Filter.Tags[0] = "bad" }},
		"a rewind is refused for nothing": {Groundless, func(s *story, op ops) {
			s.Jobs = append(s.Jobs, record.Job{ID: 4, Reason: record.Mark(op["cancelled"].ID, true), Failed: true})
		}},
		"an add misses another":     {WrongSum, func(_ *story, op ops) { op["withdrawal"].Sums[0] = -5 }},
		"an account is overdrawn":   {WrongCondition, func(_ *story, op ops) { op["withdrawal"].If[0].Number = 6 }},
		"a number is refused":       {Groundless, func(_ *story, op ops) { op["frozen"].Outcome = record.Invalid }},
		"a frozen write commits":    {FrozenWrite, func(_ *story, op ops) { op["freeze"].Release = op["revoked"].Interval }},
		"a released freeze refuses": {Groundless, func(_ *story, op ops) { op["frozen"].Interval = op["revoked"].Interval }},
		"a grant is lost":           {LostChange, func(_ *story, op ops) { op["granted"].Items = nil }},
		"a revoked grant is back":   {LostChange, func(_ *story, op ops) { op["revoked"].Items = op["grant"].Items }},
		"a write outlives its request": {WrongTime, func(s *story, op ops) {
			s.Epoch, op["unknown, applied"].Interval, s.Receipts[2].At = 1, record.Interval{}, 11e6
			s.Ops, s.Jobs, s.Histories, s.Receipts = []*record.Op{op["unknown, applied"]}, nil, nil, s.Receipts[2:3]
		}},
		"a write is stamped too early": {WrongTime, func(s *story, _ ops) { s.Epoch = 1 }},
		"a history has a gap":          {WrongHistory, func(_ *story, op ops) { op["history"].Rows = slices.Delete(op["history"].Rows, 1, 2) }},
		"pinned history is collected":  {WrongHistory, func(_ *story, op ops) { op["history"].Rows = op["history"].Rows[:2] }},
		"a get is stale":               {NotSerializable, func(_ *story, op ops) { op["lone get"].Rows[0] = op["undone"].Rows[1] }},
		"a scan is right but stale":    {NotSerializable, func(_ *story, op ops) { op["all back"].At, op["all back"].Rows = 51, op["undone"].Rows }},
		"a write is seen, then not": {NotSerializable, func(_ *story, op ops) {
			op["before it lands"].Interval, op["after it lands"].Interval = op["after it lands"].Interval, op["before it lands"].Interval
		}},
		"a read sees a write not yet sent": {NotSerializable, func(_ *story, op ops) { op["after it lands"].Interval = op["failed"].Interval }},
		"two writes skew": {NotSerializable, func(s *story, op ops) {
			for name, keys := range map[string][2]record.Key{"x": {a, b}, "y": {b, a}} {
				s.leaveReceipt(s.put(name, record.OK, 900, "", keys[0]))
				op[name].If = []record.Condition{{Test: record.WrittenAt, Span: record.One(keys[1]), At: 60}}
			}
			op["x"].Interval = op["y"].Interval
		}},
		"now is behind a write":       {OutOfOrder, func(_ *story, op ops) { op["now"].At = 59 }},
		"as of now is behind a write": {OutOfOrder, func(_ *story, op ops) { op["undone"].At, op["undone"].Rows = 41, op["rewound"].Rows }},
		"a client's writes go back": {OutOfOrder, func(s *story, op ops) {
			s.leaveReceipt(s.put("x", record.OK, 15, "", 3*c))
			op["x"].Worker = op["bad"].Worker
		}},
		"two clients' writes go back":         {OutOfOrder, func(s *story, _ ops) { s.leaveReceipt(s.put("x", record.OK, 15, "", 3*c)) }},
		"an unanswered write goes back":       {OutOfOrder, func(s *story, _ ops) { s.leaveReceipt(s.put("x", record.Unknown, 15, "", 3*c)) }},
		"a write lands in a checked round":    {OutOfOrder, func(s *story, _ ops) { s.Start = 10 }},
		"an expired time is served":           {NotRefused, func(_ *story, op ops) { op["expired"].Outcome = record.OK }},
		"a pinned time is refused":            {WrongRefusal, func(_ *story, op ops) { op["history"].Outcome = record.TooOld }},
		"a recent time is refused":            {WrongRefusal, func(_ *story, op ops) { op["expired"].Born = op["now"].Interval }},
		"a refusal names no later time":       {WrongRefusal, func(_ *story, op ops) { op["expired"].Earliest = 0 }},
		"an allowed call is denied":           {WrongDenial, func(_ *story, op ops) { op["count"].Outcome = record.Denied }},
		"a forbidden read is served":          {Trespass, func(_ *story, op ops) { op["count"].Forbidden = true }},
		"a forbidden read gets past the door": {Trespass, func(_ *story, op ops) { op["expired"].Forbidden = true }},
		"a forbidden write lands unanswered":  {Trespass, func(_ *story, op ops) { op["unknown, applied"].Forbidden = true }},
		"a denied write is applied": {FailureApplied, func(s *story, op ops) {
			s.leaveReceipt(record.Version{Value: op["forbidden"].Then[0].Value, At: 900})
		}},
		"an error has no excuse": {UnexpectedError, func(_ *story, op ops) { op["count"].Outcome = record.Unexpected }},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory()
			test.spoil(s, s.named)
			if broken := rules(New(allKeys).Check(s.Round)); !slices.Contains(broken, test.breaks) {
				t.Fatalf("it breaks %q, and should break %q", broken, test.breaks)
			}
		})
	}
}

func TestAnUnknownOutcomeMayLandInTheNextRound(t *testing.T) {
	for name, want := range map[string][]Rule{"unknown, not applied": nil, "failed": {Phantom}} {
		first, checker := newStory(), New(allKeys)
		checker.Check(first.Round)
		next := &story{Round: &record.Round{Number: 2, Start: first.End, End: 2000, AllReceipts: first.AllReceipts}}
		next.leaveReceipt(record.Version{Value: first.named[name].Then[0].Value, At: 1500})
		if broken := rules(checker.Check(next.Round)); !slices.Equal(broken, want) {
			t.Errorf("%s: it breaks %q, and should break %q", name, broken, want)
		}
	}
}

// The read is 24 s old, with 10 s of retention.
func TestTheWindowCatchesUpAfterAnOutage(t *testing.T) {
	for outage, want := range map[record.Interval][]Rule{
		{Call: 5 * time.Second, Return: 23 * time.Second}: nil,
		{Call: 1 * time.Second, Return: 13 * time.Second}: {NotRefused},
	} {
		s := newStory()
		s.named["expired"].Outcome = record.OK
		s.Pulses = slices.DeleteFunc(s.Pulses, func(p record.Pulse) bool { return outage.Call < p.When && p.When < outage.Return })
		if broken := rules(New(allKeys).Check(s.Round)); !slices.Equal(broken, want) {
			t.Errorf("after an outage of %v it breaks %q, and should break %q", outage, broken, want)
		}
	}
}

func TestAStaleReadIsNamed(t *testing.T) {
	s := newStory()
	s.named["lone get"].Rows[0] = s.named["undone"].Rows[1]
	if v := New(allKeys).Check(s.Round).Violations; len(v) != 1 || v[0].Op != s.named["lone get"] {
		t.Fatalf("%+v", v)
	}
}

func TestThePictureShowsTheViolationAndTheFaults(t *testing.T) {
	s := newStory()
	s.named["count"].Count--
	verdict := New(allKeys).Check(s.Round)
	var page bytes.Buffer
	if err := verdict.Picture(&page, verdict.Violations[0], []record.Fault{{Kind: "kill all"}}); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{"it counted 2 rows", "kill all", "#1 txn"} {
		if !strings.Contains(page.String(), want) {
			t.Errorf("the page lacks %q", want)
		}
	}
}
