package query_test

import (
	"fmt"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
	"github.com/ebbkv/ebb/internal/storage/query"
)

func TestAnEstimateComparesFewKeysAndCountsEveryWrite(t *testing.T) {
	const old, steps = 20_000, 5000
	w := &world{t: t}
	engine, err := mvcc.Open(mvcc.Options{FS: vfs.NewMem(), Dir: "data", ManualFlush: true})
	w.must(err)
	defer func() { w.must(engine.Close()) }()
	index, err := mvcc.OpenChangeIndex(2, nil, 1, 1)
	w.must(err)
	batch, now := engine.NewBatch(), int64(1)
	write := func(tag string, first, end int, exists bool) {
		for i := first; i < end; i++ {
			key, v := fmt.Appendf(nil, "k%06d", i), mvcc.Stored{Tag: tag, Exists: exists, Value: []byte(tag), Count: 1}
			if batch.Write(mvcc.User, key, now, v); now > 1 {
				index.Add(key, now, &v)
			}
		}
		now++
	}
	write("import", 0, old, true)
	write("billing", 0, old, true)
	write("billing", 0, old/2, true)
	write("signup", old, 2*old, true)
	index.Seal(batch, now-1, 8<<10)
	write("bad", 100, 103, false) // these stay in the tail
	w.must(batch.Commit())

	for name, page := range map[string]func(estimate bool) *pb.Page{
		"a preview": func(estimate bool) *pb.Page {
			return &pb.Page{Query: &pb.Page_Plan{Plan: &pb.PlanQuery{To: 1, Rule: &pb.Rule{}, Summary: true, Estimate: estimate}}}
		},
		"a diff": func(estimate bool) *pb.Page {
			return &pb.Page{Query: &pb.Page_Diff{Diff: &pb.DiffQuery{From: 1, Summary: true, Estimate: estimate}}}
		},
	} {
		run := func(estimate bool, work int) *pb.PageResult {
			reader, err := engine.NewReader(mvcc.View{Range: 2, Span: keys.All(), Threshold: 1, ChangeIndex: *index})
			w.must(err)
			defer func() { w.must(reader.Close()) }()
			request := page(estimate)
			request.Spans, request.At = []*pb.Span{{Start: []byte("k000050")}}, now
			result, err := query.Run(reader, request, query.Limits{Bytes: 1 << 20, Work: work})
			w.must(err)
			return result
		}
		// Each tag's keys are all of one kind, so the estimate has no error.
		exact, estimated := run(false, math.MaxInt/64), run(true, steps)
		if estimated.More || !estimated.Summary.Estimated || exact.Summary.Estimated || len(estimated.Summary.Samples) == 0 || len(exact.Summary.Tags) != len(estimated.Summary.Tags) {
			t.Fatalf("%s is estimated as %v, and is %v", name, estimated, exact.Summary.Tags)
		}
		for i, want := range exact.Summary.Tags {
			if got := estimated.Summary.Tags[i]; got.String() != want.String() {
				t.Errorf("%s is estimated as %v, and is %v", name, got, want)
			}
		}
	}
}
