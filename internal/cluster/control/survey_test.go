package control

import (
	"context"
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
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
