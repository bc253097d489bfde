package meta_test

import (
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/meta/metatest"
)

func TestTheHorizonAtTheMendingIsKept(t *testing.T) {
	db, ctx := metatest.New(t), t.Context()
	_, err := db.ReserveRanges(ctx, 1)
	must(t, err)
	var ids []uint32
	for _, n := range snapshot(t, db).Nodes {
		ids = append(ids, n.Id)
	}
	_, err = db.RaiseVersion(ctx, pb.SpanDeletesRecorded, ids)
	must(t, err)
	must(t, db.Configure(ctx, &pb.Configure{Settings: &pb.Settings{Retention: 30e6}}))
	then := snapshot(t, db)
	must(t, db.NoteMended(ctx, then.Edition.At))
	must(t, db.Configure(ctx, &pb.Configure{Settings: &pb.Settings{Retention: 1e6}}))
	if got := snapshot(t, db).Policy.Settings.MendedHorizon; got != then.Policy.Horizon || got == 0 {
		t.Errorf("it is %d, and the horizon was %d", got, then.Policy.Horizon)
	}
}
