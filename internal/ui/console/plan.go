package console

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"iter"
	"slices"
	"strconv"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/ui/view"
)

const (
	shownSamples      = 5
	shownTransactions = 3
	// previewLife is how long a preview holds history for someone who has yet to confirm. No page stays open to renew it.
	previewLife = 15 * time.Minute
	pinTimeout  = time.Second
)

func (v *visit) preview() error {
	if _, ok, err := v.times("at", "upto"); !ok {
		return err
	}
	if id := v.Param("preview"); id != "" {
		if _, err := v.db.Fixes().Saved(v.ctx, id); err == nil {
			v.redirect(v.Here().To("fix"))
			return nil
		} else if v.showCommitted(id) {
			return nil
		}
	}
	named := len(v.Link("", "prefix", "key", "range", "all").query) > 0
	if v.Param("undo")+v.Param("preview") == "" && (!named || len(v.Link("", "at", "tag", "tagprefix", "transaction", "list", "where").query) == 0) {
		return v.add("hint", "Say which keys, and which tag or what time to go back to. A preview changes nothing.")
	}
	plan, err := v.plan()
	if err == nil {
		err = v.narrowPlan(&plan)
	}
	if err != nil {
		return err
	}
	return v.section("preview", "Counting what would change", func() (any, error) {
		plan.MayEstimate = true
		p, err := v.db.Preview(v.ctx, plan)
		if err != nil {
			return nil, err
		}
		defer p.Close()
		return v.describePreview(p)
	})
}

// previewed is a preview as its page shows it.
type previewed struct {
	*client.Preview
	Extent       string
	Outcome      view.Outcome
	Alternatives []alternative
	Cautions     []client.Warning
	Scope        string
	// Chosen and Dependents are empty for a rewind without a filter.
	Chosen, Dependents string
	Back, AsOf         *moment
	// Began is set if the cluster began after the time to go back to.
	Began        *moment
	Tally        tally
	Examples     []changeRow
	Transactions []transactionRow
	// Keys and Listed are the lists of keys and of transactions. Freeze is set if the writers are still at work.
	Keys, Listed link
	Freeze       *link
	// Saved is the preview's id, if it has one, and After leads to the data as it would leave them.
	Saved string
	After link

	// Overridable says that some of what the settings leave are no counters.
	Overridable bool

	// Allowed says that the user has the right to start it.
	Allowed bool
	Form    link
	Phrase  string
	Held    *moment
}

func (v *visit) describePreview(p *client.Preview) (d previewed, err error) {
	self := planLink(p.Plan)
	if audit := p.Plan.Audit; audit != nil {
		self = self.With("preview", audit.Preview)
	}
	d = previewed{
		Preview: p, Extent: view.Extent(p), Scope: view.AllSpans(p.Spans),
		Back: v.moment(p.To), AsOf: v.moment(p.At), Began: v.moment(view.BeganAfter(v.ctx, v.db, p.To)), Tally: v.tally(p.Summary, rewindStyle),
		Keys: self.To("rewind/keys").With("until", p.At.String()), Listed: self.To("rewind/transactions").With("until", p.At.String()),
		Allowed: v.mayRewind(p.Spans), Form: self.With("nonce", rand.Text()).With("previewed", p.At.String()), Phrase: phrase(p.Plan, "rewind"),
	}
	if d.Outcome, err = view.OutcomeOf(v.ctx, v.db, p.Plan, p.Account, false); err != nil {
		return d, err
	}
	d.Alternatives = append(fixAlternatives(view.FixesInstead(v.ctx, v.db, d.Outcome, p)), alternatives(view.WeighedAlternatives(v.ctx, v.db, p))...)
	d.Cautions = view.Cautions(p)
	// Wider spans would take in the transactions of every conflict there, and not only those of the keys that were ticked.
	if id, err := rewindID(v.Param("ticked")); err == nil && p.Refusal != nil && p.Account.Outside > 0 {
		d.Alternatives = []alternative{{"Choose from the list of transactions instead, which takes each back with all its keys", v.jobLink(id).Without("key").With("transactions", "1")}}
	}
	if len(p.AlwaysLeft) > 0 && !p.Plan.IgnoreAlwaysLeave {
		policy, _ := v.db.Policy(v.ctx) // without it, the link is offered
		d.Overridable = !view.Covers(policy.CounterSpans(), p.AlwaysLeft)
	}
	if p.Plan.Undo == 0 {
		d.Scope = view.AllSpans(view.NotLeft(p.Plan.Spans, slices.Concat(p.Plan.Leave, p.AlwaysLeft)))
	}
	if !p.Plan.Filter.Empty() {
		d.Chosen, d.Dependents = view.Chosen(p.Plan.Filter, v.show), view.Dependents(p.Plan.Dependents)
	}
	if _, ok := view.WorthFreezing(p); ok && d.Allowed {
		d.Freeze = new(self.To("freezes").Without("preview"))
	}
	if d.Saved, _ = view.Save(v.ctx, p); d.Saved != "" { // without an id it can still be confirmed
		d.After = v.Link("", "prefix", "key", "range").With("after", d.Saved)
	}
	if seen := p.Confirmed().Seen; seen != nil {
		d.Form = d.Form.With("seen", seen.At.String()).With("unseen", strconv.FormatUint(seen.MostUnseen, 10))
	}
	if d.Allowed && p.Refusal == nil && d.Extent != "" {
		d.Held = v.hold(p)
	}
	if d.Outcome.Listed() > 0 {
		if d.Transactions, err = v.transactionRows(p.Transactions(v.ctx, client.TransactionOptions{Limit: shownTransactions}), nil); err != nil {
			return d, err
		}
	}
	// The preview's own samples are cut short, and may differ only after that.
	changes := p.Changes(v.ctx, client.ChangeOptions{Limit: shownSamples, SkipUnchanged: true})
	d.Examples, _, err = paginate(changes.All(), pageRows, func(c client.Change) changeRow { return v.rowOf(c, rewindStyle, p.To, d.Keys) })
	return d, err
}

