package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

func between(start, end string) []*pb.Span {
	return []*pb.Span{{Start: []byte(start), End: []byte(end)}}
}

func TestPinsCoverSpansTogether(t *testing.T) {
	pins := []*pb.Pin{
		{At: 30, Spans: between("c", "e")}, {At: 10, Spans: between("a", "c")}, {At: 20, Spans: between("b", "d")},
		{At: 5, Spans: between("x", "y")}, {At: 200, Spans: between("", "")},
	}
	for _, c := range []struct {
		start, end string
		want       int64
	}{{"a", "b", 10}, {"a", "d", 20}, {"a", "e", 30}, {"d", "e", 30}, {"a", "f", 100}, {"x", "y", 5}, {"m", "n", 100}} {
		if got := keys.IndexPins(pins).From(between(c.start, c.end), 100); got != c.want {
			t.Errorf("%s..%s is readable from %d, want %d", c.start, c.end, got, c.want)
		}
	}
}

// The node's loop does this for every read outside the window. Sorting the pins' spans would allocate.
func TestCheckingAPinnedReadSortsNothing(t *testing.T) {
	pins := []*pb.Pin{{At: 1000, Spans: between("", "")}}
	for i := range 1000 {
		pins = append(pins, &pb.Pin{At: int64(1 + i), Spans: []*pb.Span{keys.Point(fmt.Appendf(nil, "%04d", i))}})
	}
	h := newTestHost(t, &pb.Member{Node: 1, Since: 1})
	h.env.Window.Policy.Horizon, h.env.Window.Policy.Pins, h.env.Window.Pins = 5000, pins, keys.IndexPins(pins)
	r, all := h.replicas[0], between("", "")
	if allocations := testing.AllocsPerRun(10, func() { r.earliest(all) }); allocations > 2 || r.earliest(all) != 1000 {
		t.Errorf("%v allocations to find %d", allocations, r.earliest(all))
	}
}

func TestWindowDoesNotJumpWithTheClock(t *testing.T) {
	const second = int64(time.Second / time.Microsecond)
	w := Window{Policy: &pb.Policy{Horizon: 93 * second, Settings: &pb.Settings{Retention: 6 * second}}, Heard: time.Hour}
	if got := w.Earliest(102*second, time.Hour+2*time.Second); got != 96*second {
		t.Fatalf("before the step the window begins at %d", got)
	}
	for after := range int64(3) {
		if got := w.Earliest(86_400*second, time.Hour+time.Duration(2+after)*time.Second); got != (97+2*after)*second {
			t.Errorf("%d s after the step it begins at %d", after, got)
		}
	}
}
