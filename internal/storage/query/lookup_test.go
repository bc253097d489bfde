package query_test

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
	"github.com/ebbkv/ebb/internal/harness/lookups"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
	"github.com/ebbkv/ebb/internal/storage/query"
)

// onNumbers is a second index, in which a rewind's sums matter.
const onNumbers = "value"

// indexed is a ledger whose nodes build, tidy and drop postings between any two other steps.
type indexed struct {
	*ledger
	builds [2]*mvcc.Build
}

// Whatever has been rewound, undone, fixed, settled, collected, split or sent, and however far the postings are built.
func TestLookupsEqualScans(t *testing.T) {
	seen := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		x := &indexed{ledger: newLedger(t, seed, seen)}
		x.documents, x.meanwhile = seed%4 != 0, x.keepPostings
		if err := x.run(); err != nil {
			t.Fatalf("%v\nrepeat with: go test ./internal/storage/query -run LookupsEqualScans -seed %d -seeds 1", err, seed)
		}
	}
	for _, name := range []string{"rows by postings", "rows by postings under a marker", "rows by postings under a fix", "rows by postings in a preview", "giving up", "unjudged rows"} {
		if seen[name] == 0 && *seeds >= 40 {
			t.Errorf("no seed had %s", name)
		}
	}
}

func (x *indexed) run() error {
	defer x.close()
	for step := range 300 {
		var err error
		switch roll := x.IntN(100); {
		case roll < 6:
			x.fix()
		case roll < 40:
			x.transact()
		case roll < 48:
			err = x.rewind(false)
		default:
			x.idle()
		}
		x.keepPostings()
		if err = cmp.Or(err, x.compare()); err != nil {
			return fmt.Errorf("step %d: %w", step, err)
		}
	}
	return nil
}

func (x *indexed) keepPostings() {
	i := x.IntN(len(x.nodes))
	postings := x.nodes[i].engine.Postings()
	if x.coin() {
		x.must(postings.Tidy(func() {}))
	}
	if x.builds[i] != nil {
		over, err := x.builds[i].Step(pick(x.world, 1, 20, 1000, 1000), func() {})
		if x.must(err); over {
			x.builds[i] = nil
		}
		return
	}
	var spans []*pb.Span
	for _, r := range x.nodes[i].replicas {
		spans = append(spans, r.span)
	}
	wanted := []mvcc.Wanted{{On: lookups.On, Spans: spans}, {On: onNumbers, Spans: spans}}
	if !x.documents || x.IntN(100) == 0 {
		wanted = wanted[1:]
	}
	missing, worn, err := postings.Plan(wanted)
	x.must(err)
	pieces := slices.Concat(missing, worn)
	if x.IntN(10) == 0 {
		pieces = append(pieces, mvcc.Piece{On: wanted[0].On, Span: pick(x.world, spans...)})
	}
	if len(pieces) > 0 {
		x.builds[i], err = postings.Begin(pick(x.world, pieces[0], pick(x.world, pieces...)))
		x.must(err)
	}
}

