package meta_test

import (
	"fmt"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/meta/metatest"
)

func TestEachEpochIsNamedOnce(t *testing.T) {
	db, two := metatest.New(t), []*pb.Epoch_Keeper{{Node: 1}, {Node: 2}}
	if _, err := db.NameEpoch(t.Context(), &pb.Epoch{Number: 1, Keepers: two, Small: true}); !pb.Is(err, pb.Code_CONFLICT) {
		t.Errorf("a small epoch without the third node gives %v", err)
	}
	for _, keepers := range [][]*pb.Epoch_Keeper{two, two[:1]} {
		if latest, err := db.NameEpoch(t.Context(), &pb.Epoch{Number: 1, Keepers: keepers}); err != nil || len(latest.Keepers) != 2 {
			t.Errorf("the latest epoch is %v (%v)", latest, err)
		}
	}
}

func TestDoubtSpansAnUndatedEpoch(t *testing.T) {
	db, ctx := metatest.New(t), t.Context()
	name := func(number uint64, dated bool) error {
		_, err := db.NameEpoch(ctx, &pb.Epoch{Number: number, Dated: dated})
		return err
	}
	leaves := func(err error, want string) {
		t.Helper()
		records, readErr := db.Snapshot(ctx)
		if err != nil || readErr != nil {
			t.Fatal(err, readErr)
		}
		var got string
		for _, d := range records.Policy.Doubts {
			got += fmt.Sprintf("(%d %d)", d.From, d.To)
		}
		if got != want {
			t.Fatalf("the doubts are %s, want %s", got, want)
		}
	}
	leaves(name(1, true), "")
	leaves(db.ConfirmTime(ctx, 1, 10), "")
	leaves(name(2, false), "(10 0)")
	leaves(db.ConfirmTime(ctx, 1, 20), "(10 0)")
	leaves(name(3, true), "(10 0)")
	leaves(db.ConfirmTime(ctx, 3, 50), "(10 50)")
	leaves(db.AttestTime(ctx, &pb.Doubt{From: 20, To: 30}), "(10 20)(30 50)")
	leaves(db.AttestTime(ctx, &pb.Doubt{From: 5, To: 40}), "(40 50)")
	if err := db.AttestTime(ctx, &pb.Doubt{From: 5, To: 40}); !pb.Is(err, pb.Code_NOT_FOUND) {
		t.Errorf("attesting a span with no doubt gives %v", err)
	}
}
