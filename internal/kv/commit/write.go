package commit

import (
	"cmp"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/concurrency"
	"github.com/ebbkv/ebb/internal/kv/eval"
)

// ReceiptLife is how long after its start, in microseconds, a transaction that leaves no version can be retried.
const ReceiptLife = int64(30 * time.Second / time.Microsecond)

// Commit runs the anchor's part of a transaction. One command holds its writes and its decision.
func (p *Participant) Commit(q *concurrency.Guard, c *pb.Commit, safe int64) (answered bool) {
	t := c.Txn
	// An attempt that has locked its anchor has nothing left to wait for.
	if !keys.Has(c.Prepared, c.Anchor) {
		if ok, answered := p.replica.Admit(q, concurrency.WriteAccess(t, c.Id != nil)); !ok {
			return answered
		}
	}
	v, ok, answered := p.replica.Evaluate(q, t)
	if !ok {
		return answered
	}
	if p.refuseFrozen(t, &v); !v.Listed() && c.Id == nil {
		return p.replica.PassOn(q, safe)
	} else if !v.Listed() {
		return p.fail(q, pb.ErrNeedsLock)
	}
	turn := p.conflicts.UseClaims(q, t)
	succeeded := v.Holds && turn && c.PreparedSucceeded
	wrote := succeeded && c.ThenWrites || !succeeded && c.OtherwiseWrites
	here, elsewhere := v.Taken(succeeded), c.PreparedOtherwise
	if succeeded {
		elsewhere = c.PreparedThen
	}
	if err := cmp.Or(here.Err, elsewhere.GetError()); err != nil {
		// The other ranges may have changed since they were read, unless their locks still stand.
		failure := pb.Failure(cmp.Or[error](p.checkUndecided(c, p.stripe.Clock.Now()), err))
		if c.Id == nil {
			failure = FinalRefusal(t, failure)
		}
		return p.Conclude(q, safe, func(int64) *pb.Response { return failure })
	}
	if !wrote && !keys.UsesUpKey(t, succeeded) && (c.Id == nil || c.FailFast && !succeeded && c.PreparedSucceeded) {
		return p.Conclude(q, safe, func(at int64) *pb.Response {
			return commitResponse(c, &pb.TxnResult{Succeeded: succeeded, At: at, ReadAt: at}, &pb.Outcome{})
		})
	}
	if err := p.replica.CheckWrite(t, keys.Branch(t, succeeded), nil); pb.Is(err, pb.Code_DISK_FULL) && c.Id == nil && t.Attempt > 0 {
		return p.Conclude(q, safe, func(int64) *pb.Response { return FinalRefusal(t, pb.Failure(err)) })
	} else if err != nil {
		return p.fail(q, err)
	}
	return p.logCommit(q, c, here, here.Count()+elsewhere.GetCount(), succeeded, wrote)
}

// checkUndecided refuses an attempt that may have been aborted by the time at.
func (p *Participant) checkUndecided(c *pb.Commit, at int64) error {
	if c.Id != nil && (at > c.Deadline || p.replica.Decisions().Find(c.Id) != nil || p.replica.Logging(c.Id)) {
		return pb.Errorf(pb.Code_CONFLICT, "the transaction was aborted while it waited")
	}
	return nil
}

func (p *Participant) logCommit(q *concurrency.Guard, c *pb.Commit, here eval.Effect, count uint64, succeeded, wrote bool) (answered bool) {
	t, at := c.Txn, p.stripe.Clock.Stamp()
	if err := p.checkUndecided(c, at); err != nil {
		return p.fail(q, err)
	}
	command := commandOf(t, at, here.Writes, count)
	command.SpanSum = spanSum(c, succeeded)
	command.KeyReceipt = KeyReceiptOf(t, c.Anchor, at, succeeded)
	traceCommand(command, t, c.Anchor)
	result := Written(at, succeeded)
	result.Sums = here.Sums()
	if !wrote {
		result.At = result.ReadAt
	}
	var outcome *pb.Outcome
	if receipt := c.Receipt && wrote; receipt || c.Id != nil {
		outcome = &pb.Outcome{At: at, Succeeded: succeeded, Count: count, SpanSum: command.SpanSum}
		d := &pb.Decision{Anchor: c.Anchor, Outcome: outcome}
		if receipt {
			d = ReceiptOf(t, c.Anchor, outcome)
		}
		d.Id, d.KeepUntil, d.Prepared = cmp.Or(c.Id, d.Id), max(d.KeepUntil, c.Deadline), c.Prepared
		command.Decision = d
	}
	p.replica.LogCommit(command, t, q, commitResponse(c, result, outcome))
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

// ReceiptOf returns the record by which a retry finds a try that may have left no version of its anchor.
func ReceiptOf(t *pb.Txn, anchor []byte, outcome *pb.Outcome) *pb.Decision {
	return &pb.Decision{
		Id: &pb.LockID{High: t.Client, Low: t.Sequence}, Anchor: anchor, Outcome: outcome,
		KeepUntil: t.Start + ReceiptLife, Client: t.Client, Sequence: t.Sequence,
	}
}

func commitResponse(c *pb.Commit, result *pb.TxnResult, outcome *pb.Outcome) *pb.Response {
	if c.Id == nil {
		return pb.TxnResponse(result)
	}
	return &pb.Response{Result: &pb.Response_Commit{Commit: &pb.CommitResult{Result: result, Outcome: outcome}}}
}

// FinalRefusal marks a refusal of a retry as true of the whole request. The anchor must have found no earlier try, and have concluded.
func FinalRefusal(t *pb.Txn, response *pb.Response) *pb.Response {
	if code := response.Error.GetCode(); t.Attempt > 0 && (code == pb.Code_FROZEN || code == pb.Code_INVALID || code == pb.Code_LIMIT || code == pb.Code_DISK_FULL) {
		return pb.Failure(&pb.Error{Code: code, Message: response.Error.Message, Settled: true})
	}
	return response
}

// Written returns the result of a transaction that wrote at a timestamp.
func Written(at int64, succeeded bool) *pb.TxnResult {
	return &pb.TxnResult{Succeeded: succeeded, At: at, ReadAt: at - 1}
}

// KeyReceiptOf returns the receipt of a transaction that is decided at a timestamp, or nil if it leaves none.
func KeyReceiptOf(t *pb.Txn, anchor []byte, at int64, succeeded bool) *pb.KeyReceipt {
	if !keys.UsesUpKey(t, succeeded) {
		return nil
	}
	id := keys.ReceiptID(t)
	return &pb.KeyReceipt{Anchor: anchor, Id: id[:], Digest: t.Idempotency.Digest, At: at, Succeeded: succeeded}
}

// refuseFrozen makes a freeze's refusal the effect of each branch that it chooses, so that it counts only if that branch is taken.
func (p *Participant) refuseFrozen(t *pb.Txn, v *eval.Verdict) {
	refuse := func(f *eval.Effect, branch []*pb.Write) {
		if err := p.replica.CheckFrozen(t, branch); err != nil && f.Err == nil {
			*f = eval.Effect{Err: pb.AsError(err)}
		}
	}
	if refuse(&v.Otherwise, t.Otherwise); v.Holds {
		refuse(&v.Then, t.Then)
	}
}
