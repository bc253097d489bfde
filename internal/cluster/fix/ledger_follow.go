package fix

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sort"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
)

// A key that has changed is read again, and then
//
//	its chosen writes are transactions by themselves    the node that leads it stages it again
//	a component adds to it, and others have only added      it gets the new sum
//	a component puts it, and its writes still go            it alone gets a new value, though the component may have thousands
//	otherwise the component is broken                       it is solved again, and may stay or fall apart
//
// So components only shrink. A transaction that has once had to stay is left, even if what held it is taken back meanwhile.

const (
	// givenBytes is what a ledger holds for a worker's component, beside its encoding and its members' rows.
	givenBytes = 160
	// keyBytes is what a key takes in a list or a map, beside its own. openBytes is what it takes if it comes back as open.
	keyBytes, openBytes = 40, 500
	mostIgnoredBytes    = 4 << 20
)

// add enters a component that a worker has solved, and whose puts are staged.
func (l *ledger) add(g *pb.FixComponent) {
	members, ref := keys.TransactionSet(g.Transactions), l.table.len()
	for i := range members.Len() {
		l.table.addRow(txnRow{id: members.Hash(i), claims: recordRef(len(l.given)), component: ref, is: given | grouped})
	}
	l.table.row(ref).is |= going
	l.given, l.apart = append(l.given, g), l.apart+int64(givenBytes+len(g.Writes)+len(g.Transactions)+len(g.Reversed))
	reversed := rows.Fields{Rest: g.Reversed}
	for w := range writesOf(g) {
		if w.kind == pb.Write_ADD {
			b := l.balances.add(w.key, ref, linkOf(g, w.amount), cutAdders(&reversed))
			b.unlisted = b.unlisted || members.Len() > 1 && len(g.Reversed) == 0
		}
	}
}

func (l *ledger) has(ref txnRef) bool { return l.table.row(ref).is&going != 0 }

// componentOf returns the component of a transaction, if that goes.
func (l *ledger) componentOf(txn uint64) (ref txnRef, goes bool) {
	n, found := l.table.find(txn)
	if !found || l.table.row(n).is&grouped == 0 {
		return 0, false
	}
	return l.table.row(n).component, l.has(l.table.row(n).component)
}

func (l *ledger) wire(ref txnRef) *pb.FixComponent {
	if r := l.table.row(ref); r.is&given != 0 {
		return l.given[r.claims]
	}
	var room [2]componentKey
	g := component{keys: room[:0]}
	l.table.load(&g, ref)
	return g.wire()
}

// remove takes a component out of the account and of the balances.
func (l *ledger) remove(g *pb.FixComponent) {
	addAccount(&l.counts, negated(accountOf(g)))
	ref, _ := l.componentOf(unitOf(g))
	l.table.row(ref).is &^= going
	for w := range writesOf(g) {
		if w.kind == pb.Write_ADD {
			l.balances.change(l.balances.byKey[string(w.key)], true)
		}
	}
}

// drop has a component stay.
func (l *ledger) drop(g *pb.FixComponent, reason pb.FixReason) {
	l.remove(g)
	countKept(&l.counts, reason, uint64(keys.TransactionSet(g.Transactions).Len()))
	for w := range writesOf(g) {
		if w.kind != pb.Write_ADD {
			l.retracted = append(l.retracted, bytes.Clone(w.key))
		}
	}
}

func (l *ledger) markBroken(txn uint64) {
	if l.isBroken == nil {
		l.isBroken = map[txnRef]bool{}
	}
	if ref, goes := l.componentOf(txn); goes && !l.isBroken[ref] {
		l.broken, l.isBroken[ref] = append(l.broken, ref), true
	}
}

func (l *ledger) ignore(key []byte) {
	if l.ignored == nil {
		l.ignored = map[string]bool{}
	}
	if l.ignoredBytes < mostIgnoredBytes && !l.ignored[string(key)] {
		l.ignored[string(key)], l.ignoredBytes = true, l.ignoredBytes+keyBytes+len(key)
	}
}

