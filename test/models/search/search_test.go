package search

import (
	"fmt"
	"testing"
)

// grid is a walk on a square, one step up or right at a time.
type grid struct{ side, hole uint8 }

func (grid) Initial() [2]uint8 { return [2]uint8{} }

func (g grid) Next(s *[2]uint8, visit func(int, *[2]uint8)) {
	for axis := range s {
		if next := *s; next[axis]+1 < g.side {
			next[axis]++
			visit(axis, &next)
		}
	}
}

func (g grid) Wrong(s *[2]uint8) string {
	if s[0] == g.hole {
		return "in the hole"
	}
	return ""
}

func (grid) Describe(axis int) string { return fmt.Sprint("along ", axis) }

func TestEveryStateIsVisitedOnce(t *testing.T) {
	if r := Explore(grid{side: 200, hole: 255}, 17, 4); r.States != 200*200 || !r.Complete || r.Wrong != "" {
		t.Errorf("got %+v", r)
	}
}

func TestFullTableIsNotComplete(t *testing.T) {
	if r := Explore(grid{side: 250, hole: 255}, 15, 1); r.Complete {
		t.Errorf("got %+v", r)
	}
}

func TestTraceIsShrunk(t *testing.T) {
	if r := Explore(grid{side: 20, hole: 3}, 12, 1); r.Wrong == "" || fmt.Sprint(r.Trace) != "[along 0 along 0 along 0]" {
		t.Errorf("got %+v", r)
	}
}
