//go:build integration

package upgrade

import (
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/client"
)

func TestAbandonedRangesPassTheCheckAfterAnUpgrade(t *testing.T) {
	s := startRelease(t, release2, 5)
	s.upgradeWithoutTheLastRange()
	s.next.awaitHealth(newest)
}

// upgradeWithoutTheLastRange loses two of that range's three disks in the full stop, and gives their nodes up.
func (s *site) upgradeWithoutTheLastRange() *client.Client {
	var last struct{ Voters []uint32 }
	for line := range strings.Lines(s.old.run("ranges", "--json")) {
		check(s.t, json.Unmarshal([]byte(line), &last))
	}
	gone := last.Voters[:2]
	var dead []int
	for line := range strings.Lines(s.old.run("nodes", "--json")) {
		var node struct {
			ID      uint32
			Address string
		}
		if check(s.t, json.Unmarshal([]byte(line), &node)); slices.Contains(gone, node.ID) {
			dead = append(dead, slices.Index(s.Endpoints(), node.Address))
			s.Kill(dead[len(dead)-1])
		}
	}
	s.upgrade(dead...)

	c, ctx := s.client(), s.t.Context()
	s.trustUntil(func() error { return errors.Join(c.AbandonNode(ctx, gone[0]), c.AbandonNode(ctx, gone[1])) })
	return c
}
