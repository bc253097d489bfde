package stall

import "testing"

func TestOnlyOneCallOfAThreadAges(t *testing.T) {
	var w Watch
	var number uint32
	underWay := false
	w.Follow("log", func() (uint32, bool) { return number, underWay })
	for i, c := range []struct {
		number   uint32
		underWay bool
		looks    int
	}{{0, false, 0}, {1, true, 0}, {2, true, 0}, {2, true, 1}, {2, true, 2}, {2, false, 0}, {2, false, 0}, {3, true, 0}, {3, true, 1}} {
		number, underWay = c.number, c.underWay
		if path, looks := w.Look(); looks != c.looks || looks > 0 && path != "log" {
			t.Errorf("look %d finds %q under way for %d, not %d", i, path, looks, c.looks)
		}
	}
}
