package control

import (
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Three of four voters are up, so stopping one more node would stall the range.
func TestRangeThatStillCountsALostVoterIsNotHealthy(t *testing.T) {
	d := diagnosis{
		status: &pb.Status{}, live: map[uint32]bool{1: true, 3: true, 4: true}, wanted: 3,
		counts: map[pb.Problem_Kind]int{}, told: map[subject]bool{},
	}
	d.userRange(&pb.RangeState{Route: &pb.Route{Leader: 1, Range: &pb.Range{Id: 7, Members: []*pb.Member{{Node: 1}, {Node: 2}, {Node: 3}, {Node: 4}}}}}, true)
	if d.status.UnderReplicated != 1 {
		t.Errorf("the status is %v", d.status)
	}
}

// A cluster of one grows to three, and the meta range is the last to be copied.
func TestMetaRangeOfTwoVotersIsNotHealthy(t *testing.T) {
	for _, members := range [][]*pb.Member{{{Node: 1}}, {{Node: 1}, {Node: 2}}, {{Node: 1}, {Node: 2}, {Node: 3, Learner: true}}} {
		d := diagnosis{
			status: &pb.Status{}, live: map[uint32]bool{1: true, 2: true, 3: true}, wanted: 3,
			counts: map[pb.Problem_Kind]int{}, told: map[subject]bool{},
		}
		d.metaRange(Facts{Meta: &pb.Route{Leader: 1, Range: &pb.Range{Id: pb.MetaRange, Members: members}}})
		if d.counts[pb.Problem_UNDER_REPLICATED] != 1 {
			t.Errorf("with the members %v, the status is %v", members, d.status)
		}
	}
}

func TestStatusNamesAllKeysThatAreLostForGood(t *testing.T) {
	d := diagnosis{status: &pb.Status{}, counts: map[pb.Problem_Kind]int{}, told: map[subject]bool{}}
	for i := range 24 {
		d.addf(pb.Problem_RANGE_ABANDONED, 0, 0, "span %d", i)
	}
	if d.finish(); len(d.status.Problems) != 24 || d.status.Problems[23].Message != "span 23" {
		t.Errorf("the status is %v", d.status)
	}
}
