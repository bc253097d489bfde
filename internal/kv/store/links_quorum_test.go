package store

import (
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestWhenAQuorumNeedsASlowNode(t *testing.T) {
	rg := &pb.Range{Members: []*pb.Member{{Node: 1}, {Node: 2}, {Node: 3}}}
	for name, c := range map[string]struct {
		histories []string
		needed    bool
	}{
		"both others answer":   {[]string{"p", "p"}, false},
		"too soon to tell":     {[]string{"p", "pss"}, false},
		"one is dead":          {[]string{"p", "psss"}, true},
		"it has come back":     {[]string{"p", "sssp"}, false},
		"lost with it anyway":  {[]string{"sss", "sss"}, false},
		"a stranger that died": {[]string{"p", "p", "sss"}, false},
	} {
		if got := linksAfter(c.histories...).quorumNeeds(rg, 1); got != c.needed {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