// hold pins the history that a preview's rewind needs. It returns when the pin ends, or nil if there is none.
func (v *visit) hold(p *client.Preview) *moment {
	ctx, cancel := context.WithTimeout(v.ctx, pinTimeout)
	defer cancel()
	pin, err := v.db.Pin(ctx, v.pinName(planLink(p.Plan)), slices.Concat(p.Spans, p.Plan.Leave), p.To, previewLife)
	partly := errors.Is(err, client.ErrTooOld) && len(p.Plan.Leave) > 0
	if partly { // the preview has done without the left keys' history
		pin, err = v.db.Pin(ctx, v.pinName(planLink(p.Plan)), view.Without(p.Spans, p.Plan.Leave), p.To, previewLife)
	}
	if err != nil {
		return nil
	}
	if partly || p.Plan.Undo != 0 { // these look for the rest of their transactions in whatever people have pinned
		policy, _ := v.db.Policy(ctx)
		if pinned := view.PinnedByName(policy.Pins, p.To); len(pinned) > 0 {
			_, _ = v.db.Pin(ctx, pin.Name, pinned, p.To, previewLife) // the rewind's own keys stay pinned if this fails
		}
	}
	return v.moment(pin.Expires)
}

// previewedPlan reads a plan and the moment of its preview. It reports false if the page is to go no further.
func (v *visit) previewedPlan() (plan client.RewindPlan, asOf client.Timestamp, ok bool, err error) {
	at, ok, err := v.times("until", "at", "upto")
	if !ok {
		return plan, 0, false, err
	}
	plan, err = v.plan()
	return plan, at[0], err == nil, err
}

// planned lists the keys of a preview, as of the same moment.
func (v *visit) planned() error {
	plan, asOf, ok, err := v.previewedPlan()
	if !ok {
		return err
	}
	return v.section("changes", "Listing", func() (any, error) {
		if v.Param("conflicts") != "" {
			return v.listConflicts(plan.To, 0, func(o client.ChangeOptions) (iter.Seq2[view.Conflict, error], *client.Listing[client.Change]) {
				listing := v.db.PlanChanges(v.ctx, plan, asOf, o)
				return view.PlanConflicts(v.ctx, v.db, plan, asOf, listing.All()), listing
			})
		}
		return v.listChanges(rewindStyle, plan.To, func(o client.ChangeOptions) *client.Listing[client.Change] {
			return v.db.PlanChanges(v.ctx, plan, asOf, o)
		})
	})
}

func (v *visit) plannedTransactions() error {
	plan, asOf, ok, err := v.previewedPlan()
	if !ok {
		return err
	}
	if v.Param("doubtful") != "" {
		return v.listDoubts(plan, func() (client.Doubts, error) { return v.db.PlanDoubts(v.ctx, plan, asOf) })
	}
	return v.listTransactions(nil, func(o client.TransactionOptions) iter.Seq2[client.Transaction, error] {
		return v.db.PlanTransactions(v.ctx, plan, asOf, o)
	})
}

// seen reads the bound that a preview has put in its form, if it has.
func (v *visit) seen() (*client.Seen, error) {
	at, err := v.exact("seen")
	if at == 0 || err != nil {
		return nil, err
	}
	most, err := strconv.ParseUint(v.Param("unseen"), 10, 64)
	if err != nil {
		return nil, mistakef("start a rewind from its preview")
	}
	return &client.Seen{At: at, MostUnseen: most}, nil
}

func (v *visit) start() error {
	plan, err := v.plan()
	if err != nil {
		return err
	}
	switch {
	case v.Param("nonce") == "" || plan.Undo == 0 && plan.To == 0:
		return mistakef("start a rewind from its preview")
	case plan.Dependents == client.UndoDependents && plan.MaxDiscards == nil:
		return mistakef("say how many other transactions it may discard; nothing was changed")
	}
	if plan.Reason, err = v.confirmedReason(phrase(plan, "rewind")); err != nil {
		return err
	}
	previewed, badTime := v.exact("previewed")
	if plan.Seen, err = v.seen(); cmp.Or(err, badTime) != nil {
		return cmp.Or(err, badTime)
	}
	plan.Token = v.token(planLink(plan))
	return v.startOnce(planLink(plan), previewed, func(r client.Rewind) bool { return v.sameRewind(r, plan) },
		func(ctx context.Context) (client.Rewind, error) { return v.db.StartRewind(ctx, plan) })
}
