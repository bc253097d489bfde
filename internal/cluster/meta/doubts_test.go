package meta

import (
	"slices"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestDoubtsStayFewAndForgetNothing(t *testing.T) {
	var doubts, all []*pb.Doubt
	for i := range int64(3 * maxDoubts) {
		d := &pb.Doubt{From: 1 + i*37%101*10, To: 6 + i*37%101*10 + i%3*10}
		if i == 2*maxDoubts {
			d = &pb.Doubt{From: 900}
		}
		doubts, all = bounded(pb.MergeDoubts(doubts, []*pb.Doubt{d})), append(all, d)
		for _, old := range all {
			covers := func(d *pb.Doubt) bool { return d.From <= old.From && (d.To == 0 || old.To != 0 && d.To >= old.To) }
			if len(doubts) > maxDoubts || !slices.ContainsFunc(doubts, covers) {
				t.Fatalf("after %d spans, %v is not within %v", i+1, old, doubts)
			}
		}
	}
}
