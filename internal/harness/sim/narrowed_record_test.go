package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/runrecord"
)

// Voiding the record leaves its list, which is what a kill just before that would have passed on.
func TestCleanStopNarrowsTheRunRecordToItsHolders(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		c.driver.Sleep(3 * time.Second)
		record := c.machines[1].incarnation.record
		c.stopCleanly(c.machines[1])
		var left pb.CleanStop
		wide := func(r *pb.StoppedReplica) bool { return r.Holder == 0 || len(r.Voters) > 0 }
		if err := left.UnmarshalVT(record.Load(runrecord.Replicas)); err != nil || len(left.Replicas) == 0 || slices.ContainsFunc(left.Replicas, wide) {
			c.fail("scenario", "the record lists %v (%v)", left.Replicas, err)
		}
	})
}
