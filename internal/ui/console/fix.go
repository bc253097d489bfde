package console

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"strings"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/ui/view"
)

// This file previews a fix, starts it and lists its keys.

// fixLink returns the address of a plan's preview. Where the plan lacks something, the form there asks for it.
func fixLink(plan client.FixPlan) link {
	if plan.Preview != "" {
		return link{path: "fix"}.With("preview", plan.Preview)
	}
	l := planLink(plan.Choice()).To("fix").Without("dependents")
	if plan.Filter.Empty() {
		l = l.Without("at")
	}
	if r := plan.Revert; r != nil {
		l = l.With("how", "revert").With("field", r.Fields...).With("additive", r.Additive...)
		if r.Cut && len(r.Fields) == 0 {
			l = l.With("cut", "1")
		}
	} else if s := plan.Set; s != nil {
		l = l.With("how", "set").With("set", s.Assignments...).With("rows", s.Where).With("old", timeParam(s.Old))
	}
	return l
}

func timeParam(at client.Timestamp) string {
	if at == 0 {
		return ""
	}
	return at.String()
}

func fixAlternatives(all []view.FixAlternative) (linked []alternative) {
	for _, a := range all {
		if len(a.Plan.Spans) <= linkedSpans {
			linked = append(linked, alternative{a.Why, fixLink(a.Plan)})
		}
	}
	return linked
}

// fixPlan reads a plan whose times are timestamps. The fields of the way that is not chosen are ignored.
func (v *visit) fixPlan() (plan client.FixPlan, err error) {
	if id := v.Param("preview"); id != "" {
		saved, err := v.db.Fixes().Saved(v.ctx, id)
		return saved.Plan, err
	}
	choice, badChoice := v.choice()
	at, badSnapshot := v.exact("snapshot")
	plan = view.FixOf(choice)
	if plan.At = at; v.Param("how") == "set" {
		plan.Set = &client.Set{Where: v.expression("rows"), Assignments: v.Params("set")}
		plan.Set.Old, err = v.exact("old")
	} else {
		plan.Revert = &client.Revert{Fields: v.Params("field"), Additive: v.Params("additive"), Cut: v.Param("cut") != "" || len(v.Params("field")) > 0}
	}
	switch f := plan.Filter; {
	case cmp.Or(badChoice, badSnapshot, err) != nil:
		return plan, cmp.Or(badChoice, badSnapshot, err)
	case f.Empty() && plan.Revert != nil:
		return plan, mistakef("say which writes to revert: type their tag, or tick “No tag”")
	case f.Empty() && plan.To != 0:
		return plan, mistakef("“Only the writes after” needs a tag, a user or “No tag”; clear it to compute every row that matches")
	case !f.Empty() && f.List == nil && plan.To == 0 && !f.NamesTags():
		return plan, mistakef("say when the damage began, under “Only the writes after”, or pick that on the timeline")
	case f.Until != 0 && f.Until <= plan.To:
		return plan, mistakef("“Up to” must be after the time at which the damage began")
	}
	return plan, nil
}

func (v *visit) previewFix() error {
	if _, ok, err := v.times("at", "upto", "old"); !ok {
		return err
	}
	if v.Param("all") == "revert" { // a button can send only one parameter
		v.redirect(v.Here().With("all", "1").With("how", "revert"))
		return nil
	}
	switch named := len(v.Link("", "prefix", "key", "range", "all").query) > 0; {
	case v.Param("preview") != "":
		if v.showCommitted(v.Param("preview")) {
			return nil
		}
	case v.Param("how") == "set" && (!named || len(v.Params("set")) == 0):
		return v.add("hint", "Say which keys, and what to set, such as tax=int(value.net / 5). A preview changes nothing.")
	case v.Param("how") == "" || !named:
		return v.add("hint", "Say which keys and whose writes, and how to fix them. A preview changes nothing.")
	}
	plan, err := v.fixPlan()
	if err != nil {
		return err
	}
	err = v.section("fixPreview", "Working out the fix", func() (any, error) {
		p, err := v.db.Fixes().Preview(v.ctx, plan)
		if err != nil {
			return nil, err
		}
		defer p.Close()
		return v.describeFix(p), nil
	})
	if errors.Is(err, client.ErrRefused) && !plan.NoCounters {
		if policy, unknown := v.db.Policy(v.ctx); unknown == nil && !policy.CountersAnswered() {
			return v.add("undeclared", "fix")
		}
	}
	return err
}

// fixPreviewed is a fix's preview as its page shows it.
type fixPreviewed struct {
	*client.FixPreview
	Scope, Does, Extent string
	Lines               []string
	Spread              string
	Alternatives        []alternative
	Examples, Stay      []fixRow
	AsOf, Held          *moment
	// Keys lists all that it would write. Freeze is set if the writers are still at work.
	Keys   link
	Freeze *link
	// Saved is the preview's id, if it has one, and After leads to the data as it would leave them.
	Saved string
	After link

	// Earlier is a fix that has computed the same already, and Again the page that offers to do so once more.
	Earlier *record
	Again   link

	// Lacks names the right that the user would need in order to start it.
	Lacks  string
	Form   link
	Phrase string
}

// fixRow is a key that a fix writes, or leaves for a reason, or both.
type fixRow struct {
	changeRow
	Written bool
	Why     string
}

func (v *visit) fixRow(c client.FixChange, plan client.FixPlan, list link) fixRow {
	row := fixRow{changeRow: v.rowOf(client.Change{Key: c.Key, Before: c.Before, After: c.After}, view.Style{}, 0, list), Written: c.Written}
	if c.Conflict != nil {
		row.Why = view.FixConflict(*c.Conflict, plan, v.show)
	}
	return row
}

