package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/eager"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

// A rewind tells the ranges its preview's exceptions before it has read what happened since.

const previewedBad, previewedPaid = 8, 6

// previewedDamage makes more exceptions than can go with a commit, and previews their repair.
func (c *cluster) previewedDamage(dependents eager.Dependents) *rewind {
	r := rewindOf(everything, c.write(keySpace...), "bad")
	for i := range previewedBad {
		written := []string{fmt.Sprint("b", i), fmt.Sprint("g", i), fmt.Sprint("l", i)}
		c.record.Keys = slices.Sorted(slices.Values(slices.Concat(c.record.Keys, written)))
		if c.require("a bad write", &c.admin.put("bad", written...).Call, check.OK); i < previewedPaid {
			c.require("a good write", &c.admin.put("good", written[:2]...).Call, check.OK)
		}
	}
	r.Dependents = dependents
	c.admin.preview(r)
	return r
}

// delayChains holds up the plans' readings, and returns whether a piece has been sent before the first could arrive.
func (c *cluster) delayChains() (stagedEarly *bool) {
	const lag = 300 * time.Millisecond
	stagedEarly, began := new(bool), c.world.Now()
	c.network.Lag = func(req *pb.Request) time.Duration {
		if *stagedEarly = *stagedEarly || isStage(req) && c.world.Now() < began+lag; isChains(req) {
			return lag
		}
		return 0
	}
	return stagedEarly
}

func TestExceptionsSinceThePreviewJoinThoseStagedEarly(t *testing.T) {
	play(t, longMemory(5), func(c *cluster) {
		r := c.previewedDamage(eager.Keep)
		c.require("a late write", &c.admin.put("good", fmt.Sprint("b", previewedPaid)).Call, check.OK)
		early := c.delayChains()
		c.admin.startRewind(r)
		if job := c.finishRepair(r); !*early || job.Account.Kept != previewedPaid+1 {
			c.fail("scenario", "staged early: %t; the rewind is %+v", *early, job)
		}
	})
}

// Another rewind takes the good writes back, so the pieces of the preview would keep transactions that nothing holds.
func TestPiecesOfAStalePreviewAreDropped(t *testing.T) {
	play(t, longMemory(5), func(c *cluster) {
		r := c.previewedDamage(eager.Keep)
		other := rewindOf(everything, r.To, "good")
		c.admin.startRewind(other)
		c.finishRepair(other)
		early := c.delayChains()
		c.admin.startRewind(r)
		if job := c.finishRepair(r); !*early || job.Account.Undone != previewedBad {
			c.fail("scenario", "staged early: %t; the rewind is %+v", *early, job)
		}
	})
}

func TestARewindThatHasStagedEarlyCanBeRefused(t *testing.T) {
	play(t, longMemory(5), func(c *cluster) {
		r := c.previewedDamage(eager.Undo)
		r.MaxDiscards = new(previewedPaid)
		c.require("a late write", &c.admin.put("good", fmt.Sprint("b", previewedPaid)).Call, check.OK)
		early := c.delayChains()
		if c.admin.rewind(r); !*early || !errors.Is(r.Err, client.ErrRefused) {
			c.fail("scenario", "staged early: %t; the rewind ended in %v", *early, r.Err)
		}
	})
}
