package sim

import (
	"context"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// A request is served twice. The later try sees only parts of two transactions, and guesses that each goes by itself.
// The first has found that they share a key and go together. The undo must still take all three keys for one transaction.
func TestGuessOfALateTryDoesNotPartAComponent(t *testing.T) {
	playCalmOffice(t, func(o *office) {
		o.commit("good", putSheet("c0", sheet{}), putSheet("g0", sheet{}), putSheet("g1", sheet{}), putSheet("g2", sheet{}))
		o.commit("bad", putSheet("c0", sheet{F: 1}))
		o.commit("bad", putSheet("g1", sheet{F: 1}), putSheet("g2", sheet{F: 1}))
		o.commit("bad", putSheet("g0", sheet{F: 2}), putSheet("g1", sheet{F: 2}))
		damaged := o.scan(nil, false)
		var shorter *pb.Request
		o.network.Lag = func(req *pb.Request) time.Duration {
			if shorter == nil && req.GetFixWork().GetStage() != nil && keys.Has(req.GetFixWork().Spans, []byte("g0")) {
				shorter = req.CloneVT()
				shorter.GetFixWork().Spans = keys.Points(toBytes([]string{"g0", "g2"}))
			}
			return 0
		}
		job := o.beforeFixCommits(o.revertOf("bad"), func() {
			if shorter == nil || len(o.admin.ask(o.replicasOf("g0")[0], shorter).GetFixResult().GetOpen()) != 2 {
				o.fail("scenario", "no shorter try guessed at g0 and g2")
			}
		})
		o.expect(job, 3, 0, map[string]string{"g0": string(encodeSheet(sheet{}))})
		undo := client.RewindPlan{Undo: job.ID, Token: client.NewToken()}
		o.must("the undo", func(ctx context.Context, c *client.Client) error {
			_, err := c.Rewind(ctx, undo)
			return err
		})
		o.expect(job, 3, 0, damaged)
	})
}
