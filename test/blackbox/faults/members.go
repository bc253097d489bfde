package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ebbkv/ebb/client"
)

// operatorPatience is how long an operator's request may take, under whatever the network is doing.
const operatorPatience = 2 * time.Minute

func insist(try func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), operatorPatience)
	defer cancel()
	return Await(ctx, try)
}

// idOf returns the id of the node that a process runs, once it has joined.
func (l *lane) idOf(node int) (id uint32, err error) {
	err = insist(func(ctx context.Context) error {
		who, err := l.cluster.Admin.Hello(ctx, l.cluster.Endpoints()[node])
		if id = who.Node.ID; id == 0 {
			return errors.Join(fmt.Errorf("process %d has not joined", node), err)
		}
		return nil
	})
	return id, err
}

// drain has a node hand over its leaderships for a while.
func (l *lane) drain(nodes []int) error {
	id, err := l.idOf(nodes[0])
	if err != nil {
		return err
	}
	set := func(state client.NodeState) error {
		return insist(func(ctx context.Context) error { return l.cluster.Admin.SetNodeState(ctx, id, state) })
	}
	if err := set(client.Draining); err != nil {
		return err
	}
	l.linger()
	return set(client.Active)
}

// decommission waits until the cluster lets a node go, and then uses its machine again. Its disk is
// in no range by then, so this is no disk fault.
func (l *lane) decommission(nodes []int) error {
	id, err := l.idOf(nodes[0])
	if err != nil {
		return err
	}
	err = insist(func(ctx context.Context) error {
		all, err := l.cluster.Admin.Nodes(ctx)
		i := slices.IndexFunc(all, func(n client.Node) bool { return n.ID == id })
		switch {
		case i >= 0 && all[i].State == client.Removed:
			return nil
		case i >= 0 && all[i].State == client.Active:
			err = l.cluster.Admin.SetNodeState(ctx, id, client.Decommissioning)
		}
		return errors.Join(fmt.Errorf("node %d has not been removed", id), err)
	})
	if err != nil {
		return err
	}
	return l.wipe(nodes)
}
