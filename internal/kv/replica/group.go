package replica

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// A group is several small transactions with one lock in each range, and one decision. Its prepares only lock and
// read. The range that logs the decision, its home, judges each member in turn and gives it a timestamp of its own.
//
// Members are strangers, so none waits for a key that it does not need. The request waits in the queue as its first
// member would, for the awaited keys alone. A member that meets anything else is left out, and the rest go ahead.

// maxLockedValue bounds the values that a prepare reports.
const maxLockedValue = 1 << 10

// group returns the request's share of a group, or nil.
func (q *Request) group() *pb.Group {
	return cmp.Or(q.GetPrepare().GetGroup(), q.GetCommit().GetGroup())
}

// hasLeft reports whether a member is only a placeholder.
func hasLeft(member *pb.Txn) bool { return keys.Steps(member) == 0 }

// awaitedPart returns what a group's request stands for in the queue.
func awaitedPart(g *pb.Group) *pb.Txn {
	first := g.Members[slices.IndexFunc(g.Members, func(t *pb.Txn) bool { return !hasLeft(t) })]
	return keys.FilterTxn(first, func(key []byte) bool {
		return keys.Contains(g.Span, key) && slices.ContainsFunc(g.Awaited, func(k []byte) bool { return bytes.Equal(k, key) })
	})
}

// standIn returns a request for a part of one of a group's members. It is never answered.
func (q *Request) standIn(part *pb.Txn) *Request {
	return &Request{Request: q.Request, Done: func(*pb.Response) {}, Deadline: q.Deadline, part: part, age: q.age, since: q.since}
}

// admitGroup reports whether a group may go ahead, as admit does.
func (r *Replica) admitGroup(q *Request, g *pb.Group, holding bool) (ok, answered bool) {
	if ok, answered := r.fetch(q, g); !ok || len(q.keys()) == 0 {
		return ok, answered
	}
	return r.admit(q, writeAccess(q.part, holding))
}

// fetch brings what a group reads into memory, with one lookup at most. If not ok, the request waits or has been answered.
func (r *Replica) fetch(q *Request, g *pb.Group) (ok, answered bool) {
	if l := q.lookup; l != nil && l.lead == r.lead {
		return l.done, !l.done && q.await(l)
	}
	var missing [][]byte
	var last []byte
	for _, t := range g.Members {
		for key := range keys.ReadBy(t) {
			if keys.Contains(g.Span, key) && !bytes.Equal(key, last) {
				if _, err := r.newest(key); err != nil {
					missing = append(missing, key)
				}
				last = key
			}
		}
	}
	if len(missing) == 0 {
		return true, false
	}
	q.lookup = r.lookUpKeys(q, false, true, func(e *evaluator, l *lookup) {
		for i := 0; i < len(missing) && l.err == nil; i++ {
			_, l.err = e.newest(missing[i])
		}
	})
	return false, q.lookup == nil || q.await(q.lookup)
}

// screen returns why a member must be left out before it is judged, or nil. m stands in for its part in this range.
func (r *Replica) screen(m *Request, holding bool) *pb.LeftOut {
	t, check := m.part, r.checkSinceRewind
	if keys.WritesKey(t.Then, t.Anchor) || m.GetCommit() != nil {
		check = r.checkOrder
	}
	err := check(t)
	if err == nil && keys.WritesKey(t.Then, t.Anchor) {
		err = r.checkReserved(t, t.Anchor)
	}
	if err != nil {
		return &pb.LeftOut{Error: pb.AsError(err)}
	}
	a := writeAccess(t, holding)
	if r.obstacle(m, a).why == "" {
		return nil
	}
	for key := range keys.NamedBy(t) {
		if r.obstacle(m.standIn(keys.FilterTxn(t, func(k []byte) bool { return bytes.Equal(k, key) })), a).why != "" {
			return &pb.LeftOut{Taken: key}
		}
	}
	return &pb.LeftOut{}
}

// prepareGroup locks the keys of the members that nothing stands in the way of.
func (r *Replica) prepareGroup(q *Request, p *pb.Prepare) (answered bool) {
	asked, g := p.Lock, p.Group
	if r.lead.locking(asked.Id) || r.locks.find(asked.Id) != nil {
		return q.fail(pb.Errorf(pb.Code_CONFLICT, "range %d has already answered the group", r.desc.Id))
	}
	if err := r.checkWanted(asked.Id); err != nil {
		return q.fail(err)
	}
	if ok, answered := r.admitGroup(q, g, p.Holding); !ok {
		return answered
	}
	l := &pb.Lock{Id: asked.Id, Deadline: asked.Deadline, Age: g.Age, Anchor: asked.Anchor, Members: make([]*pb.Txn, len(g.Members))}
	result, read := &pb.GroupResult{Heat: r.heatOfGroup(g)}, lockedKeys{}
	var written []*pb.Span
	for i, t := range g.Members {
		m := q.standIn(keys.PartOf(t, g.Span))
		left := r.screen(m, p.Holding)
		if left == nil {
			left = r.readPart(m.part, &read)
		}
		if left != nil {
			left.Member, l.Members[i] = uint32(i), &pb.Txn{}
			result.LeftOut = append(result.LeftOut, left)
			continue
		}
		l.Members[i] = read.lockedPart(m.part, keys.NeedsReceipt(t))
		l.Spans, written = append(l.Spans, m.keys()...), append(written, m.written()...)
	}
	if len(l.Spans) == 0 {
		return q.reply(groupResponse(q, result, nil))
	}
	l.Spans, result.Locked = keys.Normalize(l.Spans), read.list
	l.Shared, l.Stamp = keys.Subtract(l.Spans, keys.Normalize(written)), r.env.Clock.Stamp()
	r.log(&pb.Command{Stamp: l.Stamp, Lock: l}, q, groupResponse(q, result, nil))
	return true
}

