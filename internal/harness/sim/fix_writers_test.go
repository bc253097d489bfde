package sim

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

// previewAdditive overcharges a balance twice by adds, and has a service put it. It returns the plan of the revert's saved preview.
func (o *office) previewAdditive() (plan client.FixPlan) {
	o.commit("bad", putSheet("c0", sheet{F: 1}), client.Add([]byte("h0"), 20))
	o.commit("bad", putSheet("c1", sheet{F: 1}), client.Add([]byte("h0"), 30))
	o.commit("charges", client.Put([]byte("h0"), []byte("150")))
	o.must("a preview", func(ctx context.Context, c *client.Client) error {
		plan = o.revertOf("bad")
		plan.Revert.Additive = []string{"value"}
		preview, err := c.Fixes().Preview(ctx, plan)
		if err != nil {
			return err
		}
		defer preview.Close()
		if named := fmt.Sprint(preview.Account.LaterWriters); named != "[{charges  1}]" {
			o.fail("fix", "the preview names the later writers %s", named)
		}
		plan = preview.Plan
		plan.Preview, err = preview.Save(ctx)
		return err
	})
	return plan
}

func TestAdditiveRevertNamesEveryLaterWriter(t *testing.T) {
	put := func(o *office, tag, value string) { o.commit(tag, client.Put([]byte("h0"), []byte(value))) }
	refused := func(o *office, job client.Rewind) {
		if job.Phase != client.Failed || !strings.Contains(job.Detail, `"recompute"`) {
			o.fail("fix", "the fix ended as %v: %s", job.Phase, job.Detail)
		}
		o.expect(job, 0, 0, map[string]string{"h0": "100"})
	}
	for name, script := range map[string]func(*office){
		"one that it named may go on": func(o *office) {
			plan := o.previewAdditive()
			o.expect(o.beforeFixCommits(plan, func() { put(o, "charges", "160") }), 2, 0, map[string]string{"h0": "110"})
		},
		"a new one refuses a saved preview": func(o *office) {
			plan := o.previewAdditive()
			put(o, "recompute", "100")
			refused(o, o.awaitFix(o.startFix(plan).ID))
		},
		"among many others": func(o *office) {
			plan := o.previewAdditive()
			for pod := range 40 {
				put(o, fmt.Sprint("pod-", pod), "150")
			}
			put(o, "recompute", "100")
			refused(o, o.awaitFix(o.startFix(plan).ID))
		},
		"too many to name refuse any": func(o *office) {
			plan := o.previewAdditive()
			for pod := range 1000 {
				put(o, fmt.Sprint("pod-", pod), "150")
			}
			plan.Preview, plan.At = "", 0
			if _, err := o.admin.client.Fixes().Preview(context.Background(), plan); !errors.Is(err, client.ErrRefused) {
				o.fail("fix", "the preview ended in %v", err)
			}
			if job := o.awaitFix(o.startFix(plan).ID); job.Phase != client.Failed || !strings.Contains(job.Detail, "too many to name") {
				o.fail("fix", "the fix ended as %v: %s", job.Phase, job.Detail)
			}
		},
		"even inside the fence": func(o *office) {
			refused(o, o.whileFixFences(o.previewAdditive(), 400*time.Millisecond, func() { put(o, "recompute", "100") }))
		},
		"and otherwise is in the record": func(o *office) {
			plan := o.previewAdditive()
			plan.Preview = ""
			job := o.beforeFixCommits(plan, func() { put(o, "recompute", "100") })
			if named := fmt.Sprint(job.Fix.Account.LaterWriters); named != "[{recompute  0}]" {
				o.fail("fix", "the record names the later writers %s", named)
			}
		},
	} {
		t.Run(name, func(t *testing.T) { playCalmOffice(t, script) })
	}
}
