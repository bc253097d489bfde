package eager

import "testing"

func TestWhatAnUndoKeepsOffIsNotGoodForItsLeftWrites(t *testing.T) {
	s := New([]string{"a", "n"})
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	bad := parse("bad a=1 n+1", 2)
	bad.Name = "bad"
	must(s.Commit(bad))
	repair, err := s.Rewind(Plan{Spans: all, To: 1, Filter: Filter{Tags: []string{"bad"}}, Leave: []string{"n"}}, 3, "rewind")
	must(err)
	must(s.Commit(parse("good a=2", 4)))
	undo, err := s.Rewind(Plan{Undoes: repair}, 5, "rewind")
	if must(err); len(undo.Kept) != 1 || undo.LeavesGood("bad") {
		t.Errorf("the undo keeps %v, and good is %t", undo.Kept, undo.LeavesGood("bad"))
	}
}
