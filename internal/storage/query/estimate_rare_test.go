package query_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
	"github.com/ebbkv/ebb/internal/storage/query"
)

// The range has so many changed keys that only some of their hashes are counted.
func TestAnEstimateOfALargeRangeLeavesOutNoTag(t *testing.T) {
	const rows, deploys = 300_000, 20
	w := &world{t: t}
	engine, err := mvcc.Open(mvcc.Options{FS: vfs.NewMem(), Dir: "data", ManualFlush: true})
	w.must(err)
	defer func() { w.must(engine.Close()) }()
	index, err := mvcc.OpenChangeIndex(2, nil, 1, 1)
	w.must(err)
	batch, now := engine.NewBatch(), int64(1)
	write := func(tag string, first, end int) {
		now++
		for i := first; i < end; i++ {
			key, v := fmt.Appendf(nil, "k%06d", i), mvcc.Stored{Tag: tag, Exists: true, Value: []byte(tag), Count: 1}
			batch.Write(mvcc.User, key, now, v)
			index.Add(key, now, &v)
		}
	}
	for i := range deploys { // each keeps one key of many
		write(fmt.Sprint("early", i), rows-1000, rows)
		write(fmt.Sprint("early", i), rows+i, rows+i+1)
	}
	write("import", 0, rows)
	for i := range deploys {
		write(fmt.Sprint("deploy", i), 1000*i, 1000*i+3)
	}
	index.Seal(batch, now, 8<<10)
	w.must(batch.Commit())

	for _, page := range []*pb.Page{
		{Query: &pb.Page_Plan{Plan: &pb.PlanQuery{To: 1, Rule: &pb.Rule{}, Summary: true, Estimate: true}}},
		{Query: &pb.Page_Diff{Diff: &pb.DiffQuery{From: 1, Summary: true, Estimate: true}}},
	} {
		reader, err := engine.NewReader(mvcc.View{Range: 2, Span: keys.All(), Threshold: 1, ChangeIndex: *index})
		w.must(err)
		page.Spans, page.At = []*pb.Span{keys.All()}, now
		result, err := query.Run(reader, page, query.Limits{Bytes: 1 << 20, Work: 5000})
		w.must(err)
		w.must(reader.Close())
		if tags := result.Summary.Tags; result.More || !result.Summary.Estimated || len(tags) != 2*deploys+1 {
			t.Fatalf("%v has %d tags: %v", page.Query, len(tags), tags)
		}
		for i := range deploys {
			if !slices.ContainsFunc(result.Summary.Tags, func(s *pb.TagSummary) bool {
				return s.Tag == fmt.Sprint("deploy", i) && s.Changed+s.Created+s.Deleted == 3
			}) {
				t.Fatalf("%v miscounts deploy %d: %v", page.Query, i, result.Summary.Tags)
			}
		}
	}
}
