package concurrency

import (
	"cmp"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/kinds"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Guard is a request, with its keys and its place among the others.
type Guard struct {
	*pb.Request
	// Owner is for the replica, to find the rest of the request.
	Owner any
	// Deadline is when to give up waiting, in monotonic time.
	Deadline time.Duration
	// Part, if set, is what stands for the request in conflicts.
	Part *pb.Txn

	// Age is the timestamp that places it in the queue. Arrived is in monotonic time, and Since is the same moment on the clock.
	Age     int64
	Arrived time.Duration
	Since   int64
	// Why says what the request is waiting for.
	Why string
	// Dismissed says that a claim is to leave the queue without its keys.
	Dismissed bool

	// spans and writeSpans keep the results of Keys and Written.
	spans, writeSpans []*pb.Span
	outline           Sketch
	waiting
	// slowestLock is the longest life of a lock that was taken after the request arrived, and that it waited out.
	slowestLock time.Duration
	// A read first met a lock in the term metIn, when the newest had the stamp metAt.
	metIn *term
	metAt int64
}

// waiting is what a request's last try has found.
type waiting struct {
	// queued keeps younger requests from taking locks or holds that this one would have to wait for.
	// With exclusive, it needs its keys to stay as they are, and keeps their writes waiting too.
	queued, exclusive bool
	behindClaim       bool
	awaitsLeader      bool
	// behind is a request that must leave the queue before this one is worth trying again.
	behind  *Guard
	blocker blocker
}

// AwaitWork says that the request is not worth trying until some work of the replica has ended, which may be nil.
// With exclusive, younger writers of its keys wait behind it meanwhile.
func (g *Guard) AwaitWork(work any, exclusive bool) {
	g.queued, g.exclusive, g.blocker.work = exclusive, exclusive, work
}

// AwaitStamp says the same of the command in flight that has a stamp.
func (g *Guard) AwaitStamp(stamp int64) { g.blocker.stamp = stamp }

// AwaitLeader has the request tried at every chance, since nothing will say that its wait has ended.
func (g *Guard) AwaitLeader() { g.awaitsLeader = true }

// StandIn returns a guard for a part of one of a group's members. It never joins the queue.
func (g *Guard) StandIn(part *pb.Txn) Guard {
	return Guard{Request: g.Request, Deadline: g.Deadline, Part: part, Age: g.Age, Since: g.Since}
}

// DropKeys frees the sets of keys, which have a copy of each.
func (g *Guard) DropKeys() { g.spans, g.writeSpans = nil, nil }

// Keys returns the set of keys that the request touches. Most requests meet no conflict and never need it.
func (g *Guard) Keys() []*pb.Span {
	if g.spans == nil && g.Part != nil {
		g.spans = keys.OfTxn(g.Part)
	} else if g.spans == nil {
		g.spans = kinds.Spans(g.Request)
	}
	return g.spans
}

// Hull returns a span with all the keys that the request's range must hold.
func (g *Guard) Hull() *pb.Span {
	if g := g.Group(); g != nil {
		return g.Span
	}
	return keys.Hull(g.Keys())
}

// Txn returns the request's transaction, or its part of one, or nil.
func (g *Guard) Txn() *pb.Txn {
	return cmp.Or(g.Part, g.GetTxn(), g.GetCommit().GetTxn(), g.GetPrepare().GetLock().GetTxn())
}

// Written returns the set of those of the request's keys that it may write, or claims in order to.
func (g *Guard) Written() []*pb.Span {
	if t := g.Txn(); t != nil && len(t.Conditions)+len(t.Reads) > 0 {
		if g.writeSpans == nil {
			g.writeSpans = keys.Written(t)
		}
		return g.writeSpans
	} else if t != nil || g.IsFence() || g.GetGet().GetClaim() != nil {
		return g.Keys()
	}
	return nil
}

// Within reports whether all of a request's keys are in a span.
func (g *Guard) Within(span *pb.Span) bool {
	if get := g.GetGet(); get != nil {
		return keys.Contains(span, get.Keys[0]) && keys.Contains(span, get.Keys[len(get.Keys)-1])
	}
	if t := g.GetTxn(); t != nil {
		return keys.TxnWithin(t, span)
	}
	return keys.Encloses(span, g.Hull())
}

// Group returns the request's share of a group, or nil.
func (g *Guard) Group() *pb.Group {
	return cmp.Or(g.GetPrepare().GetGroup(), g.GetCommit().GetGroup())
}

// fleeting reports whether the request is done with its keys as soon as it is logged.
func (g *Guard) fleeting() bool { return g.GetTxn() != nil || g.GetCommit() != nil }

// IsFence reports whether the request prepares a rewind.
func (g *Guard) IsFence() bool { return g.GetPrepare().GetLock().GetFence() != nil }

// HasClaim reports whether a request's caller holds a claim, here or elsewhere.
func (g *Guard) HasClaim() bool {
	return g.Txn().GetClaim() != 0 || g.GetGet().GetClaim().GetHolding()
}

// Crosses reports whether a request is a transaction that is anchored in a span and reaches beyond it.
func (g *Guard) Crosses(span *pb.Span) bool {
	t := g.GetTxn()
	return t != nil && !keys.TxnWithin(t, span) && keys.Contains(span, keys.Anchor(t))
}
