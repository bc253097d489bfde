package eager

import "testing"

func TestUncheckedReportMayOnlyDoubtWhatWroteElsewhere(t *testing.T) {
	s := New([]string{"a", "b", "c", "left", "other"})
	for at, keys := range [][]string{{"a"}, {"b", "left"}, {"c", "other"}} {
		txn := &Txn{At: int64(10 + at), Tag: "bad"}
		for _, key := range keys {
			txn.Writes = append(txn.Writes, Write{Key: key, Value: "x"})
		}
		if err := s.Commit(txn); err != nil {
			t.Fatal(err)
		}
	}
	for i, c := range []struct {
		end        string
		dependents Dependents
		gone       int64
		refused    bool
		counts     Counts
		right      bool
	}{
		{"c", Keep, 20, false, Counts{Undone: 2}, true},
		{"c", Keep, 20, true, Counts{Undone: 2, Outside: 1}, true},
		{"c", Keep, 4, true, Counts{Undone: 2, Outside: 1}, false},
		{"c", Keep, 20, true, Counts{Undone: 2, Outside: 2}, false},
		{"c", Keep, 20, false, Counts{Undone: 2, Outside: 1}, false},
		{"c", Keep, 20, false, Counts{Undone: 1, Cut: 1, Outside: 1}, false},
		{"b", Keep, 20, true, Counts{Undone: 1}, false},
		{"d", Keep, 20, true, Counts{Undone: 3, Outside: 2}, true},
		{"d", Keep, 20, false, Counts{Undone: 3}, false},
		{"c", Cut, 20, false, Counts{Undone: 1, Cut: 1, Outside: 1}, true},
		{"c", Cut, 20, false, Counts{Cut: 2, Outside: 2}, false},
		{"c", Cut, 20, false, Counts{Undone: 1, Cut: 1}, false},
		{"c", Cut, 20, false, Counts{Undone: 2, Cut: 1, Outside: 1}, false},
		{"c", Cut, 20, false, Counts{Kept: 1, Cut: 1, Outside: 1}, false},
		{"d", Cut, 20, false, Counts{Undone: 3}, false},
	} {
		job, _ := s.Preview(Plan{Spans: []Span{{Start: "a", End: c.end}}, To: 5, Filter: Filter{Tags: []string{"bad"}}, Leave: []string{"left"}, Dependents: c.dependents})
		report := Report{Refused: c.refused, Counts: &c.counts}
		if c.counts.Outside > 0 && job.VerifyUnchecked(report, c.gone, nil) == nil {
			t.Errorf("case %d passes, though it counts nothing as unchecked", i)
		}
		c.counts.Unchecked = c.counts.Outside
		if err := job.VerifyUnchecked(report, c.gone, nil); (err == nil) != c.right {
			t.Errorf("case %d: %v", i, err)
		}
	}
}
