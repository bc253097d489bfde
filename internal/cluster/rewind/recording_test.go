package rewind

import (
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

func TestPinnedRepairStartsThoughAPinOfLeftKeysHasJustGone(t *testing.T) {
	simulate(t, 1, 3, func(c *cluster) {
		jobs, to := c.nodes[0].jobs, c.epoch-time.Hour.Microseconds()
		damage, released := &pb.Pin{Name: "damage", Spans: span(0, 1), At: to}, &pb.Pin{Name: "other", Spans: span(1, 2), At: to}
		db := c.meta.Seeded(t)
		_, err := db.PutPin(t.Context(), damage, 0, nil)
		c.check(err == nil, "pinning: %v", err)
		err = db.Configure(t.Context(), &pb.Configure{Settings: &pb.Settings{Retention: time.Minute.Microseconds()}})
		c.check(err == nil, "shortening the retention: %v", err)
		jobs.cfg.Policy = func() *pb.Policy { return &pb.Policy{Pins: []*pb.Pin{damage, released}} }
		job, err := c.try(0, &pb.StartRewind{Spans: span(0, 1), Leave: span(1, 3), To: to, OnlyTag: "bad"})
		c.check(err == nil, "starting: %v", err)
		c.wantEnd(job.Id, pb.Job_DONE)
	})
}

func TestAJobTakesOverWhatItsPreviewHolds(t *testing.T) {
	simulate(t, 1, 3, func(c *cluster) {
		jobs, to := c.nodes[0].jobs, c.epoch-time.Hour.Microseconds()
		preview := &pb.Pin{Name: "preview/0000000000000001", Spans: slices.Concat(span(0, 1), span(2, 3)), At: to, KeepsFrom: to - 5}
		db := c.meta.Seeded(t)
		_, err := db.PutPin(t.Context(), preview, 0, nil)
		c.check(err == nil, "pinning: %v", err)
		err = db.Configure(t.Context(), &pb.Configure{Settings: &pb.Settings{Retention: time.Minute.Microseconds()}})
		c.check(err == nil, "shortening the retention: %v", err)
		jobs.cfg.Policy = func() *pb.Policy { return &pb.Policy{Pins: []*pb.Pin{preview}} }
		err = db.Update(t.Context(), func(tx *meta.Tx) error {
			_, err := jobs.record(t.Context(), tx, &pb.Job{Spans: span(0, 1), Leave: span(1, 2), To: to}, func() (uint64, error) { return 1, nil })
			return err
		})
		c.check(err == nil, "recording: %v", err)
		records, err := db.Snapshot(t.Context())
		c.check(err == nil, "reading: %v", err)
		c.check(slices.ContainsFunc(records.Policy.Pins, func(pin *pb.Pin) bool {
			return pin.Name == pinName(1) && pin.KeepsFrom == to-5 && len(keys.Subtract(preview.Spans, pin.Spans)) == 0
		}), "the pins are %v", records.Policy.Pins)
	})
}

// A job's user may see all of its pin.
func TestAJobTakesNoKeysFromAnotherUsersPreview(t *testing.T) {
	pins := []*pb.Pin{{Name: "preview/0000000000000002", Spans: span(0, 3), At: 5, Owner: "root"}}
	for user, takes := range map[string]bool{"root": true, "ann": false} {
		if spans, _ := heldByPreviews(pins, &pb.Job{Undoes: 1, To: 5, User: user}, span(0, 1)); (len(spans) > 0) != takes {
			t.Errorf("a job of %s takes over %v", user, spans)
		}
	}
}
