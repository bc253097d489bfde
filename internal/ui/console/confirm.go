package console

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/ui/view"
)

// This file is what the forms that change something have in common.

// phrase returns what must be typed to confirm a plan. That is verb if its keys have no short name.
func phrase(plan client.RewindPlan, verb string) string {
	if plan.Undo != 0 {
		return fmt.Sprint("undo ", plan.Undo)
	}
	// The form gives each span in its shortest words, so their order there is by kind.
	words := planLink(plan).Query()
	if arg := cmp.Or(words.Get("prefix"), words.Get("key"), words.Get("range")); arg != "" && len(arg) <= 60 {
		return arg
	}
	return verb
}

func (v *visit) confirmed(phrase string) error {
	if v.Param("confirm") != phrase {
		return mistakef("type %s to confirm; nothing was changed", phrase)
	}
	return nil
}

func (v *visit) confirmedReason(phrase string) (string, error) {
	reason := strings.TrimSpace(v.Param("reason"))
	if reason == "" {
		return "", mistakef("give a reason; nothing was changed")
	}
	return reason, v.confirmed(phrase)
}

// token makes a form that is sent twice start one job.
func (v *visit) token(plan link) string {
	sum := sha256.Sum256([]byte(plan.With("nonce", v.Param("nonce")).String()))
	return string(sum[:])
}

// pinName is the same for every preview of one plan by one user, so that reloading renews a pin and confirming finds it.
func (v *visit) pinName(plan link) string {
	sum := sha256.Sum256([]byte(plan.With("login", v.User).String()))
	return fmt.Sprintf("preview/console-%x", sum[:8])
}

// started leads to the page of a plan's job.
func (v *visit) started(job client.Rewind, plan link) {
	ctx, cancel := context.WithTimeout(v.ctx, pinTimeout)
	defer cancel()
	_ = v.db.Unpin(ctx, v.pinName(plan)) // the job has its own, and if this fails the preview's expires
	v.redirect(v.jobLink(job.ID))
}

// startOnce starts a form's job, unless one has carried out its plan since its preview, or is doing so, and leads to whichever it is.
// The form is then stale, as when two people confirm one preview.
func (v *visit) startOnce(plan link, previewed client.Timestamp, same func(client.Rewind) bool, start func(context.Context) (client.Rewind, error)) error {
	return client.StartInTurn(v.ctx, v.db, func(ctx context.Context, jobs iter.Seq2[client.Rewind, error]) error {
		earlier, err := earlierJob(jobs, previewed, same)
		if err != nil {
			return err
		} else if earlier != 0 {
			v.redirect(v.jobLink(earlier).With("again", "1"))
			return nil
		}
		job, err := start(ctx)
		if err == nil {
			v.started(job, plan)
		}
		return err
	})
}

// earlierJob returns the id of a job that has carried out a plan since its preview, or is doing so, or else 0.
func earlierJob(jobs iter.Seq2[client.Rewind, error], previewed client.Timestamp, same func(client.Rewind) bool) (uint64, error) {
	if previewed == 0 {
		return 0, nil
	}
	undone, searched := map[uint64]bool{}, 0
	for r, err := range jobs { // newest first
		switch searched++; {
		case err != nil || searched > searchedRewinds:
			return 0, err
		case r.Committed() && r.At <= previewed, r.Ended() && !r.Committed():
		case same(r) && (!undone[r.ID] || r.Undoes != 0):
			return r.ID, nil
		case r.Committed() && !undone[r.ID]:
			undone[r.Undoes] = true
		}
	}
	return 0, nil
}

func (v *visit) sameRewind(r client.Rewind, plan client.RewindPlan) bool {
	if plan.Undo != 0 || r.Undoes != 0 {
		return r.Undoes == plan.Undo && (!r.Counted || r.Account.Undone+r.Account.Cut > 0)
	}
	return r.Fix == nil && r.To == plan.To && r.Dependents == plan.Dependents && v.sameChoice(r, plan)
}

func (v *visit) sameFix(r client.Rewind, plan client.FixPlan) bool {
	return r.Fix != nil && r.Fix.Plan.Stored == plan.Stored && slices.Equal(view.FixClauses(r.Fix.Plan, v.show), view.FixClauses(plan, v.show)) && v.sameChoice(r, plan.Choice())
}

// sameChoice reports whether a job has a plan's filter, and all its keys.
func (v *visit) sameChoice(r client.Rewind, plan client.RewindPlan) bool {
	filterOf := func(f client.Filter) string { return planLink(client.RewindPlan{Filter: f}).String() }
	if filterOf(r.Filter) != filterOf(plan.Filter) || r.IgnoreAlwaysLeave != plan.IgnoreAlwaysLeave || r.ListedKeys > 0 {
		return false
	} else if r.SpanCount > len(r.Spans) {
		r, _ = v.db.GetRewind(v.ctx, r.ID) // without its spans, it is not taken for the same
	}
	return view.Covers(view.Without(r.Spans, r.Leave), view.Without(plan.Spans, slices.Concat(plan.Leave, r.AlwaysLeft))) && len(r.Spans) > 0
}
