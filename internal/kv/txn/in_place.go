package txn

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// A home can judge a transaction only from a few small values. So one with a span, a claim or many bytes is alone in its group,
// and each range judges its part in place: it locks both branches, and reports its verdict and their effects. The home is at the anchor.

// maxSpanBytes bounds the spans that an attempt lists in its locks and its decision. They have each key twice, and every
// replica holds several copies. Past it, each range locks all from the first of its keys to the last.
const maxSpanBytes = 4 << 20

// runInPlace makes such a group's attempt. It is a task, since it may have to look up routes, and take thousands of ranges in turn.
func (g *group) runInPlace() {
	ctx, cancel := g.until(g.deadline)
	defer cancel()
	m, d := g.members[0], g.decision
	if d.Prepared = keys.OfTxn(m.txn); m.anchorRange != nil {
		d.Prepared = keys.Subtract(d.Prepared, []*pb.Span{m.anchorRange})
	}
	if m.sent != nil {
		d.KeepUntil = max(d.KeepUntil, g.clock.Now()+(g.deadline-g.began).Microseconds())
	}
	g.gracePeriods.Store(keyOf(d.Id), gracePeriod{g.began + m.allowed/4, m.sent, d.Prepared})
	answer, err := g.commitInPlace(ctx, m)
	if g.gracePeriods.Delete(keyOf(d.Id)); errors.Is(err, pb.ErrNeedsLock) {
		m.anchorRange = nil
	}
	if err != nil {
		g.fail(err)
		return
	}
	m.answer(pb.TxnResponse(answer.Result))
	g.resolveAll(answer.Outcome)
}

func (g *group) commitInPlace(ctx context.Context, m *member) (*pb.CommitResult, error) {
	t, d := m.txn, g.decision
	// With nothing to read or write on failure, one false condition is the whole answer. An idempotency key may need its receipt even then.
	failFast := len(t.Otherwise) == 0 && len(t.Reads) == 0 && !keys.UsesUpKey(t, false)
	early := failFast && t.Claim == 0 // a claimant must still ask the anchor, to give its turn back
	parts, err := g.prepareInPlace(ctx, m, early)
	if err != nil {
		return nil, err
	}
	failed := slices.IndexFunc(parts, func(p verdict) bool { return !p.Succeeded })
	if failed >= 0 && early {
		if len(parts) == 1 { // which has taken no lock
			d.Prepared = nil
		}
		return &pb.CommitResult{Result: &pb.TxnResult{At: parts[failed].Stamp, ReadAt: parts[failed].Stamp}, Outcome: &pb.Outcome{}}, nil
	}

	own, deadline := partAt(m.anchorRange, t), d.KeepUntil
	if m.sent != nil { // whose lifetime counts only from here
		own.Sent, deadline = m.sent.Load(), min(deadline, g.clock.Now()+m.allowed.Microseconds())
	}
	response, err := g.local(ctx, &pb.Request{Op: &pb.Request_Commit{Commit: &pb.Commit{
		Id: d.Id, Txn: own, Anchor: d.Anchor, Deadline: deadline,
		Prepared: d.Prepared, PreparedSucceeded: failed < 0, PreparedThen: total(parts, true), PreparedOtherwise: total(parts, false),
		ThenWrites: len(t.Then) > 0, OtherwiseWrites: len(t.Otherwise) > 0, Receipt: keys.NeedsReceipt(t), FailFast: failFast,
		ThenSpanSum: keys.Sum(keys.DeletedBySpans(t.Then)), OtherwiseSpanSum: keys.Sum(keys.DeletedBySpans(t.Otherwise)),
	}}})
	if result := response.GetCommit().GetResult(); result != nil {
		result.Sums = sums(m, parts, result)
	}
	return response.GetCommit(), err
}

// partAt returns the part of a transaction that commits with its decision. If every key is locked, that only names the anchor.
func partAt(home *pb.Span, t *pb.Txn) *pb.Txn {
	if home != nil {
		return keys.ClipTxn(t, home)
	}
	anchor := keys.Point(keys.Anchor(t))
	part := keys.ClipTxn(t, anchor)
	part.Conditions, part.Then, part.Otherwise, part.Reads = nil, nil, nil, []*pb.Span{anchor}
	return part
}

func (g *group) prepareInPlace(ctx context.Context, m *member, failFast bool) (parts []verdict, err error) {
	var mu sync.Mutex
	var hulls []*pb.Span
	d, coarse, timeoutMs := g.decision, g.decision.SizeVT() > maxSpanBytes, uint32(0)
	if m.sent != nil { // its parts share the links, and a second try of one would only add to their load
		timeoutMs = milliseconds(g.rt.Remaining(ctx))
	}
	err = g.router.Each(ctx, d.Prepared, width, func(ctx context.Context, _ *pb.Range, spans []*pb.Span) error {
		hull := keys.Hull(spans)
		if coarse {
			spans = []*pb.Span{hull}
		}
		response, err := g.router.Do(ctx, &pb.Request{TimeoutMs: timeoutMs, Op: &pb.Request_Prepare{Prepare: &pb.Prepare{
			Lock:    &pb.Lock{Id: d.Id, Deadline: d.KeepUntil, Age: g.age, Spans: spans, Txn: keys.ClipTxn(m.txn, hull), Anchor: d.Anchor},
			Holding: !keys.Encloses(hull, keys.Hull(d.Prepared)), FailFast: failFast,
		}}})
		if err == nil {
			g.clock.Forward(response.GetPrepare().Stamp)
			mu.Lock()
			defer mu.Unlock()
			parts, hulls = append(parts, verdict{hull, response.GetPrepare()}), append(hulls, hull)
		}
		return err
	})
	if coarse && err == nil {
		d.Prepared = keys.Normalize(hulls)
	}
	return parts, err
}

// verdict is one range's answer to a prepare of the transaction's keys within hull.
type verdict struct {
	hull *pb.Span
	*pb.PrepareResult
}

func (v verdict) effect(succeeded bool) *pb.Effect {
	if succeeded {
		return v.Then
	}
	return v.Otherwise
}

// total returns what a branch does in all the prepared ranges.
func total(parts []verdict, succeeded bool) *pb.Effect {
	total := &pb.Effect{}
	for _, p := range parts {
		f := p.effect(succeeded)
		total.Count, total.Error = total.Count+f.GetCount(), cmp.Or(total.Error, f.GetError())
	}
	return total
}

// sums returns the results of all the adds that committed, given the home's answer with its own.
func sums(m *member, parts []verdict, result *pb.TxnResult) []int64 {
	added := keys.Added(keys.Branch(m.txn, result.Succeeded))
	sums := make([]int64, len(added))
	place := func(within *pb.Span, part []int64) {
		for i, key := range added {
			if len(part) > 0 && keys.Contains(within, key) {
				sums[i], part = part[0], part[1:]
			}
		}
	}
	place(m.anchorRange, result.Sums)
	for _, p := range parts {
		place(p.hull, p.effect(result.Succeeded).GetSums())
	}
	return sums
}
