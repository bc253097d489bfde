package chain

import "testing"

func TestASievePassesItsOwnAndFewOthers(t *testing.T) {
	const first = int64(1e15)
	for n, most := range map[int]int{1: 0, 10_000: 10, 200_000: 4000} {
		s, strays := NewSieve(n), 0
		for i := range int64(n) {
			s.Add(first + 2*i)
		}
		for i := range int64(n) {
			if !s.Passes(first + 2*i) {
				t.Fatalf("one of %d has lost number %d", n, i)
			}
			if s.Passes(first + 2*i + 1) {
				strays++
			}
		}
		if strays > most {
			t.Errorf("one of %d passes %d others", n, strays)
		}
	}
	if !Sieve(nil).Passes(first) {
		t.Error("an empty one holds a timestamp back")
	}
}
