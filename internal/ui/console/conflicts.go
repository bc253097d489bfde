package console

import (
	"iter"
	"slices"
	"strconv"
	"strings"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/ui/view"
)

// ticks is the form in which a rewind's conflicts are ticked. It is sent to the same page, to turn to
// another or to preview, and carries what was ticked on the others.
type ticks struct {
	Form, Transactions link
	Elsewhere          int
	// Next is where the next page starts, if there is one.
	Next string
	// All is the preview that takes back every conflict on every page, if there is one.
	All *link
}

func (v *visit) previewTicked(r client.Rewind) error {
	spans, err := v.spansOf("tick", "key")
	if err != nil {
		return err
	}
	if len(spans) == 0 {
		return mistakef("no conflict is ticked")
	}
	v.redirect(planLink(view.Settling(r, spans)).With("ticked", strconv.FormatUint(r.ID, 10)))
	return nil
}

// conflicts returns a page of a rewind's conflicts, as they stand now.
func (v *visit) conflicts(r client.Rewind) (*changeList, error) {
	list, err := v.listConflicts(r.To, r.At, func(o client.ChangeOptions) (iter.Seq2[view.Conflict, error], *client.Listing[client.Change]) {
		listing := v.db.RewindChanges(v.ctx, r.ID, o)
		return view.Conflicts(v.ctx, v.db, r, listing.All()), listing
	})
	if err != nil || !view.SeenWhole(r) || !v.mayRewind(r.Spans) {
		return list, err
	}
	elsewhere := slices.DeleteFunc(v.Params("tick"), func(key string) bool {
		return slices.ContainsFunc(list.Rows, func(row changeRow) bool { return row.Key == key })
	})
	list.Ticks = &ticks{Form: v.Here().Without("start", "whole").With("tick", elsewhere...), Elsewhere: len(elsewhere)}
	list.Ticks.Transactions = v.jobLink(r.ID).With("transactions", "1")
	if next := list.Pager.Next; next != nil {
		list.Ticks.Next = next.query.Get("start")
	}
	open := list.Pager != pager{} || slices.ContainsFunc(list.Rows, func(row changeRow) bool { return !row.Prospect.Settled })
	if !open || r.Undoes != 0 || len(r.Spans) > linkedSpans {
		return list, nil
	}
	// Once the rewind is undone, a plan for all its spans would also take back the rest again.
	undos, err := view.Undos(v.ctx, v.db, r)
	if len(undos) == 0 || undos[len(undos)-1].Redoes {
		list.Ticks.All = new(planLink(view.Settling(r, r.Spans)))
	}
	return list, err
}

// listConflicts returns a page of conflicts. Their keys link to their values at to. committed is 0 for a preview.
func (v *visit) listConflicts(to, committed client.Timestamp, list func(client.ChangeOptions) (iter.Seq2[view.Conflict, error], *client.Listing[client.Change])) (*changeList, error) {
	opts, err := v.changeOptions()
	if err != nil {
		return nil, err
	}
	conflicts, listing := list(opts)
	rows, next, err := paginate(conflicts, v.rows(), func(c view.Conflict) changeRow { return v.conflictRow(c, to, committed) })
	if next == nil {
		return v.changeListOf(rows, nil, listing.At()), err
	}
	return v.changeListOf(rows, &next.Change, listing.At()), err
}

// prospect is how a conflict stands.
type prospect struct {
	// Since says what has become of it since its rewind.
	Since   string
	Settled bool
	// Holds is its value. Rest is what taking back the rest would change, or nil if that is not known.
	Holds string
	Rest  *difference
}

func (v *visit) conflictRow(c view.Conflict, to, committed client.Timestamp) changeRow {
	row := v.rowOf(c.Change, rewindStyle, to, v.Here())
	row.Kind, row.Ticked = client.Conflicted.String(), slices.Contains(v.Params("tick"), row.Key)
	row.Prospect = &prospect{Settled: c.Settled, Holds: shortValue(c.Holds)}
	if c.Repaired != nil {
		row.Prospect.Rest = new(v.differ(c.Holds, *c.Repaired, v.Here().With("start", row.Key)))
	}
	switch id, rewound := strings.CutPrefix(c.Holds.Tag, pb.RewindTagPrefix); {
	case c.Settled && rewound:
		row.Prospect.Since, row.Kind = "Rewind "+id+" has put it back, and none of the damage is left in it.", "settled"
	case c.Settled:
		row.Prospect.Since, row.Kind = "None of the damage is left in it.", "settled"
	case committed != 0 && c.Holds.At > committed:
		row.Prospect.Since = "Written again since, under " + view.Writer(c.Holds.Tag, c.Holds.User) + "."
	}
	return row
}

func shortValue(held client.Version) string {
	if !held.Exists {
		return ""
	}
	return text.Short(held.Value, room(held.Value))
}
