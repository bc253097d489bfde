package replica

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/concurrency"
)

// A group is several small transactions with one lock in each range, and one decision. Its prepares only lock and
// read. The range that logs the decision, its home, judges each member in turn and gives it a timestamp of its own.
//
// Members are strangers, so none waits for a key that it does not need. The request waits in the queue as its first
// member would, for the awaited keys alone. A member that meets anything else is left out, and the rest go ahead.

// maxLockedValue bounds the values that a prepare reports.
const maxLockedValue = 1 << 10

// hasLeft reports whether a member is only a placeholder.
func hasLeft(member *pb.Txn) bool { return keys.Steps(member) == 0 }

// nothing is such a placeholder.
var nothing = &pb.Txn{}

// awaitedPart returns what a group's request stands for in the queue.
func awaitedPart(g *pb.Group) *pb.Txn {
	if len(g.Awaited) == 0 {
		return nothing
	}
	first := g.Members[slices.IndexFunc(g.Members, func(t *pb.Txn) bool { return !hasLeft(t) })]
	return keys.FilterTxn(first, func(key []byte) bool {
		return keys.Contains(g.Span, key) && isAmong(key, g.Awaited)
	})
}

// memberOf returns a stand-in for a member's part in this range. It is valid until the next call.
func (r *Replica) memberOf(q *Request, t *pb.Txn) *concurrency.Guard {
	s := &r.env.scratch.group
	s.member = q.StandIn(keys.PartOf(t, q.Group().Span, &s.part))
	return &s.member
}

// admitGroup reports whether a group may go ahead, as admit does.
func (r *Replica) admitGroup(q *Request, g *pb.Group, holding bool) (ok, answered bool) {
	if ok, answered := r.fetch(q, g); !ok || hasLeft(q.Part) {
		return ok, answered
	}
	return r.admit(q, concurrency.WriteAccess(q.Part, holding))
}

// fetch brings what a group reads into memory, with one lookup at most. If not ok, the request waits or has been answered.
func (r *Replica) fetch(q *Request, g *pb.Group) (ok, answered bool) {
	if l := q.lookup; l != nil && l.lead == r.lead {
		return l.done, !l.done && q.await(l)
	}
	var missing [][]byte
	for _, t := range g.Members {
		for key := range keys.ReadBy(t, countersFor(t, r.desc, r.env.Window.Policy)) {
			if keys.Contains(g.Span, key) && r.see(key) == nil {
				missing = append(missing, key)
			}
		}
	}
	if len(missing) == 0 {
		return true, false
	}
	q.lookup = r.lookUpMissing(q, missing)
	return false, q.lookup == nil || q.await(q.lookup)
}

func (r *Replica) lookUpMissing(q *Request, missing [][]byte) *lookup {
	slices.SortFunc(missing, bytes.Compare)
	missing = slices.CompactFunc(missing, bytes.Equal)
	wanted := func(key []byte) bool {
		_, found := slices.BinarySearchFunc(missing, key, bytes.Compare)
		return found
	}
	return r.lookUpKeys(q, false, wanted, func(e *evaluator, l *lookup) {
		for i := 0; i < len(missing) && l.err == nil; i++ {
			_, l.err = e.newest(missing[i])
		}
	})
}

// screen returns why a member must be left out before it is judged, or nil. m stands in for its part in this range.
func (r *Replica) screen(m *concurrency.Guard, holding bool) *pb.LeftOut {
	t, check := m.Part, r.checkSinceRewind
	if keys.HasAnchor(t) || m.GetCommit() != nil {
		check = r.checkOrder
	}
	err := cmp.Or(r.refuseErasedTxn(t), check(t))
	if err == nil && keys.HasAnchor(t) {
		err = r.checkReserved(t, t.Anchor)
	}
	if err != nil {
		return &pb.LeftOut{Error: pb.AsError(err)}
	}
	a := concurrency.WriteAccess(t, holding)
	if !r.conflicts.Obstructed(m, a) {
		return nil
	}
	probe := &r.env.scratch.group.probe
	for key := range keys.NamedBy(t) {
		if *probe = m.StandIn(keys.FilterTxn(t, func(k []byte) bool { return bytes.Equal(k, key) })); r.conflicts.Obstructed(probe, a) {
			return &pb.LeftOut{Taken: key}
		}
	}
	return &pb.LeftOut{}
}

