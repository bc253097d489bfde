package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// The copy knows of node 2, which never gets a replica and truly says so. Only its news tells of the nodes that have.
func TestSoleVoterAsksForNewsOfLaterNodes(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(1, client.Settings{}, "k")
		first := machines[0]
		l.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
			_, packet := message.(*pb.Packet)
			return 0, packet
		}
		second := l.add(1, first.address)[0]
		l.driver.Sleep(2 * time.Second)
		l.stop(first, second)
		old := l.copyDisk(first)
		l.network.Divert = nil
		l.start(first)
		l.trust(c, 1)
		later := l.add(2, first.address)
		l.driver.Sleep(10 * time.Second)
		l.start(second)
		l.healthy(c, active(4)...)
		l.check(!slices.Contains(l.ranges(c)[1].Voters, 2), "node 2 has a replica")
		l.put(c, "k", "newest")

		l.stop(append(later, first)...)
		first.disk = old
		l.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
			req, _ := message.(*pb.Request)
			return 0, req.GetControl().GetMeet() != nil
		}
		l.start(first)
		v, err := l.client(first).Get(ctx, []byte("k"))
		l.check(err != nil, "the copy answers %q", v.Value)
		l.network.Divert = nil
		l.start(later...)
		l.healthy(c, active(4)...)
		l.expect(c, "k", "newest")
	})
}
