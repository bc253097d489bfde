package node

import (
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/store"
)

// check refuses a request that the store could not make sense of. Requests that only nodes send are
// not held to users' limits, but on a port without certificates anyone can send them.
func check(req *pb.Request) error {
	complete := true
	switch op := req.Op.(type) {
	case *pb.Request_Get:
		complete = !req.Meta || len(op.Get.GetKeys()) > 0
	case *pb.Request_Txn:
		complete = !req.Meta || len(op.Txn.GetThen()) > 0
	case *pb.Request_Page:
		complete = !req.Meta || isSet(op.Page.GetSpans()) && op.Page.Query != nil
	case *pb.Request_Prepare:
		lock := op.Prepare.GetLock()
		complete = lock.GetId() != nil && isSet(lock.Spans) && (lock.Txn != nil || lock.Fence != nil || op.Prepare.Group != nil) && isGroup(op.Prepare.Group, false)
	case *pb.Request_Commit:
		complete = op.Commit.GetId() != nil && (op.Commit.Txn != nil) != (op.Commit.Group != nil) && isGroup(op.Commit.Group, !op.Commit.Group.GetDelegated()) && len(op.Commit.Anchor) > 0
	case *pb.Request_Resolve:
		complete = op.Resolve.GetId() != nil && isSet(op.Resolve.Spans)
	case *pb.Request_Decide:
		complete = op.Decide.GetId() != nil
	case *pb.Request_Forget:
		complete = op.Forget.GetId() != nil
	case *pb.Request_Probe:
		complete = isSet(op.Probe.GetSpans())
	case *pb.Request_Stage:
		complete = isSet(op.Stage.GetSpans()) && op.Stage.Exceptions != nil
	case *pb.Request_Mend:
		complete = !req.Meta && op.Mend.GetSpan() != nil && isSet([]*pb.Span{op.Mend.Span}) && !slices.ContainsFunc(op.Mend.Records, isMalformed)
	case *pb.Request_Freeze:
		complete = isSet(op.Freeze.GetSpans())
	case *pb.Request_Hold:
		complete = op.Hold.GetId() != nil && isSet(op.Hold.Spans)
	case *pb.Request_Release:
		complete = op.Release.GetId() != nil && isSet(op.Release.Spans)
	case *pb.Request_SnapshotChunk:
		complete = op.SnapshotChunk.GetSequence() > 0 || op.SnapshotChunk.GetRange() != nil
	case *pb.Request_Instant:
		return keys.Check(req)
	}
	if !complete {
		return pb.Errorf(pb.Code_INVALID, "the request %T lacks a part that it needs", req.Op)
	}
	if req.Wide && !store.MayBeWide(req) {
		return pb.Errorf(pb.Code_INVALID, "the request %T cannot be wide", req.Op)
	}
	if req.Meta {
		return nil
	}
	return keys.Check(req)
}

func isSet(spans []*pb.Span) bool { return len(spans) > 0 && keys.IsSet(spans) }

// isMalformed reports whether the record of a span delete cannot be stored by itself.
func isMalformed(d *pb.SpanDelete) bool {
	return d.GetAt() <= 0 || slices.ContainsFunc(d.Parts, func(p *pb.SpanDelete_Part) bool { return !isSet(p.GetSpans()) || p.Within != 0 })
}

// isGroup reports whether a group, if there is one, has a span and members that name only keys. Some may have left before a commit.
func isGroup(g *pb.Group, committing bool) bool {
	present := 0
	for _, t := range g.GetMembers() {
		if keys.Steps(t) > 0 && keys.NamesOnlyKeys(t) {
			present++
		} else if !committing || t.SizeVT() > 0 {
			return false
		}
	}
	return g == nil || present > 0 && isSet([]*pb.Span{g.Span})
}
