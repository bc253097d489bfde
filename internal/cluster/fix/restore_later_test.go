package fix

import (
	"fmt"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestLastSwitchedRecordDecidesASpanDelete(t *testing.T) {
	record := func(start, end string, made, switched int64, off bool) *pb.KeyChange {
		return &pb.KeyChange{Key: []byte(start), End: []byte(end), Span: true, Last: &pb.Writing{At: made}, SwitchedAt: switched, Off: off}
	}
	var got []string
	for _, s := range standingSpans([]*pb.KeyChange{
		record("a", "z", 5, 0, false), // from before the damage ended
		record("a", "m", 20, 0, false),
		record("c", "k", 20, 30, true),
		record("e", "f", 20, 40, false),
		record("d", "e", 25, 0, false),
	}, 10) {
		got = append(got, fmt.Sprintf("%s-%s@%d", s.Key, s.End, s.Last.At))
	}
	if want := "[e-f@20 a-c@20 k-m@20 d-e@25]"; fmt.Sprint(got) != want {
		t.Errorf("got %v, want %s", got, want)
	}
}
