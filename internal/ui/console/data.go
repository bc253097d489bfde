package console

import (
	"cmp"
	"fmt"
	"iter"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/ui/view"
)

const (
	pageRows = 50
	// previewBytes is how much of a key or a value a list shows.
	previewBytes = 160
)

// pager is the links between the pages of a listing, which all read at one timestamp.
type pager struct{ First, Next *link }

// paginate converts a page of items as they arrive, so that large values are not held. The listing
// must have been asked for n+1: the last is where the next page starts.
func paginate[T, Row any](listing iter.Seq2[T, error], n int, convert func(T) Row) (rows []Row, next *T, err error) {
	for item, err := range listing {
		if err != nil {
			return nil, nil, err
		}
		if len(rows) == n {
			return rows, &item, nil
		}
		rows = append(rows, convert(item))
	}
	return rows, nil, nil
}

// rows returns how many rows a page of differences has. One that shows every field of a value has room for one.
func (v *visit) rows() int {
	if v.Param("whole") != "" {
		return 1
	}
	return pageRows
}

// pagerOf returns the links of a listing. next is where its next page starts, if it has one.
func (v *visit) pagerOf(param, next string) (p pager) {
	if v.Param(param) != "" {
		p.First = new(v.Here().Without(param, "whole"))
	}
	if next != "" {
		p.Next = new(v.Here().Without("whole").With(param, next))
	}
	return p
}

type dataRow struct {
	Key, Value, Tag string
	History         link
	Written         *moment
}

// keyLink leads to a key as it was at a timestamp, or if that is 0 at the moment picked.
func (v *visit) keyLink(key []byte, at client.Timestamp) link {
	l := v.Carry("key").With("key", text.Value(key))
	if id := v.Param("after"); id != "" {
		l = l.With("unapplied", id)
	}
	if at == 0 {
		return l
	}
	return l.With("at", at.String())
}

func (v *visit) data() error {
	spans, err := v.spans()
	if err != nil {
		return err
	}
	start, err := v.bytes("start")
	if err != nil {
		return err
	}
	when, ok, err := v.dataTime()
	if !ok {
		return err
	}
	return v.section("rows", "Reading", func() (any, error) {
		listing := v.db.Scan(v.ctx, spans, client.ScanOptions{At: when.at(), AfterRewind: when.after, Where: v.expression("where"), Start: start, Limit: pageRows + 1})
		rows, next, err := paginate(listing.All(), pageRows, func(r client.Row) dataRow { return v.dataRow(r, when) })
		var nextStart string
		if next != nil {
			nextStart = text.Value(next.Key)
		}
		return v.rowsCard(view.Spans(spans, len(spans)), rows, nextStart, when, listing, func() bool { return view.LacksHistory(v.ctx, v.db, "", spans) }), err
	})
}

// dataTime is what a page of rows is read as of.
type dataTime struct {
	// until is the moment of a first page of current data. It is no pick, so the other tabs do not get it.
	picked, until client.Timestamp
	after         *client.View
}

func (t dataTime) at() client.Timestamp { return cmp.Or(t.picked, t.until, client.AsOfNow) }

// dataTime returns false if the page cannot go on.
func (v *visit) dataTime() (t dataTime, ok bool, err error) {
	at, ok, err := v.times("at", "until")
	if !ok {
		return t, false, err
	}
	if err = v.asOf(at[0]); err == nil {
		t.after, err = v.view()
	}
	if t.picked, t.until = at[0], at[1]; t.after != nil {
		t.picked, t.until = t.after.At(), 0
	}
	return t, err == nil, err
}

func (v *visit) dataRow(r client.Row, t dataTime) dataRow {
	return dataRow{text.Short(r.Key, previewBytes), text.Short(r.Value, room(r.Value)), r.Tag, v.keyLink(r.Key, t.picked), v.moment(r.At)}
}

// rowsRead is a listing that has been read.
type rowsRead interface {
	At() client.Timestamp
	Unjudged() client.Unjudged
}

