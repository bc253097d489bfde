package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// The ranges hide the keys already, but the node that makes the preview has not heard of the erasure.
func TestPreviewNamesKeysThatAreBeingErased(t *testing.T) {
	s := calm(5)
	s.splitKeys = []string{"t/", "u/"}
	play(t, s, func(c *cluster) {
		y := c.newTenancy(2)
		y.pinAll()
		y.writeEach("wrong", 2)
		c.driver.Sleep(2 * time.Second)
		told := slices.Concat(c.replicasOf("t/"), c.having([]uint32{c.metaRoute().Leader}))
		m := c.machines[slices.IndexFunc(c.machines, func(m *machine) bool { return !slices.Contains(told, m) })]
		c.network.Divert = func(from, to string, message any) (time.Duration, bool) {
			req, _ := message.(*pb.Request)
			return 0, from == m.address && req.GetReport() != nil || to == m.address && req != nil && req.GetPreviewRewind() == nil
		}
		y.mustWait(y.tenants[0], "does not answer")
		spans := []*pb.Span{{Start: []byte("t/"), End: []byte("u/")}}
		totals := &pb.PreviewRewind{
			Spans: spans, LeaveIsComplete: true, To: int64(y.times[0]), At: int64(y.times[len(y.times)-1]), Rule: &pb.Rule{Filter: &pb.Filter{Tags: []string{"wrong"}}},
		}
		changes := totals.CloneVT()
		changes.Listing = &pb.PreviewRewind_Changes{Changes: &pb.Page{Spans: spans, Query: &pb.Page_Plan{Plan: new(pb.PlanQuery)}}}
		for _, question := range []*pb.PreviewRewind{totals, changes, totals} {
			ask := func() *pb.Response {
				return c.admin.ask(m, &pb.Request{Op: &pb.Request_PreviewRewind{PreviewRewind: question}})
			}
			resp := ask()
			for resp.GetPreview().GetWorking() {
				resp = ask()
			}
			if resp.Error != nil || len(resp.Erased) == 0 {
				y.fail(erasureRule, "%s has answered %v with %v", m.address, question, resp)
			}
		}
		c.network.Divert = nil
		y.eraseSoon(y.tenants[0])
		y.end()
	})
}
