package commit

import (
	"bytes"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/concurrency"
	"github.com/ebbkv/ebb/internal/kv/eval"
)

// A group is several small transactions with one lock in each range, and one decision. Its prepares only lock and
// read. The range that logs the decision, its home, judges each member in turn and gives it a timestamp of its own.
//
// Members are strangers, so a group waits only briefly, as for the readers of its keys or for the resolve of the group before it.
// It does not wait for the lock of another home, which may be waiting for it, unless it names that key as awaited, or is a commit
// outside the clearing queue. Members whose keys are then still taken are left out, and the rest go ahead.
// A group whose members all need its awaited keys waits for just those, as a lone transaction would.

// maxLockedValue bounds the values that a prepare reports.
const maxLockedValue = 1 << 10

// HasLeft reports whether a member is only a placeholder.
func HasLeft(member *pb.Txn) bool { return keys.Steps(member) == 0 }

// Nothing is such a placeholder. It must not be changed.
var Nothing = &pb.Txn{}

// isBrief is false for a group whose members all need its awaited keys.
func isBrief(g *pb.Group) bool { return len(g.Awaited) == 0 || g.Clearing }

// keysOf returns what a group's request stands for in the queue: a transaction with the keys that it waits for.
func keysOf(g *pb.Group) *pb.Txn {
	all := new(pb.Txn)
	wanted := func(key []byte) bool {
		return keys.Contains(g.Span, key) && (isBrief(g) || slices.ContainsFunc(g.Awaited, func(k []byte) bool { return bytes.Equal(k, key) }))
	}
	for _, t := range g.Members {
		for _, branch := range [...][]*pb.Write{t.Then, t.Otherwise} {
			for _, w := range branch {
				if wanted(w.Key) {
					all.Then = append(all.Then, w)
				}
			}
		}
		if t.AtReceiptKey && wanted(t.Anchor) {
			all.Then = append(all.Then, &pb.Write{Key: t.Anchor})
		}
		for _, c := range t.Conditions {
			if wanted(c.Key) && !keys.WritesKey(t.Then, c.Key) {
				all.Conditions = append(all.Conditions, c)
			}
		}
	}
	return all
}

// memberOf returns a stand-in for a member's part in this range. It is valid until the next call.
func (p *Participant) memberOf(q *concurrency.Guard, t *pb.Txn) *concurrency.Guard {
	s := &p.stripe.group
	s.member = q.StandIn(keys.PartOf(t, q.Group().Span, &s.part))
	return &s.member
}

// admitGroup brings what a group reads into memory, and reports whether it may go ahead, as Admit does.
func (p *Participant) admitGroup(q *concurrency.Guard, g *pb.Group, holding bool) (ok, answered bool) {
	var missing [][]byte
	for _, t := range g.Members {
		for key := range keys.ReadBy(t, p.replica.Counters(t)) {
			if keys.Contains(g.Span, key) && p.see(key) == nil {
				missing = append(missing, key)
			}
		}
	}
	if ok, answered := p.replica.Fetch(q, missing); !ok || HasLeft(q.Part) {
		return ok, answered
	}
	rival := func(l *concurrency.Lock) bool {
		return l.Blocks(q) && p.conflicts.Stands(l) && !bytes.Equal(l.Anchor, q.GetPrepare().GetLock().GetAnchor()) &&
			!slices.ContainsFunc(g.Awaited, func(key []byte) bool { return keys.Has(l.Spans, key) })
	}
	a := concurrency.WriteAccess(q.Part, holding)
	if a.Brief = isBrief(g); a.Brief && (g.Clearing || q.GetPrepare() != nil) && p.replica.Locks().Contains(rival) {
		return true, false
	}
	return p.replica.Admit(q, a)
}

// screen returns why a member must be left out before it is judged, or nil. m stands in for its part in this range.
func (p *Participant) screen(m *concurrency.Guard, holding bool) *pb.LeftOut {
	t, anchor := m.Part, []byte(nil)
	if keys.HasAnchor(t) {
		anchor = t.Anchor
	}
	if err := p.replica.CheckTry(t, anchor, m.GetCommit() != nil); err != nil {
		return &pb.LeftOut{Error: pb.AsError(err)}
	}
	a := concurrency.WriteAccess(t, holding)
	if !p.conflicts.Obstructed(m, a) {
		return nil
	}
	probe := &p.stripe.group.probe
	for key := range keys.NamedBy(t) {
		if *probe = m.StandIn(keys.FilterTxn(t, func(k []byte) bool { return bytes.Equal(k, key) })); p.conflicts.Obstructed(probe, a) {
			return &pb.LeftOut{Taken: key}
		}
	}
	return &pb.LeftOut{}
}

