package replica

import (
	"math"
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// The cluster version may not have risen yet, but no node of an earlier release can read the record.
func TestASpanSumIsStoredAtEveryVersion(t *testing.T) {
	span := []*pb.Span{keys.Prefix([]byte("a00"))}
	for version, want := range map[uint32]uint32{2: keys.Sum(span), 4: keys.Sum(span)} {
		h := newDeletions(t)
		h.env.Window.Policy.Settings.Version = version
		r, now := h.replicas[0], h.env.Clock.Stamp()
		answer := h.submit(r, &pb.Request{Op: &pb.Request_Txn{Txn: &pb.Txn{
			Client: 1, Sequence: 1, Start: now, Sent: now, Then: []*pb.Write{{Kind: pb.Write_DELETE_SPAN, Key: span[0].Start, End: span[0].End}},
		}}})
		if h.run(5); (*answer).GetTxn() == nil {
			t.Fatalf("the answer is %v", *answer)
		}
		h.Fatal(h.env.Batch.Commit())
		reader, err := r.Reader()
		h.Fatal(err)
		found, err := reader.SpanDeletes(span, 0, math.MaxInt64-1)
		if reader.Close(); err != nil || len(found) != 1 || found[0].Writes[0].SpanSum != want {
			t.Errorf("at version %d, the records are %+v: %v", version, found, err)
		}
	}
}
