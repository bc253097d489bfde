package keys

import (
	"errors"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestWhatARepairLeaves(t *testing.T) {
	counter, outbox := [][]byte{[]byte("counter/")}, [][]byte{[]byte("outbox/")}
	all, both := []*pb.Span{All()}, &pb.Settings{Counters: counter, AlwaysLeave: outbox}
	for name, c := range map[string]struct {
		settings *pb.Settings
		repair   Repair
		left     string
		asks     bool
	}{
		"nothing is declared":             {nil, Repair{Spans: all}, "", true},
		"the caller answers":              {nil, Repair{Spans: all, Leave: AlwaysLeft(counter), NoCounters: true}, "counter/", false},
		"there are none":                  {&pb.Settings{NoCounters: true}, Repair{Spans: all}, "", false},
		"a list to leave is no answer":    {&pb.Settings{AlwaysLeave: outbox}, Repair{Spans: all}, "outbox/", true},
		"release 0.5.0 took it for one":   {&pb.Settings{AlwaysLeave: outbox, CountersNamed: true}, Repair{Spans: all}, "outbox/", false},
		"both are left":                   {both, Repair{Spans: all}, "counter/ outbox/", false},
		"counters cannot be ignored":      {both, Repair{Spans: all, IgnoreAlwaysLeave: true}, "counter/", false},
		"nor denied for the sake of one ": {both, Repair{Spans: all, NoCounters: true}, "counter/ outbox/", false},
	} {
		left, err := c.repair.Left(c.settings)
		var prefixes []string
		for _, s := range left {
			prefixes = append(prefixes, string(s.Start))
		}
		if got := strings.Join(prefixes, " "); got != c.left || errors.Is(err, ErrCountersUndeclared) != c.asks || err != nil && !c.asks {
			t.Errorf("%s: it leaves %q, with the error %v", name, got, err)
		}
	}
	if _, err := (Repair{Spans: AlwaysLeft(counter), IgnoreAlwaysLeave: true}).Left(both); !pb.Is(err, pb.Code_INVALID) {
		t.Errorf("a repair of only counters: %v", err)
	}
}
