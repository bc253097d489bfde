package fix

import (
	"context"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/text"
)

// ledger is a coordinator's part in a revert, or in a fix that sets fields. It holds only the transactions of several keys.
// Any other key is planned from its own history, however often that changes.
type ledger struct {
	*Env
	counts pb.FixAccount
	// exceptions are a preview's, in no order.
	exceptions keys.TransactionSet
	// held is the memory that it has been charged.
	held int64

	// The rest is only for a fix that is staged: see ledger_follow.go.
	groups   map[uint64]*pb.FixGroup // by each member
	balances balances
	// broken groups must be solved again. retracted has the keys of dropped ones that may still be staged.
	broken    []*pb.FixGroup
	isBroken  map[*pb.FixGroup]bool
	retracted [][]byte
	// ignored has some busy keys that the fix does not concern.
	ignored map[string]bool
}

func (l *ledger) account() *pb.FixAccount { return l.counts.CloneVT() }

func (l *ledger) close() { l.Charge(-l.held) }

func (l *ledger) charge(grown int64) error {
	l.held += grown
	switch fits := l.Charge(grown); {
	case l.held > l.Memory:
		return pb.Errorf(pb.Code_LIMIT, "the fix concerns more transactions of several keys than fit in the %s that a node has for plans: "+
			"take it in parts by time, the latest first, or name the fields, or give the nodes more memory", text.Bytes(uint64(l.Memory)))
	case !fits && grown > 0:
		return errNoMemory(l.Memory)
	}
	return nil
}

// take is given the result of a reading that was the first of its keys.
func (l *ledger) take(_ *pb.FixWork, result *pb.FixResult) error {
	addAccount(&l.counts, result.Account)
	l.exceptions = append(l.exceptions, result.Exceptions...)
	grown := int64(2 * len(result.Exceptions))
	for _, g := range result.Groups {
		grown += l.add(g)
	}
	return l.charge(grown)
}

// begin reads all of the fix's keys. It serves a preview too.
func (l *ledger) begin(ctx context.Context, p *pass) (watched []*pb.Span, _ error) {
	if err := p.persist(ctx, func(ctx context.Context, _ int) error { return p.source.next(ctx, nil) }); err != nil {
		return nil, err
	}
	across, open := &solver{account: &l.counts}, int64(0)
	take := func(work *pb.FixWork, result *pb.FixResult) error {
		grown := int64(0)
		for _, k := range result.Open {
			grown += across.add(k)
		}
		open += grown
		if err := l.charge(grown); err != nil {
			return err
		}
		return l.take(work, result)
	}
	tasks, err := p.divide(ctx, p.Spans, p.query())
	if err == nil {
		err = p.deal(ctx, pb.Progress_FIXING, tasks, take)
	}
	for _, t := range tasks {
		if t.concerned != nil {
			watched = append(watched, t.concerned)
		}
	}
	if err == nil && p.needsWhole() && len(across.keys) > 0 {
		tally := p.query()
		tally.Tally = true
		if tasks, err = p.divide(ctx, p.Leave, tally); err == nil {
			err = p.deal(ctx, pb.Progress_COUNTING, tasks, take)
		}
	}
	if err != nil {
		return nil, err
	}
	across.solve(p.needsWhole())
	going, stale := across.settle(p.Limits)
	l.exceptions = append(l.exceptions, across.exceptions...)
	_ = l.charge(-open) // it can only fail for growth
	if err := p.deal(ctx, pb.Progress_FIXING_ACROSS, p.tasksOf(wires(stale), false), l.take); err != nil || p.staging == nil {
		return nil, err
	}
	result := &pb.FixResult{Groups: wires(going)}
	if err := l.take(nil, result); err != nil {
		return nil, err
	}
	for i, g := range result.Groups {
		result.Groups[i] = putsOf(g, nil)
	}
	return watched, l.restage(ctx, p, result.Groups)
}
