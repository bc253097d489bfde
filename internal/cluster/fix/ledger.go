package fix

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// ledger is a coordinator's part in a revert, or in a fix that sets fields. It holds only the transactions of several keys.
// Any other key is planned from its own history, however often that changes.
type ledger struct {
	*Env
	counts pb.FixAccount
	// exceptions are a preview's, in no order.
	exceptions keys.TransactionSet
	table      table
	// held is the memory that it has been charged, of which apart is not for the table.
	held, apart int64

	// The rest is only for a fix that is staged: see ledger_follow.go.
	// given are the components that workers have solved, and the table has only their members.
	given    []*pb.FixComponent
	balances balances
	// broken components must be solved again. retracted has the keys of dropped ones that may still be staged.
	broken    []txnRef
	isBroken  map[txnRef]bool
	retracted [][]byte
	// ignored has some busy keys that the fix does not concern.
	ignored      map[string]bool
	ignoredBytes int
	// changed and deleted are the keys and the spans that the present round has to plan again.
	changed [][]byte
	deleted []*pb.Span
}

func (l *ledger) account() *pb.FixAccount { return l.counts.CloneVT() }

func (l *ledger) close() { l.Charge(-l.held) }

// charge brings what the ledger has been charged up to date.
func (l *ledger) charge() error {
	grown := l.table.bytes() + l.balances.bytes + l.apart - l.held
	l.held += grown
	switch fits := l.Charge(grown); {
	case l.held > min(l.Memory, mostTableBytes):
		return pb.Errorf(pb.Code_LIMIT, "the fix concerns more transactions of several keys than fit in the %s that a node has for plans: "+
			"take it in parts by time, the latest first, or name the fields, or give the nodes more memory", text.Bytes(uint64(min(l.Memory, mostTableBytes))))
	case !fits && grown > 0:
		return errNoMemory(l.Memory)
	}
	return nil
}

// take is given the result of a reading that was the first of its keys.
func (l *ledger) take(_ *pb.FixWork, result *pb.FixResult) error {
	addAccount(&l.counts, result.Account)
	l.exceptions = append(l.exceptions, result.Exceptions...)
	l.apart += int64(2 * len(result.Exceptions))
	for _, g := range result.Components {
		l.add(g)
	}
	return l.charge()
}

// begin reads all of the fix's keys. It serves a preview too.
func (l *ledger) begin(ctx context.Context, p *pass) (watched []*pb.Span, _ error) {
	if err := p.persist(ctx, func(ctx context.Context, _ int) error { return p.source.next(ctx, nil) }); err != nil {
		return nil, err
	}
	if err := p.checkFields(ctx); err != nil {
		return nil, err
	}
	across := &solver{table: &l.table, account: &l.counts}
	var misguessed []uint64
	take := func(work *pb.FixWork, result *pb.FixResult) error {
		misguessed = append(misguessed, result.Restage...)
		for _, key := range result.Retract {
			l.retracted, l.apart = append(l.retracted, bytes.Clone(key)), l.apart+int64(len(key))+32
		}
		l.apart -= across.contendedBytes
		for _, k := range result.Open {
			across.add(k)
		}
		l.apart += across.contendedBytes
		return l.take(work, result)
	}
	tasks, err := p.divide(ctx, p.withoutErased(p.Spans), p.query())
	if err == nil {
		err = p.deal(ctx, pb.Progress_FIXING, tasks, take)
	}
	for _, t := range tasks {
		if t.concerned != nil {
			watched = append(watched, t.concerned)
		}
	}
	if err == nil && p.needsWhole() && l.table.recordBytes() > 0 {
		tally := p.query()
		tally.Tally, tally.SeesErased = true, false
		if tasks, err = p.divide(ctx, p.Leave, tally); err == nil {
			err = p.deal(ctx, pb.Progress_COUNTING, tasks, take)
		}
	}
	if err != nil {
		return nil, err
	}
	l.apart -= across.contendedBytes
	across.solve(p.needsWhole())
	var unstaged []unstagedComponent
	stale := across.settle(p.Limits, func(g *component) {
		if p.staging == nil {
			return
		}
		if u := l.enter(g); !guesses(p.Fix) || !l.table.asGuessed(g) {
			unstaged = append(unstaged, u)
		}
	})
	if err := l.take(nil, &pb.FixResult{Exceptions: across.exceptions}); err != nil {
		return nil, err
	}
	if p.staging != nil && guesses(p.Fix) {
		if err := l.retractGuesses(ctx, p); err != nil {
			return nil, err
		}
	}
	if err := p.deal(ctx, pb.Progress_FIXING_ACROSS, p.tasksOf(stale, false), l.take); err != nil || p.staging == nil {
		return nil, err
	}
	return watched, l.restage(ctx, p, l.firstRefresh(p, unstaged, misguessed))
}

// firstRefresh returns the tasks that stage the puts of the coordinator's components, and again those of the workers' components that have some transactions.
func (l *ledger) firstRefresh(p *pass, unstaged []unstagedComponent, txns []uint64) []*task {
	var given []*pb.FixComponent
	seen := map[txnRef]bool{}
	for _, txn := range txns {
		if ref, goes := l.componentOf(txn); goes && !seen[ref] {
			given, seen[ref] = append(given, putsOf(l.wire(ref), nil)), true
		}
	}
	slices.SortFunc(unstaged, func(a, b unstagedComponent) int { return cmp.Compare(a.lead, b.lead) }) // as they were read, in runs of one range
	loadOf := func(i int) load {
		return load{l.table.key(unstaged[i].lead).name, int(unstaged[i].puts), int(unstaged[i].bytes)}
	}
	return append(p.tasksOf(given, true), p.cut(len(unstaged), true, loadOf, func(i int) *pb.FixComponent { return putsOf(l.wire(unstaged[i].ref), nil) })...)
}

// unstagedComponent is one that the coordinator has solved, whose values only the ranges have.
type unstagedComponent struct {
	ref         txnRef
	lead        recordRef
	puts, bytes int32
}

// enter makes such a component part of the plan.
func (l *ledger) enter(g *component) unstagedComponent {
	l.table.row(g.ref).is |= going
	u := unstagedComponent{ref: g.ref, lead: g.lead().record}
	for _, k := range g.keys {
		if k.put {
			u.puts, u.bytes = u.puts+1, u.bytes+int32(k.size)
		} else {
			l.balances.add(k.name, g.ref, chain.Link{Unit: g.members.Hash(0), Count: uint32(len(g.keys)), Amount: k.write().amount}, k.adders)
		}
	}
	return u
}
