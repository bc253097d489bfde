package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestFixThatFillsTheDisksIsRefusedAndDropsItsPieces(t *testing.T) {
	playCalmOffice(t, func(o *office) { o.fixUntilTheDisksFill(func() {}) })
}

// A log that has given way keeps no spare file, and only its last few segments of 8 KiB.
func TestLogGivesWayOnceAFixHasFailedOnFullDisks(t *testing.T) {
	const dir, most = dataDir + "/store/raft", 32 << 10
	playCalmOffice(t, func(o *office) {
		sizes := func() (all []int64) {
			for _, m := range o.machines {
				names, _ := m.disk.List(dir)
				size := int64(0)
				for _, name := range names {
					if info, err := m.disk.Stat(dir + "/" + name); err == nil {
						size += info.Size()
					}
				}
				all = append(all, size)
			}
			return all
		}
		for i := 0; i < 20 || slices.Min(sizes()) <= most+8<<10; i++ {
			if o.commit("good", client.Put([]byte("g0/padding"), make([]byte, 2<<10))); i > 200 {
				o.fail("scenario", "the logs take only %v bytes", sizes())
			}
		}
		o.fixUntilTheDisksFill(func() {
			if o.driver.Sleep(2 * time.Second); slices.Max(sizes()) > most {
				o.fail("fix", "the logs still take %v bytes", sizes())
			}
		})
	})
}

// fixUntilTheDisksFill fills them once a fix has staged a piece. It calls whileFull when the fix has failed.
func (o *office) fixUntilTheDisksFill(whileFull func()) {
	o.commit("good", putSheet("g0", sheet{}))
	o.commit("bad", putSheet("c0", sheet{F: 1}))
	o.commit("bad", putSheet("g0", sheet{F: 1}))
	dropped, undo := false, func() {}
	o.whilePlanning(func() { undo = o.onAll(o.machines, func(m *machine) func() { return o.leaveFree(m, fullDisk) }) })
	begin, until := o.network.Lag, time.Duration(0)
	o.network.Lag = func(req *pb.Request) time.Duration {
		if dropped = dropped || req.GetStage().GetFix().GetDrop(); begin(req) > 0 {
			until = o.world.Now() + 5*time.Second // when the nodes have noticed
		} else if !keys.Has(req.GetStage().GetSpans(), []byte("g0")) { // Another node may take over the late work, so its pieces wait too.
			return 0
		}
		return max(until-o.world.Now(), 0)
	}
	admin := o.admin.client
	o.admin.client = client.Over(o.admin.process, startingAt{o.admin, o.replicasOf("c0")[0]}, client.Options{Endpoints: endpointsIn(o.cluster)})
	job := o.startFix(o.revertOf("bad"))
	o.admin.client = admin
	job = o.awaitFix(job.ID)
	if o.driver.Sleep(time.Second); job.Phase != client.Failed || !strings.Contains(job.Detail, "does not fit") || !dropped {
		o.fail("fix", "it is %v, with %q, and its pieces are dropped: %v", job.Phase, job.Detail, dropped)
	}
	whileFull()
	undo()
	if found := o.scan(nil, false); found["c0"] != found["g0"] || found["c0"] != string(encodeSheet(sheet{F: 1})) {
		o.fail("fix", "it has changed %v", found)
	}
}
