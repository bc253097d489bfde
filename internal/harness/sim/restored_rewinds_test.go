package sim

import (
	"context"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

func TestRestoreToAnEarlierBackupGivesNoRewindsIDAgain(t *testing.T) {
	playDisaster(t, 10*time.Second, func(c *cluster) {
		good := c.admin.put("", "a").At
		c.mustRewind(rewindOf(everything, good, ""))
		at := int64(c.backUp().Chain.To)
		c.admin.put("", "a")
		later := c.mustRewind(rewindOf(everything, good, ""))
		c.backUp()
		c.inRestored(at, func(heir *cluster) {
			if r, err := heir.admin.client.GetRewind(context.Background(), later.id); err != nil || r.Phase != client.Cancelled {
				c.fail("scenario", "the later rewind is %+v, %v", r, err)
			}
			if next := heir.mustRewind(rewindOf(everything, good, "")); next.id <= later.id {
				c.fail("scenario", "a new rewind has the id %d, and the old cluster had reached %d", next.id, later.id)
			}
		})
	})
}