// prepareGroup locks the keys of the members that nothing stands in the way of.
func (p *Participant) prepareGroup(q *concurrency.Guard, asking *pb.Prepare) (answered bool) {
	asked, g, s := asking.Lock, asking.Group, &p.stripe.group
	defer s.reset()
	if ok, answered := p.admitGroup(q, g, asking.Holding); !ok {
		return answered
	}
	members, onlyRead := make([]*pb.Txn, len(g.Members)), false
	result := &pb.GroupResult{Heat: p.stripe.heat.ofGroup(g)}
	response := &pb.Response{Result: &pb.Response_Prepare{Prepare: &pb.PrepareResult{Group: result}}}
	for i, t := range g.Members {
		if members[i] = Nothing; HasLeft(t) {
			continue
		}
		m := p.memberOf(q, t)
		left := p.screen(m, asking.Holding)
		if left == nil {
			left = p.readPart(m.Part, result)
		}
		if left != nil {
			left.Member = uint32(i)
			result.LeftOut = append(result.LeftOut, left)
			continue
		}
		members[i], s.keys = s.lockedPart(m.Part, keys.NeedsReceipt(t)), slices.AppendSeq(s.keys, keys.NamedBy(m.Part))
		traceLocked(members[i], t)
		onlyRead = onlyRead || slices.ContainsFunc(m.Part.Conditions, func(c *pb.Condition) bool { return !keys.WritesKey(m.Part.Then, c.Key) })
	}
	if len(s.keys) == 0 {
		result.Locked = nil
		return p.replica.Reply(q, response)
	}
	l := &pb.Lock{Id: asked.Id, Stamp: p.stripe.Clock.Stamp(), Deadline: asked.Deadline, Age: g.Age, Anchor: asked.Anchor, Members: members, Spans: keys.Points(s.keys)}
	if onlyRead {
		l.Shared = keys.Subtract(l.Spans, writtenBy(members))
	}
	p.replica.Log(&pb.Command{Stamp: l.Stamp, Lock: l}, q, response)
	return true
}

// writtenBy returns the set of the keys that a lock's members may write.
func writtenBy(members []*pb.Txn) []*pb.Span {
	var written [][]byte
	for _, t := range members {
		written = slices.AppendSeq(written, keys.NamedBy(t)) // they have no conditions
	}
	return keys.Points(written)
}

// readPart adds what a member's part depends on to the result, or returns why the member must be left out.
// A lock has its writes as they were asked for, which will not do for those that delete a counter or bring one back.
// Nor need the home know which counters are held here.
func (p *Participant) readPart(t *pb.Txn, result *pb.GroupResult) *pb.LeftOut {
	if err := p.replica.CheckWrite(t, t.Then, t.Otherwise); err != nil {
		return &pb.LeftOut{Error: pb.AsError(err)}
	}
	counters := p.replica.Counters(t)
	for key, needsValue := range keys.ReadBy(t, counters) {
		seen := p.see(key)
		if seen == nil || needsValue && len(seen.Value) > maxLockedValue || t.Force || counters.Unusual(key, &seen.Version) {
			return &pb.LeftOut{}
		}
		if !seen.told {
			locked := seen.locked(key)
			locked.Counter = counters.Logged && counters.Has(key)
			seen.told, result.Locked = true, append(result.Locked, locked)
		}
	}
	return nil
}

