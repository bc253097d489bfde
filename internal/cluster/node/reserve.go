package node

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// Runs of Init whose founders overlap must not each get some of them. So a run reserves all of its founders before any
// enters the cluster, and the node that leads it enters first. A reservation needs no release and no timer:
// it stands for as long as that node says that it is starting the cluster, or belongs to it.

// reservedFile holds a reservation through a restart. A member ignores it.
const reservedFile = "reserved"

func (n *Node) loadReservation() error {
	r := &pb.Bootstrap{}
	err := n.folder.read(reservedFile, r)
	if err == nil {
		n.reserved = r
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// reserveAll takes the first few founders one by one, in an order that all runs share, so that one of them gets through.
func (n *Node) reserveAll(ctx context.Context, plan *pb.Bootstrap) error {
	founders := byToken(plan.Nodes)
	return inTwoSteps(n.cfg.Runtime, founders, min(len(founders), foundingWidth), func(f *pb.Node) error {
		return n.startFounder(ctx, f.Address, &pb.Bootstrap{Step: pb.Bootstrap_RESERVE, Cluster: plan.Cluster, Leader: n.cfg.Address})
	})
}

func byToken(nodes []*pb.Node) []*pb.Node {
	return slices.SortedFunc(slices.Values(nodes), func(a, b *pb.Node) int { return cmp.Compare(a.Token, b.Token) })
}

// inTwoSteps calls the first founders in turn and, if all of those succeed, the rest together.
func inTwoSteps(rt sched.Runtime, founders []*pb.Node, first int, call func(*pb.Node) error) error {
	for _, f := range founders[:first] {
		if err := call(f); err != nil {
			return err
		}
	}
	rest := founders[first:]
	failures := make([]error, len(rest))
	sched.Parallel(rt, len(rest), foundingWidth, func(i int) { failures[i] = call(rest[i]) })
	return cmp.Or(failures...)
}

// reserve serves Bootstrap's step RESERVE.
func (n *Node) reserve(ctx context.Context, b *pb.Bootstrap) error {
	_, err := sched.WithLock(ctx, n.entering, func() (*member, error) {
		if m := n.member.Load(); m != nil {
			return nil, n.taken(m)
		}
		if err := n.checkFree(ctx, b.Cluster); err != nil {
			return nil, err
		}
		n.reserved = &pb.Bootstrap{Step: pb.Bootstrap_INQUIRE, Cluster: b.Cluster, Leader: b.Leader}
		return nil, n.folder.write(reservedFile, n.reserved)
	})
	return err
}

// checkFree refuses a cluster while the node is reserved for another. The caller holds entering.
func (n *Node) checkFree(ctx context.Context, cluster uint64) error {
	r := n.reserved
	if r == nil || r.Cluster == cluster {
		return nil
	}
	ctx, cancel := n.cfg.Runtime.WithTimeout(ctx, callTimeout)
	defer cancel()
	switch _, err := n.strangers.Address(ctx, r.Leader, &pb.Request{Op: &pb.Request_Bootstrap{Bootstrap: r}}); {
	case pb.Is(err, pb.Code_NOT_FOUND):
		return nil
	case err == nil:
		return pb.Errorf(pb.Code_CONFLICT, "%s is a founder of the cluster that %s is starting", n.cfg.Address, r.Leader)
	default:
		return pb.Errorf(pb.Code_CONFLICT, "%s is a founder of the cluster that %s was starting, which does not answer; "+
			"start that node or, if it is gone for good, empty the data folder of this one", n.cfg.Address, r.Leader)
	}
}

// answerInquiry serves Bootstrap's step INQUIRE.
func (n *Node) answerInquiry(ctx context.Context, cluster uint64) error {
	if n.starting.Load() == cluster {
		return nil
	}
	if m := n.member.Load(); m != nil && m.cluster == cluster {
		return nil
	}
	if ctx.Err() != nil { // it may have failed midway through entering
		return ctx.Err()
	}
	return pb.Errorf(pb.Code_NOT_FOUND, "%s is not starting cluster %016x", n.cfg.Address, cluster)
}
