package node

import (
	"context"
	"fmt"
	"time"

	"github.com/ebbkv/ebb/internal/pb"
	"github.com/ebbkv/ebb/internal/sched"
	"github.com/ebbkv/ebb/internal/store"
	"github.com/ebbkv/ebb/internal/turn"
)

const (
	joinTimeout = 10 * time.Second
	// The pause between attempts to join grows from firstJoinPause to lastJoinPause once a cluster
	// has answered. Until then it goes on to foundingJoinPause: a thousand founders may all be
	// asking the same few nodes, which have the founding to do.
	firstJoinPause    = 25 * time.Millisecond
	lastJoinPause     = 500 * time.Millisecond
	foundingJoinPause = 4 * time.Second
	complainEvery     = 10 * time.Second
)

// keepJoining asks the nodes in --join for a place until the node has one. It cannot take a founder's
// place before Bootstrap does, for the registry is written only after every founder has been bootstrapped.
func (n *Node) keepJoining() {
	rt, log, addresses := n.cfg.Runtime, n.cfg.Logger, n.others(n.cfg.Join)
	log.Info("the data folder is empty: waiting for `ebb init`, or for a cluster to answer at --join", "address", n.cfg.Address)
	complained, pause := rt.Mono(), firstJoinPause
	for i := rt.Uint64() >> 1; len(addresses) > 0 && n.member.Load() == nil; i++ {
		address := addresses[i%uint64(len(addresses))]
		err := n.join(address)
		if err == nil || !sched.Sleep(n.ctx, rt, sched.Jitter(rt, pause)) {
			return
		}
		if pause = min(4*pause, foundingJoinPause); pb.Is(err, pb.Code_UNAVAILABLE) {
			pause = min(pause, lastJoinPause)
		}
		if rt.Mono()-complained > complainEvery {
			complained = rt.Mono()
			log.Warn("cannot join yet", "through", address, "error", err)
		}
	}
}

func (n *Node) join(address string) error {
	ctx, cancel := n.cfg.Runtime.WithTimeout(n.ctx, joinTimeout)
	defer cancel()
	resp, err := n.strangers.Address(ctx, address, &pb.Request{Op: &pb.Request_Join{Join: &pb.Join{Node: n.describe()}}})
	if err != nil {
		return err
	}
	result := resp.GetJoin()
	n.clock.Forward(resp.Clock)
	id := &pb.Identity{Token: n.token, Cluster: result.Cluster, Node: result.Node}
	return n.enter(n.ctx, id, updated(&pb.Known{Meta: result.Meta}, result.Update), nil)
}

// sponsor passes an empty node's request to the meta leader.
func (m *member) sponsor(ctx context.Context, join *pb.Join) (*pb.Response, error) {
	if m.known.Load().Edition == nil {
		return nil, pb.Errorf(pb.Code_UNAVAILABLE, "the cluster's start has not finished; if `ebb init` was interrupted, run it again")
	}
	resp, err := m.router.Meta(ctx, &pb.Request{Op: &pb.Request_Join{Join: &pb.Join{Node: join.GetNode()}}})
	if err != nil {
		return nil, err
	}
	joined := resp.GetJoin()
	result := &pb.JoinResult{Node: joined.Node, Cluster: m.cluster, Meta: joined.Meta, Update: joined.Update}
	return &pb.Response{Result: &pb.Response_Join{Join: result}}, nil
}

// enter makes an empty node a member, with first replicas of ranges. Repeating it does nothing.
func (n *Node) enter(ctx context.Context, id *pb.Identity, known *pb.Known, ranges []*pb.Range) error {
	m, err := turn.Take(ctx, n.entering, func() (*member, error) {
		if n.member.Load() == nil && n.ctx.Err() == nil {
			err := n.writeMembership(id, known, ranges)
			if err == nil {
				err = n.open(id, known)
			}
			if err != nil {
				// The identity may or may not be on disk, and only a restart can tell.
				n.cancel()
				n.cfg.Fatal(fmt.Errorf("joining the cluster: %w", err))
				return nil, err
			}
		}
		return n.member.Load(), n.ctx.Err()
	})
	if err == nil && (m.cluster != id.Cluster || m.id != id.Node) {
		return pb.Errorf(pb.Code_CONFLICT, "%s is already node %d of cluster %016x", n.cfg.Address, m.id, m.cluster)
	}
	return err
}

func (n *Node) writeMembership(id *pb.Identity, known *pb.Known, ranges []*pb.Range) error {
	if err := n.folder.emptyStore(); err != nil {
		return err
	}
	if err := store.Bootstrap(n.cfg.FS, n.folder.path(storeFolder), ranges); err != nil {
		return err
	}
	if err := n.folder.write(knownFile, known); err != nil {
		return err
	}
	return n.folder.write(identityFile, id)
}
