package replica

import (
	"cmp"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/kvtest"
)

// groupRequest reads the rest of a request for the script's members, whose keys in span are this range's.
func (s *script) groupRequest(op string, id *pb.LockID, span *pb.Span, l *kvtest.Line) *pb.Request {
	now := s.env.Clock.Now()
	g := &pb.Group{Members: s.members, Span: span, Age: now}
	if key := l.Option("await"); key != "" {
		g.Awaited = [][]byte{[]byte(key)}
	}
	switch op {
	case "prepare-group": // await= decided-at= --clearing
		g.Clearing = l.Flag("clearing")
		lock := &pb.Lock{Id: id, Spans: []*pb.Span{span}, Deadline: now + 2_000_000, Anchor: []byte(cmp.Or(l.Option("decided-at"), "afar"))}
		return &pb.Request{Op: &pb.Request_Prepare{Prepare: &pb.Prepare{Lock: lock, Group: g}}}
	case "commit-group": // the locked keys, each with its value; await=
		for l.More() {
			g.Locked = append(g.Locked, &pb.Locked{Key: l.Key(), Version: &pb.Version{At: 1, Exists: true, Value: l.Key()}})
		}
		return &pb.Request{Op: &pb.Request_Commit{Commit: &pb.Commit{Id: id, Anchor: span.Start, Deadline: now + 2_000_000, Group: g}}}
	}
	// Each member's timestamp: 0 if it wrote nothing, and negated if it took its other branch.
	outcome := &pb.Outcome{}
	for l.More() {
		at := l.Number()
		outcome.Members = append(outcome.Members, &pb.Outcome{At: max(at, -at), Succeeded: at > 0, Count: 2})
		outcome.At = max(outcome.At, max(at, -at)+1)
	}
	return &pb.Request{Op: &pb.Request_Resolve{Resolve: &pb.Resolve{Id: id, Spans: []*pb.Span{span}, Outcome: outcome}}}
}

func TestAGroupIsNeverCutBetweenEntries(t *testing.T) {
	var p pipeline
	c := &pb.Command{Writes: []*pb.Write{{Value: make([]byte, entryBytes/2)}}}
	for _, bound := range []bool{false, true, true, false, false} {
		p.inflight = append(p.inflight, proposal{command: c, bytes: c.SizeVT(), bound: bound})
	}
	if p.nextEntry(); p.proposed != 4 {
		t.Errorf("the entry has %d commands", p.proposed)
	}
}
