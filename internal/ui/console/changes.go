package console

import (
	"cmp"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/ui/view"
)

var rewindStyle = view.Style{Rewind: true}

type changeList struct {
	Heading string
	Rows    []changeRow
	Pager   pager
	// Ticks is set if the rows are conflicts that can be ticked.
	Ticks *ticks
	at    client.Timestamp
}

type changeRow struct {
	Key, Label, Kind, Tag string
	// LeftAlone is set for a conflict that the rewind does not change, and Holds is then its value.
	LeftAlone bool
	Holds     string
	// Doubt says what the adds that stay leave the key as, if that is doubtful.
	Doubt      string
	History    link
	Difference difference
	// Prospect is set in a list of conflicts.
	Prospect *prospect
	Ticked   bool
}

// rowOf links to the key as it was at a timestamp. list is the address of the list that the change is in.
func (v *visit) rowOf(c client.Change, style view.Style, at client.Timestamp, list link) changeRow {
	row := changeRow{Key: text.Value(c.Key), Label: text.Short(c.Key, previewBytes), Tag: style.Tag(c), History: v.keyLink(c.Key, at)}
	// A key that is both changed and a conflict is shown as changed.
	c.Conflict = c.Conflict && !c.Rewound
	if row.Kind, row.LeftAlone = style.Kind(c), c.Conflict; row.LeftAlone {
		row.Holds = shortValue(c.Before)
	} else {
		row.Difference = v.differ(c.Before, c.After, list.With("start", row.Key))
	}
	if c.Negative {
		row.Doubt = "below zero"
	} else if c.AddsOnly {
		row.Doubt = "only adds"
	}
	return row
}

// listChanges returns a page of a listing. Its keys link to their values at a timestamp.
func (v *visit) listChanges(style view.Style, at client.Timestamp, list func(client.ChangeOptions) *client.Listing[client.Change]) (*changeList, error) {
	opts, err := v.changeOptions()
	if err != nil {
		return nil, err
	}
	listing := list(opts)
	rows, next, err := paginate(listing.All(), v.rows(), func(c client.Change) changeRow { return v.rowOf(c, style, at, v.Here()) })
	return v.changeListOf(rows, next, listing.At()), err
}

// changeOptions asks for a page, and the key that the next starts with.
func (v *visit) changeOptions() (client.ChangeOptions, error) {
	start, err := v.bytes("start")
	return client.ChangeOptions{ConflictsOnly: v.Param("conflicts") != "", DoubtfulOnly: v.Param("doubtful") != "", Start: start, Limit: v.rows() + 1}, err
}

func (v *visit) changeListOf(rows []changeRow, next *client.Change, at client.Timestamp) *changeList {
	l := &changeList{Heading: "Keys", Rows: rows, Pager: v.pagerOf("start", ""), at: at}
	if next != nil {
		l.Pager.Next = new(v.Here().Without("whole").With("until", at.String()).With("start", text.Value(next.Key)))
	}
	if v.Param("conflicts") != "" {
		l.Heading = "Conflicts"
	} else if v.Param("doubtful") != "" {
		l.Heading = "Keys left below zero, or in existence only through adds"
	}
	return l
}

type tally struct {
	Total      []view.Count
	Tags       []tagTally
	HiddenTags int
	// Estimated is a sentence, or empty.
	Estimated string
}

type tagTally struct {
	Tag    string
	Counts []view.Count
	Last   *moment
}

func (v *visit) tally(s client.Summary, style view.Style) tally {
	t := tally{Total: style.Counts(s.Total)}
	for _, tag := range view.Heaviest(s.Tags, shownTags) {
		t.Tags = append(t.Tags, tagTally{tag.Tag, style.Counts(tag.Counts), v.moment(tag.LastWrite)})
	}
	if t.HiddenTags = len(s.Tags) - len(t.Tags); s.Estimated {
		t.Estimated = view.Estimated
	}
	return t
}

func (v *visit) diff() error {
	spans, err := v.spans()
	if err != nil {
		return err
	}
	at, ok, err := v.times("at", "until")
	if !ok {
		return err
	}
	from, until := at[0], at[1]
	after, err := v.view()
	if err != nil {
		return err
	} else if after != nil {
		from, until = cmp.Or(from, after.At()), after.At()
	}
	switch {
	case from == 0:
		return v.add("hint", "Say since when, or pick a moment on the timeline.")
	case until != 0 && until < from:
		return mistakef("the first time must not be after the second")
	}
	if err := v.asOf(until); err != nil {
		return err
	}
	err = v.section("interval", "Comparing", func() (any, error) {
		list, err := v.listChanges(view.Style{}, from, func(o client.ChangeOptions) *client.Listing[client.Change] {
			return v.db.Diff(v.ctx, spans, client.DiffOptions{From: from, To: until, AfterRewind: after, Where: v.expression("where"), Start: o.Start, Limit: o.Limit})
		})
		if err != nil {
			return nil, err
		}
		until = list.at
		return map[string]any{
			"Scope": view.Spans(spans, len(spans)), "From": v.moment(from), "Until": v.moment(until), "List": list,
			"Exact": v.Here().With("until", until.String()),
		}, nil
	})
	if err != nil || v.Param("start") != "" {
		return err
	}
	// The totals read every change, so they come last. The style sheet shows them first.
	return v.section("totals", "Counting", func() (any, error) {
		summary, err := v.db.SummarizeDiff(v.ctx, spans, client.DiffOptions{From: from, To: until, AfterRewind: after, Where: v.expression("where"), MayEstimate: true})
		return map[string]any{"Tally": v.tally(summary, view.Style{}), "Unjudged": unjudgedNotice(summary.Unjudged, "row")}, err
	})
}
