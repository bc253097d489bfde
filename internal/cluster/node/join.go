package node

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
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
	rt, log, seeds := n.cfg.Runtime, n.cfg.Logger, n.others(n.cfg.Join)
	log.Info("the data folder is empty: waiting for `ebb init`, or for a cluster to answer at --join", "address", n.cfg.Address)
	complained, pause := rt.Mono(), firstJoinPause
	for i := rt.Uint64() >> 1; len(seeds) > 0 && n.member.Load() == nil; i++ {
		address := n.nthAddress(seeds, i)
		err := n.join(address)
		if pb.Is(err, pb.Code_WRONG_NODE) {
			n.leaveBalancer(address)
		}
		if err == nil || !sched.Sleep(n.ctx, rt, sched.Jitter(rt, pause)) {
			return
		}
		if pause = min(4*pause, foundingJoinPause); pb.Is(err, pb.Code_UNAVAILABLE) {
			pause = min(pause, lastJoinPause)
		}
		if rt.Mono()-complained > complainEvery {
			complained = rt.Mono()
			if n.passLeavers(n.sampleJoin(n.ctx)) {
				return
			}
			if stranded := n.stranded.Load(); stranded != nil {
				err = fmt.Errorf("%w (%w)", stranded, err)
			}
			log.Warn("cannot join yet", "through", address, "error", err)
		}
	}
}

// nthAddress takes seeds in turn, and each time round the next of a seed's addresses. It looks up only the one seed.
func (n *Node) nthAddress(seeds []string, i uint64) string {
	round, seed := i/uint64(len(seeds)), seeds[i%uint64(len(seeds))]
	if addresses := n.others(n.strangers.Expand(n.ctx, []string{seed})); len(addresses) > 0 {
		return addresses[round%uint64(len(addresses))]
	}
	return seed
}

// leaveBalancer hangs up on an address that has led to an empty node, perhaps this one, if it may lead to others too.
func (n *Node) leaveBalancer(address string) {
	if h, err := n.greet(n.ctx, address); err == nil && !n.isAddressOf(n.ctx, address, h) {
		n.strangers.HangUp(address)
	}
}

// passLeavers deals with a --join that has outlived its nodes. If one that has left the cluster can still name
// a member, it joins through that, and reports so. If they are all dead ends, it leaves that for anyone who asks.
func (n *Node) passLeavers(addresses []string) (joined bool) {
	addresses = sample(n.cfg.Runtime, addresses)
	var deadEnds []string
	for i, h := range n.greetAll(n.ctx, addresses, greetingWidth) {
		switch {
		case h == nil:
			deadEnds = append(deadEnds, addresses[i]+" does not answer")
		case h.Cluster != 0 && h.Node.Gone():
			if n.joinAfter(addresses[i]) {
				return true
			}
			deadEnds = append(deadEnds, addresses[i]+" has left its cluster")
		}
	}
	var stranded *pb.Error
	if len(deadEnds) == len(addresses) && len(addresses) > 0 {
		stranded = pb.Errorf(pb.Code_WRONG_NODE, "the node has not joined a cluster: %s; --join must name a running member, or the running founders of a new cluster",
			strings.Join(deadEnds, ", "))
	}
	n.stranded.Store(stranded)
	return false
}

// joinAfter joins through a member that a removed node names (see wayOn), and reports whether it has.
func (n *Node) joinAfter(removed string) bool {
	ctx, cancel := n.cfg.Runtime.WithTimeout(n.ctx, callTimeout)
	defer cancel()
	resp, _ := n.strangers.Address(ctx, removed, &pb.Request{Op: &pb.Request_Lookup{Lookup: &pb.Lookup{WithNodes: true}}}) // if not, it names none
	var members []string
	for _, node := range resp.GetLookup().GetNodes() {
		if !node.Gone() {
			members = append(members, node.Address)
		}
	}
	members = sample(n.cfg.Runtime, members)
	for i, h := range n.greetAll(n.ctx, members, greetingWidth) {
		// The list may be old, and an address may have passed to another cluster.
		if h.GetCluster() == resp.GetLookup().Cluster && n.join(members[i]) == nil {
			return true
		}
	}
	return false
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
	return n.enter(n.ctx, id, updated(&pb.Known{Meta: result.Meta}, result.Update), n.createStore(nil))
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

// enter makes an empty node a member, with the store that a function makes. Repeating it does nothing.
func (n *Node) enter(ctx context.Context, id *pb.Identity, known *pb.Known, makeStore func() error) error {
	m, err := sched.WithLock(ctx, n.entering, func() (*member, error) {
		if n.member.Load() == nil && n.ctx.Err() == nil {
			if err := n.checkFree(ctx, id.Cluster); err != nil {
				return nil, err
			}
			err := n.writeMembership(id, known, makeStore)
			if errors.Is(err, errStillLoading) {
				return nil, err
			} else if err == nil {
				n.enteredNow.Store(true)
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
		return n.taken(m)
	}
	return err
}

func (n *Node) taken(m *member) error {
	return pb.Errorf(pb.Code_CONFLICT, "%s is already node %d of cluster %016x", n.cfg.Address, m.id, m.cluster)
}

func (n *Node) writeMembership(id *pb.Identity, known *pb.Known, makeStore func() error) error {
	if err := makeStore(); err != nil {
		return err
	}
	if err := n.folder.write(knownFile, known); err != nil {
		return err
	}
	return n.folder.write(identityFile, id)
}
