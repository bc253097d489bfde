package console

import (
	"cmp"
	"strconv"
	"strings"

	"github.com/ebbkv/ebb/client"
)

// view returns the saved preview that a page of data is to show the result of, or nil. It says so on the page.
func (v *visit) view() (*client.View, error) {
	id := v.Param("after")
	if id == "" {
		return nil, nil
	}
	view, err := v.db.View(v.ctx, id)
	if err != nil {
		return nil, err
	}
	after := func(path string) link { return v.Carry(path, "at").With("after", id) }
	return view, v.add("afterRewind", map[string]any{
		"ID": id, "Job": v.jobOfPreview(id), "At": v.moment(view.At()), "Real": v.withoutPreview(view.At()),
		"Data": after("data"), "Totals": after("totals"), "Changes": after("diff"), "Commit": v.Link("rewind").With("preview", id),
	})
}

// jobOfPreview links to the job that has carried out a saved preview's plan, or is doing so. It is nil if there is none,
// or if that cannot be told: confirming looks again.
func (v *visit) jobOfPreview(id string) *link {
	var job uint64
	if fix, err := v.db.Fixes().Saved(v.ctx, id); err == nil {
		job, _ = earlierJob(v.db.Rewinds(v.ctx), fix.Plan.At, func(r client.Rewind) bool { return v.sameFix(r, fix.Plan) })
	} else if rewind, err := v.db.SavedPreview(v.ctx, id); err == nil {
		job, _ = earlierJob(v.db.Rewinds(v.ctx), rewind.At, func(r client.Rewind) bool { return v.sameRewind(r, rewind.Plan) })
	}
	if job == 0 {
		return nil
	}
	return new(v.jobLink(job))
}

// showCommitted leads to that job, and reports whether there is one.
func (v *visit) showCommitted(id string) bool {
	job := v.jobOfPreview(id)
	if job != nil {
		v.redirect(job.With("again", "1"))
	}
	return job != nil
}

// withoutPreview returns the address of what the page shows, as it really was at a preview's moment.
func (v *visit) withoutPreview(at client.Timestamp) link {
	here := v.Here().Without("after", "start", "skip", "until")
	switch changes := v.Page.Name == "diff" || v.Param("changes") != ""; {
	case changes && v.Param("at") != "":
		return here.With("until", at.String())
	case changes: // they are only the rewind's
		return v.Carry("data").With("at", at.String())
	}
	return here.With("at", at.String())
}

// savedPlan returns the plan of the saved preview that a page names, with the limits that its form gives.
func (v *visit) savedPlan() (client.RewindPlan, error) {
	saved, err := v.db.SavedPreview(v.ctx, v.Param("preview"))
	if err != nil {
		return client.RewindPlan{}, err
	}
	changed, badChanged := v.limit("mostchanged")
	discards, badDiscards := v.limit("most")
	saved.Plan.Audit.MaxChanged, saved.Plan.MaxDiscards = changed, cmp.Or(discards, saved.Plan.MaxDiscards)
	return saved.Plan, cmp.Or(badChanged, badDiscards)
}

// limit reads a number of transactions, or nil if the parameter is empty.
func (v *visit) limit(name string) (*uint64, error) {
	typed := strings.TrimSpace(v.Param(name))
	if typed == "" {
		return nil, nil
	}
	most, err := strconv.ParseUint(typed, 10, 64)
	if err != nil {
		return nil, mistakef("%q is not a number of transactions", typed)
	}
	return &most, nil
}