func (l *ledger) beginRound() { l.changed, l.deleted = nil, nil }

func (l *ledger) note(p *pass, c *pb.KeyChange) (held int) {
	b := l.balances.byKey[string(c.Key)]
	if b != nil && !c.Span {
		b.holds, b.known = c.CloneVT(), true
		l.balances.change(b, false)
	}
	if c.Span {
		l.deleted = append(l.deleted, spanOfChange(c).CloneVT())
		return openBytes + len(c.Key) + len(c.End)
	} else if b != nil && c.Replaced == nil && len(b.components) > 0 || l.ignored[string(c.Key)] {
		return 0
	}
	if l.changed = append(l.changed, bytes.Clone(c.Key)); p.Fix.GetRevert() != nil && !p.ByKey() {
		return openBytes + 2*len(c.Key)
	}
	return keyBytes + len(c.Key)
}

// tasksOfChanges has each of some keys and spans planned again once.
func (p *pass) tasksOfChanges(ctx context.Context, changed [][]byte, deleted []*pb.Span) ([]*task, error) {
	slices.SortFunc(changed, bytes.Compare)
	q := p.query()
	tasks, err := p.divide(ctx, deleted, q)
	var within, apart [][]byte
	for _, key := range slices.CompactFunc(changed, bytes.Equal) {
		if keys.Has(deleted, key) {
			within = append(within, key)
		} else {
			apart = append(apart, key)
		}
	}
	for _, t := range tasks {
		t.work.Changed = keysIn(within, keys.Hull(t.work.Spans))
	}
	for len(apart) > 0 {
		some := keysIn(apart[:min(len(apart), p.Limits.DealtKeys)], cmp.Or(p.Router.Directory().Bounds(apart[0]), keys.All()))
		tasks, apart = append(tasks, &task{key: some[0], work: &pb.FixWork{Query: q, Changed: some}}), apart[len(some):]
	}
	return tasks, err
}

// keysIn returns those of some keys, which are in order, that a span has.
func keysIn(all [][]byte, span *pb.Span) [][]byte {
	all = all[sort.Search(len(all), func(i int) bool { return bytes.Compare(all[i], span.Start) >= 0 }):]
	return all[:sort.Search(len(all), func(i int) bool { return !keys.Below(all[i], span.End) })]
}

func (l *ledger) follow(ctx context.Context, p *pass) error {
	tasks, err := p.tasksOfChanges(ctx, l.changed, keys.Normalize(l.deleted))
	if l.beginRound(); err != nil {
		return err
	}
	// The difference counts only if the whole round does, since the next would begin where this one has.
	difference, open := new(pb.FixAccount), []*pb.FixKey(nil)
	err = p.deal(ctx, 0, tasks, func(_ *pb.FixWork, result *pb.FixResult) error {
		addAccount(difference, result.Account)
		for _, key := range result.Unconcerned {
			l.ignore(key)
		}
		open = append(open, result.Open...)
		return nil
	})
	if err == nil {
		err = l.restage(ctx, p, p.tasksOf(l.classify(open), true))
	}
	if err == nil {
		addAccount(&l.counts, difference)
	}
	return err
}

