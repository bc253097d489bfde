package epoch

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Among at most three nodes, the quorums of any two ranges share a node. The echo that a leader awaits before it stamps
// a write, and the append that commits it, then do the work of the two rounds, and the packets that carry them stand in for
// a keeper's answers. So a packet says what a keeper would refuse for: a later epoch, or a wall clock that disagrees.

// neighbours is what other nodes' packets have said.
type neighbours struct {
	// highest is the highest epoch among them, and ahead the last node to have shown one above this node's.
	highest atomic.Uint64
	ahead   atomic.Uint32

	mu sync.Mutex
	// astray has the nodes whose last packet said that their wall clock disagrees, and anyAstray says that there are some.
	astray    []uint32
	anyAstray atomic.Bool
}

// Mark completes a packet that is about to leave.
func (h *Tracker) Mark(p *pb.Packet) {
	e := h.Current()
	p.KeepersEpoch, p.WallDisagrees = e.GetNumber(), e.GetSmall() && h.astray()
}

// Hear takes a packet, before the store does.
func (h *Tracker) Hear(p *pb.Packet) {
	n := &h.neighbours
	later := p.KeepersEpoch > h.Current().GetNumber()
	if !later && !p.WallDisagrees && !n.anyAstray.Load() {
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if later {
		n.ahead.Store(p.From)
	}
	if later && p.KeepersEpoch > n.highest.Load() {
		n.highest.Store(p.KeepersEpoch)
		h.wake.Notify()
	}
	if n.astray = slices.DeleteFunc(n.astray, func(id uint32) bool { return id == p.From }); p.WallDisagrees {
		n.astray = append(n.astray, p.From)
	}
	n.anyAstray.Store(len(n.astray) > 0)
}

// EchoSuffices reports whether a write may do without a round. It is asked after the echo, and again after the commit.
func (h *Tracker) EchoSuffices() bool {
	e := h.Current()
	if !e.Open() || !e.Small || h.behind() {
		return false
	}
	return !e.Dated || !h.astray() && !h.neighbours.keeperAstray(e)
}

// behind reports whether a neighbour has a later epoch.
func (h *Tracker) behind() bool { return h.neighbours.highest.Load() > h.Current().GetNumber() }

func (n *neighbours) keeperAstray(e *pb.Epoch) bool {
	if !n.anyAstray.Load() {
		return false
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.ContainsFunc(n.astray, func(id uint32) bool { return e.Keeper(id) != nil })
}

// astray reports whether this node's wall clock disagrees with cluster time.
func (h *Tracker) astray() bool {
	clock, wall := h.cfg.Clock, h.cfg.Runtime.Wall().UnixMicro()
	// The first test takes no lock, but the last tick may be long ago.
	return !within(wall-clock.Physical(), hlc.DateError) && !within(wall-clock.Read(), hlc.DateError)
}

func within(micros int64, limit time.Duration) bool {
	return max(micros, -micros) <= limit.Microseconds()
}
