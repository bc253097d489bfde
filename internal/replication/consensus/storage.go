package consensus

import (
	"fmt"
	"io"
	"log"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ebbkv/ebb/internal/storage/raftlog"
)

// storage shows Raft the log, with the membership and snapshot position of the state machine.
type storage struct {
	*raftlog.Group
	g *Group
}

func (s storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return s.HardState(), confState(s.g.desc), nil
}

// Snapshot has no data: the store streams that, and the receiver restarts its group on it.
func (s storage) Snapshot() (*raftpb.Snapshot, error) {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		ConfState: confState(s.g.desc), Index: new(s.g.applied), Term: new(s.g.appliedTerm),
	}}, nil
}

// lastOf returns the position of a log's last entry.
func lastOf(l *raftlog.Group) position {
	index, _ := l.LastIndex()
	term, _ := l.Term(index)
	return position{term, index}
}

// quietLogger drops Raft's commentary, which thousands of groups would make unreadable,
// and keeps its panics.
var quietLogger = quiet{&raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}}

type quiet struct{ *raft.DefaultLogger }

func (quiet) Infof(string, ...any)           {}
func (quiet) Warningf(string, ...any)        {}
func (quiet) Fatalf(format string, v ...any) { panic(fmt.Sprintf(format, v...)) }
