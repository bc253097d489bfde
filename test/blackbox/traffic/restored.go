package traffic

import (
	"context"
	"fmt"
	"reflect"
	"slices"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/test/blackbox/record"
)

// mostRereads bounds the reads of one round that are put to a restored cluster.
const mostRereads = 1000

// Reread repeats a finished round's scans, each as of its own timestamp, in a cluster that has been restored with
// the history since from. It demands the same rows, which the checker has judged, and returns how many scans it compared.
func (t *Traffic) Reread(ctx context.Context, restored *client.Client, from client.Timestamp, round *record.Round) (int, error) {
	var scans []*record.Op
	for _, op := range round.Ops {
		if op.Kind == record.Scan && op.Outcome == record.OK && !op.Etcd && op.At >= record.Timestamp(from) {
			scans = append(scans, op)
		}
	}
	slices.SortStableFunc(scans, func(a, b *record.Op) int { return len(b.Rows) - len(a.Rows) })
	scans = scans[:min(len(scans), mostRereads)]
	for i, op := range scans {
		again := &record.Op{Kind: record.Scan, Spans: op.Spans, AsOf: op.At, Limit: op.Limit, Reverse: op.Reverse, Replica: 1 + i%3}
		err := insist(ctx, "reading the restored cluster", func(ctx context.Context) error { return native{restored, t.Space}.read(ctx, again) })
		if err != nil {
			return i, err
		}
		if len(op.Rows)+len(again.Rows) > 0 && !reflect.DeepEqual(op.Rows, again.Rows) {
			return i, fmt.Errorf("scan %d as of %d gave %.1000s, but the restored cluster gives %.1000s", op.ID, op.At, fmt.Sprint(op.Rows), fmt.Sprint(again.Rows))
		}
	}
	return len(scans), nil
}
