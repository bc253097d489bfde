package node

import (
	"cmp"
	"context"
	"math"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Cores is a second of the CPU. Of All that the process may use, it has Used some and left some Idle. Others have had the rest.
type Cores struct{ All, Used, Idle float64 }

// capacitySmoothing is about how far back the figures of a pb.Capacity reach.
const capacitySmoothing = 3 * time.Second

// capacity follows a node's Cores.
type capacity struct {
	idle, usable float64
	// measured and starvedSince are monotonic times, or 0.
	measured, starvedSince time.Duration
}

func (c *capacity) take(now time.Duration, cores Cores) {
	weight := 1.0
	if c.measured != 0 {
		weight -= math.Exp(-float64(now-c.measured) / float64(capacitySmoothing))
	}
	c.measured = now
	c.idle += weight * (cores.Idle - c.idle)
	c.usable += weight * (cores.Idle + cores.Used - c.usable)
	if c.starvedSince = cmp.Or(c.starvedSince, now); c.usable >= cores.All/2 {
		c.starvedSince = 0
	}
}

// measureCapacity returns what a report is to say of it, or nil.
func (r *reporter) measureCapacity() *pb.Capacity {
	if r.node.cfg.Cores == nil || !r.policy().Allows(pb.GateJobPlaces) {
		return nil
	}
	c, now, cores := &r.capacity, r.rt.Mono(), r.node.cfg.Cores()
	if cores.All == 0 {
		return nil
	}
	c.take(now, cores)
	told := &pb.Capacity{Idle: uint32(1000 * c.idle), Usable: uint32(1000 * c.usable), RoundTrip: r.store.RoundTrip().Microseconds(), Memory: r.node.cfg.planMemory()}
	if c.starvedSince != 0 {
		told.Starved = max((now - c.starvedSince).Microseconds(), 1)
	}
	return told
}

// planMemory returns the part of the memory that plans may take.
func (c *Config) planMemory() int64 { return c.Memory / 3 }

// jobPlaces implements rewind.Places.
type jobPlaces struct{ m *member }

func (p jobPlaces) Place(job *pb.JobPlace) uint32 { return p.m.control.Place(job) }

func (p jobPlaces) Replace(job *pb.JobPlace) uint32 { return p.m.control.Replace(job) }

func (p jobPlaces) Ask(ctx context.Context, node uint32, req *pb.Control_TakeOver) error {
	_, err := p.m.router.Node(ctx, node, controlRequest(&pb.Control{Op: &pb.Control_TakeOver_{TakeOver: req}}))
	return err
}
