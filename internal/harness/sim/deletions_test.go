package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Every replica keeps a lock in memory, and all of a transaction's stand at once. And a node's loop applies an entry whole.
func TestWideDeletionGoesInSmallSteps(t *testing.T) {
	t.Parallel()
	runTimed(t, 3, func(c *timed) {
		const rows = 200
		db := c.client()
		for i := range timedRanges {
			var writes []client.Write
			for row := range rows {
				writes = append(writes, client.Put(inRange(i, fmt.Sprint(row)), nil))
			}
			_, err := db.Batch(c.ctx, writes)
			c.must(err)
		}
		c.driver.Sleep(time.Second)
		locks, largest := 0, 0
		c.onRangeMessage(c.routeOf(string(inRange(7, ""))).Range.Id, func(m *pb.RangeMessage) bool {
			for _, e := range m.Entries {
				var entry pb.Commands
				c.must(entry.UnmarshalVT(e.Data))
				for _, command := range entry.Commands {
					if largest = max(largest, command.SizeVT()); command.Lock != nil {
						locks++
					}
				}
			}
			return false
		})
		_, err := db.Txn(c.ctx, client.Txn{Then: []client.Write{client.DeleteSpan(client.All())}})
		c.must(err)
		left, err := db.Scan(c.ctx, []client.Span{client.All()}, client.ScanOptions{}).Collect()
		if c.must(err); len(left) > 0 || locks == 0 || largest > rows {
			t.Errorf("%d keys are left, after %d locks and commands of up to %d bytes", len(left), locks, largest)
		}
	})
}
