package console

import (
	"cmp"
	"slices"
	"strings"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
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

// settling returns the plan that takes back the damage which a rewind has left in some spans.
//
// It chooses the same writes again, with those that build on them. A rewind of the keys to the first one's
// time would also lose good writes from before each key's damage.
func settling(r client.Rewind, spans []client.Span) client.RewindPlan {
	if r.Undoes != 0 { // its damage is the rewind that it undid, and its time is just before that
		return client.RewindPlan{Spans: spans, To: r.To}
	}
	return client.RewindPlan{Spans: spans, To: r.To, Filter: r.Filter, Leave: r.Leave, Dependents: client.UndoDependents}
}

func (v *visit) previewTicked(r client.Rewind) error {
	spans, err := v.spansOf("tick", "key")
	if err != nil {
		return err
	}
	if len(spans) == 0 {
		return mistakef("no conflict is ticked")
	}
	v.redirect(planLink(settling(r, spans)))
	return nil
}

// conflicts returns a page of a rewind's conflicts, as they stand now.
func (v *visit) conflicts(r client.Rewind) (*changeList, error) {
	var failed error
	list, err := v.listRows(func(o client.ChangeOptions) *client.Listing[client.Change] { return v.db.RewindChanges(v.ctx, r.ID, o) },
		func(c client.Change) changeRow {
			row, err := v.conflictRow(r, c)
			failed = cmp.Or(failed, err)
			return row
		})
	if err = cmp.Or(err, failed); err != nil || !v.mayRewind(r.Spans) {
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
	if r.Undoes == 0 && !r.Partial && len(r.Spans) <= linkedSpans {
		list.Ticks.All = new(planLink(settling(r, r.Spans)))
	}
	return list, nil
}

func (v *visit) conflictRow(r client.Rewind, c client.Change) (changeRow, error) {
	versions, _, err := v.db.GetMany(v.ctx, [][]byte{c.Key}, client.Current)
	if err != nil {
		return changeRow{}, err
	}
	now, undamaged := versions[0], c.After
	if c.Rewound {
		undamaged = c.Undamaged
	}
	if now.At > r.At {
		c.Before, c.After, c.Rewound = now, undamaged, false
	}
	row := v.rowOf(c, rewindStyle, r.To, v.Here())
	row.Ticked = slices.Contains(v.Params("tick"), row.Key)
	switch id, rewound := strings.CutPrefix(now.Tag, pb.RewindTagPrefix); {
	case now.At <= r.At:
	case rewound && len(row.Difference.Fields) == 0:
		row.Since, row.Settled, row.Kind = "Rewind "+id+" has put it back as it was before the damage.", true, "settled"
	default:
		row.Since = "Written again since, under " + view.Writer(now.Tag, now.User) + "."
	}
	return row, nil
}
