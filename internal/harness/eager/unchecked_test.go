package eager

import "testing"

func TestUncheckedReportMayOnlyDoubtWhatWroteElsewhere(t *testing.T) {
	s := New([]string{"a", "b", "left"})
	for at, keys := range [][]string{{"a"}, {"b", "left"}} {
		txn := &Txn{At: int64(10 + at), Tag: "bad"}
		for _, key := range keys {
			txn.Writes = append(txn.Writes, Write{Key: key, Value: "x"})
		}
		if err := s.Commit(txn); err != nil {
			t.Fatal(err)
		}
	}
	job, err := s.Preview(Plan{Spans: []Span{Point("a"), Point("b")}, To: 5, Filter: Filter{Tags: []string{"bad"}}, Leave: []string{"left"}})
	if err != nil {
		t.Fatal(err)
	}
	for counts, right := range map[Counts]bool{
		{Undone: 2}:                     true,
		{Undone: 1, Cut: 1, Outside: 1}: true,
		{Cut: 2, Outside: 2}:            false,
		{Undone: 1, Cut: 1}:             false,
		{Undone: 2, Cut: 1, Outside: 1}: false,
		{Kept: 1, Cut: 1, Outside: 1}:   false,
	} {
		if err := job.VerifyUnchecked(Report{Counts: &counts}, nil); (err == nil) != right {
			t.Errorf("%+v: %v", counts, err)
		}
	}
}
