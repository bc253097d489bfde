package console

import (
	"cmp"
	"strconv"
	"strings"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/ui/view"
)

// expression returns a parameter that is one.
func (v *visit) expression(name string) string { return strings.TrimSpace(v.Param(name)) }

// sums totals the data at one moment or, given an earlier one too, the changes between them.
func (v *visit) sums() error {
	spans, err := v.spans()
	if err != nil {
		return err
	}
	times, ok, err := v.times("at", "until")
	if !ok {
		return err
	}
	// The moment picked is the one to read at, or the one that changes are counted from.
	changes, from, at := v.Param("changes") != "", times[0], times[1]
	if !changes {
		from, at = 0, cmp.Or(times[0], times[1])
	}
	a := client.Aggregate{
		Where: v.expression("where"), Sum: v.expression("sum"), Min: v.expression("min"), Max: v.expression("max"), GroupBy: v.expression("groupby"),
		SkipUnjudged: v.Param("skipunjudged") != "",
	}
	after, err := v.view()
	if err != nil {
		return err
	} else if after != nil {
		at, from = after.At(), cmp.Or(from, after.At())
	}
	skip, err := strconv.ParseUint(cmp.Or(v.Param("skip"), "0"), 10, 31)
	switch {
	case err != nil:
		return mistakef("%q is not a number of groups", v.Param("skip"))
	case a == client.Aggregate{} && v.Param("count") == "":
		return v.add("hint", "Say what to count or sum. The nodes read every key under the prefix.")
	case changes && from == 0:
		return mistakef("say since when to count the changes")
	}
	if err := v.asOf(at); err != nil {
		return err
	}
	if a.AfterRewind = after; !changes {
		from = 0
	}
	return v.section("groups", "Counting", func() (_ any, err error) {
		var totals client.Totals
		if changes {
			totals, err = v.db.AggregateDiff(v.ctx, spans, from, at, a)
		} else {
			totals, err = v.db.Aggregate(v.ctx, spans, cmp.Or(at, client.AsOfNow), a)
		}
		exact, rows := v.Here().With("until", totals.At.String()), v.Carry("data").With("at", totals.At.String())
		if changes {
			rows = v.Carry("diff").With("until", totals.At.String())
		}
		if after != nil {
			rows = rows.With("after", v.Param("after"))
		}
		groups, pages := totals.Groups[min(int(skip), len(totals.Groups)):], v.pagerOf("skip", "")
		if len(groups) > pageRows {
			groups, pages.Next = groups[:pageRows], new(exact.With("skip", strconv.FormatUint(skip+pageRows, 10)))
		}
		header, lines := view.GroupTable(a, true, groups)
		return map[string]any{
			"Scope": view.Spans(spans, len(spans)), "From": v.moment(from), "At": v.moment(totals.At), "Exact": exact, "Rows": rows.With("where", a.Where),
			"Grouped": a.GroupBy != "", "Header": header, "Lines": lines, "Pager": pages, "Unjudged": unjudgedNotice(totals.Unjudged, "row"),
		}, err
	})
}

// unjudgedNotice returns "" if everything could be judged.
func unjudgedNotice(u client.Unjudged, noun string) string {
	if u.Count == 0 {
		return ""
	}
	return u.Describe(noun)
}
