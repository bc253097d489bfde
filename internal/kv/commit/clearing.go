package commit

import (
	"bytes"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/concurrency"
)

// A key is tangled if the groups of several queues wait for its lock. Coordinators then send its transactions to
// one clearing queue, whose groups wait for no key: see package txn. This file has what a range does for that.

// admitClearing reports whether a clearing group's prepare may go ahead. Each comes with the resolve of the one before.
// It waits for that, and for those who have waited for that, or they would leave out the members that need its busiest keys.
func (p *Participant) admitClearing(q *concurrency.Guard, g *pb.Group) bool {
	if l := p.replica.Locks().Find(&pb.LockID{High: g.FollowsHigh, Low: g.FollowsLow}); l != nil && p.conflicts.Stands(l) && !p.conflicts.Stuck(l, q) {
		return p.replica.Wait(q, p.conflicts.AwaitLock(q, l))
	}
	if q.Why == "" && p.conflicts.RetryDue() && p.conflicts.Waiting() > 0 {
		return p.replica.Wait(q, "older requests for the same keys")
	}
	return true
}

// sendToClearing turns away the groups that wait for the keys that a clearing group has found taken. They would take
// them in turn, and leave the clearing queue none. Those that cannot be cleared come back as old as they were, so nobody starves.
func (p *Participant) sendToClearing(q *concurrency.Guard, leftOut []*pb.LeftOut) {
	var taken [][]byte
	for _, left := range leftOut {
		stuck := func(l *concurrency.Lock) bool {
			return p.conflicts.Stands(l) && keys.Has(l.Spans, left.Taken) && p.conflicts.Stuck(l, q)
		}
		if len(left.Taken) > 0 && !isAmong(left.Taken, taken) && !p.replica.Locks().Contains(stuck) {
			taken = append(taken, left.Taken)
		}
	}
	if len(taken) == 0 {
		return
	}
	// The queue may be in the middle of a pass, in which it has only those ahead of this request.
	p.replica.Soon(func() {
		p.conflicts.Unblock(func(w *concurrency.Guard) bool {
			chosen := slices.ContainsFunc(w.GetPrepare().GetGroup().GetAwaited(), func(key []byte) bool { return isAmong(key, taken) })
			w.Dismissed = w.Dismissed || chosen
			return chosen
		})
	})
}

// turnedAway returns the answer to such a group.
func turnedAway(g *pb.Group) *pb.Response {
	response, result := newPrepareResponse()
	result.Tangled = g.Awaited
	for i := range g.Members {
		result.LeftOut = append(result.LeftOut, &pb.LeftOut{Member: uint32(i), Taken: g.Awaited[0]})
	}
	return response
}

func isAmong(key []byte, some [][]byte) bool {
	return slices.ContainsFunc(some, func(other []byte) bool { return bytes.Equal(key, other) })
}
