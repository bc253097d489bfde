package replica

import (
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestScansDoNotWaitBehindPlans(t *testing.T) {
	rows, plan := &pb.Page_Rows{Rows: &pb.RowsQuery{}}, &pb.Page_Plan{Plan: &pb.PlanQuery{}}
	for _, c := range []struct {
		page *pb.Page
		want Lane
	}{
		{&pb.Page{Query: rows, Limit: smallPage}, Gets},
		{&pb.Page{Query: rows, Limit: smallPage + 1}, Scans},
		{&pb.Page{Query: rows}, Scans},
		{&pb.Page{Query: plan, Limit: 1}, Gets},
		{&pb.Page{Query: plan}, Plans},
		{&pb.Page{Query: &pb.Page_Chains{Chains: &pb.ChainsQuery{}}}, Plans},
		{&pb.Page{Query: &pb.Page_Chosen{Chosen: &pb.ChosenQuery{}}, Limit: 1}, Plans},
	} {
		if got := laneOf(c.page); got != c.want {
			t.Errorf("%v goes in lane %d, want %d", c.page, got, c.want)
		}
	}
}
