package keys

import (
	"fmt"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Receipts store both hashes, so a later build that made others would run a resent write again, or refuse it.
func TestReceiptHashesNeverChange(t *testing.T) {
	txn := &pb.Txn{
		User: "billing", Idempotency: &pb.Idempotency{Key: []byte("7f3a")},
		Conditions: []*pb.Condition{{Target: pb.Condition_NUMBER, Comparison: pb.Condition_AT_LEAST, Key: []byte("a"), Number: 5}},
		Then:       []*pb.Write{{Kind: pb.Write_ADD, Key: []byte("a"), Amount: -5}},
		Otherwise:  []*pb.Write{{Key: []byte("b"), Value: []byte("short")}},
		Reads:      []*pb.Span{Prefix([]byte("c"))},
	}
	if got := fmt.Sprintf("%x %x", ReceiptID(txn), Digest(txn)); got != "9d2331b2ddd9328cacf44f3f5718488a b76a2480a9f7f135cfc51ebc1ae102f3" {
		t.Errorf("got %s", got)
	}
}
