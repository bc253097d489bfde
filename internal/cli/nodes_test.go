package cli

import (
	"context"
	"testing"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestAWaitDoesNotGoByACutOffNodesStatus(t *testing.T) {
	cutOff := []client.Problem{{Kind: "range_unavailable", Range: pb.MetaRange}}
	in := func(state client.NodeState) []client.NodeStatus {
		return []client.NodeStatus{{Node: client.Node{ID: 5, State: state}}}
	}
	for name, c := range map[string]struct {
		status client.Status
		known  bool
	}{
		"it never heard of the node":          {client.Status{Problems: cutOff}, false},
		"it never heard of the change":        {client.Status{Problems: cutOff, Nodes: in(client.Active)}, false},
		"it cannot count the node's replicas": {client.Status{Problems: cutOff, Nodes: in(client.Draining)}, false},
		"it heard of the removal":             {client.Status{Problems: cutOff, Nodes: in(client.Removed)}, true},
		"the meta range's leader answers":     {client.Status{Nodes: in(client.Draining)}, true},
	} {
		if _, known := nodeIn(c.status, 5); known != c.known {
			t.Errorf("%s: its word counts: %t", name, known)
		}
	}
}

func TestTrustAllFindsANodeThatHasYetToReport(t *testing.T) {
	node := func(id uint32, live bool) client.NodeStatus {
		return client.NodeStatus{Node: client.Node{ID: id, State: client.Active}, Live: live}
	}
	up, err := askRunning(t.Context(), []client.NodeStatus{node(1, true), node(2, false), node(3, false)}, func(_ context.Context, id uint32) (client.NodeStatus, error) {
		if id == 3 {
			return client.NodeStatus{}, client.ErrUnavailable
		}
		return node(id, true), nil
	})
	if err != nil || len(up) != 2 || up[1].ID != 2 {
		t.Errorf("the running nodes are %+v, %v", up, err)
	}
}