func (x *indexed) compare() error {
	n := pick(x.world, x.nodes[:]...)
	r := pick(x.world, n.replicas...)
	q := lookups.Draw(x.Rand)
	scan := &pb.RowsQuery{Where: lookups.Filter(q)}
	if !x.documents {
		low := x.IntN(20) - 10
		q.Lookup, q.Where = &pb.IndexLookup{On: onNumbers, Low: fmt.Sprint(low), High: fmt.Sprint(low + 5)}, ""
		scan.Where = fmt.Sprintf("value >= %d && value <= %d", low, low+5)
	}
	spans, at := keys.Clip(pick(x.world, x.spans(), []*pb.Span{keys.All()}), r.span), pick(x.world, x.now, x.time(x.now))
	if len(spans) == 0 {
		return nil
	}
	if x.IntN(5) == 0 {
		q.AfterRewind = &pb.AfterRewind{Spans: x.spans(), To: x.time(at), Rule: &pb.Rule{Filter: pick(x.world, nil, &pb.Filter{TagPrefixes: []string{"bad/"}})}}
		scan.AfterRewind = q.AfterRewind
	}
	var err error
	x.ask(n, r, func(reader *mvcc.Reader) {
		page, failed := query.Run(reader, &pb.Page{Spans: spans, At: at, Query: &pb.Page_Rows{Rows: scan}}, query.NodeLimits)
		x.must(failed)
		want := x.listed(page)
		if x.documents {
			lookups.Sort(want, q.Reverse)
		}
		all := x.lookUp(reader, spans, at, q, pick(x.world, query.NodeLimits, query.Limits{Bytes: pick(x.world, 1, 300), Work: x.budget()}))
		got := all.inOrder(q.Reverse)
		if !x.documents {
			slices.SortFunc(got, func(a, b lookups.Row) int { return cmp.Compare(a.Key, b.Key) })
		}
		if err = all.err; !slices.Equal(got, want) || all.unjudged != page.Unjudged.GetCount() {
			err = fmt.Errorf("%.400v over %v as of %d gives\n%v with %d unjudged, and a scan\n%v with %v", q, spans, at, got, all.unjudged, want, page.Unjudged)
		}
		followed := len(got) > 0 && all.scanned == 0
		for name, happened := range map[string]bool{
			"rows by postings": followed, "rows by postings under a marker": followed && reader.Rewinds(at), "rows by postings under a fix": followed && len(r.fixes) > 0,
			"rows by postings in a preview": followed && q.AfterRewind != nil, "giving up": all.gaveUp, "unjudged rows": all.unjudged > 0,
		} {
			if happened {
				x.seen[name]++
			}
		}
	})
	return err
}

func (x *indexed) listed(page *pb.PageResult) (list []lookups.Row) {
	for row, err := range rows.All(page.Rows) {
		x.must(err)
		list = append(list, lookups.Row{Key: string(row.Key), Value: string(row.Value), Tag: row.Tag, At: row.At})
	}
	return list
}

// lookedUp is all the pages of a lookup.
type lookedUp struct {
	positions         []string
	rows              map[string]lookups.Row
	unjudged, scanned uint64
	gaveUp            bool
	err               error
}

func (l *lookedUp) inOrder(reverse bool) (list []lookups.Row) {
	if slices.Sort(l.positions); reverse {
		slices.Reverse(l.positions)
	}
	for _, position := range l.positions {
		list = append(list, l.rows[position])
	}
	return list
}

func (x *indexed) lookUp(reader *mvcc.Reader, spans []*pb.Span, at int64, q *pb.RowsQuery, limits query.Limits) *lookedUp {
	all, limit := &lookedUp{rows: map[string]lookups.Row{}}, pick[uint64](x.world, 0, 0, 1, 3)
	var read func(spans []*pb.Span, after []byte)
	read = func(spans []*pb.Span, after []byte) {
		q := q.CloneVT()
		q.Lookup.After = after
		page, err := query.Run(reader, &pb.Page{Spans: spans, At: at, Limit: limit, Query: &pb.Page_Rows{Rows: q}}, limits)
		x.must(err)
		all.unjudged, all.scanned, all.gaveUp = all.unjudged+page.Unjudged.GetCount(), all.scanned+page.Lookup.GetScanned(), all.gaveUp || page.Lookup.GetGaveUp()
		tuples, last := rows.Fields{Rest: page.Lookup.GetTuples()}, string(after)
		for _, row := range x.listed(page) {
			position := string(tuples.Bytes()) + row.Key
			if last != "" && position > last == q.Reverse || limit > 0 && page.Count > limit {
				all.err = errors.New("a page is out of order, or over its limit")
			}
			all.positions, all.rows[position], last = append(all.positions, position), row, position
		}
		if page.More {
			if rest := keys.Clip(spans, &pb.Span{Start: page.Resume}); len(rest) > 0 {
				read(rest, after)
			}
			spans = keys.Clip(spans, &pb.Span{End: page.Resume})
		}
		through := page.Lookup.GetThrough()
		if len(through) == 0 {
			return
		}
		if !slices.ContainsFunc(x.keys, func(key []byte) bool { return keys.Has(spans, key) && bytes.HasSuffix(through, key) }) {
			all.err = fmt.Errorf("a page of %v ends at %q, which tells of another key", spans, through)
		}
		read(spans, through)
	}
	read(spans, nil)
	return all
}
