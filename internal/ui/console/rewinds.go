package console

import (
	"encoding/json"
	"strconv"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/ui/view"
)

// record is a rewind as pages show it.
type record struct {
	client.Rewind
	Link, UndoesLink       link
	Scope, State           string
	Asked, Back, Committed *moment
	// Running is set while it may yet commit.
	Running  bool
	Troubles []trouble
}

type trouble struct {
	At   *moment
	What string
}

func jobLink(id uint64) link { return link{path: "rewinds/" + strconv.FormatUint(id, 10)} }

func (v *visit) record(r client.Rewind) record {
	var troubles []trouble
	for _, s := range r.Setbacks {
		troubles = append(troubles, trouble{v.moment(s.At), view.Setback(s)})
	}
	return record{
		Rewind: r, Troubles: troubles, Link: jobLink(r.ID), UndoesLink: jobLink(r.Undoes), Scope: view.Spans(r.Spans, r.SpanCount), State: view.Phase(r),
		Asked: v.moment(r.Requested), Back: v.moment(r.To), Committed: v.moment(r.At), Running: !r.Committed() && !r.Ended(),
	}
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

// job shows a rewind's progress, or its result.
func (v *visit) job() error {
	r, err := v.namedRewind()
	if err != nil {
		return err
	}
	head := map[string]any{"Job": v.record(r), "Undo": link{path: "rewind"}.With("undo", strconv.FormatUint(r.ID, 10))}
	if !r.Committed() {
		return v.add("record", head)
	}
	if policy, err := v.db.Policy(v.ctx); err == nil {
		head["Deadline"] = v.moment(r.At.Add(policy.Retention))
	}
	if err := v.add("record", head); err != nil {
		return err
	}
	// Writes go on during a preview, so the result is counted again. The pages of keys need no count.
	if v.Param("keys") == "" {
		return v.section("result", "Counting what it changed", func() (any, error) {
			summary, err := v.db.RewindSummary(v.ctx, r.ID)
			return map[string]any{"Total": summary.Total, "Tally": v.tally(summary, rewindStyle), "Keys": jobLink(r.ID).With("keys", "1")}, err
		})
	}
	return v.section("changes", "Listing", func() (any, error) {
		list, err := v.listChanges(rewindStyle, r.To, func(o client.ChangeOptions) *client.Listing[client.Change] {
			return v.db.RewindChanges(v.ctx, r.ID, o)
		})
		if err == nil && v.Param("conflicts") != "" {
			list.Settle = new(link{path: "rewind"}.With("at", r.To.String()))
		}
		return list, err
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
		v.redirect(jobLink(id))
	}
	return err
}
