package console

import (
	"encoding/json"
	"iter"
	"strconv"
	"strings"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/ui/view"
)

// record is a rewind as pages show it.
type record struct {
	client.Rewind
	Link, UndoesLink       link
	Scope, Chosen, State   string
	Left                   string
	Asked, Back, Committed *moment
	// UndoesKind says whether it undoes a rewind or a fix.
	UndoesKind string
	// Choice is what it does with dependents, unless it keeps them.
	Choice string
	// Running is set while it may yet commit.
	Running  bool
	Troubles []trouble
	// Does and Did describe a fix.
	Does string
	Did  []string
}

type trouble struct {
	At   *moment
	What string
}

func (v *visit) jobLink(id uint64) link { return v.Carry("rewinds/" + strconv.FormatUint(id, 10)) }

func (v *visit) kindOf(id uint64) string {
	r, _ := v.db.GetRewind(v.ctx, id) // a record that cannot be read is called a rewind
	return view.Kind(r)
}

// Undone says whether the page's undo is of a rewind or of a fix.
func (v *visit) Undone() string {
	id, _ := rewindID(v.Param("undo")) // the plan reports a mistake
	return v.kindOf(id)
}

func (v *visit) record(r client.Rewind) record {
	var troubles []trouble
	for _, s := range r.Setbacks {
		troubles = append(troubles, trouble{v.moment(s.At), plain(view.Setback(s))})
	}
	shown := record{
		Rewind: r, Troubles: troubles, Link: v.jobLink(r.ID), UndoesLink: v.jobLink(r.Undoes), Scope: view.Scope(r), Left: view.LeftScope(r), State: plainState(view.Phase(r)),
		Asked: v.moment(r.Requested), Back: v.moment(r.To), Committed: v.moment(r.At), Running: !r.Committed() && !r.Ended(),
	}
	if r.Undoes != 0 {
		shown.UndoesKind = v.kindOf(r.Undoes)
	}
	if r.SpanCount == len(r.Spans) {
		r.Spans = view.NotLeft(r.Spans, r.Leave)
		r.SpanCount = len(r.Spans)
		shown.Scope = view.Scope(r)
	}
	if r.Fix != nil {
		shown.Does = strings.Join(view.FixClauses(r.Fix.Plan, v.show), ", ")
		if !r.Partial {
			shown.Did = view.OutcomeOfFix(r).Lines()
		}
		return shown
	}
	if !r.Filter.Empty() {
		shown.Chosen = view.Chosen(r.Filter, v.show)
	}
	if r.Dependents != client.KeepDependents {
		shown.Choice = view.Dependents(r.Dependents)
	}
	return shown
}

func (v *visit) rewinds() (err error) {
	var from uint64
	if v.Param("from") != "" {
		if from, err = rewindID(v.Param("from")); err != nil {
			return err
		}
	}
	return v.section("records", "Reading the log", func() (any, error) {
		var rows []record
		next := ""
		for r, err := range v.db.Rewinds(v.ctx) {
			if err != nil {
				return nil, err
			}
			if len(rows) == pageRows {
				next = strconv.FormatUint(r.ID, 10)
				break
			}
			if from == 0 || r.ID <= from {
				rows = append(rows, v.record(r))
			}
		}
		return map[string]any{"Rows": rows, "Pager": v.pagerOf("from", next)}, nil
	})
}

func (v *visit) namedRewind() (client.Rewind, error) {
	id, err := rewindID(v.r.PathValue("id"))
	if err != nil {
		return client.Rewind{}, err
	}
	return v.db.GetRewind(v.ctx, id)
}

// jobHead is the top of a rewind's page.
type jobHead struct {
	Job              record
	Progress, Cancel link
	// Allowed says that the user has the right to cancel or undo it.
	Allowed bool
	// Undos is its undo, that one's undo, and so on. Undone says that the last of them leaves it undone.
	Undos  []undoRow
	Undone bool
	// Undo is the preview that reverses the last of them, or the rewind itself. It works until Deadline.
	Undo     link
	Deadline *moment
	Expired  bool
	// Again is the preview of a rewind that was refused.
	Again *link
	// Drift says how it differs from the saved preview that it carried out.
	Drift []string
	// Repeated says that the user has just confirmed its plan again.
	Repeated bool
}

