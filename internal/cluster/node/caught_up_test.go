package node_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/node"
)

// takingNoCopies is a node to which only the meta range can be copied.
type takingNoCopies struct{ *node.Node }

func (n takingNoCopies) Handle(req *pb.Request, done func(*pb.Response)) {
	if offered := req.GetSnapshotChunk().GetRange(); offered == nil || offered.Id == pb.MetaRange {
		n.Node.Handle(req, done)
		return
	}
	hangingUp(n).Handle(req, done)
}

func TestNodeWithANewDiskHasCaughtUpOnlyOnceTheOldReplicasAreRebuilt(t *testing.T) {
	for name, declared := range map[string]bool{"the old node is a member": false, "the old node is lost": true} {
		t.Run(name, func(t *testing.T) {
			inLab(t, func(l *lab) {
				machines, c := l.cluster(3, client.Settings{}, "k")
				m := machines[2]
				l.stop(m)
				m.disk = vfs.NewMem()
				l.start(m)
				m.endpoint.Listen(takingNoCopies{m.node})
				if l.asSoonAs(m.node.Ready); declared {
					l.within(time.Minute, func() error { return c.SetNodeState(ctx, 3, client.Lost) })
				}
				for i := range 60 {
					if i == 30 { // the ranges then have no majority
						l.stop(machines[1])
					}
					l.check(!m.node.CaughtUp(), "a node without replicas says that it has caught up")
					l.driver.Sleep(500 * time.Millisecond)
				}
				l.start(machines[1])
				m.endpoint.Listen(m.node)
				l.within(2*time.Minute, func() error {
					if !m.node.CaughtUp() {
						return errors.New("the node has not caught up")
					}
					return nil
				})
				for _, rg := range l.ranges(c) {
					l.check(slices.Contains(rg.Voters, 4), "a range is still %+v", rg)
				}
			})
		})
	}
}
