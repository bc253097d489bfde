package console

import (
	"cmp"
	"strings"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/ui/view"
)

type indexRow struct {
	client.Index
	State    string
	Problems []string
	Lookup   link
	MayDrop  bool
}

// lookup lists the indexes, or the rows of the one that is named.
func (v *visit) lookup() error {
	name := strings.TrimSpace(v.Param("index"))
	if name == "" {
		return v.section("indexList", "Asking the nodes", v.indexList)
	}
	opts, err := v.lookupOptions()
	if err != nil {
		return err
	}
	when, ok, err := v.dataTime()
	if !ok {
		return err
	}
	opts.At, opts.AfterRewind = when.at(), when.after
	return v.section("rows", "Looking up", func() (any, error) {
		found := client.IndexesOf(v.db).Lookup(v.ctx, name, opts)
		var last string
		rows, next, err := paginate(found.All(), pageRows, func(r client.IndexRow) dataRow {
			last = r.Cursor()
			return v.dataRow(r.Row, when)
		})
		if next == nil {
			last = ""
		}
		return v.rowsCard("In the order of "+name, rows, last, when, found, func() bool { return view.LacksHistory(v.ctx, v.db, name, opts.Spans) }), err
	})
}

func (v *visit) lookupOptions() (opts client.LookupOptions, err error) {
	opts = client.LookupOptions{Where: v.expression("where"), After: v.Param("start"), Limit: pageRows + 1}
	var errs [3]error
	if typed := strings.TrimSpace(v.Param("equal")); typed != "" {
		opts.Equal, errs[0] = view.LookupValues(typed)
	}
	if typed := strings.TrimSpace(v.Param("least")); typed != "" {
		opts.AtLeast, errs[1] = view.LookupValue(typed)
	}
	if typed := strings.TrimSpace(v.Param("below")); typed != "" {
		opts.Below, errs[2] = view.LookupValue(typed)
	}
	if err := cmp.Or(errs[:]...); err != nil {
		return opts, mistakef("%v", err)
	}
	opts.Spans, err = v.namedSpans()
	return opts, err
}

func (v *visit) indexList() (any, error) {
	all, err := client.IndexesOf(v.db).List(v.ctx)
	rows := make([]indexRow, len(all))
	for i, x := range all {
		rows[i] = indexRow{x, view.IndexState(x), view.IndexProblems(x), v.Here().With("index", x.Name), view.Covers(v.Administers, x.Spans)}
	}
	return map[string]any{"Indexes": rows, "Visit": v}, err
}

func (v *visit) addIndex() error {
	spans, err := v.spansOf("over", "prefix")
	if err == nil && len(spans) == 0 {
		err = mistakef("give the prefix of the keys to index")
	}
	if err == nil {
		err = client.IndexesOf(v.db).Add(v.ctx, client.IndexSettings{Name: strings.TrimSpace(v.Param("name")), Spans: spans, On: v.expression("on")})
	}
	if err == nil {
		v.redirect(v.Link("lookup"))
	}
	return err
}

func (v *visit) dropIndex() error {
	err := v.confirmed(v.Param("name"))
	if err == nil {
		err = client.IndexesOf(v.db).Drop(v.ctx, v.Param("name"))
	}
	if err == nil {
		v.redirect(v.Link("lookup"))
	}
	return err
}
