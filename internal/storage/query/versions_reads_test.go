package query_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
	"github.com/ebbkv/ebb/internal/storage/query"
)

// A few recent writes lie above a large old table, and the cache is cold.
func TestIncrementsAndFeedsReadOnlyWhatTheyList(t *testing.T) {
	const stored, written, loaded = 100_000, 1000, 10
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	options, random := mvcc.Options{FS: vfs.NewMem(), Dir: "data", ManualFlush: true}, rand.NewChaCha8([32]byte{})
	engine, err := mvcc.Open(options)
	must(err)
	index, err := mvcc.OpenChangeIndex(2, nil, loaded, loaded)
	must(err)
	b, v := engine.NewBatch(), mvcc.Stored{Exists: true, Value: make([]byte, 200)}
	for i := range stored {
		_, _ = random.Read(v.Value)
		b.Write(mvcc.User, fmt.Appendf(nil, "k%06d", i), loaded, v)
	}
	must(b.Commit())
	must(engine.Flush())
	v.Value = v.Value[:50]
	for i := range written {
		key, at := fmt.Appendf(nil, "k%06d", i*stored/written), int64(loaded+1+i)
		b.Write(mvcc.User, key, at, v)
		index.Add(key, at, &v)
	}
	index.Seal(b, loaded+written, 1<<20)
	must(b.Commit())
	must(engine.Close())

	var reads int
	options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt {
			reads++
		}
		return nil
	}))
	for name, c := range map[string]struct {
		query *pb.VersionsQuery
		most  float64
	}{
		"an increment":               {&pb.VersionsQuery{From: loaded, Copy: true}, 0.05},
		"a feed":                     {&pb.VersionsQuery{From: loaded}, 0.05},
		"a feed with earlier values": {&pb.VersionsQuery{From: loaded, Previous: true}, 1.2},
	} {
		engine, err = mvcc.Open(options)
		must(err)
		reader, err := engine.NewReader(mvcc.View{Range: 2, Span: keys.All(), ChangeIndex: *index, Threshold: loaded})
		must(err)
		reads = 0
		request := &pb.Page{Spans: []*pb.Span{keys.All()}, At: loaded + written, Query: &pb.Page_Versions{Versions: c.query}}
		page, err := query.Run(reader, request, query.Limits{Bytes: 1 << 20, Work: 1 << 20})
		must(err)
		if page.Count != written || float64(reads) > c.most*written {
			t.Errorf("%s lists %d writes with %d reads", name, page.Count, reads)
		}
		must(reader.Close())
		must(engine.Close())
	}
}
