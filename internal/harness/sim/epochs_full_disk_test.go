package sim

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Five keepers still answer rounds, so the meta leader names an epoch. If the two could not store it, no write could be made anywhere.
func TestKeepersWithFullDisksAreSealed(t *testing.T) {
	play(t, steady(14), func(c *cluster) {
		keepers := c.keepersOutsideMeta(3)
		full, dead, key := keepers[:2], keepers[2], c.keyWithout(keepers)
		var freed atomic.Bool
		defer freed.Store(true)
		for _, m := range full {
			m.disk.NoRoom = func(name string) bool { return !freed.Load() && !strings.HasPrefix(name, dataDir+"/store") }
		}
		c.powerOff(dead)
		c.driver.Sleep(5 * time.Second)
		c.write(key)
		c.awaitEpoch(full[0], time.Second, func(e *pb.Epoch) bool { return e.Keeper(dead.id) == nil })
	})
}
