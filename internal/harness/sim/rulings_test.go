package sim

import (
	"context"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// The other rewind switches nothing, so no range has a sign of it.
func TestUndoHeedsARewindThatCommitsJustBeforeItsFence(t *testing.T) {
	playCalmOffice(t, func(o *office) {
		before := o.timeNow()
		o.commit("bad", client.Add([]byte("c9"), 7), client.Add([]byte("g9"), 7))
		all := []client.Span{client.Key([]byte("c9")), client.Key([]byte("g9"))}
		hasty := o.rewindNow(client.RewindPlan{Spans: all, To: before})

		held, until := o.driver.NewSignal(), time.Duration(0)
		o.network.Lag = func(req *pb.Request) time.Duration {
			if req.GetPrepare().GetLock().GetFence().GetRule().GetUndoes() == 0 {
				return 0
			} else if until == 0 {
				until = o.world.Now() + 400*time.Millisecond
				held.Notify()
			}
			return max(until-o.world.Now(), 0)
		}
		var undo client.Rewind
		admin := o.admin.client
		elsewhere := o.replicasOf("c0")[1]
		if elsewhere == o.replicasOf("g0")[0] {
			elsewhere = o.replicasOf("c0")[2]
		}
		o.admin.client = client.Over(o.admin.process, startingAt{o.admin, elsewhere}, client.Options{Endpoints: endpointsIn(o.cluster)})
		o.must("the undo to start", func(ctx context.Context, c *client.Client) (err error) {
			undo, err = c.StartRewind(ctx, client.RewindPlan{Undo: hasty.ID})
			return err
		})
		if o.admin.client = admin; !held.Wait(context.Background(), 5*time.Second) {
			o.fail("scenario", "the undo fenced nothing on another node")
		}
		repair := o.rewindNow(client.RewindPlan{Spans: all, To: before, Filter: client.Filter{Tags: []string{"bad"}}})
		if undo = o.awaitFix(undo.ID); undo.At < repair.At {
			o.fail("scenario", "the undo committed first")
		} else if undo.Account.Kept != 1 || undo.Account.Undone != 0 {
			o.fail("repairs", "the undo's account is %+v", undo.Account)
		}
	})
}

func TestUndoHeedsAPlainRewindThatWentFurtherBack(t *testing.T) {
	playCalmOffice(t, func(o *office) {
		owed := []client.Span{client.Key([]byte("c9"))}
		beforeBoth := o.timeNow()
		o.commit("invoice", client.Add([]byte("c9"), 50))
		between := o.timeNow()
		o.commit("payment", client.Add([]byte("c9"), -50))
		first := o.rewindNow(client.RewindPlan{Spans: owed, To: between})
		second := o.rewindNow(client.RewindPlan{Spans: owed, To: beforeBoth})
		if undo := o.rewindNow(client.RewindPlan{Undo: first.ID}); undo.Account.Kept != 1 || undo.Account.Undone != 0 {
			o.fail("repairs", "the undo's account is %+v", undo.Account)
		}
		o.rewindNow(client.RewindPlan{Undo: second.ID})
		if undo := o.rewindNow(client.RewindPlan{Undo: first.ID}); undo.Account.Kept != 0 || undo.Account.Undone != 1 {
			o.fail("repairs", "once the later rewind is undone, the undo's account is %+v", undo.Account)
		}
	})
}
