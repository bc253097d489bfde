package query_test

import (
	"errors"
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
	"github.com/ebbkv/ebb/internal/storage/query"
)

// A node of release 0.6.0 cannot read a date, and leaves the row unjudged.
func TestCheckReadsDatesBesideNodesThatCannot(t *testing.T) {
	w := newWorld(t, 1, noFault)
	defer w.close()
	w.model.threshold = 1
	n := w.nodes[0]
	w.commit(n, func(b *mvcc.Batch) {
		b.Write(mvcc.User, []byte("k"), 1, mvcc.Stored{Exists: true, Value: []byte(`{"due":"2027-03-31"}`)})
	})
	limits := query.NodeLimits
	limits.BesideOlderNodes = true
	scan := &pb.RowsQuery{Check: &pb.CheckQuery{Rule: &pb.CheckRule{Require: `int(timestamp(value.due)) > 0`}}}
	var verdict error
	w.read(n, n.replicas[0], nil, func(r *mvcc.Reader) {
		page, err := query.Run(r, &pb.Page{Spans: []*pb.Span{keys.All()}, At: 1, Query: &pb.Page_Rows{Rows: scan}}, limits)
		if w.must(err); page.Findings == nil {
			verdict = errors.New("the row passes here, and not on an older node")
		}
	})
	knownbug.Shows(t, "passes here", verdict)
}