// job shows a rewind's progress, or its result.
func (v *visit) job() error {
	r, err := v.namedRewind()
	if err != nil {
		return err
	}
	if v.Param("settle") != "" {
		return v.previewTicked(r)
	}
	head, err := v.jobHead(r)
	if err != nil {
		return err
	}
	if r.Fix != nil {
		if err := v.add("fixRecord", head); err != nil || v.Param("keys")+v.Param("conflicts") == "" {
			return err
		}
		return v.listFix(r.Fix.Plan, func(o client.FixChangeOptions) *client.Listing[client.FixChange] {
			return v.db.Fixes().Changes(v.ctx, r.ID, o)
		})
	}
	if err := v.add("record", head); err != nil || !r.Committed() {
		return err
	}
	switch {
	case v.Param("transactions") != "" && v.Param("doubtful") != "":
		return v.listDoubts(view.PlanOf(r), func() (client.Doubts, error) { return v.db.RewindDoubts(v.ctx, r.ID) })
	case v.Param("transactions") != "":
		var again *client.RewindPlan
		if head.Allowed && view.SeenWhole(r) && !head.Undone && r.Undoes == 0 && len(r.Spans) <= linkedSpans && r.ListedKeys == 0 {
			again = new(view.PlanOf(r))
		}
		return v.listTransactions(again, func(o client.TransactionOptions) iter.Seq2[client.Transaction, error] {
			return v.db.RewindTransactions(v.ctx, r.ID, o)
		})
	case v.Param("conflicts") != "":
		return v.section("changes", "Listing", func() (any, error) { return v.conflicts(r) })
	case v.Param("keys") != "":
		return v.section("changes", "Listing", func() (any, error) {
			return v.listChanges(rewindStyle, r.To, func(o client.ChangeOptions) *client.Listing[client.Change] {
				return v.db.RewindChanges(v.ctx, r.ID, o)
			})
		})
	}
	return v.result(r, head)
}

type undoRow struct {
	view.Undo
	Link link
}

func (v *visit) jobHead(r client.Rewind) (h jobHead, err error) {
	h = jobHead{Job: v.record(r), Allowed: !r.Partial && v.mayRewind(r.Spans), Drift: view.Drift(r), Repeated: v.Param("again") != ""}
	h.Progress, h.Cancel = link{path: h.Job.Link.path + "/progress"}, h.Job.Link.To(h.Job.Link.path+"/cancel")
	if r.Phase == client.Failed && r.Fix == nil && view.SeenWhole(r) && len(r.Spans) <= linkedSpans && r.ListedKeys == 0 {
		h.Again = new(planLink(view.PlanOf(r)))
	}
	if !r.Undoable() {
		return h, nil
	}
	undos, err := view.Undos(v.ctx, v.db, r)
	last := r
	for _, undo := range undos {
		last, h.Undone, h.Undos = undo.Rewind, !undo.Redoes, append(h.Undos, undoRow{undo, v.jobLink(undo.ID)})
	}
	h.Undo = v.Carry("rewind", "dependents").With("undo", strconv.FormatUint(last.ID, 10))
	if policy, err := v.db.Policy(v.ctx); err == nil {
		h.Deadline, h.Expired = v.moment(last.At.Add(policy.Retention)), last.At < policy.Earliest(v.now)
	}
	return h, err
}

// result adds a committed rewind's account, and its counts of keys, which take longer.
func (v *visit) result(r client.Rewind, head jobHead) error {
	self := head.Job.Link
	outcome, err := view.OutcomeOf(v.ctx, v.db, view.PlanOf(r), r.Account, true)
	if err != nil {
		return err
	}
	account := map[string]any{"Outcome": outcome, "Listed": self.With("transactions", "1"), "Keys": self.With("keys", "1")}
	if head.Allowed {
		followUps := alternatives(view.FollowUps(v.ctx, v.db, r, outcome.Plan))
		if len(followUps) > 0 || r.Undoes != 0 && view.SeenWhole(r) {
			left := view.Outcome{Plan: view.SameWrites(r, outcome.Plan), Account: r.Account}
			followUps = append(fixAlternatives(view.FixesInstead(v.ctx, v.db, left, nil)), followUps...)
		}
		account["Alternatives"] = followUps
	}
	if err := v.add("account", account); err != nil {
		return err
	}
	return v.section("result", "Counting what it changed", func() (any, error) {
		summary, err := v.db.RewindSummary(v.ctx, r.ID)
		return map[string]any{"Total": summary.Total, "Tally": v.tally(summary, rewindStyle), "Keys": self.With("keys", "1")}, err
	})
}

// progress is what the script polls while a rewind runs.
func (v *visit) progress() error {
	r, err := v.namedRewind()
	if err != nil {
		return err
	}
	v.answered = true
	v.w.Header().Set("Content-Type", "application/json")
	shown := v.record(r)
	return json.NewEncoder(v.w).Encode(map[string]any{"running": shown.Running, "state": shown.State})
}

func (v *visit) cancel() error {
	id, err := rewindID(v.r.PathValue("id"))
	if err != nil {
		return err
	}
	if _, err = v.db.CancelRewind(v.ctx, id); err == nil {
		v.redirect(v.jobLink(id))
	}
	return err
}
