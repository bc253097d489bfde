package consensus

import (
	"fmt"
	"io"
	"log"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/raftlog"
)

// twin is one member, run both here and in etcd's library. The two are given the same inputs, and sync and apply at once.
type twin struct {
	t       *testing.T
	own     *raftNode
	library *raft.RawNode
	storage *raft.MemoryStorage
	// stories are the memberships that the range passes through. The member has applied the one at step.
	story []*pb.Range
	step  int
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newTwin(t *testing.T, id uint64, story []*pb.Range) *twin {
	disk := must(raftlog.Open(raftlog.Options{FS: vfs.NewMem(), Dir: "raft"}))
	w := &twin{t: t, story: story, storage: raft.NewMemoryStorage()}
	w.own = newRaftNode(id, story[0], disk.Group(2, id, 1, 1), new(LoggedChanges), 1)
	one := new(uint64(1))
	_ = w.storage.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{ConfState: confState(story[0]), Index: one, Term: one}})
	_ = w.storage.SetHardState(&raftpb.HardState{Term: one, Commit: one})
	w.library = must(raft.NewRawNode(&raft.Config{
		ID: id, Storage: w.storage, Applied: 1, HeartbeatTick: 1, ElectionTick: math.MaxInt32, PreVote: true, DisableProposalForwarding: true,
		MaxSizePerMsg: messageBytes, MaxInflightMsgs: maxAppendsInFlight, MaxInflightBytes: maxBytesInFlight,
		Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	}))
	return w
}

func (w *twin) deliver(m *pb.RangeMessage) {
	w.own.step(m)
	msg := &raftpb.Message{
		Type: raftpb.MessageType(m.Type).Enum(), From: &m.From, To: &m.To, Term: &m.Term, LogTerm: &m.LogTerm,
		Index: &m.Index, Commit: &m.Commit, Reject: &m.Reject, RejectHint: &m.RejectHint, Context: m.Context,
	}
	for _, e := range m.Entries {
		msg.Entries = append(msg.Entries, &raftpb.Entry{Term: &e.Term, Index: &e.Index, Type: raftpb.EntryType(e.Type).Enum(), Data: e.Data})
	}
	if msg.GetType() == raftpb.MsgHeartbeat && m.Term == w.own.Term {
		w.own.commitTo(m.Commit) // as the group would
	}
	_ = w.library.Step(msg)
}

// proposeChange proposes the next step of the story, if the leader may.
func (w *twin) proposeChange() {
	if w.step+1 == len(w.story) || !votesAs(w.story[len(w.story)-1], w.own.id) {
		return
	}
	from, to := w.story[w.step], w.story[w.step+1]
	change := &raftpb.ConfChangeV2{Context: must((&pb.Commands{Commands: []*pb.Command{{Range: to}}}).MarshalVT())}
	single := func(kind raftpb.ConfChangeType, node uint32) {
		change.Changes = append(change.Changes, &raftpb.ConfChangeSingle{Type: &kind, NodeId: new(member(node))})
	}
	switch {
	case to.Swap != nil:
		change.Transition = raftpb.ConfChangeTransitionJointExplicit.Enum()
		single(raftpb.ConfChangeAddNode, to.Swap.In)
		single(raftpb.ConfChangeAddLearnerNode, to.Swap.Out)
	case len(to.Members) > len(from.Members):
		single(raftpb.ConfChangeAddLearnerNode, 4)
	case len(to.Members) < len(from.Members):
		single(raftpb.ConfChangeRemoveNode, 1)
	}
	kind, data, _ := raftpb.MarshalConfChange(change)
	if w.own.propose(kind, data) == nil {
		_ = w.library.ProposeConfChange(change)
	}
}

func describe(m *pb.RangeMessage) string {
	if raftpb.MessageType(m.Type) == raftpb.MsgApp {
		return fmt.Sprint("append ", m.To, m.Term, m.LogTerm, m.Index, len(m.Entries))
	}
	return fmt.Sprint(raftpb.MessageType(m.Type), m.To, m.Term, m.LogTerm, m.Index, m.Commit, m.Reject, m.RejectHint, string(m.Context))
}

