package report

import (
	"context"
	"slices"
	"time"

	"github.com/ebbkv/ebb/client"
)

// Census follows the cluster's ranges, to show that they really did move and collect their history.
type Census struct{ ranges map[uint64]client.Range }

// Take adds to the totals what has happened to the ranges since it last saw them, if the cluster lists them.
func (c *Census) Take(ctx context.Context, admin *client.Client, totals Totals) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	if c.ranges == nil {
		c.ranges = map[uint64]client.Range{}
	}
	for r, err := range admin.Ranges(ctx, client.All()) {
		if err != nil || r.Leader == 0 {
			continue
		}
		slices.Sort(r.Voters)
		if was, known := c.ranges[r.ID]; known {
			if !slices.Equal(was.Voters, r.Voters) {
				totals["ranges seen to move"]++
			}
			if r.Threshold > was.Threshold {
				totals["ranges seen to collect history"]++
			}
		}
		c.ranges[r.ID] = r
	}
	totals["ranges"] = len(c.ranges)
}
