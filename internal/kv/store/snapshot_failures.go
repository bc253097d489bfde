package store

import (
	"fmt"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/replication/consensus"
)

const (
	// A transfer is a problem once it has failed for failingFor, or for turnedAwayFor if the receiver may only be busy with others.
	failingFor    = 5 * time.Second
	turnedAwayFor = 2 * time.Minute
	// forgetFailureAfter is how long a failure is kept while no other try has begun.
	forgetFailureAfter = 5 * time.Second
)

type failingTransfer struct {
	transfer
	first, last time.Duration
	// problem is set once it has lasted.
	problem *pb.Problem
}

// noteTransfer is told how each transfer ends. A member that is added again has another id, so it goes by the node.
func (s *snapshotSender) noteTransfer(t transfer, err error) {
	node := consensus.NodeOf(t.to)
	same := func(f *failingTransfer) bool { return f.replica == t.replica && consensus.NodeOf(f.to) == node }
	if err == nil {
		s.failing = slices.DeleteFunc(s.failing, same)
		return
	}
	if !slices.ContainsFunc(s.failing, same) {
		s.failing = append(s.failing, &failingTransfer{transfer: t, first: s.loop.now()})
	}
	f, patience := s.failing[slices.IndexFunc(s.failing, same)], failingFor
	if f.transfer, f.last = t, s.loop.now(); pb.Is(err, pb.Code_OVERLOADED) {
		patience = turnedAwayFor
	}
	if f.last-f.first < patience {
		return
	}
	id := t.replica.Range().Id
	if f.problem == nil {
		s.cfg.Logger.Warn("a range cannot be copied", "range", id, "to", node, "error", err)
	}
	f.problem = &pb.Problem{
		Kind: pb.Problem_COPY_FAILING, Range: id, Node: node, Message: fmt.Sprintf("range %d cannot be copied from node %d to node %d: %v", id, s.cfg.Node, node, err),
	}
}

// failingCopies returns a few of the transfers that keep failing, and forgets those that nobody tries any more.
func (s *snapshotSender) failingCopies() (problems []*pb.Problem) {
	s.failing = slices.DeleteFunc(s.failing, func(f *failingTransfer) bool {
		_, sending := s.sending[f.transfer]
		return !sending && s.loop.now()-f.last > forgetFailureAfter && !slices.Contains(s.waiting, f.transfer)
	})
	for _, f := range s.failing {
		if f.problem != nil && len(problems) < maxProblems {
			problems = append(problems, f.problem)
		}
	}
	return problems
}