// settle finishes the work of both, compares them, and returns what the member sends.
func (w *twin) settle() (sent []*pb.RangeMessage) {
	n := w.own
	for n.askForSync() || n.applied < n.applicable() {
		if len(n.awaited) > 0 {
			n.takeSync()
			continue
		}
		n.applied++
		if desc := descriptorIn(must(n.log.Entries(n.applied, n.applied+1, 0))[0]); desc != nil {
			w.step++
			n.setRange(desc)
		}
	}
	var own, library []string
	for _, m := range n.outbox {
		m.From, own = n.id, append(own, describe(m))
	}
	for sent, n.outbox = n.outbox, nil; w.library.HasReady(); {
		ready := w.library.Ready()
		_ = w.storage.Append(ready.Entries)
		for _, m := range ready.Messages {
			out := describe(&pb.RangeMessage{
				Type: uint32(m.GetType()), To: m.GetTo(), Term: m.GetTerm(), LogTerm: m.GetLogTerm(), Index: m.GetIndex(), Commit: m.GetCommit(),
				Reject: m.GetReject(), RejectHint: m.GetRejectHint(), Context: m.Context, Entries: make([]*pb.LogEntry, len(m.Entries)),
			})
			// The library also sends empty appends that only announce a commit.
			if m.GetType() != raftpb.MsgApp || len(m.Entries) > 0 || slices.Contains(own, out) && !slices.Contains(library, out) {
				library = append(library, out)
			}
		}
		for _, e := range ready.CommittedEntries {
			if change := ChangeIn(e.GetType(), e.Data); change != nil {
				w.library.ApplyConfChange(change)
			}
		}
		w.library.Advance(ready)
	}
	slices.Sort(own)
	slices.Sort(library)
	s, last := w.library.BasicStatus(), must(w.storage.LastIndex())
	got := fmt.Sprint(n.role, n.lead, n.HardState, n.log.HardState(), n.last(), own)
	state := raftlog.HardState{Term: s.GetTerm(), Vote: s.GetVote(), Commit: s.GetCommit()}
	if want := fmt.Sprint(s.RaftState, s.Lead, state, state, position{must(w.storage.Term(last)), last}, library); got != want {
		w.t.Fatalf("member %d is\n%s\nand in the library\n%s", NodeOf(n.id), got, want)
	}
	return sent
}

// moveStory replaces node 1 with node 4.
func moveStory() []*pb.Range {
	story := []*pb.Range{voters(1, 1, 2, 3), voters(2, 1, 2, 3, 4), voters(3, 1, 2, 3, 4), voters(4, 1, 2, 3, 4), voters(5, 2, 3, 4)}
	story[1].Members[3].Learner, story[2].Members[0].Learner, story[3].Members[0].Learner = true, true, true
	story[2].Swap = &pb.Swap{In: 4, Out: 1}
	return story
}

// Messages are lost, repeated and reordered, and members stand and hand over at random.
func TestDecisionsAreThoseOfTheLibrary(t *testing.T) {
	t.Parallel()
	var moved, committed, replaced int
	for seed := range uint64(150) {
		random := rand.New(rand.NewPCG(seed, 0))
		story, nodes := [][]*pb.Range{moveStory(), {voters(1, 1, 2, 3)}, {voters(1, 1, 2, 3, 4, 5)}}[seed%3], []uint32{4, 3, 5}[seed%3]
		var twins []*twin
		for node := range nodes {
			twins = append(twins, newTwin(t, member(node+1), story))
		}
		var wire []*pb.RangeMessage
		for range 2000 {
			w := twins[random.IntN(len(twins))]
			switch n, draw := w.own, random.IntN(100); {
			case draw < 70 && len(wire) > 0:
				i := random.IntN(len(wire))
				m := wire[i]
				if draw >= 4 {
					wire = slices.Delete(wire, i, i+1)
				}
				if w = twins[NodeOf(m.To)-1]; m.Type == uint32(raftpb.MsgSnap) {
					w = twins[NodeOf(m.From)-1]
					w.own.snapshotEnded(m.To, 0, false)
					w.library.ReportSnapshot(m.To, raft.SnapshotFailure)
				} else if draw < 64 {
					before := w.own.last()
					if len(m.Entries) > 1 && draw%2 == 0 { // as if the rest had not fitted
						m = m.CloneVT()
						m.Entries = m.Entries[:1]
					}
					if w.deliver(m); !w.own.holds(before) {
						replaced++
					}
				}
			case n.role != raft.StateLeader:
				if draw >= 97 {
					_, _ = n.Campaign(), w.library.Campaign()
				}
			case draw < 85:
				if n.propose(raftpb.EntryNormal, []byte("x")) == nil {
					_ = w.library.Propose([]byte("x"))
				}
			case draw < 93:
				n.sendHeartbeats()
				w.library.Tick()
			case draw < 99:
				w.proposeChange()
			default:
				if to := twins[random.IntN(len(twins))].own.id; to != n.id {
					n.transferTo(to)
					w.library.TransferLeader(to)
				}
			}
			wire = append(wire, w.settle()...)
		}
		if committed += int(twins[1].own.Commit); len(story) > 1 && twins[1].step == len(story)-1 {
			moved++
		}
	}
	if moved < 10 || committed < 3000 || replaced < 50 {
		t.Errorf("the runs had only %d moves, %d commits and %d replaced entries", moved, committed, replaced)
	}
}
