package commit

import (
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/concurrency"
	"github.com/ebbkv/ebb/internal/kv/eval"
)

// maxSharedBytes bounds a lock's second list of the keys that it only reads. Past it, the lock keeps readers off those too.
// So no command has a transaction's keys more than about three times, and the largest fits in maxCommandBytes.
const maxSharedBytes = 4 << 20

// Prepare locks this range's part of a transaction.
func (p *Participant) Prepare(q *concurrency.Guard, asking *pb.Prepare, safe int64) (answered bool) {
	asked := asking.Lock
	if p.replica.Logging(asked.Id) {
		return p.replica.Wait(q, "a write in flight")
	}
	if l := p.replica.Locks().Find(asked.Id); l != nil && (asking.Group != nil || p.replica.Unlisted(l)) {
		return p.fail(q, pb.Errorf(pb.Code_CONFLICT, "range %d has already answered the prepare, and has not kept its answer", p.replica.Range().Id))
	} else if err := p.CheckCopy(asked, l); err != nil {
		return p.fail(q, err)
	} else if l != nil {
		return p.replica.Reply(q, prepared(l.Lock))
	}
	if err := p.CheckWanted(asked.Id); err != nil {
		return p.fail(q, err)
	}
	if asking.Group != nil {
		return p.prepareGroup(q, asking)
	}
	if err := p.replica.CheckTry(asked.Txn, nil, false); err != nil {
		return p.fail(q, err)
	}
	if ok, answered := p.replica.Admit(q, concurrency.WriteAccess(asked.Txn, asking.Holding)); !ok {
		return answered
	}
	v, ok, answered := p.replica.Evaluate(q, asked.Txn)
	if !ok {
		return answered
	}
	succeeded := p.conflicts.UseClaims(q, asked.Txn) && v.Holds
	if !succeeded && asking.FailFast {
		return p.Conclude(q, safe, func(at int64) *pb.Response { return prepared(&pb.Lock{Stamp: at, Failed: true}) })
	}

	t := asked.Txn
	l := &pb.Lock{Id: asked.Id, Stamp: p.stripe.Clock.Stamp(), Deadline: asked.Deadline, Age: asked.Age, Spans: asked.Spans, Anchor: asked.Anchor, Failed: !succeeded}
	p.refuseFrozen(t, &v)
	if err := p.replica.CheckWrite(t, v.Taken(succeeded).Writes, v.Otherwise.Writes); err != nil {
		return p.fail(q, err)
	}
	l.Txn = &pb.Txn{Client: t.Client, Sequence: t.Sequence, Tag: t.Tag, User: t.User, Alone: t.Alone}
	traceLocked(l.Txn, t)
	l.Txn.Otherwise, l.OtherwiseError = v.Otherwise.Writes, v.Otherwise.Err
	if succeeded {
		l.Txn.Then, l.ThenError = v.Then.Writes, v.Then.Err
	}
	l.Shared = keys.Subtract(l.Spans, q.Written())
	if (&pb.Lock{Shared: l.Shared}).SizeVT() > maxSharedBytes {
		l.Shared = nil
	}
	if !succeeded {
		v.Then = eval.Effect{}
	}
	response := preparedAs(l, v.Then, v.Otherwise)
	if err := p.replica.FitLock(q, l, v); err != nil {
		return p.fail(q, err)
	}
	p.replica.Log(&pb.Command{Stamp: l.Stamp, Lock: l}, q, response)
	return true
}

// CheckCopy refuses a prepare that has the id of a lock, and keys that the lock lacks. It is no copy, but another part of the attempt,
// which divided its keys by ranges that a recovery has since joined. The next attempt has the new route.
func (p *Participant) CheckCopy(asked *pb.Lock, found *concurrency.Lock) error {
	if found != nil && len(keys.Subtract(asked.Spans, found.Spans)) > 0 {
		return pb.Errorf(pb.Code_CONFLICT, "range %d has already locked other keys for the attempt", p.replica.Range().Id)
	}
	return nil
}

// prepared returns the answer to a prepare that has come to a lock.
func prepared(l *pb.Lock) *pb.Response {
	return preparedAs(l, eval.Effect{Writes: l.Txn.GetThen(), Err: l.ThenError}, eval.Effect{Writes: l.Txn.GetOtherwise(), Err: l.OtherwiseError})
}

func preparedAs(l *pb.Lock, then, otherwise eval.Effect) *pb.Response {
	report := func(f eval.Effect) *pb.Effect {
		if len(f.Writes) == 0 && f.Err == nil {
			return nil
		}
		return &pb.Effect{Count: f.Count(), Sums: f.Sums(), Error: f.Err}
	}
	return &pb.Response{Result: &pb.Response_Prepare{Prepare: &pb.PrepareResult{
		Stamp: l.Stamp, Succeeded: !l.Failed, Then: report(then), Otherwise: report(otherwise),
	}}}
}

// Resolve gives a lock its outcome.
func (p *Participant) Resolve(q *concurrency.Guard, res *pb.Resolve) (answered bool) {
	p.conflicts.Release(res.Id)
	l := p.replica.Locks().Find(res.Id)
	unlocked := l == nil && !p.replica.Logging(res.Id)
	if unlocked || l != nil && l.Fence != nil {
		p.conflicts.TurnAway(res.Id) // or a fence that comes late would stop its spans until it was overdue
	}
	if unlocked && !p.replica.Abandons(res) {
		return p.replica.Reply(q, &pb.Response{})
	}
	if ok, answered := p.replica.BeforeResolve(q, res); !ok {
		return answered
	}
	// The keys unlock only with the clock past the commit timestamp, so later writes come after it.
	p.stripe.Clock.Forward(res.Outcome.GetAt())
	p.replica.Log(&pb.Command{Stamp: p.stripe.Clock.Stamp(), Resolve: &pb.Resolve{Id: res.Id, Outcome: res.Outcome}}, q, &pb.Response{})
	return true
}

// Decide returns an attempt's outcome, and aborts it if it has none.
func (p *Participant) Decide(q *concurrency.Guard, d *pb.Decide) (answered bool) {
	if known := p.replica.Decisions().Find(d.Id); known != nil {
		return p.replica.Reply(q, &pb.Response{Result: &pb.Response_Outcome{Outcome: known.Outcome}})
	}
	if p.replica.Logging(d.Id) {
		return p.replica.Wait(q, "a write in flight")
	}
	aborted := &pb.Decision{Id: d.Id, Anchor: d.Anchor, Outcome: &pb.Outcome{}, KeepUntil: d.Deadline}
	p.replica.Log(&pb.Command{Stamp: p.stripe.Clock.Stamp(), Decision: aborted}, q, &pb.Response{Result: &pb.Response_Outcome{Outcome: aborted.Outcome}})
	return true
}

// Forget hears that all of a decision's locks have been resolved. Until its deadline it must still refuse a second copy of its commit.
func (p *Participant) Forget(q *concurrency.Guard, f *pb.Forget) (answered bool) {
	if d := p.replica.Decisions().Find(f.Id); d != nil {
		d.resolved = true
	}
	return p.replica.Reply(q, &pb.Response{})
}
