package console

import (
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
		"ID": id, "At": v.moment(view.At()), "Real": v.Here().Without("after", "start", "skip").With("at", view.At().String()),
		"Data": after("data"), "Totals": after("totals"), "Changes": after("diff"), "Commit": v.Link("rewind").With("preview", id),
	})
}

// savedPlan returns the plan of the saved preview that a page names.
func (v *visit) savedPlan() (client.RewindPlan, error) {
	saved, err := v.db.SavedPreview(v.ctx, v.Param("preview"))
	if typed := strings.TrimSpace(v.Param("mostchanged")); err == nil && typed != "" {
		most, err := strconv.ParseUint(typed, 10, 64)
		if err != nil {
			return client.RewindPlan{}, mistakef("%q is not a number of transactions", typed)
		}
		saved.Plan.Audit.MaxChanged = &most
	}
	return saved.Plan, err
}
