package kinds

import (
	"cmp"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Transactions, and the steps of committing one across ranges.
func init() {
	define[pb.Request_Txn](Kind{
		Sender: Users, Service: Range, Check: checkTxn, CommittedAt: txnCommittedAt,
		Effect: func(req *pb.Request) Effect { return EffectOfTxn(req.GetTxn()) },
		Key:    func(req *pb.Request) []byte { return keys.Anchor(req.GetTxn()) },
		Spans:  func(req *pb.Request) []*pb.Span { return keys.OfTxn(req.GetTxn()) },
		Extent: func(req *pb.Request) (Extent, error) { return ExtentOfTxn(req.GetTxn()) },
	})
	define[pb.Request_Renew](Kind{Sender: Users, Service: Member, Effect: noEffect, Check: checkedWhenServed})
	define[pb.Request_CancelTxn](Kind{
		Sender: Users, Service: Range, Effect: noEffect,
		Check: func(req *pb.Request) error { return keys.CheckBound(req.GetCancelTxn().GetAnchor()) },
		Key:   func(req *pb.Request) []byte { return req.GetCancelTxn().GetAnchor() },
	})
	define[pb.Request_Prepare](Kind{
		Sender: NodesOnly, Service: Range, Effect: noEffect, Check: checkPrepare, Narrow: narrowPrepare,
		Spans: func(req *pb.Request) []*pb.Span { return req.GetPrepare().GetLock().GetSpans() },
	})
	define[pb.Request_Commit](Kind{
		Sender: NodesOnly, Service: Range, Effect: change, Check: checkCommit, Extent: extentOfCommit, CommittedAt: groupCommittedAt,
		Key:   func(req *pb.Request) []byte { return req.GetCommit().Anchor },
		Spans: func(req *pb.Request) []*pb.Span { return keys.OfTxn(req.GetCommit().Txn) },
	})
	resolve := stepOnSpans((*pb.Request).GetResolve)
	resolve.Narrow = func(req, part *pb.Request, spans []*pb.Span) {
		whole := req.GetResolve()
		part.Op = &pb.Request_Resolve{Resolve: &pb.Resolve{Id: whole.Id, Spans: spans, Outcome: whole.Outcome, Pieces: whole.Pieces}}
	}
	checkStep := resolve.Check
	resolve.Check = func(req *pb.Request) error {
		return cmp.Or(checkStep(req), require(req, !slices.ContainsFunc(req.GetResolve().GetPieces(), isMalformedStage)))
	}
	define[pb.Request_Resolve](resolve)
	define[pb.Request_Decide](stepOnAnchor((*pb.Request).GetDecide))
	define[pb.Request_Forget](stepOnAnchor((*pb.Request).GetForget))
}

// step is a message by which a coordinator has one range act on a transaction or a read.
type step interface{ GetId() *pb.LockID }

// stepOnSpans returns the kind of a step that names its keys.
func stepOnSpans[M interface {
	step
	GetSpans() []*pb.Span
}](op func(*pb.Request) M) Kind {
	return Kind{
		Sender: NodesOnly, Service: Range, Effect: noEffect,
		Check: func(req *pb.Request) error {
			return require(req, op(req).GetId() != nil && isSet(op(req).GetSpans()...))
		},
		Spans: func(req *pb.Request) []*pb.Span { return op(req).GetSpans() },
	}
}

// stepOnAnchor returns the kind of a step for the range that keeps the transaction's outcome.
func stepOnAnchor[M interface {
	step
	GetAnchor() []byte
}](op func(*pb.Request) M) Kind {
	return Kind{
		Sender: NodesOnly, Service: Range, Effect: noEffect,
		Check: func(req *pb.Request) error { return require(req, op(req).GetId() != nil) },
		Key:   func(req *pb.Request) []byte { return op(req).GetAnchor() },
	}
}

// EffectOfTxn is EffectOf for a transaction that is not yet in a request.
func EffectOfTxn(t *pb.Txn) Effect {
	if len(t.GetThen())+len(t.GetOtherwise()) > 0 || t.GetIdempotency() != nil { // which leaves a receipt
		return Change
	}
	return NoEffect
}

// ExtentOfTxn is ExtentOf for a transaction that is not yet in a request. Its anchor's range passes it on if it spans several.
func ExtentOfTxn(t *pb.Txn) (Extent, error) {
	if len(t.GetThen())+len(t.GetOtherwise())+len(t.GetConditions())+len(t.GetReads()) > 0 {
		return Extent{First: keys.Anchor(t)}, nil
	}
	return extentOfSet(nil)
}

func checkTxn(req *pb.Request) error {
	if req.Meta {
		return require(req, len(req.GetTxn().GetThen()) > 0)
	}
	return keys.CheckTxn(req.GetTxn())
}

func txnCommittedAt(resp *pb.Response) int64 { return writtenAt(resp.GetTxn()) }

// groupCommittedAt has a group's home wait in its coordinator's place. The home could begin as it stamped the group, and
// only the home knows whether its range's quorum was enough.
func groupCommittedAt(resp *pb.Response) (at int64) {
	for _, t := range resp.GetCommit().GetGroup().GetResults() {
		at = max(at, writtenAt(t))
	}
	return at
}

func writtenAt(t *pb.TxnResult) int64 {
	if t.GetAt() > t.GetReadAt() {
		return t.At
	}
	return 0
}

func checkPrepare(req *pb.Request) error {
	p := req.GetPrepare()
	lock := p.GetLock()
	return require(req, lock.GetId() != nil && isSet(lock.Spans...) && (lock.Txn != nil || lock.Fence != nil || p.Group != nil) && isGroup(p.Group, false))
}

// narrowPrepare divides only a rewind's fence.
func narrowPrepare(req, part *pb.Request, spans []*pb.Span) {
	p := req.GetPrepare()
	if l := p.GetLock(); l.GetFence() != nil {
		lock := &pb.Lock{Id: l.Id, Deadline: l.Deadline, Age: l.Age, Spans: spans, Fence: l.Fence}
		part.Op = &pb.Request_Prepare{Prepare: &pb.Prepare{Lock: lock, Holding: p.Holding, Since: p.Since, Spare: p.Spare, Watched: p.Watched}}
	}
}

func checkCommit(req *pb.Request) error {
	c := req.GetCommit()
	return require(req, c.GetId() != nil && (c.Txn != nil) != (c.Group != nil) && isGroup(c.Group, !c.Group.GetDelegated()) && len(c.Anchor) > 0)
}

func extentOfCommit(req *pb.Request) (Extent, error) {
	switch c := req.GetCommit(); {
	case c.GetGroup() != nil:
		return extentOfSet([]*pb.Span{c.Group.Span})
	case c.GetTxn() == nil:
		return Extent{First: c.GetAnchor()}, nil
	default:
		return extentOfSet(keys.Normalize(append(keys.OfTxn(c.Txn), keys.Point(c.Anchor))))
	}
}

// isGroup reports whether a group, if there is one, has a span and members that name only keys. Some may have left before a commit,
// and those of a clearing group may have no key in the range.
func isGroup(g *pb.Group, committing bool) bool {
	present := 0
	for _, t := range g.GetMembers() {
		if keys.Steps(t) > 0 && keys.NamesOnlyKeys(t) {
			present++
		} else if !committing && !g.Clearing || t.SizeVT() > 0 {
			return false
		}
	}
	return g == nil || present > 0 && isSet(g.Span)
}
