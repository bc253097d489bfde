package keys

import (
	"fmt"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func guardedTransfer() *pb.Txn {
	return &pb.Txn{
		Conditions: []*pb.Condition{{Target: pb.Condition_NUMBER, Comparison: pb.Condition_AT_LEAST, Key: []byte("account/ada"), Number: 2500}},
		Then:       []*pb.Write{{Kind: pb.Write_ADD, Key: []byte("account/bob"), Amount: 2500}, {Kind: pb.Write_ADD, Key: []byte("account/ada"), Amount: -2500}},
	}
}

func TestPremisesAreSmallAndNeverTheSenders(t *testing.T) {
	txn := guardedTransfer()
	txn.Then[0].Premises = []byte("forged")
	if NotePremises(txn, true); txn.Then[0].Premises != nil || len(txn.Then[1].Premises) != 9 {
		t.Errorf("the writes have %q and %q", txn.Then[0].Premises, txn.Then[1].Premises)
	}
	if NotePremises(txn, false); txn.Then[1].Premises != nil {
		t.Errorf("an old cluster would store %q", txn.Then[1].Premises)
	}
	update := &pb.Txn{Conditions: []*pb.Condition{{Key: []byte("a"), At: 7}}, Then: []*pb.Write{{Key: []byte("a")}}}
	if allocations := testing.AllocsPerRun(10, func() { NotePremises(update, true) }); allocations > 0 || update.Then[0].Premises != nil {
		t.Errorf("an update has %q, and allocates %v times", update.Then[0].Premises, allocations)
	}
}

func TestPremisesHoldASpanOfOneKeyAsThatKey(t *testing.T) {
	txn := &pb.Txn{Then: []*pb.Write{{Key: []byte("paid")}}}
	for i := range 85 {
		key := Point(fmt.Appendf(nil, "doubt/tenant-0123/customer-04567/flag/%02d", i))
		txn.Conditions = append(txn.Conditions, &pb.Condition{Target: pb.Condition_UNCHANGED_SINCE, Key: key.Start, End: key.End, At: 7})
	}
	NotePremises(txn, true)
	var kept pb.Premises
	if err := kept.UnmarshalVT(txn.Then[0].Premises); err != nil || kept.Partial || len(kept.Conditions) != len(txn.Conditions) {
		t.Fatalf("%d conditions are kept: %v", len(kept.Conditions), err)
	}
	for i, c := range kept.Conditions {
		if !IsPoint(OfPremise(c)) || string(c.Key) != string(txn.Conditions[i].Key) {
			t.Errorf("condition %d has become %v", i, c)
		}
	}
}

func BenchmarkNotePremises(b *testing.B) {
	txn := guardedTransfer()
	b.ReportAllocs()
	for b.Loop() {
		txn.Then[1].Premises = nil
		NotePremises(txn, true)
	}
}