func (v *visit) describeFix(p *client.FixPreview) fixPreviewed {
	self, outcome := fixLink(p.Plan), view.FixOutcome{Plan: p.Plan, Account: p.Account}
	exact := self.With("snapshot", p.Plan.At.String())
	d := fixPreviewed{
		FixPreview: p, Scope: view.FixScope(p.Plan, len(p.Plan.Spans)), Does: strings.Join(view.FixClauses(p.Plan, v.show), ", "), Lines: outcome.Lines(),
		AsOf: v.moment(p.Plan.At), Keys: exact.To("fix/keys"), Form: exact.With("nonce", rand.Text()), Phrase: phrase(client.RewindPlan{Spans: p.Plan.Spans}, "fix"),
	}
	if p.Plan.Stored.Given() {
		d.Phrase = "fix"
	} else {
		d.Scope = view.AllSpans(p.Plan.Spans)
	}
	if p.Plan.Preview == "" {
		d.Alternatives = fixAlternatives(view.FixAlternatives(v.ctx, p))
	}
	for _, c := range p.Samples {
		d.Examples = append(d.Examples, v.fixRow(c, p.Plan, d.Keys))
	}
	for _, c := range p.Conflicts[:min(len(p.Conflicts), shownSamples)] {
		d.Stay = append(d.Stay, v.fixRow(client.FixChange{Key: c.Key, Conflict: &c}, p.Plan, d.Keys))
	}
	if !v.mayRewind(p.Plan.Spans) {
		d.Lacks = "rewind"
	} else if d.Freeze = new(self.To("freezes")); p.Plan.Revert == nil && !view.Covers(v.writable, p.Plan.Spans) {
		d.Lacks = "write"
	}
	if p.Account.Writes() == 0 {
		return d
	}
	if d.Extent = outcome.Extent(); p.Plan.Set != nil {
		d.Spread, d.Earlier, d.Again = view.Spread, v.ranBefore(p.Plan), self.With("rerun", "1")
	}
	if d.Saved, _ = view.SaveFix(v.ctx, p); d.Saved != "" { // without an id it can still be confirmed
		d.After = v.Link("", "prefix", "key", "range").With("after", d.Saved)
	}
	if d.Lacks == "" {
		d.Held = v.holdForFix(p.Plan)
	}
	return d
}

// ranBefore returns the fix that has carried out a plan and stands, or is doing so, unless the page has been asked for a second run.
// The browser's Back leads from a fix to a fresh preview of its plan, and an expression such as total+1 would apply twice.
func (v *visit) ranBefore(plan client.FixPlan) *record {
	if v.Param("rerun") != "" || plan.Preview != "" {
		return nil
	}
	var earlier client.Rewind
	id, _ := earlierJob(v.db.Rewinds(v.ctx), 1, func(r client.Rewind) bool { // a log that cannot be read refuses the confirmation too
		earlier = r
		return v.sameFix(r, plan)
	})
	if id == 0 {
		return nil
	}
	return new(v.record(earlier))
}

// holdForFix is hold for a fix.
func (v *visit) holdForFix(plan client.FixPlan) *moment {
	ctx, cancel := context.WithTimeout(v.ctx, pinTimeout)
	defer cancel()
	from := plan.To
	if plan.Set != nil && plan.Set.Old != 0 {
		from = min(from, plan.Set.Old)
	}
	pin, err := v.db.Pin(ctx, v.pinName(fixLink(plan)), plan.Spans, from, previewLife)
	if err != nil {
		return nil
	}
	return v.moment(pin.Expires)
}

func (v *visit) startFix() error {
	plan, err := v.fixPlan()
	if err != nil {
		return err
	} else if v.Param("nonce") == "" || plan.At == 0 {
		return mistakef("start a fix from its preview")
	}
	words := phrase(client.RewindPlan{Spans: plan.Spans}, "fix")
	if plan.Stored.Given() {
		words = "fix"
	}
	if plan.Reason, err = v.confirmedReason(words); err != nil {
		return err
	}
	plan.Token = v.token(fixLink(plan))
	return v.startOnce(fixLink(plan), plan.At, func(r client.Rewind) bool { return v.sameFix(r, plan) },
		func(ctx context.Context) (client.Rewind, error) { return v.db.Fixes().Start(ctx, plan) })
}

// plannedFix lists the keys of a preview, as of its snapshot.
func (v *visit) plannedFix() error {
	plan, err := v.fixPlan()
	if err != nil {
		return err
	}
	return v.listFix(plan, func(o client.FixChangeOptions) *client.Listing[client.FixChange] {
		return v.db.Fixes().PlanChanges(v.ctx, plan, o)
	})
}

func (v *visit) listFix(plan client.FixPlan, list func(client.FixChangeOptions) *client.Listing[client.FixChange]) error {
	opts, err := v.changeOptions()
	if err != nil {
		return err
	}
	return v.section("fixKeys", "Listing", func() (any, error) {
		listing := list(client.FixChangeOptions{ConflictsOnly: opts.ConflictsOnly, Start: opts.Start, Limit: opts.Limit})
		rows, next, err := paginate(listing.All(), v.rows(), func(c client.FixChange) fixRow { return v.fixRow(c, plan, v.Here()) })
		pages := v.pagerOf("start", "")
		if next != nil {
			pages = v.pagerOf("start", text.Value(next.Key))
		}
		return map[string]any{"Rows": rows, "Pager": pages, "Conflicts": opts.ConflictsOnly}, err
	})
}
