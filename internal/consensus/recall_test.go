package consensus

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/internal/pb"
	"github.com/ebbkv/ebb/internal/raftlog"
)

// Node 1 has restarted, and the learner's log is longer than any voter's.
func TestWhenALearnersLogCounts(t *testing.T) {
	const learner = 9
	ofVoters, ofLearner := position{term: 2, index: 10}, position{term: 2, index: 12}
	for _, tc := range []struct {
		name          string
		voters, heard uint32
		want          position
	}{
		{"three voters have all answered, so it holds nothing committed that they lack", 3, 3, ofVoters},
		{"with two voters, it and node 1 may have been a quorum", 2, 2, ofLearner},
		{"a voter has not answered", 5, 4, ofLearner},
	} {
		log, err := raftlog.Open(raftlog.Options{FS: vfs.NewMem(), Dir: "raft", SegmentBytes: 4 << 10})
		if err != nil {
			t.Fatal(err)
		}
		desc := &pb.Range{Id: 2, Generation: 2, Members: []*pb.Member{{Node: learner, Since: 2, Learner: true}}}
		g := &Group{env: &Env{Node: 1, Lost: func(uint32) bool { return false }}, desc: desc, log: log.Group(2, 1, 1, 1), applied: 1}
		g.recall.witnesses = []witness{{node: learner, last: ofLearner, descriptors: []*pb.Range{desc}}}
		for node := uint32(1); node <= tc.voters; node++ {
			desc.Members = append(desc.Members, &pb.Member{Node: node, Since: 1})
			if node > 1 && node <= tc.heard {
				g.recall.witnesses = append(g.recall.witnesses, witness{node: node, last: ofVoters, descriptors: []*pb.Range{desc}})
			}
		}
		if got := g.floor(); got != tc.want {
			t.Errorf("%s: the floor is %v, want %v", tc.name, got, tc.want)
		}
		if err := log.Close(); err != nil {
			t.Fatal(err)
		}
	}
}
