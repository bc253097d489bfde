package replica

import (
	"cmp"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/concurrency"
)

// isBlind reports whether a transaction's effect depends on nothing that it could read.
func isBlind(t *pb.Txn) bool {
	return len(t.Conditions) == 0 && len(t.Reads) == 0 && len(t.Otherwise) == 0 && !slices.ContainsFunc(t.Then, needsData)
}

// transact runs a transaction whose keys are all in this range: a commit with nothing prepared.
func (r *Replica) transact(q *Request, t *pb.Txn, safe int64) (answered bool) {
	if r.forwards(t) {
		return r.passOn(q, t, safe)
	}
	if err := r.checkOrder(t); err != nil {
		// If reaching a limit took longer than a try may live, every later try would end in the same way.
		if l := q.lookup; l != nil && l.done && !l.stale && pb.Is(l.err, pb.Code_LIMIT) && t.Attempt == 0 && t.Idempotency == nil {
			err = r.explain(t, l.err)
		}
		return q.fail(err)
	}
	if result, ok, answered := r.earlier(q, t); !ok {
		return answered
	} else if result.GetReplayed() {
		return r.passOn(q, t, safe) // which finds out what has become of its writes
	} else if result != nil {
		return q.reply(&pb.Response{Result: &pb.Response_Txn{Txn: result}})
	}
	return r.commit(q, &pb.Commit{
		Txn: t, Anchor: keys.Anchor(t), PreparedSucceeded: true,
		ThenWrites: len(t.Then) > 0, OtherwiseWrites: len(t.Otherwise) > 0, Receipt: keys.NeedsReceipt(t), FailFast: true,
		ThenSpanSum: keys.Sum(keys.DeletedBySpans(t.Then)), OtherwiseSpanSum: keys.Sum(keys.DeletedBySpans(t.Otherwise)),
	}, safe)
}

// commit runs the anchor's part of a transaction. One command holds its writes and its decision.
func (r *Replica) commit(q *Request, c *pb.Commit, safe int64) (answered bool) {
	t := c.Txn
	// An attempt that has locked its anchor has nothing left to wait for.
	if !keys.Has(c.Prepared, c.Anchor) {
		if ok, answered := r.admit(q, concurrency.WriteAccess(t, c.Id != nil)); !ok {
			return answered
		}
	}
	v, ok, answered := r.evaluate(q, t)
	if !ok {
		return answered
	}
	if r.refuseFrozen(t, &v); !v.listed() && c.Id == nil {
		return r.passOn(q, t, safe)
	} else if !v.listed() {
		return q.fail(pb.ErrNeedsLock)
	}
	turn := r.conflicts.UseClaims(&q.Guard, t)
	succeeded := v.holds && turn && c.PreparedSucceeded
	wrote := succeeded && c.ThenWrites || !succeeded && c.OtherwiseWrites
	here, elsewhere := v.taken(succeeded), c.PreparedOtherwise
	if succeeded {
		elsewhere = c.PreparedThen
	}
	if err := cmp.Or(here.err, elsewhere.GetError()); err != nil {
		// The other ranges may have changed since they were read, unless their locks still stand.
		failure := pb.Failure(cmp.Or[error](r.checkUndecided(c, r.env.Clock.Now()), err))
		if c.Id == nil {
			failure = finalRefusal(t, failure)
		}
		return r.conclude(q, safe, func(int64) *pb.Response { return failure })
	}
	if !wrote && !keys.UsesUpKey(t, succeeded) && (c.Id == nil || c.FailFast && !succeeded && c.PreparedSucceeded) {
		return r.conclude(q, safe, func(at int64) *pb.Response {
			return commitResponse(c, &pb.TxnResult{Succeeded: succeeded, At: at, ReadAt: at}, &pb.Outcome{})
		})
	}
	if err := r.checkWrite(t, keys.Branch(t, succeeded)); pb.Is(err, pb.Code_DISK_FULL) && c.Id == nil && t.Attempt > 0 {
		return r.conclude(q, safe, func(int64) *pb.Response { return finalRefusal(t, pb.Failure(err)) })
	} else if err != nil {
		return q.fail(err)
	}
	return r.logCommit(q, c, here, here.count()+elsewhere.GetCount(), succeeded, wrote)
}

// checkUndecided refuses an attempt that may have been aborted by the time at.
func (r *Replica) checkUndecided(c *pb.Commit, at int64) error {
	if c.Id != nil && (at > c.Deadline || r.decisions.find(c.Id) != nil || r.lead.deciding(c.Id) || r.lead.hasForgotten(c.Id)) {
		return pb.Errorf(pb.Code_CONFLICT, "the transaction was aborted while it waited")
	}
	return nil
}

func (r *Replica) logCommit(q *Request, c *pb.Commit, here effect, count uint64, succeeded, wrote bool) (answered bool) {
	t, at := c.Txn, r.env.Clock.Stamp()
	if err := r.checkUndecided(c, at); err != nil {
		return q.fail(err)
	}
	command := commandOf(t, at, here.writes, count)
	command.SpanSum = spanSum(c, succeeded)
	command.KeyReceipt = keyReceiptOf(t, c.Anchor, at, succeeded)
	r.traceCommand(command, t, c.Anchor)
	result := written(at, succeeded)
	result.Sums = here.sums()
	if !wrote {
		result.At = result.ReadAt
	}
	var outcome *pb.Outcome
	if receipt := c.Receipt && wrote; receipt || c.Id != nil {
		outcome = &pb.Outcome{At: at, Succeeded: succeeded, Count: count, SpanSum: command.SpanSum}
		d := &pb.Decision{Anchor: c.Anchor, Outcome: outcome}
		if receipt {
			d = receiptOf(t, c.Anchor, outcome)
		}
		d.Id, d.KeepUntil, d.Prepared = cmp.Or(c.Id, d.Id), max(d.KeepUntil, c.Deadline), c.Prepared
		command.Decision = d
	}
	r.env.Writes++
	r.noteLogged(t)
	r.log(command, q, commitResponse(c, result, outcome))
	return true
}

// spanSum returns what a transaction records of the spans that it deletes.
func spanSum(c *pb.Commit, succeeded bool) uint32 {
	if succeeded {
		return c.ThenSpanSum
	}
	return c.OtherwiseSpanSum
}

func commandOf(t *pb.Txn, at int64, writes []*pb.Write, count uint64) *pb.Command {
	return &pb.Command{Stamp: at, Writes: writes, Tag: t.Tag, User: t.User, Client: t.Client, Sequence: t.Sequence, Count: count, Alone: t.Alone}
}

// receiptOf returns the record by which a retry finds a try that may have left no version of its anchor.
func receiptOf(t *pb.Txn, anchor []byte, outcome *pb.Outcome) *pb.Decision {
	return &pb.Decision{
		Id: &pb.LockID{High: t.Client, Low: t.Sequence}, Anchor: anchor, Outcome: outcome,
		KeepUntil: t.Start + receiptLife, Client: t.Client, Sequence: t.Sequence,
	}
}

func commitResponse(c *pb.Commit, result *pb.TxnResult, outcome *pb.Outcome) *pb.Response {
	if c.Id == nil {
		return pb.TxnResponse(result)
	}
	return &pb.Response{Result: &pb.Response_Commit{Commit: &pb.CommitResult{Result: result, Outcome: outcome}}}
}

// checkWrite refuses a transaction that may not be logged now, given the branches that it may take.
func (r *Replica) checkWrite(t *pb.Txn, branches ...[]*pb.Write) error {
	return cmp.Or(r.checkFrozen(t, branches...), r.checkRoom(branches))
}
