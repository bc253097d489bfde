package query_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
	"github.com/ebbkv/ebb/internal/storage/query"
)

// Each stored key has been damaged, and is followed by a key that a draft creates and by a span that was deleted.
func TestScanAfterAFixGivesEachRowOnce(t *testing.T) {
	const count, at = 40, 100
	w := newWorld(t, 1, noFault)
	defer w.close()
	w.model.threshold = 1
	n := w.nodes[0]
	var reverted, drafted []string
	var creates []*pb.Write
	w.commit(n, func(b *mvcc.Batch) {
		for i := range count {
			key := fmt.Sprintf("k%02d", i)
			b.Write(mvcc.User, []byte(key), 1, mvcc.Stored{Exists: true, Value: []byte("good")})
			b.Write(mvcc.User, []byte(key), 2, mvcc.Stored{Exists: true, Value: []byte("bad"), Tag: "bad", Client: 1, Sequence: uint64(i), Count: 1})
			tmp := keys.Prefix([]byte(key + "/tmp"))
			b.CopySpanDelete(n.replicas[0].id, &pb.DeletedSpan{Start: tmp.Start, End: tmp.End, By: &pb.KeyVersion{At: int64(3 + i), Client: 2, Sequence: uint64(i), Count: 1}})
			creates = append(creates, &pb.Write{Key: []byte(key + "/note"), Value: []byte("new")})
			reverted, drafted = append(reverted, key+"=good"), append(drafted, key+"=bad", key+"/note=new")
		}
	})
	all := []*pb.Span{keys.All()}
	for name, test := range map[string]struct {
		after *pb.AfterRewind
		want  []string
	}{
		"a revert": {&pb.AfterRewind{
			Spans: all, To: 1, Rule: &pb.Rule{Filter: &pb.Filter{Tags: []string{"bad"}}}, Fix: &pb.Fix{At: at, Source: &pb.Fix_Revert{Revert: new(pb.FixRevert)}},
		}, reverted},
		"a draft": {&pb.AfterRewind{Spans: all, To: 1, Rule: new(pb.Rule), Drafted: creates, Fix: &pb.Fix{At: at, Source: &pb.Fix_Draft{Draft: new(pb.Draft)}}}, drafted},
	} {
		for _, limits := range []query.Limits{{Bytes: 1, Work: 1000}, {Bytes: 50, Work: 1000}, {Bytes: 2000, Work: 3}, {Bytes: 2000, Work: 1000}} {
			for _, reverse := range []bool{false, true} {
				var got []string
				for rest := all; len(rest) > 0 && len(got) < 4*count; {
					w.read(n, n.replicas[0], nil, func(r *mvcc.Reader) {
						page, err := query.Run(r, &pb.Page{Spans: rest, At: at, Query: &pb.Page_Rows{Rows: &pb.RowsQuery{Reverse: reverse, AfterRewind: test.after}}}, limits)
						w.must(err)
						for row, err := range rows.All(page.Rows) {
							w.must(err)
							got = append(got, fmt.Sprintf("%s=%s", row.Key, row.Value))
						}
						switch resume := bytes.Clone(page.Resume); {
						case !page.More:
							rest = nil
						case reverse:
							rest = keys.Clip(rest, &pb.Span{End: resume})
						default:
							rest = keys.Clip(rest, &pb.Span{Start: resume})
						}
					})
				}
				if reverse {
					slices.Reverse(got)
				}
				if !slices.Equal(got, test.want) {
					t.Errorf("%s, with %+v and reverse=%t: got %v", name, limits, reverse, got)
				}
			}
		}
	}
}
