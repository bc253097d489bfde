package sim

import (
	"context"
	"fmt"
	"testing"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

// The job that recomputes the balance has taken the overcharge off already.
func TestAdditiveRevertMissesALaterWriterPastThe32nd(t *testing.T) {
	playCalmOffice(t, func(o *office) {
		o.commit("bad", putSheet("c0", sheet{F: 1}), client.Add([]byte("h0"), 50))
		for i := range 40 {
			o.commit(fmt.Sprint("charges-", i), client.Put([]byte("h0"), []byte("150")))
		}
		plan := o.revertOf("bad")
		plan.Revert.Additive = []string{"value"}
		o.must("a preview", func(ctx context.Context, c *client.Client) error {
			preview, err := c.Fixes().Preview(ctx, plan)
			if err != nil {
				return err
			}
			defer preview.Close()
			plan = preview.Plan
			plan.Preview, err = preview.Save(ctx)
			return err
		})
		o.commit("recompute", client.Put([]byte("h0"), []byte("100")))
		var verdict error
		if job := o.awaitFix(o.startFix(plan).ID); job.Phase != client.Failed {
			verdict = fmt.Errorf("the saved preview is applied, and leaves %s", o.scan(nil, false)["h0"])
		}
		knownbug.Shows(t, "leaves 50$", verdict)
	})
}
