package control

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/base/sched/schedtest"
)

// Its calls all fail at once, which says nothing of the other nodes.
func TestANodeThatStopsGivesNoSurvey(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	c := New(ctx, sched.NewGroup(sched.Real), Config{Runtime: sched.Real, Call: func(ctx context.Context, _ uint32, _ *pb.Request) (*pb.Response, error) {
		stop()
		return nil, ctx.Err()
	}})
	nodes := []*pb.Node{{Id: 1}, {Id: 2}}
	if states, err := c.SurveyRanges(t.Context(), nodes, keys.All(), 0); !pb.Is(err, pb.Code_UNREACHABLE) {
		t.Fatalf("the ranges are %v: %v", states, err)
	}
	if status, err := c.SurveyStatus(t.Context(), Facts{Nodes: nodes}); !pb.Is(err, pb.Code_UNREACHABLE) {
		t.Errorf("the status is %v: %v", status, err)
	}
}

func TestLookupsDoNotKeepLargeSurveysRunning(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes, surveys := []*pb.Node{{Id: 1}}, 0
		report := &pb.Report{Status: &pb.NodeStatus{Node: nodes[0]}}
		for i := range uint64(5000) {
			rg := &pb.Range{Id: i + 2, Generation: 1, Span: keys.Point(fmt.Append(nil, i)), Members: []*pb.Member{{Node: 1}}}
			report.Ranges = append(report.Ranges, &pb.RangeState{Route: &pb.Route{Range: rg}})
		}
		c := New(t.Context(), sched.NewGroup(schedtest.Bubble), Config{Runtime: schedtest.Bubble, Call: func(context.Context, uint32, *pb.Request) (*pb.Response, error) {
			surveys++
			return &pb.Response{Result: &pb.Response_Control{Control: &pb.ControlResult{Survey: report}}}, nil
		}})
		for range 10 {
			if _, err := c.SurveyRoutes(t.Context(), nodes, keys.All(), 1); err != nil {
				t.Fatal(err)
			}
			time.Sleep(time.Second)
		}
		if surveys != 2 {
			t.Errorf("ten seconds of lookups made %d surveys", surveys)
		}
		before := surveys
		if _, err := c.SurveyRanges(t.Context(), nodes, keys.All(), 1); err != nil || surveys == before {
			t.Errorf("an operator got the lookups' old picture: %v", err)
		}
	})
}
