package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// waiting returns once a node's replicas wait for neighbours that it cannot reach.
func (l *lab) waiting(c *client.Client, id uint32) client.Waiting {
	l.t.Helper()
	l.driver.Sleep(2 * time.Second) // for it to meet those that are up
	var status client.NodeStatus
	l.within(5*time.Second, func() (err error) {
		if status, err = c.NodeStatus(ctx, id); err == nil && status.Waiting == nil {
			err = fmt.Errorf("node %d waits for nobody", id)
		}
		return err
	})
	return *status.Waiting
}

func (l *lab) trust(c *client.Client, ids ...uint32) {
	l.t.Helper()
	for _, id := range ids {
		l.must(c.Trust(ctx, l.waiting(c, id)))
	}
}

// The node that is asked stops before it has recorded the loss or told anyone.
func TestLostIsNotAcknowledgedByANodeThatToldNobody(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, _ := l.cluster(3, client.Settings{}, "k")
		l.stop(machines[1:]...)
		var resp *pb.Response
		machines[0].node.Handle(&pb.Request{Op: &pb.Request_SetNode{SetNode: &pb.SetNode{Node: 3, State: pb.Node_LOST}}}, func(r *pb.Response) { resp = r })
		l.driver.Sleep(100 * time.Millisecond)
		l.stop(machines[0])
		l.check(resp.GetError() != nil, "it answers %v", resp)
	})
}
