package query_test

import (
	"fmt"
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
	"github.com/ebbkv/ebb/internal/storage/query"
)

func (b *bench) writeInvoices(count int, index func(n int) int) {
	for n := range count {
		b.now++
		i := index(n)
		value := fmt.Appendf(b.value[:0], `{"tenant":"t%02d","number":%d,"customer":%d,"status":"open","due":"2027-02-%02d","reference":"%016x",`+
			`"lines":[{"item":"pro","quantity":1,"price":%d},{"item":"seats","quantity":3,"price":500}],"total":%d}`,
			i%50, i, i*7919%(*benchKeys/20), 1+b.IntN(28), b.Uint64(), i%9000, i%9000+1500)
		if b.batch.Write(mvcc.User, b.key(i), b.now, mvcc.Stored{Exists: true, Value: value, Client: 1, Sequence: uint64(n)}); n%64 == 0 {
			b.commit()
		}
	}
	b.commit()
	b.rest()
}

func (b *bench) buildPostings(on string) {
	build, err := b.engine.Postings().Begin(mvcc.Piece{On: on, Span: keys.All()})
	for over := false; !over && err == nil; {
		over, err = build.Step(mvcc.StepVersions, func() {})
	}
	b.must(err)
	b.rest()
}

// BenchmarkPostings measures the engine alone: writes without and with an index, building one, and finding 20 rows by it.
func BenchmarkPostings(tb *testing.B) {
	b, rows := newBench(tb), *benchKeys
	b.view.Span = keys.All()
	b.writeInvoices(rows, inOrder)
	b.report("write", rows, func() { b.writeInvoices(rows, b.uniform) })
	b.report("build", 2*rows, func() { b.buildPostings("[value.status, value.due]") })
	b.report("indexed-write", rows, func() { b.writeInvoices(rows, b.uniform) })
	b.buildPostings("value.customer")
	const lookups = 20_000
	b.report("get", 20*lookups, func() { b.gets(20*lookups, b.uniform) })
	b.report("lookup", lookups, func() {
		for range lookups {
			q := &pb.RowsQuery{Lookup: &pb.IndexLookup{On: "value.customer", Equal: []string{fmt.Sprint(b.IntN(rows / 20))}}}
			b.read(func(r *mvcc.Reader) {
				page, err := query.Run(r, &pb.Page{Spans: []*pb.Span{keys.All()}, At: b.now, Query: &pb.Page_Rows{Rows: q}}, query.NodeLimits)
				if b.must(err); page.Count != 20 {
					b.Fatalf("a lookup has %d rows", page.Count)
				}
			})
		}
	})
}
