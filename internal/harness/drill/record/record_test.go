package record

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/harness/drill/dataset"
)

// fixture is a record in which a and b, two damaged keys, were loaded together at 10.
type fixture struct {
	*Record
	a, b   dataset.Key
	loaded Version
}

func newFixture(t *testing.T) fixture {
	t.Helper()
	data, err := dataset.New(dataset.Shape{Prefix: "d/", Invoices: 100, Corrupt: 50, Spans: 1, ValueSize: 16, Workers: 2}, 0)
	if err != nil {
		t.Fatal(err)
	}
	f := fixture{Record: New(data), a: data.InvoicesOf(0).Start}
	f.b = f.a + 1
	f.loaded = f.ack(f.open(Untagged, f.a, f.b), 10)
	return f
}

func (f fixture) open(tag Tag, keys ...dataset.Key) *Write {
	var changes []Change
	for _, k := range keys {
		changes = append(changes, Change{Key: k})
	}
	return f.Begin(tag, changes...)
}

func (f fixture) ack(w *Write, at int64) Version {
	f.Acknowledged(w, at)
	return of(w, at)
}

func (f fixture) put(k dataset.Key, tag Tag, at int64) Version { return f.ack(f.open(tag, k), at) }

func (f fixture) unknown(keys ...dataset.Key) *Write {
	w := f.open(Untagged, keys...)
	f.Unknown(w)
	return w
}

func of(w *Write, at int64) Version { return Version{at, w.ID, w.Tag} }

// expect fails unless the record has found a wrong answer described by want, or none if want is empty.
func (f fixture) expect(t *testing.T, want string) {
	t.Helper()
	v := f.Verdict()
	if (v.Wrong > 0) != (want != "") || want != "" && !strings.Contains(v.Examples[0], want) {
		t.Errorf("want %q, got %d wrong answers: %q", want, v.Wrong, v.Examples)
	}
}

var rewound = RewindTag(1)

