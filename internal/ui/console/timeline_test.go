package console

import "testing"

func TestCirclesDoNotCoverEachOther(t *testing.T) {
	marks := []mark{{X: 100}, {X: 99.9}, {X: 50}, {X: 0.1}, {X: 0}}
	spreadCircles(marks)
	for i, want := range []float64{100, 97.5, 50, 2.5, 0} {
		if marks[i].Circle != want {
			t.Errorf("the circle of the rewind at %v is at %v, want %v", marks[i].X, marks[i].Circle, want)
		}
	}
}
