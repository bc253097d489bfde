package replica

import (
	"cmp"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/concurrency"
)

// maxSharedBytes bounds a lock's second list of the keys that it only reads. Past it, the lock keeps readers off those too.
// So no command has a transaction's keys more than about three times, and the largest fits in maxCommandBytes.
const maxSharedBytes = 4 << 20

// prepare locks this range's part of a transaction.
func (r *Replica) prepare(q *Request, p *pb.Prepare, safe int64) (answered bool) {
	asked := p.Lock
	if asked.Fence != nil {
		return r.fence(q, p)
	}
	if r.lead.locking(asked.Id) {
		return q.wait("a write in flight")
	}
	if l := r.lockTable().Find(asked.Id); l != nil && intentOf(l).unlisted {
		return q.fail(pb.Errorf(pb.Code_CONFLICT, "range %d has already answered the prepare, and has not kept its count of keys", r.desc.Id))
	} else if err := r.checkCopy(asked, l); err != nil {
		return q.fail(err)
	} else if l != nil {
		return q.reply(prepared(l.Lock))
	}
	if err := cmp.Or(r.checkWanted(asked.Id), r.checkSinceRewind(asked.Txn)); err != nil {
		return q.fail(err)
	}
	if ok, answered := r.admit(q, concurrency.WriteAccess(asked.Txn, p.Holding)); !ok {
		return answered
	}
	v, ok, answered := r.evaluate(q, asked.Txn)
	if !ok {
		return answered
	}
	succeeded := r.conflicts.UseClaims(&q.Guard, asked.Txn) && v.holds
	if !succeeded && p.FailFast {
		return r.conclude(q, safe, func(at int64) *pb.Response { return prepared(&pb.Lock{Stamp: at, Failed: true}) })
	}

	t := asked.Txn
	l := &pb.Lock{Id: asked.Id, Stamp: r.env.Clock.Stamp(), Deadline: asked.Deadline, Age: asked.Age, Spans: asked.Spans, Anchor: asked.Anchor, Failed: !succeeded}
	r.refuseFrozen(t, &v)
	if err := r.checkWrite(t, v.taken(succeeded).writes, v.otherwise.writes); err != nil {
		return q.fail(err)
	}
	if err := r.claimRoomToDelete(l.Id, v.taken(succeeded), v.otherwise); err != nil {
		return q.fail(err)
	}
	l.Txn = &pb.Txn{Client: t.Client, Sequence: t.Sequence, Tag: t.Tag, User: t.User, Alone: t.Alone}
	r.traceLocked(l.Txn, t)
	l.Txn.Otherwise, l.OtherwiseError = v.otherwise.writes, v.otherwise.err
	if succeeded {
		l.Txn.Then, l.ThenError = v.then.writes, v.then.err
	}
	l.Shared = keys.Subtract(l.Spans, q.Written())
	if (&pb.Lock{Shared: l.Shared}).SizeVT() > maxSharedBytes {
		l.Shared = nil
	}
	if !succeeded {
		v.then = effect{}
	}
	response := preparedAs(l, v.then, v.otherwise)
	q.listed = !r.unlist(l, !v.listed())
	r.log(&pb.Command{Stamp: l.Stamp, Lock: l}, q, response)
	return true
}

// checkCopy refuses a prepare that has the id of a lock, and keys that the lock lacks. It is no copy, but another part of the attempt,
// which divided its keys by ranges that a recovery has since joined. The next attempt has the new route.
func (r *Replica) checkCopy(asked *pb.Lock, found *lock) error {
	if found != nil && len(keys.Subtract(asked.Spans, found.Spans)) > 0 {
		return pb.Errorf(pb.Code_CONFLICT, "range %d has already locked other keys for the attempt", r.desc.Id)
	}
	return nil
}

// prepared returns the answer to a prepare that has come to a lock.
func prepared(l *pb.Lock) *pb.Response {
	return preparedAs(l, effect{writes: l.Txn.GetThen(), err: l.ThenError}, effect{writes: l.Txn.GetOtherwise(), err: l.OtherwiseError})
}

func preparedAs(l *pb.Lock, then, otherwise effect) *pb.Response {
	report := func(f effect) *pb.Effect {
		if len(f.writes) == 0 && f.err == nil {
			return nil
		}
		return &pb.Effect{Count: f.count(), Sums: f.sums(), Error: f.err}
	}
	return &pb.Response{Result: &pb.Response_Prepare{Prepare: &pb.PrepareResult{
		Stamp: l.Stamp, Succeeded: !l.Failed, Then: report(then), Otherwise: report(otherwise),
	}}}
}

func (r *Replica) resolve(q *Request, res *pb.Resolve) (answered bool) {
	r.conflicts.Release(res.Id)
	if r.lockTable().Find(res.Id) == nil && !r.lead.locking(res.Id) && !r.abandons(res) {
		r.conflicts.TurnAway(res.Id)
		return q.reply(&pb.Response{})
	}
	if l := r.lockTable().Find(res.Id); l != nil && l.Fence != nil {
		r.conflicts.TurnAway(res.Id) // or a late copy would stop its spans again, until it was overdue
	}
	if ok, answered := r.deleteUnlisted(q, r.lockTable().Find(res.Id), res.Outcome); !ok {
		return answered
	}
	r.stageLast(res)
	// The keys unlock only with the clock past the commit timestamp, so later writes come after it.
	r.env.Clock.Forward(res.Outcome.GetAt())
	m := &struct {
		command  pb.Command
		resolve  pb.Resolve
		response pb.Response
	}{resolve: pb.Resolve{Id: res.Id, Outcome: res.Outcome}}
	m.command.Stamp, m.command.Resolve = r.env.Clock.Stamp(), &m.resolve
	r.log(&m.command, q, &m.response)
	return true
}

// decide returns an attempt's outcome, and aborts it if it has none.
func (r *Replica) decide(q *Request, d *pb.Decide) (answered bool) {
	if known := r.decisions.find(d.Id); known != nil {
		return q.reply(&pb.Response{Result: &pb.Response_Outcome{Outcome: known.Outcome}})
	}
	if r.lead.deciding(d.Id) {
		return q.wait("a write in flight")
	}
	aborted := &pb.Decision{Id: d.Id, Anchor: d.Anchor, Outcome: &pb.Outcome{}, KeepUntil: d.Deadline}
	r.log(&pb.Command{Stamp: r.env.Clock.Stamp(), Decision: aborted}, q, &pb.Response{Result: &pb.Response_Outcome{Outcome: aborted.Outcome}})
	return true
}
