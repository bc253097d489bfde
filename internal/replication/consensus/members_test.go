package consensus

import (
	"testing"

	"go.etcd.io/raft/v3/confchange"
	raftquorum "go.etcd.io/raft/v3/quorum"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Leases and resync count quorums for themselves, and are safe only if Raft would count the same ones.
func TestQuorumsAreRafts(t *testing.T) {
	for voters := uint32(1); voters <= 5; voters++ {
		for _, swap := range []*pb.Swap{nil, {In: 1, Out: voters + 1}} {
			desc := &pb.Range{Swap: swap}
			for node := range voters + 2 {
				desc.Members = append(desc.Members, &pb.Member{Node: node + 1, Learner: node >= voters})
			}
			config, _, err := confchange.Restore(confchange.Changer{Tracker: tracker.MakeProgressTracker(1, 0)}, confState(desc))
			if err != nil {
				t.Fatal(err)
			}
			for set := range 1 << len(desc.Members) {
				has, ballots := func(node uint32) bool { return set>>(node-1)&1 == 1 }, map[uint64]bool{}
				for _, m := range desc.Members {
					ballots[ID(m)] = has(m.Node)
				}
				if want := config.Voters.VoteResult(ballots) == raftquorum.VoteWon; QuorumOf(desc, has) != want {
					t.Fatalf("nodes %b of %v: a quorum is %v to Raft, and not here", set, desc, want)
				}
			}
		}
	}
}

// confState returns a descriptor's members as Raft has them.
func confState(desc *pb.Range) *raftpb.ConfState {
	conf := &raftpb.ConfState{AutoLeave: new(false)}
	for _, m := range desc.Members {
		switch {
		case !m.Learner:
			conf.Voters = append(conf.Voters, ID(m))
		case votes(desc, m):
			conf.LearnersNext = append(conf.LearnersNext, ID(m))
		default:
			conf.Learners = append(conf.Learners, ID(m))
		}
		if desc.Swap != nil && votes(desc, m) && m.Node != desc.Swap.In {
			conf.VotersOutgoing = append(conf.VotersOutgoing, ID(m))
		}
	}
	return conf
}
