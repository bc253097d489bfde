package placement

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// hostsIdle returns nodes from 1 on, with so many thousandths of their four cores idle.
func hostsIdle(idle ...uint32) (hosts []Host) {
	for i, n := range idle {
		hosts = append(hosts, Host{Node: uint32(i + 1), Fit: true, Capacity: &pb.Capacity{Idle: n, Usable: 4000, RoundTrip: 1000, Memory: 1 << 30}})
	}
	return hosts
}

func starve(h *Host, spell time.Duration) {
	h.Capacity.Idle, h.Capacity.Usable, h.Capacity.Starved = 0, 1000, spell.Microseconds()
}

func TestRepairGoesToTheIdlestHostThatSuits(t *testing.T) {
	for name, c := range map[string]struct {
		change func(hosts []Host)
		want   uint32
	}{
		"all suit":             {func([]Host) {}, 3},
		"it is not fit":        {func(h []Host) { h[2].Fit, h[2].Capacity = false, nil }, 2},
		"it leads the meta":    {func(h []Host) { h[2].LeadsMeta = true }, 2},
		"it is far away":       {func(h []Host) { h[2].Capacity.RoundTrip = 60_000 }, 2},
		"it is starved":        {func(h []Host) { h[2].Capacity.Starved = 1 }, 2},
		"it has little memory": {func(h []Host) { h[2].Capacity.Memory /= 2 }, 2},
		"only one has much":    {func(h []Host) { h[0].Capacity.Memory, h[0].LeadsMeta = 4<<30, true }, 1},
		"none is fit":          {func(h []Host) { h[0].Fit, h[1].Fit, h[2].Fit = false, false, false }, 0},
	} {
		hosts := hostsIdle(500, 1000, 3000)
		c.change(hosts)
		if got := new(Jobs).Place(0, hosts, &pb.JobPlace{Key: 1}); got != c.want {
			t.Errorf("%s: node %d was chosen, not %d", name, got, c.want)
		}
	}
}

func TestManyRepairsAtOnceAreSpread(t *testing.T) {
	var jobs Jobs
	hosts, given := hostsIdle(2000, 2100, 2200), map[uint32]int{}
	for key := range int64(90) {
		given[jobs.Place(0, hosts, &pb.JobPlace{Key: key + 1})]++
	}
	if min(given[1], given[2], given[3]) < 15 {
		t.Errorf("the nodes were given %v", given)
	}
}

// Whichever node has the repair starves at once.
func TestEachMoveNeedsALongerSpell(t *testing.T) {
	var jobs Jobs
	var arrived time.Duration
	node, moves := uint32(1), 0
	for now := time.Second; now < time.Hour; now += time.Second {
		hosts := hostsIdle(2000, 2000, 2000)
		starve(&hosts[node-1], now-arrived)
		if next := jobs.Place(now, hosts, &pb.JobPlace{Key: 1, Node: node, Worked: now.Microseconds()}); next != node {
			node, arrived, moves = next, now, moves+1
		}
	}
	if moves != 11 {
		t.Errorf("it moved %d times in an hour, where spells that double from 3 s make 11", moves)
	}
}

func TestRepairStaysIfNoHostHasMoreToOffer(t *testing.T) {
	hosts := hostsIdle(0, 900, 3000)
	starve(&hosts[0], time.Hour)
	hosts[2].Capacity.Memory /= 2
	if got := new(Jobs).Place(0, hosts, &pb.JobPlace{Key: 1, Node: 1}); got != 1 {
		t.Errorf("it moved to node %d", got)
	}
}