func TestJudgesSingleAnswers(t *testing.T) {
	for _, c := range []struct {
		name, wrong string
		story       func(f fixture)
	}{
		{"a scan that shows a deletion while it is being acknowledged", "", func(f fixture) {
			f.Begin(BadDeploy, Change{f.a, true}).at.Store(20)
			f.Read(f.a, 0, 25, Version{})
		}},
		{"a scan that shows it too early", "want write", func(f fixture) {
			f.Begin(BadDeploy, Change{f.a, true}).at.Store(20)
			f.Read(f.a, 0, 19, Version{})
		}},
		{"current and past reads", "", func(f fixture) {
			v := f.put(f.a, Untagged, 20)
			f.Read(f.a, f.Floor(f.a), 25, v)
			f.Read(f.a, 0, 19, f.loaded)
			f.Read(f.a, 0, 9, Version{})
		}},
		{"acknowledgements out of order", "", func(f fixture) {
			first, second := f.open(Untagged, f.a), f.open(Untagged, f.a)
			f.Read(f.a, 0, 25, of(first, 20))
			f.ack(second, 30)
			f.ack(first, 20)
		}},
		{"an unknown outcome that happened, and one that did not", "", func(f fixture) {
			w := f.unknown(f.a)
			f.unknown(f.b)
			f.Read(f.a, 0, 15, f.loaded)
			f.Read(f.a, 0, 25, of(w, 20))
			f.Read(f.b, 0, 25, f.loaded)
		}},
		{"a deletion seen before it is acknowledged", "", func(f fixture) {
			w := f.Begin(BadDeploy, Change{f.a, true})
			f.Read(f.a, 0, 25, Version{At: 20, Tag: BadDeploy})
			f.Acknowledged(w, 20)
			f.Read(f.a, 0, 30, Version{})
		}},
		{"a lost write", "want write 2", func(f fixture) {
			f.put(f.a, Untagged, 20)
			f.Read(f.a, 0, 25, f.loaded)
		}},
		{"a stale read", "stale", func(f fixture) {
			f.put(f.a, Untagged, 20)
			f.Read(f.a, f.Floor(f.a), 15, f.loaded)
		}},
		{"a read that goes back on an earlier read", "stale", func(f fixture) {
			f.Read(f.a, 0, 25, of(f.open(Untagged, f.a), 20))
			f.Read(f.a, f.Floor(f.a), 15, f.loaded)
		}},
		{"a value from the future", "want write 1", func(f fixture) { f.Read(f.a, 0, 15, f.put(f.a, Untagged, 20)) }},
		{"the wrong timestamp", "at 11", func(f fixture) { f.Read(f.a, 0, 15, Version{11, f.loaded.Write, Untagged}) }},
		{"the wrong tag", "not the drill's", func(f fixture) { f.Read(f.a, 0, 15, Version{10, f.loaded.Write, ParseTag("x")}) }},
		{"garbled bytes", "never written", func(f fixture) { f.Read(f.a, 0, 15, f.Observe(f.a, true, make([]byte, 16), 10, "")) }},
		{"a missing key", "returned no value", func(f fixture) { f.Read(f.a, 0, 15, Version{}) }},
		{"a deleted key that lives", "want no value", func(f fixture) {
			f.Acknowledged(f.Begin(BadDeploy, Change{f.a, true}), 20)
			f.Read(f.a, 0, 25, f.loaded)
		}},
		{"a read that missed a write in flight", "missed", func(f fixture) {
			w := f.open(Untagged, f.a)
			f.Read(f.a, 0, 25, f.loaded)
			f.ack(w, 20)
		}},
		{"a write below an acknowledged one", "in the past", func(f fixture) { f.put(f.a, Untagged, 9) }},
		{"two writes at one timestamp", "has the timestamp of", func(f fixture) {
			w := f.open(Untagged, f.a)
			f.put(f.a, Untagged, 20)
			f.ack(w, 20)
		}},
		{"a write acknowledged at another time than it was read", "two timestamps", func(f fixture) {
			w := f.open(Untagged, f.a)
			f.Read(f.a, 0, 25, of(w, 20))
			f.ack(w, 21)
		}},
		{"a retry applied twice", "at 30", func(f fixture) {
			v := f.put(f.a, Untagged, 20)
			f.Read(f.a, 0, 35, Version{30, v.Write, Untagged})
		}},
		{"a refused write that shows later", "returned write 2", func(f fixture) {
			w := f.open(Untagged, f.a)
			f.Refused(w)
			f.Read(f.a, 0, 25, of(w, 20))
		}},
		{"a refused write that showed earlier", "refused", func(f fixture) {
			w := f.open(Untagged, f.a)
			f.Read(f.a, 0, 25, of(w, 20))
			f.Refused(w)
		}},
		{"an unknown outcome that comes and goes", "want write 2", func(f fixture) {
			f.Read(f.a, 0, 25, of(f.unknown(f.a), 20))
			f.Read(f.a, 0, 30, f.loaded)
		}},
		{"half of a transaction of unknown outcome", "want write 2", func(f fixture) {
			f.Read(f.a, 0, 25, of(f.unknown(f.a, f.b), 20))
			f.Read(f.b, 0, 25, f.loaded)
		}},
		{"an unknown outcome that history denied", "in the past", func(f fixture) {
			w := f.unknown(f.a)
			f.Settle(f.AmbiguousKeys(dataset.Any, 30)[0], 30, nil)
			f.Read(f.a, 0, 35, of(w, 20))
		}},
		{"a rewind seen before its timestamp is known", "", func(f fixture) {
			bad := f.put(f.a, BadDeploy, 20)
			f.Hold()
			f.Read(f.a, 0, 29, bad)
			f.Read(f.a, 0, 30, Version{30, f.loaded.Write, rewound})
			f.Read(f.b, 0, 30, f.loaded)
			f.Apply(Rewind{To: 15, At: 30, Tag: rewound})
		}},
		{"a rewind of an unknown outcome", "", func(f fixture) {
			w := f.unknown(f.a)
			f.Settle(f.AmbiguousKeys(dataset.Any, 30)[0], 40, []Version{{30, f.loaded.Write, rewound}, of(w, 20)})
			f.Apply(Rewind{To: 15, At: 30, Tag: rewound})
			f.Read(f.a, 0, 45, Version{30, f.loaded.Write, rewound})
		}},
		{"a rewind that shows late", "rewind:1", func(f fixture) {
			bad := f.put(f.a, BadDeploy, 20)
			f.Hold()
			f.Read(f.a, 0, 31, bad)
			f.Apply(Rewind{To: 15, At: 30, Tag: rewound})
		}},
		{"a filtered rewind that discards a good write", "want write 3", func(f fixture) {
			f.put(f.a, BadDeploy, 20)
			f.put(f.a, Untagged, 21)
			f.Apply(Rewind{To: 15, At: 30, Only: BadDeploy, Tag: rewound})
			f.Read(f.a, 0, 31, Version{30, f.loaded.Write, rewound})
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			f := newFixture(t)
			c.story(f)
			f.expect(t, c.wrong)
		})
	}
}

func collect(e Expected) (facts []Fact) {
	e(func(f Fact) { facts = append(facts, f) })
	return facts
}

