package sim

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// The erasure takes the fix's expressions out of its record, so it cannot be worked out again.
func TestFixListsItsWritesAfterAnErasure(t *testing.T) {
	playCalmOffice(t, func(o *office) {
		o.commit("good", client.Put([]byte("p3"), []byte("no document")))
		job := o.fixCalmly(o.raiseOfMemos())
		o.erased = memos[0]
		o.eventually("the erasure", o.erase)
		var listed []client.FixChange
		var end error
		for change, err := range o.admin.client.Fixes().Changes(context.Background(), job.ID, client.FixChangeOptions{}).All() {
			if end = err; err == nil {
				listed = append(listed, change)
			}
		}
		if len(listed) != len(memos)-2 || string(listed[0].Key) != memos[1] || !errors.Is(end, client.ErrRefused) {
			o.fail("fix", "it lists %s, and ends in %v", describeChanges(listed), end)
		}
		_, err := o.admin.client.Fixes().Changes(context.Background(), job.ID, client.FixChangeOptions{ConflictsOnly: true}).Collect()
		if !errors.Is(err, client.ErrRefused) {
			o.fail("fix", "the listing of its conflicts ended in %v", err)
		}
	})
}

// A node stages two transactions, and its answer is lost. Before the request is repeated, a rewind takes back part of one.
func TestFixCountsRightlyAfterALostAnswerAndARewind(t *testing.T) {
	playCalmOffice(t, func(o *office) {
		o.commit("good", putSheet("g0", sheet{}), putSheet("g1", sheet{}), putSheet("g2", sheet{}))
		before := client.Timestamp(o.admin.now())
		o.commit("bad", putSheet("g0", sheet{F: 1}), putSheet("g1", sheet{F: 1}))
		o.commit("bad", putSheet("g2", sheet{F: 1}))
		lost := o.driver.NewSignal()
		o.network.Divert = func(_, _ string, message any) (_ time.Duration, lose bool) {
			if resp, _ := message.(*pb.Response); resp.GetFixResult().GetAccount().GetFixed() == 2 {
				o.network.Divert, lose = nil, true
				lost.Notify()
			}
			return 0, lose
		}
		admin := o.admin.client
		o.admin.client = client.Over(o.admin.process, startingAt{o.admin, o.replicasOf("c0")[0]}, client.Options{Endpoints: endpointsIn(o.cluster)})
		job := o.startFix(o.revertOf("bad"))
		if o.admin.client = admin; !lost.Wait(context.Background(), 5*time.Second) {
			o.fail("scenario", "no answer was lost")
		}
		o.must("a rewind", func(ctx context.Context, c *client.Client) error {
			_, err := c.Rewind(ctx, client.RewindPlan{Spans: []client.Span{client.Key([]byte("g1"))}, To: before, Token: "part"})
			return err
		})
		o.driver.Sleep(30 * time.Second)
		sound := string(encodeSheet(sheet{}))
		job = o.awaitFix(job.ID)
		o.expect(job, 1, client.PartlyRewound, map[string]string{"g0": string(encodeSheet(sheet{F: 1})), "g1": sound, "g2": sound})
		if a := job.Fix.Account; a.Kept != 1 || a.Writes() != 1 {
			o.fail("fix", "the account is %+v", a)
		}
	})
}