// CommitGroup judges each member in turn. Their commands and the decision go in one entry.
func (p *Participant) CommitGroup(q *concurrency.Guard, c *pb.Commit) (answered bool) {
	g, s := c.Group, &p.stripe.group
	defer s.reset()
	if ok, answered := p.admitGroup(q, g, true); !ok {
		return answered
	}
	if err := p.checkUndecided(c, p.stripe.Clock.Now()); err != nil {
		return p.fail(q, err)
	}
	counters := p.replica.Counters(nil)
	for _, locked := range g.Locked {
		seen := s.note(locked.Key, locked.Version.GetAt(), locked.Version.GetExists(), locked.Version.GetValue())
		// This range need not have the rules of another's counters, and its node's may be old.
		if locked.Counter && !counters.Has(locked.Key) || counters.Unusual(locked.Key, &seen.Version) {
			s.unjudged = append(s.unjudged, locked.Key)
		}
	}
	outcome, judged := &pb.Outcome{Members: newMessages[pb.Outcome](len(g.Members))}, false
	result := &pb.GroupResult{Results: newMessages[pb.TxnResult](len(g.Members)), Heat: p.stripe.heat.ofGroup(g)}
	response := &pb.Response{Result: &pb.Response_Commit{Commit: &pb.CommitResult{Group: result, Outcome: outcome}}}
	for i, t := range g.Members {
		if HasLeft(t) {
			continue
		}
		m := p.memberOf(q, t)
		left := p.screen(m, true)
		if left == nil {
			left, judged = p.commitMember(m, t, result.Results[i], outcome.Members[i]), true
		}
		if left != nil {
			left.Member = uint32(i)
			result.LeftOut = append(result.LeftOut, left)
		}
	}
	if !judged {
		outcome.Members = nil
		return p.replica.Reply(q, response)
	}
	// Even if no member wrote, their answers rest on locks that must not have been aborted.
	outcome.At = p.stripe.Clock.Stamp()
	decision := &pb.Decision{Id: c.Id, Anchor: c.Anchor, Outcome: outcome, KeepUntil: c.Deadline, Prepared: c.Prepared}
	p.replica.Log(&pb.Command{Stamp: outcome.At, Decision: decision}, q, response)
	return true
}

// commitMember judges a whole transaction, logs its writes in this range, and notes them all for the later members.
// It fills in result and outcome, or returns why the member is left out.
func (p *Participant) commitMember(m *concurrency.Guard, t *pb.Txn, result *pb.TxnResult, outcome *pb.Outcome) *pb.LeftOut {
	span, s := m.Group().Span, &p.stripe.group
	if slices.ContainsFunc(s.unjudged, func(key []byte) bool { return keys.WritesKey(t.Then, key) || keys.WritesKey(t.Otherwise, key) }) {
		return &pb.LeftOut{}
	}
	e := eval.Evaluator{Counters: p.replica.Counters(t), Newest: func(key []byte) (*pb.Version, error) {
		if s.seen[string(key)] != nil || keys.Contains(span, key) && p.see(key) != nil {
			return &s.seen[string(key)].Version, nil
		}
		return nil, eval.ErrNotInMemory
	}}
	v, err := e.Evaluate(t)
	if err != nil {
		return &pb.LeftOut{}
	}
	taken := v.Taken(v.Holds)
	if taken.Err != nil {
		return &pb.LeftOut{Error: taken.Err}
	}
	if len(taken.Writes) == 0 && !keys.UsesUpKey(t, v.Holds) {
		result.At = p.stripe.Clock.Stamp()
		result.ReadAt = result.At
		return nil
	}
	if err := p.replica.CheckWrite(t, keys.Branch(m.Part, v.Holds), nil); err != nil {
		return &pb.LeftOut{Error: pb.AsError(err)}
	}
	outcome.At, outcome.Succeeded, outcome.Count = p.stripe.Clock.Stamp(), v.Holds, taken.Count()
	result.Succeeded, result.At, result.ReadAt, result.Sums = v.Holds, outcome.At, outcome.At-1, taken.Sums()
	if len(taken.Writes) == 0 {
		result.At = result.ReadAt
	}
	command := commandOf(t, outcome.At, nil, outcome.Count)
	for _, w := range taken.Writes {
		if keys.Contains(span, w.Key) {
			command.Writes = append(command.Writes, w)
		}
		s.note(w.Key, outcome.At, w.Kind != pb.Write_DELETE, w.Value)
	}
	if keys.NeedsReceipt(t) && keys.Contains(span, m.Part.Anchor) {
		command.Decision = ReceiptOf(t, m.Part.Anchor, outcome)
	} else if keys.Contains(span, m.Part.Anchor) {
		command.KeyReceipt = KeyReceiptOf(t, m.Part.Anchor, outcome.At, v.Holds)
	}
	traceCommand(command, t, m.Part.Anchor)
	p.replica.LogCommit(command, t, nil, nil)
	return nil
}

// newMessages returns a list of empty messages.
func newMessages[T any](n int) []*T {
	list, messages := make([]*T, n), make([]T, n)
	for i := range list {
		list[i] = &messages[i]
	}
	return list
}
