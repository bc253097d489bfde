package rewind

import (
	"context"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

func TestRepairThatMayCutARevertIsRefusedUntilTheUpgradeEnds(t *testing.T) {
	simulate(t, 1, 3, func(c *cluster) {
		j, spans, bad := c.nodes[0].jobs, span(0, 3), &pb.Filter{Tags: []string{"bad"}}
		err := j.cfg.Meta.Update(context.Background(), func(tx *meta.Tx) error {
			putJob(tx, &pb.Job{
				Id: 100, Phase: pb.Job_DONE, To: c.epoch, At: c.epoch + 20, Spans: spans, SpanCount: 1, Rule: &pb.Rule{Filter: bad},
				Fix: &pb.Fix{Source: &pb.Fix_Revert{Revert: new(pb.FixRevert)}}, FixAccount: &pb.FixAccount{Adds: 1},
			})
			return nil
		})
		c.check(err == nil, "recording the fix: %v", err)
		for _, test := range []struct {
			version    uint32
			to         int64
			dependents pb.Rule_Dependents
			refused    bool
		}{{pb.Version6, 0, pb.Rule_CUT, true}, {pb.Version6, 0, pb.Rule_KEEP, false}, {pb.Version6, 20, pb.Rule_CUT, false}, {pb.Version7, 0, pb.Rule_CUT, false}} {
			j.cfg.Policy = func() *pb.Policy { return &pb.Policy{Settings: &pb.Settings{Version: test.version}} }
			err := j.checkOldRanges(context.Background(), &pb.Job{Spans: spans, To: c.epoch + test.to, Rule: &pb.Rule{Filter: bad, Dependents: test.dependents}})
			c.check(pb.Is(err, pb.Code_REFUSED) == test.refused, "%+v: got %v", test, err)
		}
		j.cfg.Policy = func() *pb.Policy { return &pb.Policy{Settings: &pb.Settings{Version: pb.Version6}} }
		job, err := c.try(0, &pb.StartRewind{Spans: spans, To: c.epoch, Filter: bad, Dependents: pb.Rule_CUT})
		c.check(err == nil, "starting: %v", err)
		job = c.wantEnd(job.Id, pb.Job_FAILED)
		c.check(strings.Contains(job.Detail, "twice"), "it failed with %q", job.Detail)
	})
}
