package replica

import (
	"cmp"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// isBlind reports whether a transaction's effect depends on nothing that it could read.
func isBlind(t *pb.Txn) bool {
	return len(t.Conditions) == 0 && len(t.Reads) == 0 && len(t.Otherwise) == 0 && !slices.ContainsFunc(t.Then, needsData)
}

// transact runs a transaction whose keys are all in this range: a commit with nothing prepared.
func (r *Replica) transact(q *Request, t *pb.Txn, safe int64) (answered bool) {
	return r.commit(q, &pb.Commit{
		Txn: t, Anchor: keys.Anchor(t), PreparedSucceeded: true,
		ThenWrites: len(t.Then) > 0, OtherwiseWrites: len(t.Otherwise) > 0, Receipt: keys.NeedsReceipt(t), FailFast: true,
	}, safe)
}

// commit runs the anchor's part of a transaction. One command holds its writes and its decision.
func (r *Replica) commit(q *Request, c *pb.Commit, safe int64) (answered bool) {
	t := c.Txn
	if err := r.checkOrder(t); err != nil {
		return q.fail(err)
	}
	// A commit without writes in this range is reported as a read, so it must not overtake any.
	reads := r.replicating(t) || !isBlind(t) || !c.PreparedSucceeded
	if ok, answered := r.admit(q, writeAccess(t, reads, c.Id != nil)); !ok {
		return answered
	}
	turn := r.takeTurn(q, t)

	e := evaluator{r: r}
	defer e.close()
	if t.Attempt > 0 {
		if result, err := e.earlier(c); err != nil {
			return q.fail(err)
		} else if result != nil {
			if err := e.recall(t, result); err != nil {
				return q.fail(err)
			}
			return q.reply(commitResponse(c, result, &pb.Outcome{}))
		}
	}
	v, err := e.evaluate(t)
	if err != nil {
		return q.fail(err)
	}
	succeeded := v.holds && turn && c.PreparedSucceeded
	wrote := succeeded && c.ThenWrites || !succeeded && c.OtherwiseWrites
	here, elsewhere := v.taken(succeeded), c.PreparedOtherwise
	if succeeded {
		elsewhere = c.PreparedThen
	}
	if err := cmp.Or(here.err, elsewhere.GetError()); err != nil {
		// The other ranges may have changed since they were read, unless their locks still stand.
		return q.fail(cmp.Or[error](r.checkUndecided(c, r.env.Clock.Now()), err))
	}
	if !wrote && (c.Id == nil || c.FailFast && !succeeded && c.PreparedSucceeded) {
		at, ok := r.readTime(q, safe)
		if !ok {
			return q.wait("earlier writes to replicate")
		}
		r.env.Reads++
		return q.reply(commitResponse(c, &pb.TxnResult{Succeeded: succeeded, At: at, ReadAt: at}, &pb.Outcome{}))
	}
	return r.logCommit(q, c, here, here.count()+elsewhere.GetCount(), succeeded, wrote)
}

// checkUndecided refuses an attempt that may have been aborted by the time at.
func (r *Replica) checkUndecided(c *pb.Commit, at int64) error {
	if c.Id != nil && (at > c.Deadline || r.decided[idOf(c.Id)] != nil || r.deciding(c.Id)) {
		return pb.Errorf(pb.Code_CONFLICT, "the transaction was aborted while it waited")
	}
	return nil
}

func (r *Replica) logCommit(q *Request, c *pb.Commit, here effect, count uint64, succeeded, wrote bool) (answered bool) {
	if err := cmp.Or(r.checkFrozen(c.Txn, keys.Branch(c.Txn, succeeded)), r.checkRoom()); err != nil {
		return q.fail(err)
	}
	t, at := c.Txn, r.env.Clock.Stamp()
	if err := r.checkUndecided(c, at); err != nil {
		return q.fail(err)
	}
	command := &pb.Command{
		Stamp: at, Writes: here.writes, Tag: t.Tag, User: t.User, Client: t.Client, Sequence: t.Sequence, Count: count, Alone: t.Alone,
	}
	result := written(at, succeeded)
	result.Sums = here.sums()
	if !wrote {
		result.At = result.ReadAt
	}
	var outcome *pb.Outcome
	if receipt := c.Receipt && wrote; receipt || c.Id != nil {
		outcome = &pb.Outcome{At: at, Succeeded: succeeded, Count: count}
		d := &pb.Decision{Id: c.Id, Anchor: c.Anchor, Outcome: outcome, KeepUntil: c.Deadline, Prepared: c.Prepared}
		if receipt {
			d.Client, d.Sequence, d.KeepUntil = t.Client, t.Sequence, max(d.KeepUntil, t.Start+receiptLife)
		}
		if d.Id == nil {
			d.Id = &pb.LockID{High: t.Client, Low: t.Sequence}
		}
		command.Decision = d
	}
	r.env.Writes++
	r.log(command, q, commitResponse(c, result, outcome))
	return true
}

func commitResponse(c *pb.Commit, result *pb.TxnResult, outcome *pb.Outcome) *pb.Response {
	if c.Id == nil {
		return &pb.Response{Result: &pb.Response_Txn{Txn: result}}
	}
	return &pb.Response{Result: &pb.Response_Commit{Commit: &pb.CommitResult{Result: result, Outcome: outcome}}}
}

// checkRoom refuses a user's write that this node or another member could not keep up with.
// The meta range is spared, since making room takes its records.
func (r *Replica) checkRoom() error {
	if r.desc.Id == pb.MetaRange {
		return nil
	}
	node, full := r.group.Pressed()
	if r.env.DiskFull || !full && (r.env.Overloaded || r.lead.bytes > maxBytesInFlight) {
		node, full = r.env.Node, r.env.DiskFull
	}
	if node == 0 {
		return nil
	}
	r.env.Refused++
	if full {
		return pb.Errorf(pb.Code_DISK_FULL, "the disk of node %d is full: free some space, shorten the retention or add a node", node)
	}
	return pb.Errorf(pb.Code_OVERLOADED, "node %d is behind with writes to range %d", node, r.desc.Id)
}