func TestMeaningOfARewind(t *testing.T) {
	f := newFixture(t)
	goodFirst, badOnTop := f.put(f.a, Untagged, 20), f.put(f.a, BadDeploy, 21)
	badFirst, goodOnTop := f.put(f.b, BadDeploy, 20), f.put(f.b, Untagged, 21)
	value := func(v Version) Version { return Version{Write: v.Write} }
	for _, c := range []struct {
		only   Tag
		facts  []Fact
		effect Effect
	}{
		{Untagged, []Fact{
			{f.a, Replaced, badOnTop}, {f.a, Restored, value(f.loaded)}, {f.a, Discarded, badOnTop}, {f.a, Discarded, goodFirst},
			{f.b, Replaced, goodOnTop}, {f.b, Restored, value(f.loaded)}, {f.b, Discarded, goodOnTop}, {f.b, Discarded, badFirst},
		}, Effect{Changed: 2, BadDiscarded: 2, GoodDiscarded: 2}},
		{BadDeploy, []Fact{
			{f.a, Replaced, badOnTop}, {f.a, Restored, value(goodFirst)}, {f.a, Discarded, badOnTop},
			{f.b, Conflict, goodOnTop}, {f.b, Restored, value(f.loaded)},
		}, Effect{Changed: 1, Conflicts: 1, BadDiscarded: 1}},
	} {
		w := Rewind{To: 15, At: 30, Only: c.only, Tag: rewound}
		if facts := collect(f.Changes(w)); !slices.Equal(facts, c.facts) || f.Effect(w) != c.effect {
			t.Errorf("only %q: effect %+v, facts\n%v, want\n%v", c.only, f.Effect(w), facts, c.facts)
		}
	}
}

// Each case is judged twice: by the worker that received the answer, and by checksum alone.
func TestJudgesLongAnswers(t *testing.T) {
	for _, c := range []struct {
		name, wrong string
		spoil       func(facts []Fact) []Fact
	}{
		{"right", "", func(facts []Fact) []Fact { return facts }},
		{"cut short", "is missing", func(facts []Fact) []Fact { return facts[:4] }},
		{"a discarded write not listed", "is missing", func(facts []Fact) []Fact { return slices.Delete(facts, 3, 4) }},
		{"one key too many", "should not be there", func(facts []Fact) []Fact { return append(facts, Fact{Key: facts[0].Key + 5}) }},
		{"the wrong value", "should be", func(facts []Fact) []Fact { facts[1].Write++; return facts }},
		{"the wrong timestamp", "should be", func(facts []Fact) []Fact { facts[0].At++; return facts }},
		{"a repeat", "repeated", func(facts []Fact) []Fact { return slices.Insert(facts, 0, facts[0]) }},
		{"out of order", "out of order", func(facts []Fact) []Fact { return append(facts[4:], facts[:4]...) }},
	} {
		for _, here := range []bool{true, false} {
			t.Run(c.name, func(t *testing.T) {
				f := newFixture(t)
				f.put(f.a, Untagged, 20)
				f.ack(f.open(BadDeploy, f.a, f.b), 21)
				want := f.Changes(Rewind{To: 15, At: 30, Tag: rewound})
				answer := f.NewAnswer()
				for _, fact := range c.spoil(collect(want)) {
					answer.Add(fact)
				}
				total, wrong := answer.Digests[0], c.wrong
				if !here {
					if answer = f.NewAnswer(); wrong != "" && f.Verdict().Wrong == 0 {
						wrong = "checksum"
					}
				}
				f.Audit("list", want, answer, func(dataset.Key) bool { return here }, total)
				f.expect(t, wrong)
			})
		}
	}
}

func TestASavedRecordJudgesTheNextRun(t *testing.T) {
	f := newFixture(t)
	issued := f.Issue()
	newest, open := f.put(issued, Untagged, 20), f.unknown(f.b)
	var file bytes.Buffer
	if err := f.Save(&file); err != nil {
		t.Fatal(err)
	}
	other := *f.data
	other.Seed++
	if _, err := Restore(&other, bytes.NewReader(file.Bytes())); err == nil {
		t.Error("restored a record of other data")
	}
	var err error
	if f.Record, err = Restore(f.data, &file); err != nil {
		t.Fatal(err)
	}
	f.Read(issued, 0, 30, newest)
	f.Read(f.b, 0, 30, of(open, 25))
	if f.Issue() == issued || f.open(Untagged, f.a).ID <= open.ID {
		t.Error("a key or a write id is used again")
	}
	f.expect(t, "")
	f.Read(f.a, 0, 30, Version{})
	f.expect(t, "want write 1")
}