// rowsCard returns what the template "rows" shows. next is where the next page starts, if there is one.
// presentOnly reports whether the user may not read it as of this page's time.
func (v *visit) rowsCard(scope string, rows []dataRow, next string, t dataTime, listing rowsRead, presentOnly func() bool) map[string]any {
	exact := v.Here().Without("until").With("at", listing.At().String())
	pages := v.pagerOf("start", "")
	if pages.First != nil { // with no moment picked, the first page is the present
		*pages.First = pages.First.Without("until")
	}
	if next != "" && t.picked == 0 && presentOnly() {
		pages.Next = new(v.Here().With("start", next))
	} else if next != "" && t.picked == 0 {
		pages.Next = new(v.Here().With("until", listing.At().String()).With("start", next))
	} else if next != "" {
		pages.Next = new(exact.With("start", next))
	}
	return map[string]any{
		"Scope": scope, "At": v.moment(listing.At()), "Past": t.picked != 0 && t.after == nil, "Continued": t.picked == 0 && t.until != 0,
		"Rows": rows, "Pager": pages, "Exact": exact, "Unjudged": unjudgedNotice(listing.Unjudged(), "row"),
	}
}

type versionRow struct {
	Written     *moment
	Tag, User   string
	Transaction client.TransactionID
	// Amount is set for an add.
	Amount string
	// Kind is empty for the oldest version that is kept, if what it replaced is not known.
	Kind, Value string
	Difference  difference
	InForce     bool
	Show        link
}

func (v *visit) history() error {
	key, err := v.bytes("key")
	if err != nil || len(key) == 0 {
		return err
	}
	at, ok, err := v.times("at", "from")
	if !ok {
		return err
	}
	if id := v.Param("unapplied"); id != "" {
		_ = v.add("unapplied", id)
	}
	// A time outside the window leaves the rest of the history worth showing.
	if err := v.section("value", "Reading", func() (any, error) { return v.valueAt(key, at[0]) }); err != nil {
		_ = v.add("failure", v.explain(err))
	}
	return v.section("versions", "Reading", func() (any, error) { return v.versions(key, at[0], at[1]) })
}

func (v *visit) valueAt(key []byte, at client.Timestamp) (any, error) {
	if err := v.asOf(at); err != nil {
		return nil, err
	}
	versions, readAt, err := v.db.GetMany(v.ctx, [][]byte{key}, at)
	if err != nil {
		return nil, err
	}
	held := versions[0]
	return map[string]any{
		"Key": text.Value(key), "At": v.moment(readAt), "Past": at != 0, "Exists": held.Exists, "Written": v.moment(held.At), "Tag": held.Tag, "User": held.User,
		"Size": uint64(len(held.Value)), "Value": whole(held.Value), "Exact": v.keyLink(key, readAt), "Now": v.keyLink(key, 0).Without("at"),
		"Restore": v.Link("rewind", "key", "at"),
	}, nil
}

// versions lists a page of history from a timestamp down, each version against the one before it.
func (v *visit) versions(key []byte, picked, from client.Timestamp) (any, error) {
	var rows []versionRow
	var newer client.Version
	next := ""
	for older, err := range v.db.History(v.ctx, key, client.HistoryOptions{At: from, Limit: v.rows() + 1}).All() {
		if err != nil {
			return nil, err
		}
		if len(rows) > 0 {
			row := &rows[len(rows)-1]
			row.Kind, row.Difference = client.Change{Before: older, After: newer}.Kind().String(), v.differ(older, newer, v.Here().With("from", newer.At.String()))
		}
		if len(rows) == v.rows() {
			next = older.At.String()
			break
		}
		replaced := newer.At
		if len(rows) == 0 && from != 0 {
			replaced = from + 1
		}
		rows = append(rows, versionRow{
			Written: v.moment(older.At), Tag: older.Tag, User: older.User, Transaction: older.Transaction, Show: v.Here().With("at", older.At.String()),
			InForce: picked >= older.At && (replaced == 0 || picked < replaced),
		})
		if older.Added {
			rows[len(rows)-1].Amount = fmt.Sprintf("%+d", older.Amount)
		}
		if newer = older; older.Exists {
			rows[len(rows)-1].Value = text.Short(older.Value, room(older.Value))
		}
	}
	if next == "" && len(rows) > 0 && newer.Exists {
		// If the moment before the oldest version can be read, that version is where the key began.
		if before, _, err := v.db.GetMany(v.ctx, [][]byte{key}, newer.At-1); err == nil && !before[0].Exists {
			row := &rows[len(rows)-1]
			row.Kind, row.Difference = client.Created.String(), v.differ(before[0], newer, v.Here().With("from", newer.At.String()))
		}
	}
	return map[string]any{"Rows": rows, "Pager": v.pagerOf("from", next)}, nil
}
