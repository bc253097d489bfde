package sim

import (
	"context"
	"errors"
	"testing"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

func TestRevertDeletesAKeyThatItsAddCreated(t *testing.T) {
	open := func(o *office) { o.commit("bad", putSheet("c0", sheet{F: 1}), client.Add([]byte("h7"), 7)) }
	pay := func(o *office) { o.commit("good", client.Add([]byte("h7"), 100)) }
	for name, script := range map[string]func(*office){
		"and an undo brings it back beneath a later add": func(o *office) {
			open(o)
			job := o.fixCalmly(o.revertOf("bad"))
			o.expect(job, 1, 0, map[string]string{"h7": ""})
			pay(o)
			o.expect(o.fixCalmly(o.revertOf("bad")), 0, client.EarlierFix, map[string]string{"h7": "100"})
			o.must("an undo", func(ctx context.Context, c *client.Client) error {
				_, err := c.Rewind(ctx, client.RewindPlan{Undo: job.ID, Token: "undo"})
				return err
			})
			o.expect(job, 1, 0, map[string]string{"h7": "107"})
		},
		"unless a rewind had removed it": func(o *office) {
			before := client.Timestamp(o.admin.now())
			pay(o)
			var slip client.Rewind
			o.must("a rewind", func(ctx context.Context, c *client.Client) (err error) {
				slip, err = c.Rewind(ctx, client.RewindPlan{Spans: []client.Span{client.Key([]byte("h7"))}, To: before, Token: "slip"})
				return err
			})
			open(o)
			plan := o.revertOf("bad")
			plan.To = slip.At
			job := o.fixCalmly(plan)
			o.must("its undo", func(ctx context.Context, c *client.Client) error {
				_, err := c.Rewind(ctx, client.RewindPlan{Undo: slip.ID, Token: "undo"})
				return err
			})
			o.expect(job, 1, 0, map[string]string{"h7": "100"})
		},
		"unless another has added to it": func(o *office) {
			open(o)
			pay(o)
			o.expect(o.fixCalmly(o.revertOf("bad")), 1, 0, map[string]string{"h7": "100"})
		},
		"unless another adds to it as the fix commits": func(o *office) {
			open(o)
			o.expect(o.beforeFixCommits(o.revertOf("bad"), func() { pay(o) }), 1, 0, map[string]string{"h7": "100", "c0": string(encodeSheet(sheet{}))})
		},
	} {
		t.Run(name, func(t *testing.T) { playCalmOffice(t, script) })
	}
}

func TestRevertDeletesAKeyThatSeveralAddsMade(t *testing.T) {
	playCalmOffice(t, func(o *office) {
		o.commit("bad", putSheet("c0", sheet{F: 1}), client.Add([]byte("h7"), 7))
		o.commit("bad", putSheet("c1", sheet{F: 1}), client.Add([]byte("h7"), 70))
		o.fixCalmly(o.revertOf("bad"))
		var verdict error
		if value, exists := o.scan(nil, false)["h7"]; exists {
			verdict = errors.New("the key holds " + value)
		}
		knownbug.Shows(t, "the key holds 0$", verdict)
	})
}
