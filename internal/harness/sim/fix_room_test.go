package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// The disks fill once the fix has staged a piece.
func TestFixThatFillsTheDisksIsRefusedAndDropsItsPieces(t *testing.T) {
	playCalmOffice(t, func(o *office) {
		o.commit("good", putSheet("g0", sheet{}))
		o.commit("bad", putSheet("c0", sheet{F: 1}))
		o.commit("bad", putSheet("g0", sheet{F: 1}))
		dropped, undo := false, func() {}
		o.whilePlanning(func() { undo = o.onAll(o.machines, func(m *machine) func() { return o.leaveFree(m, fullDisk) }) })
		begin := o.network.Lag
		o.network.Lag = func(req *pb.Request) time.Duration {
			if dropped = dropped || req.GetStage().GetFix().GetDrop(); begin(req) > 0 {
				return 5 * time.Second // until the nodes have noticed
			}
			return 0
		}
		admin := o.admin.client
		o.admin.client = client.Over(o.admin.process, startingAt{o.admin, o.replicasOf("c0")[0]}, client.Options{Endpoints: endpointsIn(o.cluster)})
		job := o.startFix(o.revertOf("bad"))
		o.admin.client = admin
		job = o.awaitFix(job.ID)
		if o.driver.Sleep(time.Second); job.Phase != client.Failed || !strings.Contains(job.Detail, "does not fit") || !dropped {
			o.fail("fix", "it is %v, with %q, and its pieces are dropped: %v", job.Phase, job.Detail, dropped)
		}
		undo()
		if found := o.scan(nil, false); found["c0"] != found["g0"] || found["c0"] != string(encodeSheet(sheet{F: 1})) {
			o.fail("fix", "it has changed %v", found)
		}
	})
}
