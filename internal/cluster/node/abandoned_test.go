package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

// The transaction is decided in a range that is then abandoned, before its other range has heard.
func TestLockOfAnAbandonedRangeStaysForEver(t *testing.T) {
	var verdict error
	inLab(t, func(l *lab) {
		machines, c := l.cluster(7, client.Settings{}, "a", "b", "c")
		ranges := l.ranges(c)[1:]
		home, gone := ranges[0], ranges[0].Voters[:2]
		sound := ranges[slices.IndexFunc(ranges, func(r client.Range) bool {
			return !slices.Contains(r.Voters, gone[0]) || !slices.Contains(r.Voters, gone[1])
		})]
		l.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
			req, _ := message.(*pb.Request)
			return 0, req.GetResolve() != nil || req.GetDecide() != nil
		}
		_, err := c.Batch(ctx, []client.Write{client.Put(home.Span.Start, nil), client.Put(sound.Span.Start, nil)})
		l.must(err)
		l.stop(machines[gone[0]-1], machines[gone[1]-1])
		l.network.Divert = nil
		for _, id := range gone {
			l.must(c.AbandonNode(ctx, id))
		}
		l.driver.Sleep(time.Minute)
		l.put(c, string(sound.Span.Start)+"/other", "v")
		_, verdict = c.Get(ctx, sound.Span.Start)
	})
	knownbug.Shows(t, "waiting for the outcome of a transaction", verdict)
}

// After one range has been abandoned, another node can be given up in the ordinary way, once all the rest answer.
func TestAbandonedRangeHoldsNoLossBack(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(9, client.Settings{})
		voters := l.ranges(c)[0].Voters
		for _, id := range voters[:2] {
			l.stop(machines[id-1])
		}
		for _, id := range voters[:2] {
			l.must(c.AbandonNode(ctx, id))
		}
		l.driver.Sleep(30 * time.Second)
		others := slices.DeleteFunc([]uint32{9, 8, 7, 6, 5}, func(id uint32) bool { return slices.Contains(voters, id) })
		l.stop(machines[others[0]-1], machines[others[1]-1])
		l.refused(l.lose(machines[voters[2]-1], others[0]), client.ErrConflict)
		l.start(machines[others[1]-1])
		l.driver.Sleep(5 * time.Second)
		l.must(l.lose(machines[voters[2]-1], others[0]))
	})
}

// abandonARange gives up some of the voters of a range, in a cluster of nine. It returns a node that had no part in it, and a client.
func (l *lab) abandonARange(replicas int) (*machine, uint32, *client.Client) {
	machines, c := l.cluster(9, client.Settings{})
	voters := l.ranges(c)[0].Voters
	for _, some := range [][]uint32{voters[:2], voters[2:replicas]} {
		for _, id := range some {
			l.stop(machines[id-1])
		}
		for _, id := range some {
			l.must(c.AbandonNode(ctx, id))
		}
		l.driver.Sleep(30 * time.Second)
	}
	running := slices.DeleteFunc(slices.Clone(machines), func(m *machine) bool { return m.node == nil })
	l.stop(running...)
	l.start(running...) // so that the meta range has a leader that never heard from that range's
	l.driver.Sleep(10 * time.Second)
	other := slices.DeleteFunc([]uint32{9, 8, 7, 6}, func(id uint32) bool { return slices.Contains(voters, id) })[0]
	return machines[other-1], other, c
}

func TestAbandonedRangeEndsNoDecommission(t *testing.T) {
	var verdict error
	inLab(t, func(l *lab) {
		_, id, c := l.abandonARange(2)
		l.must(c.SetNodeState(ctx, id, client.Decommissioning))
		l.driver.Sleep(2 * time.Minute)
		if n := l.status(c).Nodes[id-1]; n.State != client.Removed {
			verdict = fmt.Errorf("the node is %s with %d replicas", n.State, n.Replicas)
		}
	})
	knownbug.Shows(t, "decommissioning with 0 replicas", verdict)
}

func TestAbandonedRangeWithNoReplicaHoldsLossesBack(t *testing.T) {
	var verdict error
	inLab(t, func(l *lab) {
		m, id, c := l.abandonARange(3)
		l.stop(m)
		l.driver.Sleep(5 * time.Second)
		verdict = c.SetNodeState(ctx, id, client.Lost)
	})
	knownbug.Shows(t, "no running node has reported the keys", verdict)
}
