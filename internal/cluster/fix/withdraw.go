package fix

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Nothing may hold up an erasure, so one can come between any two readings of a plan. Its keys keep their versions while a job runs.
// A plan therefore reads and counts them as before, though it stages no value for a key that it finds erased. Once it has
// followed them up to a timestamp, it withdraws them: it reads what they are counted as, takes that out of the account, retracts
// their versions, and solves again the components that had them. From then on it never reads them.
// journal/bugs/steady-erasures-starve-a-fix.md has the other designs.

// unheededErasure is how old a plan may be at its fence before it asks the node for erasures that no range has told it of.
// Repairs count on an erased key having no write from more than a minute after it was hidden.
const unheededErasure = 20 * time.Second

// errErased ends a plan that does not see erased keys, and that has lost a key since it read it.
var errErased = pb.Errorf(pb.Code_ERASED, "some of the fix's keys were erased while it was planned")

// erasures is what a staged plan knows of them.
type erasures struct {
	// sees says that its readings have erased keys. A draft has no need of that, since it names its keys.
	sees bool
	// without has the keys that it does not read, since they were erased before it began or have been withdrawn.
	// met has the keys that it has found erased since it began.
	without, met []*pb.Span
}

func (e *Env) newErasures(s Spec) erasures {
	return erasures{sees: s.Fix.GetDraft() == nil && e.Policy().Allows(pb.GateFixErasures), without: keys.Common(e.Erased(), s.named())}
}

func (e *erasures) meet(erased []*pb.Span) {
	if erased = keys.Subtract(erased, e.without); len(erased) > 0 {
		e.met = keys.Union(e.met, erased)
	}
}

// pending returns the keys of some spans that have yet to be withdrawn.
func (e *erasures) pending(spans []*pb.Span) []*pb.Span {
	return keys.Common(keys.Subtract(e.met, e.without), spans)
}

func (p *pass) seesErased() bool { return p.staging != nil && p.staging.erasures.sees }

func (p *pass) withoutErased(spans []*pb.Span) []*pb.Span {
	if p.staging == nil {
		return spans
	}
	return keys.Subtract(spans, p.staging.erasures.without)
}

// noteErased needs the pass's lock while tasks run.
func (p *pass) noteErased(erased []*pb.Span) {
	if p.staging != nil {
		p.staging.erasures.meet(erased)
	}
}

// erasedIn returns the keys of some components that the plan has found erased, in order.
func (p *pass) erasedIn(components []*pb.FixComponent) (erased [][]byte) {
	if !p.seesErased() {
		return nil
	}
	p.mu.Lock()
	met := p.staging.erasures.met
	p.mu.Unlock()
	for i := 0; i < len(components) && len(met) > 0; i++ {
		for w := range writesOf(components[i]) {
			if keys.Has(met, w.key) {
				erased = append(erased, bytes.Clone(w.key))
			}
		}
	}
	slices.SortFunc(erased, bytes.Compare)
	return slices.CompactFunc(erased, bytes.Equal)
}

// withdraw is a round of its own.
func (s *Staging) withdraw(ctx context.Context, p *pass, erased []*pb.Span) error {
	if len(erased) == 0 {
		return nil
	}
	err := p.nextRound(ctx)
	if err == nil {
		err = s.follower.withdraw(ctx, p, erased)
	}
	if err == nil {
		s.erasures.without = keys.Union(s.erasures.without, erased)
	}
	return err
}

func (d *draftPlan) withdraw(ctx context.Context, p *pass, erased []*pb.Span) error {
	if err := d.rejectObstructed(ctx, p, erased); err != nil {
		return err
	}
	return d.follow(ctx, p)
}

func (l *ledger) withdraw(ctx context.Context, p *pass, erased []*pb.Span) error {
	if !p.seesErased() {
		return errErased
	}
	tasks, err := p.divide(ctx, erased, p.query())
	if err != nil {
		return err
	}
	for _, t := range tasks {
		t.work.Withdraw = true
	}
	difference := new(pb.FixAccount)
	err = p.deal(ctx, 0, tasks, func(_ *pb.FixWork, result *pb.FixResult) error {
		addAccount(difference, result.Account)
		for _, k := range result.Open {
			for _, c := range k.Claims {
				l.markBroken(c.Transaction)
			}
		}
		return nil
	})
	if err == nil {
		err = l.restage(ctx, p, nil)
	}
	if err == nil {
		addAccount(&l.counts, difference)
	}
	return err
}

// withdraw retracts and uncounts the first page of the request's spans. It leaves the keys that are shared to the coordinator.
func (w *worker) withdraw(ctx context.Context) error {
	counted := w.counter()
	page, _, rest, err := w.readPage(ctx, w.Spans, w.At, counted.newQuery())
	if err != nil {
		return err
	}
	w.endAt(rest)
	for _, k := range page.FixKeys {
		if shared(k) {
			w.open(k)
		} else {
			w.stager.retract(k.Key)
		}
	}
	counted.countOwn(page)
	addAccount(w.result.Account, negated(counted.result.Account))
	return nil
}

// noteErased follows the reading of a page.
func (w *worker) noteErased(erased []*pb.Span) error {
	switch {
	case len(erased) == 0:
	case w.Query.SeesErased && w.stager != nil:
		w.result.Erased = keys.Union(w.result.Erased, erased)
		w.stager.erased = w.result.Erased
	case w.Since != 0:
		return errErased
	}
	return nil
}

// withoutErased makes the keys of some components what a plan would find that began after the erasures.
func (w *worker) withoutErased(read []*pb.FixKey) []*pb.FixKey {
	needsWhole := Spec{Rule: w.Query.Rule, Fix: w.Query.Fix}.needsWhole()
	return slices.DeleteFunc(read, func(k *pb.FixKey) bool {
		_, erased := slices.BinarySearchFunc(w.FixWork.Erased, k.Key, bytes.Compare)
		for i := 0; i < len(k.Claims) && erased; i++ {
			k.Claims[i].State, k.Claims[i].Why = pb.FixClaim_HELD, &pb.FixConflict{Reason: pb.FixReason_OUTSIDE}
		}
		return erased && !needsWhole
	})
}
