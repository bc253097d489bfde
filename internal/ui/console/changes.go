package console

import (
	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/ui/view"
)

var rewindStyle = view.Style{Rewind: true}

type changeList struct {
	Heading string
	Rows    []changeRow
	Pager   pager
	// Settle, if set, is a rewind without its keys, to which the conflicts that are ticked are added.
	Settle *link
	at     client.Timestamp
}

type changeRow struct {
	Key, Label, Kind, Tag string
	Conflict              bool
	History               link
	Difference            difference
}

// rowOf links to the key as it was at a timestamp.
func rowOf(c client.Change, style view.Style, at client.Timestamp) changeRow {
	return changeRow{text.Value(c.Key), text.Short(c.Key, previewBytes), style.Kind(c), style.Tag(c), c.Conflict, keyLink(c.Key, at), differ(c.Before, c.After)}
}

// listChanges returns a page of a listing. Its keys link to their values at a timestamp.
func (v *visit) listChanges(style view.Style, at client.Timestamp, list func(client.ChangeOptions) *client.Listing[client.Change]) (*changeList, error) {
	start, err := v.bytes("start")
	if err != nil {
		return nil, err
	}
	listing := list(client.ChangeOptions{ConflictsOnly: v.Param("conflicts") != "", Start: start, Limit: pageRows + 1})
	rows, next, err := paginate(listing, func(c client.Change) changeRow { return rowOf(c, style, at) })
	l := &changeList{Heading: "Keys", Rows: rows, Pager: v.pagerOf("start", ""), at: listing.At()}
	if next != nil {
		l.Pager.Next = new(v.Here().With("until", l.at.String()).With("start", text.Value(next.Key)))
	}
	if v.Param("conflicts") != "" {
		l.Heading = "Conflicts"
	}
	return l, err
}

type tally struct {
	Total      []view.Count
	Tags       []tagTally
	HiddenTags int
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
	t.HiddenTags = len(s.Tags) - len(t.Tags)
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
	switch {
	case from == 0:
		return v.add("hint", "Say since when, or pick a moment on the timeline.")
	case until != 0 && until < from:
		return mistakef("the first time must not be after the second")
	}
	err = v.section("interval", "Comparing", func() (any, error) {
		list, err := v.listChanges(view.Style{}, from, func(o client.ChangeOptions) *client.Listing[client.Change] {
			return v.db.Diff(v.ctx, spans, client.DiffOptions{From: from, To: until, Start: o.Start, Limit: o.Limit})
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
		summary, err := v.db.DiffSummary(v.ctx, spans, from, until)
		return v.tally(summary, view.Style{}), err
	})
}
