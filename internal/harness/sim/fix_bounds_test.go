package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// aroundLeftKey damages three keys. The second is left, and lies between the others in a range that the coordinator does not lead.
func (o *office) aroundLeftKey(plan client.FixPlan) client.FixPlan {
	for _, key := range []string{"g0", "g1", "g2"} {
		o.commit("bad", putSheet(key, sheet{F: 1}))
	}
	plan.Leave = []client.Span{client.Key([]byte("g1"))}
	return plan
}

// whilePlanning calls f when the first request to plan "g0" is sent, and holds that up. The fix's first round of following sees what f did.
func (o *office) whilePlanning(f func()) {
	begun := false
	o.network.Lag = func(req *pb.Request) time.Duration {
		if work := req.GetFixWork(); begun || work.GetStage() == nil || !keys.Has(work.Spans, []byte("g0")) {
			return 0
		}
		begun = true
		sched.NewGroup(o.driver).Go(f)
		return 200 * time.Millisecond
	}
}

func TestFixLeavesTheBusyKeysAmongItsOwn(t *testing.T) {
	for name, planOf := range map[string]func(*office) client.FixPlan{
		"a revert": func(o *office) client.FixPlan { return o.revertOf("bad") },
		"a set": func(*office) client.FixPlan {
			return client.FixPlan{Spans: []client.Span{client.Prefix([]byte("g"))}, Set: &client.Set{Assignments: []string{"F=0"}}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			playCalmOffice(t, func(o *office) {
				o.commit("good", putSheet("g0", sheet{}), putSheet("g1", sheet{}), putSheet("g2", sheet{}))
				plan, edited := o.aroundLeftKey(planOf(o)), sheet{F: 1, G: 2}
				o.whilePlanning(func() { o.commit("good", putSheet("g1", edited)) })
				sound := string(encodeSheet(sheet{}))
				o.expect(o.beforeFixCommits(plan, func() {}), 2, 0, map[string]string{"g0": sound, "g1": string(encodeSheet(edited)), "g2": sound})
			})
		})
	}
}

// A request is lost, and the coordinator's copy is widened over the left key before its next try, as if the plan had a fault.
func TestRangeRefusesAPlanThatWritesALeftKey(t *testing.T) {
	playCalmOffice(t, func(o *office) {
		plan := o.aroundLeftKey(o.revertOf("bad"))
		o.commit("bad", putSheet("c0", sheet{F: 1}))
		damaged := o.scan(nil, false)
		widened := false
		o.network.Divert = func(_, _ string, message any) (_ time.Duration, lose bool) {
			req, _ := message.(*pb.Request)
			if work := req.GetFixWork(); !widened && work.GetStage() != nil && keys.Has(work.Spans, []byte("g0")) {
				work.Spans[0], widened = &pb.Span{Start: work.Spans[0].Start, End: work.Spans[1].Start}, true
				return 0, true
			}
			return 0, false
		}
		o.admin.client = client.Over(o.admin.process, startingAt{o.admin, o.replicasOf("c0")[0]}, client.Options{Endpoints: endpointsIn(o.cluster)})
		job := o.startFix(plan)
		o.driver.Sleep(30 * time.Second)
		job = o.awaitFix(job.ID)
		if job.Phase != client.Failed || !strings.Contains(job.Detail, "refused the fix's plan") {
			o.fail("fix", "the fix ended as %v: %s", job.Phase, job.Detail)
		}
		o.expect(job, 0, 0, damaged)
	})
}
