package sim

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/sim/world"
)

// playUneven runs a script on five nodes that are ever busier in the order given, after the meta leader, which is the idlest.
func playUneven(t *testing.T, script func(o *office, byIdleness []*machine, plan client.RewindPlan)) {
	playOffice(t, *scriptSeeds, func(*world.World) shape { return calm(5) }, func(o *office) {
		o.network.Sturdy = true
		o.driver.Sleep(5 * time.Second) // for the leaders to be spread
		leader := o.metaRoute().Leader
		others := slices.DeleteFunc(slices.Clone(o.machines), func(m *machine) bool { return m.id == leader })
		slices.Reverse(others)
		for i, m := range others {
			m.busy = []float64{0.1, 0.65, 0.9, 0.95}[i]
		}
		o.driver.Sleep(10 * time.Second)
		plan := o.repairOfBad()
		o.commit("bad", putSheet("c0", sheet{F: 1}), putSheet("g0", sheet{F: 1}))
		script(o, others, plan)
	})
}

// newcomer returns a client that knows only one machine.
func (o *office) newcomer(name string, m *machine) *client.Client {
	return client.Over(o.driver, o.network.Attach(name, o.driver), client.Options{Endpoints: []string{m.address}, Timeout: time.Minute})
}

func (o *office) need(what string, err error) {
	if err != nil {
		o.fail("scenario", "%s: %v", what, err)
	}
}

// watchWorkers returns the machines that are asked for freezes, previews and rewinds from now on, in order and without repeats.
func (o *office) watchWorkers() *[]string {
	var asked []string
	o.network.Called = func(_, to string, req *pb.Request) func(*pb.Response) {
		if req.GetAddFreeze() != nil || req.GetPreviewRewind() != nil || req.GetStartRewind() != nil {
			asked = slices.Compact(append(asked, to))
		}
		return nil
	}
	return &asked
}

// holdPlans keeps plans from being made until the returned function is called.
func (o *office) holdPlans() (release func()) {
	o.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
		req, _ := message.(*pb.Request)
		return 0, isChains(req)
	}
	return func() { o.network.Divert = nil }
}

func TestSeparateClientsFreezePreviewAndRewindOnTheIdlestNode(t *testing.T) {
	playUneven(t, func(o *office, nodes []*machine, plan client.RewindPlan) {
		ctx, asked := context.Background(), o.watchWorkers()
		_, err := o.newcomer("freezer", nodes[1]).Freeze(ctx, "bad", plan.Spans, plan.Filter, time.Hour)
		o.need("the freeze", err)
		preview, err := o.newcomer("previewer", nodes[2]).Preview(ctx, plan)
		o.need("the preview", err)
		defer preview.Close()
		nodes[0].busy, nodes[3].busy = 1, 0 // the plan stays where it is
		o.driver.Sleep(time.Minute)
		job, err := o.newcomer("rewinder", nodes[3]).Rewind(ctx, preview.Plan)
		if o.need("the rewind", err); !slices.Equal(*asked, []string{nodes[0].address}) || job.Coordinator != nodes[0].id {
			o.fail("scenario", "%v were asked and node %d coordinated, where %s was the idlest", *asked, job.Coordinator, nodes[0].address)
		}
		undo, err := o.newcomer("undoer", nodes[1]).Rewind(ctx, client.RewindPlan{Undo: job.ID})
		if o.need("the undo", err); undo.Coordinator != nodes[3].id {
			o.fail("scenario", "the next repair went to node %d, and not %d", undo.Coordinator, nodes[3].id)
		}
	})
}

func TestTakeoverGoesToTheIdlestNodeButTheMetaLeader(t *testing.T) {
	playUneven(t, func(o *office, nodes []*machine, plan client.RewindPlan) {
		ctx, db, release := context.Background(), o.newcomer("support", nodes[3]), o.holdPlans()
		job, err := db.StartRewind(ctx, plan)
		o.need("the start", err)
		o.crash(nodes[0])
		release()
		job, err = db.WaitRewind(ctx, job.ID, nil)
		if o.need("the rewind", err); job.Coordinator != nodes[1].id {
			o.fail("scenario", "node %d took over, and not %d: %+v", job.Coordinator, nodes[1].id, job.Setbacks)
		}
	})
}

func TestJobLeavesAStarvedNodeOnlyOnceStayingHasCostAsMuch(t *testing.T) {
	playUneven(t, func(o *office, nodes []*machine, plan client.RewindPlan) {
		ctx, db, release := context.Background(), o.newcomer("support", nodes[3]), o.holdPlans()
		job, err := db.StartRewind(ctx, plan)
		o.need("the start", err)
		starveFor := func(spell time.Duration, want *machine) {
			undo := o.withholdCPU(nodes[0])
			o.driver.Sleep(spell)
			undo()
			job, err = db.GetRewind(ctx, job.ID)
			if o.need("the job", err); job.Coordinator != want.id {
				o.fail("scenario", "after a spell of %v node %d has the job, and not %d: %+v", spell, job.Coordinator, want.id, job.Setbacks)
			}
		}
		o.driver.Sleep(20 * time.Second)
		starveFor(10*time.Second, nodes[0])
		o.driver.Sleep(5 * time.Second)
		starveFor(50*time.Second, nodes[1])
		release()
		_, err = db.WaitRewind(ctx, job.ID, nil)
		o.need("the rewind", err)
	})
}

func TestPreviewLeavesAStarvedNode(t *testing.T) {
	playUneven(t, func(o *office, nodes []*machine, plan client.RewindPlan) {
		asked := o.watchWorkers()
		o.network.Lag = func(req *pb.Request) time.Duration {
			if isChains(req) && len(*asked) == 1 {
				return time.Minute
			}
			return 0
		}
		o.driver.After(time.Second, func() { o.withholdCPU(nodes[0]) })
		db := o.newcomer("support", nodes[3])
		preview, err := db.Preview(context.Background(), plan)
		o.need("the preview", err)
		defer preview.Close()
		_, err = db.Rewind(context.Background(), preview.Plan)
		if o.need("the rewind", err); !slices.Equal(*asked, []string{nodes[0].address, nodes[1].address}) {
			o.fail("scenario", "%v were asked, where %s starved and %s was the next", *asked, nodes[0].address, nodes[1].address)
		}
	})
}
