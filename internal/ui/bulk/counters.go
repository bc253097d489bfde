package bulk

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/keys"
)

// A declared counter refuses a put that does not raise it, and so it refuses the second try of an import.
// A counter that has reached its row's number is therefore left as it is, and the other rows are written.

// CountersAhead is the counters that were left with higher numbers than their rows have.
type CountersAhead struct {
	Count int64
	First []byte
	mu    sync.Mutex
}

func (c *CountersAhead) add(counters [][]byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, key := range counters {
		if c.Count++; c.First == nil || bytes.Compare(key, c.First) < 0 {
			c.First = key
		}
	}
}

// withoutReached returns the rows but those of such counters, and the counters that are past their numbers. If it cannot tell, it keeps every row.
func (c cluster) withoutReached(ctx context.Context, rows []Row) (rest []Row, ahead [][]byte) {
	policy, err := c.Policy(ctx)
	if err != nil {
		return rows, nil
	}
	counters := policy.CounterSpans()
	var asked [][]byte
	for _, row := range rows {
		if slices.ContainsFunc(counters, func(s client.Span) bool { return s.Contains(row.Key) }) {
			asked = append(asked, row.Key)
		}
	}
	held := map[string]int64{}
	for some := range slices.Chunk(asked, verifiedKeys) {
		found, _, err := c.GetMany(ctx, some, client.Current)
		if err != nil {
			return rows, nil
		}
		for i, stored := range found {
			if n, isNumber := keys.Number(true, stored.Value); stored.Exists && isNumber {
				held[string(some[i])] = n
			}
		}
	}
	for _, row := range rows {
		n, isNumber := keys.Number(true, row.Value)
		if now, isHeld := held[string(row.Key)]; !isHeld || !isNumber || now < n {
			rest = append(rest, row)
		} else if now > n {
			ahead = append(ahead, row.Key)
		}
	}
	return rest, ahead
}
