package replica

import "github.com/ebbkv/ebb/internal/base/keys"

// This file connects a replica to package order.

// awaitClocks reports whether a request must wait before it is stamped. It is then submitted again, or refused.
// Only a user's transaction that may write does, at its anchor, before it takes any lock or turn.
func (r *Replica) awaitClocks(q *Request) bool {
	t := q.GetTxn()
	if q.Ordered() || q.Meta || len(t.GetThen())+len(t.GetOtherwise()) == 0 || r.stopped || !keys.Contains(r.desc.Span, keys.Anchor(t)) || r.forwards(t) {
		return false
	}
	// Its coordinator can wait in the range's place, unless it has turns to give up, or a date that the clock has yet to reach.
	if q.Crosses(r.desc.Span) && t.Claim == 0 && keys.DateOfKey(t.Idempotency.GetKey()) <= r.env.Clock.Now() && r.order.AskEarly(&q.Wait) {
		return false
	}
	return r.order.BeforeStamp(&q.Wait, (*unstamped)(q), q.Deadline)
}

// awaitQuorumAck reports whether a request must wait for a new leader's first round. Reads and resolves go on without the oracle.
func (q *Request) awaitQuorumAck() bool {
	t := q.Txn()
	writes := len(t.GetThen())+len(t.GetOtherwise()) > 0 || q.Group() != nil || q.IsFence() || q.GetMend() != nil
	return writes && q.by.order.BeforeWrite(&q.Wait, (*unstamped)(q), q.Deadline)
}

// unstamped is a request as an order.Write.
type unstamped Request

func (u *unstamped) Resubmit() { u.by.Submit((*Request)(u)) }

func (u *unstamped) Hurried() bool {
	q := (*Request)(u)
	return q.HasClaim() || q.Crosses(q.by.desc.Span)
}

// underLease marks a request whose answer will rest on its replica being the leader.
func (q *Request) underLease() {
	// What an Update reads is no answer until its transaction has checked it.
	if get := q.GetGet(); get.GetClaim() == nil && !get.GetCountClaims() {
		q.by.order.UnderLease(&q.Wait)
	}
}

// ordered is the replica as an order.Replica.
type ordered struct{ *Replica }

func (o ordered) NoticeTerm()             { o.noticeTerm() }
func (o ordered) SafeTime() (int64, bool) { return o.safeTime() }
func (o ordered) Close(safe int64)        { o.Closing.published = max(o.Closing.published, safe) }
