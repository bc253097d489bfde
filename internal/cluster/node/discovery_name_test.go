package node

import (
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestOnlyANameOfOtherHostsIsTakenForDiscovery(t *testing.T) {
	for seed, want := range map[string]bool{"ebb:7100": true, "own:7100": false, "localhost:7100": false, ":7100": false, "[::1]:7100": false} {
		if got := discoveryName([]string{seed}, []*pb.Node{{Address: "own:7100"}}); (got == seed) != want {
			t.Errorf("for %s it is %q", seed, got)
		}
	}
}