// readPart reads what a member's part depends on, or returns why the member must be left out.
func (r *Replica) readPart(t *pb.Txn, read *lockedKeys) *pb.LeftOut {
	if err := r.checkWrite(t, t.Then, t.Otherwise); err != nil {
		return &pb.LeftOut{Error: pb.AsError(err)}
	}
	for key, needsValue := range keys.ReadBy(t) {
		v := read.byKey[string(key)]
		if v == nil {
			var err error
			if v, err = r.newest(key); err != nil {
				return &pb.LeftOut{}
			}
			read.add(key, v)
		}
		if needsValue && len(v.Value) > maxLockedValue {
			return &pb.LeftOut{}
		}
	}
	return nil
}

// commitGroup judges each member in turn. Their commands and the decision go in one entry.
func (r *Replica) commitGroup(q *Request, c *pb.Commit) (answered bool) {
	g := c.Group
	if ok, answered := r.admitGroup(q, g, true); !ok {
		return answered
	}
	if err := r.checkUndecided(c, r.env.Clock.Now()); err != nil {
		return q.fail(err)
	}
	elsewhere := make(map[string]*pb.Version, len(g.Locked))
	for _, locked := range g.Locked {
		elsewhere[string(locked.Key)] = locked.Version
	}
	result := &pb.GroupResult{Results: make([]*pb.TxnResult, len(g.Members)), Heat: r.heatOfGroup(g)}
	outcome, judged := &pb.Outcome{Members: make([]*pb.Outcome, len(g.Members))}, false
	for i, t := range g.Members {
		if result.Results[i], outcome.Members[i] = (&pb.TxnResult{}), (&pb.Outcome{}); hasLeft(t) {
			continue
		}
		m := q.standIn(keys.PartOf(t, g.Span))
		left := r.screen(m, true)
		if left == nil {
			left, judged = r.commitMember(m, t, elsewhere, result.Results[i], outcome.Members[i]), true
		}
		if left != nil {
			left.Member = uint32(i)
			result.LeftOut = append(result.LeftOut, left)
		}
	}
	if !judged {
		return q.reply(groupResponse(q, result, &pb.Outcome{}))
	}
	// Even if no member wrote, their answers rest on locks that must not have been aborted.
	outcome.At = r.env.Clock.Stamp()
	decision := &pb.Decision{Id: c.Id, Anchor: c.Anchor, Outcome: outcome, KeepUntil: c.Deadline, Prepared: c.Prepared}
	r.log(&pb.Command{Stamp: outcome.At, Decision: decision}, q, groupResponse(q, result, outcome))
	return true
}

// commitMember judges a whole transaction, logs its writes in this range, and notes its others in elsewhere.
// It fills in result and outcome, or returns why the member is left out.
func (r *Replica) commitMember(m *Request, t *pb.Txn, elsewhere map[string]*pb.Version, result *pb.TxnResult, outcome *pb.Outcome) *pb.LeftOut {
	span := m.group().Span
	e := evaluator{newest: func(key []byte) (*pb.Version, error) {
		if keys.Contains(span, key) {
			return r.newest(key)
		} else if v := elsewhere[string(key)]; v != nil {
			return v, nil
		}
		return nil, errNotInMemory
	}}
	v, err := e.evaluate(t)
	if err != nil {
		return &pb.LeftOut{}
	}
	taken := v.taken(v.holds)
	if taken.err != nil {
		return &pb.LeftOut{Error: taken.err}
	}
	if len(taken.writes) == 0 && t.Idempotency == nil {
		result.At = r.env.Clock.Stamp()
		result.ReadAt = result.At
		return nil
	}
	if err := r.checkWrite(t, keys.Branch(m.part, v.holds)); err != nil {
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
		} else {
			elsewhere[string(w.Key)] = &pb.Version{At: outcome.At, Exists: w.Kind != pb.Write_DELETE, Value: w.Value}
		}
	}
	if keys.NeedsReceipt(t) && keys.Contains(span, m.part.Anchor) {
		command.Decision = receiptOf(t, m.part.Anchor, outcome)
	} else if keys.Contains(span, m.part.Anchor) {
		command.KeyReceipt = keyReceiptOf(t, m.part.Anchor, outcome.At, v.holds)
	}
	r.env.Writes++
	r.noteLogged(t)
	r.log(command, m, nil)
	r.lead.bindToNext()
	return nil
}

func groupResponse(q *Request, result *pb.GroupResult, outcome *pb.Outcome) *pb.Response {
	if q.GetPrepare() != nil {
		return &pb.Response{Result: &pb.Response_Prepare{Prepare: &pb.PrepareResult{Group: result}}}
	}
	return &pb.Response{Result: &pb.Response_Commit{Commit: &pb.CommitResult{Group: result, Outcome: outcome}}}
}