// prepareGroup locks the keys of the members that nothing stands in the way of.
func (r *Replica) prepareGroup(q *Request, p *pb.Prepare) (answered bool) {
	asked, g := p.Lock, p.Group
	if r.lead.locking(asked.Id) || r.lockTable().Find(asked.Id) != nil {
		return q.fail(pb.Errorf(pb.Code_CONFLICT, "range %d has already answered the group", r.desc.Id))
	}
	if err := r.checkWanted(asked.Id); err != nil {
		return q.fail(err)
	}
	if q.Dismissed {
		return q.reply(turnedAway(g))
	}
	if g.Clearing && !r.admitClearing(q, g) {
		return false
	}
	s := &r.env.scratch.group
	defer s.reset()
	if ok, answered := r.admitGroup(q, g, p.Holding); !ok {
		return answered
	}
	members, onlyRead := make([]*pb.Txn, len(g.Members)), false
	response, result := newPrepareResponse()
	result.Heat = r.heatOfGroup(g)
	for i, t := range g.Members {
		if members[i] = nothing; hasLeft(t) {
			continue
		}
		m := r.memberOf(q, t)
		left := r.screen(m, p.Holding)
		if left == nil {
			left = r.readPart(m.Part, result)
		}
		if left != nil {
			left.Member = uint32(i)
			result.LeftOut = append(result.LeftOut, left)
			continue
		}
		members[i], s.keys = s.lockedPart(m.Part, keys.NeedsReceipt(t)), slices.AppendSeq(s.keys, keys.NamedBy(m.Part))
		r.traceLocked(members[i], t)
		onlyRead = onlyRead || slices.ContainsFunc(m.Part.Conditions, func(c *pb.Condition) bool { return !keys.WritesKey(m.Part.Then, c.Key) })
	}
	if g.Clearing {
		r.sendToClearing(q, result.LeftOut)
	}
	if len(s.keys) == 0 {
		result.Locked = nil
		return q.reply(response)
	}
	l := &pb.Lock{Id: asked.Id, Stamp: r.env.Clock.Stamp(), Deadline: asked.Deadline, Age: g.Age, Anchor: asked.Anchor, Members: members, Spans: keys.Points(s.keys)}
	result.Tangled = r.env.heat.noteLock(l, g.Awaited)
	if onlyRead {
		l.Shared = keys.Subtract(l.Spans, writtenBy(members))
	}
	r.log(&pb.Command{Stamp: l.Stamp, Lock: l}, q, response)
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
func (r *Replica) readPart(t *pb.Txn, result *pb.GroupResult) *pb.LeftOut {
	if err := r.checkWrite(t, t.Then, t.Otherwise); err != nil {
		return &pb.LeftOut{Error: pb.AsError(err)}
	}
	for key, needsValue := range keys.ReadBy(t, countersFor(t, r.desc, r.env.Window.Policy)) {
		seen := r.see(key)
		if seen == nil || needsValue && len(seen.value) > maxLockedValue {
			return &pb.LeftOut{}
		}
		if !seen.told {
			seen.told, result.Locked = true, append(result.Locked, seen.locked())
		}
	}
	return nil
}

// commitGroup judges each member in turn. Their commands and the decision go in one entry.
func (r *Replica) commitGroup(q *Request, c *pb.Commit) (answered bool) {
	g, s := c.Group, &r.env.scratch.group
	defer s.reset()
	if ok, answered := r.admitGroup(q, g, true); !ok {
		return answered
	}
	if err := r.checkUndecided(c, r.env.Clock.Now()); err != nil {
		return q.fail(err)
	}
	for _, locked := range g.Locked {
		s.note(locked.Key, locked.Version.GetAt(), locked.Version.GetExists(), locked.Version.GetValue())
	}
	outcome, judged := &pb.Outcome{Members: newMessages[pb.Outcome](len(g.Members))}, false
	response, result := newCommitResponse(outcome)
	result.Results, result.Heat = newMessages[pb.TxnResult](len(g.Members)), r.heatOfGroup(g)
	for i, t := range g.Members {
		if hasLeft(t) {
			continue
		}
		m := r.memberOf(q, t)
		left := r.screen(m, true)
		if left == nil {
			left, judged = r.commitMember(m, t, result.Results[i], outcome.Members[i]), true
		}
		if left != nil {
			left.Member = uint32(i)
			result.LeftOut = append(result.LeftOut, left)
		}
	}
	if !judged {
		outcome.Members = nil
		return q.reply(response)
	}
	// Even if no member wrote, their answers rest on locks that must not have been aborted.
	outcome.At = r.env.Clock.Stamp()
	decision := &pb.Decision{Id: c.Id, Anchor: c.Anchor, Outcome: outcome, KeepUntil: c.Deadline, Prepared: c.Prepared}
	r.log(&pb.Command{Stamp: outcome.At, Decision: decision}, q, response)
	return true
}

// commitMember judges a whole transaction, logs its writes in this range, and notes them all for the later members.
// It fills in result and outcome, or returns why the member is left out.
func (r *Replica) commitMember(m *concurrency.Guard, t *pb.Txn, result *pb.TxnResult, outcome *pb.Outcome) *pb.LeftOut {
	span, s := m.Group().Span, &r.env.scratch.group
	e := evaluator{counters: countersFor(t, r.desc, r.env.Window.Policy), newest: func(key []byte) (*pb.Version, error) {
		seen := s.find(key)
		if seen == nil && keys.Contains(span, key) {
			seen = r.see(key)
		}
		return s.versionOf(seen)
	}}
	v, err := e.evaluate(t)
	if err != nil {
		return &pb.LeftOut{}
	}
	taken := v.taken(v.holds)
	if taken.err != nil {
		return &pb.LeftOut{Error: taken.err}
	}
	if len(taken.writes) == 0 && !keys.UsesUpKey(t, v.holds) {
		result.At = r.env.Clock.Stamp()
		result.ReadAt = result.At
		return nil
	}
	if err := r.checkWrite(t, keys.Branch(m.Part, v.holds)); err != nil {
		return &pb.LeftOut{Error: pb.AsError(err)}
	}
	outcome.At, outcome.Succeeded, outcome.Count = r.env.Clock.Stamp(), v.holds, taken.count()
	result.Succeeded, result.At, result.ReadAt, result.Sums = v.holds, outcome.At, outcome.At-1, taken.sums()
	if len(taken.writes) == 0 {
		result.At = result.ReadAt
	}
	command := commandOf(t, outcome.At, nil, outcome.Count)
	for _, w := range taken.writes {
		if keys.Contains(span, w.Key) {
			command.Writes = append(command.Writes, w)
		}
		s.note(w.Key, outcome.At, w.Kind != pb.Write_DELETE, w.Value)
	}
	if keys.NeedsReceipt(t) && keys.Contains(span, m.Part.Anchor) {
		command.Decision = receiptOf(t, m.Part.Anchor, outcome)
	} else if keys.Contains(span, m.Part.Anchor) {
		command.KeyReceipt = keyReceiptOf(t, m.Part.Anchor, outcome.At, v.holds)
	}
	r.traceCommand(command, t, m.Part.Anchor)
	r.env.Writes++
	r.noteLogged(t)
	r.logMember(command, t)
	return nil
}

// newPrepareResponse returns an answer, and the part of it to fill in. They share one allocation.
func newPrepareResponse() (*pb.Response, *pb.GroupResult) {
	m := &struct {
		response pb.Response
		op       pb.Response_Prepare
		prepare  pb.PrepareResult
		result   pb.GroupResult
	}{}
	m.response.Result, m.op.Prepare, m.prepare.Group = &m.op, &m.prepare, &m.result
	return &m.response, &m.result
}

func newCommitResponse(outcome *pb.Outcome) (*pb.Response, *pb.GroupResult) {
	m := &struct {
		response pb.Response
		op       pb.Response_Commit
		commit   pb.CommitResult
		result   pb.GroupResult
	}{}
	m.response.Result, m.op.Commit, m.commit.Group, m.commit.Outcome = &m.op, &m.commit, &m.result, outcome
	return &m.response, &m.result
}

// newMessages returns a list of empty messages.
func newMessages[T any](n int) []*T {
	list, messages := make([]*T, n), make([]T, n)
	for i := range list {
		list[i] = &messages[i]
	}
	return list
}
