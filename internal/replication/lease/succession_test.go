package lease

import (
	"testing"
	"time"
)

// beside runs heartbeats between a node and each of some incarnations of its peer.
func beside(a *side, d time.Duration, incarnations ...*side) {
	for ; d > 0; d -= Interval {
		a.pass(Interval)
		for _, b := range incarnations {
			b.pass(Interval)
			b.hear(a, a.beat())
			a.hear(b, b.beat())
		}
	}
}

func TestLowerIncarnationStopsBesideAHigherOneThatRuns(t *testing.T) {
	a, original := connected(t)
	clone := newSide(3)
	beside(a, rivalRun+time.Second, original, clone)
	if a.table.Heeds(a.peer, 2) || !a.table.Heeds(a.peer, 3) || !clone.peer.Holds() || original.peer.Holds() {
		t.Fatal("the clone has not taken the original's place")
	}
	if !original.table.Superseded() || original.table.MayOutrank() || original.table.Heeds(original.peer, 1) {
		t.Fatal("the original goes on")
	}
}

func TestLowerIncarnationOutranksAHigherOneThatHasEnded(t *testing.T) {
	a, original := connected(t)
	beside(a, time.Second, newSide(3))
	if beside(a, Duration, original); original.table.MayOutrank() {
		t.Fatal("it does not wait to see whether the other is running")
	}
	if beside(a, 2*rivalRun, original); original.table.Superseded() || !original.table.MayOutrank() {
		t.Fatal("it gives way to an incarnation that has ended")
	}
}

func TestIncarnationFromAnOldDiskOutranksAtOnce(t *testing.T) {
	a, running := newSide(1), newSide(3)
	beside(a, time.Second, running)
	restored := newSide(2)
	if beside(a, Interval, running, restored); !restored.table.MayOutrank() || restored.table.Rival() != 3 {
		t.Fatal("the later to start does not begin a higher incarnation")
	}
}

func TestIncarnationThatHearsNobodyDisplacesNone(t *testing.T) {
	a, _ := connected(t)
	if exchange(a, newSide(3), Interval, false, true); !a.table.Heeds(a.peer, 2) {
		t.Fatal("the incarnation that serves is refused")
	}
}

func TestLateHeartbeatsOfAnEndedIncarnationStopNoOther(t *testing.T) {
	a, original := connected(t)
	ended := newSide(3)
	beside(a, time.Second, ended)
	late := ended.beat()
	for range 2 * rivalRun / Interval {
		a.hear(ended, late)
		beside(a, Interval, original)
	}
	if original.table.Superseded() || !original.table.MayOutrank() {
		t.Fatal("it gives way to an incarnation that has ended")
	}
}
