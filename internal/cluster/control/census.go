package control

import (
	"context"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Standing is how a range stood when its nodes were asked.
type Standing struct {
	// Range has id 0 for keys that no node spoke for.
	Range *pb.Range
	// Led says that the descriptor is a leader's own word.
	Led bool
	// Present holds the nodes that answered. Without a leader, only those that still have a replica count.
	Present map[uint32]bool
}

// Census asks nodes afresh, and returns the users' ranges in key order, and how many nodes answered.
func (c *Controller) Census(ctx context.Context, nodes []*pb.Node) ([]Standing, int) {
	return census(c.cfg.reports(ctx, nodes, &pb.Control_Survey{}))
}

func census(reports []*pb.Report) (all []Standing, _ int) {
	p, answered := newPicture(), map[uint32]bool{}
	ledAt, holders := map[uint64]uint64{}, map[uint64]map[uint32]bool{}
	for _, report := range reports {
		node := report.Status.Node.Id
		p.take(0, report)
		answered[node] = true
		for _, state := range report.Ranges {
			rg := state.Route.Range
			if state.Route.Leader == node {
				ledAt[rg.Id] = max(ledAt[rg.Id], rg.Generation)
			}
			if holders[rg.Id] == nil {
				holders[rg.Id] = map[uint32]bool{}
			}
			holders[rg.Id][node] = true
		}
	}
	p.walk(surveyAge, keys.All(), func(state *pb.RangeState, _ bool) bool {
		rg := state.Route.Range
		if generation, led := ledAt[rg.Id]; led && generation == rg.Generation {
			all = append(all, Standing{Range: rg, Led: true, Present: answered})
		} else {
			all = append(all, Standing{Range: rg, Present: holders[rg.Id]})
		}
		return true
	})
	return all, len(answered)
}