// classify finds the components of some shared keys that have changed. It returns the puts to refresh, and breaks the components that need more.
func (l *ledger) classify(open []*pb.FixKey) (refresh []*pb.FixComponent) {
	slices.SortFunc(open, func(a, b *pb.FixKey) int { return bytes.Compare(a.Key, b.Key) })
	var touched []txnRef
	isOpen, isTouched, wires := map[string]bool{}, map[txnRef]bool{}, map[txnRef]*pb.FixComponent{}
	for _, k := range open {
		covered, matters := false, false
		for _, c := range slices.Backward(k.Claims) {
			ref, goes := l.componentOf(c.Transaction)
			if goes && wires[ref] == nil {
				wires[ref] = l.wire(ref)
			}
			switch matters = matters || goes; {
			case !goes || l.isBroken[ref]:
			case c.State == pb.FixClaim_HELD && len(wires[ref].Transactions) == keys.TransactionBytes: // which spares a busy balance its reading
				l.drop(wires[ref], c.Why.GetReason())
			case c.Add && (c.State != pb.FixClaim_FREE || covered) && !puts(wires[ref], k.Key):
				l.markBroken(c.Transaction)
			case !isTouched[ref]:
				touched, isTouched[ref] = append(touched, ref), true
			}
			covered = covered || !c.Add && concerns(c)
		}
		if isOpen[string(k.Key)] = true; !matters {
			l.ignore(k.Key)
		} else {
			addLaterWriters(&l.counts, k.LaterWriters)
		}
	}
	for _, ref := range touched {
		if part := putsOf(wires[ref], func(key []byte) bool { return isOpen[string(key)] }); len(part.Writes) > 0 && l.has(ref) && !l.isBroken[ref] {
			refresh = append(refresh, part)
		}
	}
	return refresh
}

func puts(g *pb.FixComponent, key []byte) bool {
	for w := range writesOf(g) {
		if bytes.Equal(w.key, key) {
			return w.kind != pb.Write_ADD
		}
	}
	return false
}

// restage refreshes some puts, and then does all else that is due. Any of that may come to a key that has been staged in the round before.
func (l *ledger) restage(ctx context.Context, p *pass, refresh []*task) error {
	err := p.deal(ctx, pb.Progress_FIXING_ACROSS, refresh, func(_ *pb.FixWork, result *pb.FixResult) error {
		for _, unit := range result.Broken {
			l.markBroken(unit)
		}
		return nil
	})
	if err != nil {
		return err
	}
	l.broken = slices.DeleteFunc(l.broken, func(ref txnRef) bool { return !l.has(ref) })
	solved := len(l.broken) > 0
	if solved {
		if err := l.solveAgain(ctx, p); err != nil {
			return err
		}
	}
	clear(l.isBroken)
	if err := l.balances.read(ctx, p); err != nil {
		return err
	}
	for unfit := l.balances.sum(l.has); len(unfit) > 0; unfit = l.balances.sum(l.has) {
		for _, ref := range unfit {
			if l.has(ref) {
				l.drop(l.wire(ref), pb.FixReason_NOT_NUMBER)
			}
		}
	}
	if len(l.retracted) > 0 || solved && len(l.balances.changed) > 0 {
		if err := p.nextRound(ctx); err != nil {
			return err
		}
	}
	return l.stageRest(ctx, p, &l.balances)
}

func (l *ledger) solveAgain(ctx context.Context, p *pass) error {
	if err := p.nextRound(ctx); err != nil {
		return err
	}
	staged := &pass{Env: p.Env, Spec: p.Spec, at: p.at, tally: p.tally, staging: p.staging, stage: p.stage, since: max(p.since, 1), fenced: p.fenced}
	broken := make([]*pb.FixComponent, len(l.broken))
	for i, ref := range l.broken {
		broken[i] = l.wire(ref)
	}
	return staged.deal(ctx, 0, p.tasksOf(broken, false), func(work *pb.FixWork, result *pb.FixResult) error {
		for _, g := range work.Components {
			l.remove(g)
		}
		return l.take(work, result)
	})
}

// stageRest stages the retractions, and those of some balances that have changed.
func (l *ledger) stageRest(ctx context.Context, p *pass, bs *balances) error {
	return p.persist(ctx, func(context.Context, int) error {
		s := p.newStager()
		for _, key := range l.retracted {
			s.retract(key)
			if err := s.flushIfFull(ctx); err != nil {
				return err
			}
		}
		err := bs.stage(ctx, s)
		if err == nil {
			l.retracted = nil
		}
		return err
	})
}
