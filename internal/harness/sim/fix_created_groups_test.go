package sim

import (
	"context"
	"testing"

	"github.com/ebbkv/ebb/client"
)

// A revert could delete a key that several adds made by taking their transactions back as one. An edit of any of their rows would then hold them all.
func TestUndoOfARevertPartsTheAddsThatMadeAKey(t *testing.T) {
	playCalmOffice(t, func(o *office) {
		o.commit("bad", putSheet("c0", sheet{F: 1}), client.Add([]byte("h7"), 7))
		o.commit("bad", putSheet("c1", sheet{F: 1}), client.Add([]byte("h7"), 70))
		job := o.fixCalmly(o.revertOf("bad"))
		o.commit("good", putSheet("c0", sheet{G: 1}))
		o.must("an undo", func(ctx context.Context, c *client.Client) error {
			_, err := c.Rewind(ctx, client.RewindPlan{Undo: job.ID, Token: "undo"})
			return err
		})
		o.expect(job, 2, 0, map[string]string{"c1": string(encodeSheet(sheet{F: 1})), "h7": "70"})
	})
}
