package meta_test

import (
	"errors"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/meta"
	"github.com/ebbkv/ebb/internal/cluster/meta/metatest"
)

func TestRestoredClusterKnowsWhatIsWrongWithItsHistory(t *testing.T) {
	ctx, db := t.Context(), meta.New(sched.Real, new(metatest.Range))
	old := meta.WithDefaults(&pb.Settings{Version: 4, SingleNode: true, MendedAt: 30, AlwaysLeave: [][]byte{[]byte("counter/")}})
	old.OldHistoryUntil = new(int64(20))
	err := errors.Join(
		db.Inherit(ctx, meta.Inheritance{From: 10, Began: 5, Doubts: []*pb.Doubt{{From: 11, To: 12}}}),
		db.Seed(ctx, 1, []*pb.Node{{Id: 1}}, meta.InheritSettings(&pb.Settings{RangeBytes: 1 << 20}, old), 3),
		db.NoteNoOldHistory(ctx),                              // as each founder does when it restarts
		db.Inherit(ctx, meta.Inheritance{From: 1, Began: 99}), // a late try
	)
	records, readErr := db.Snapshot(ctx)
	split, splitErr := db.HasSplit(ctx)
	if err = errors.Join(err, readErr, splitErr); err != nil {
		t.Fatal(err)
	}
	p, s := records.Policy, records.Policy.Settings
	if p.Began != 5 || len(p.Doubts) != 1 || len(p.Pins) != 1 || p.Pins[0].At != 10 || !split ||
		p.OldHistoryUntil() != 20 || s.MendedAt != 30 || s.SingleNode || s.RangeBytes != 1<<20 || len(s.AlwaysLeave) != 1 {
		t.Errorf("it has split: %t, and the policy is %v", split, p)
	}
}
