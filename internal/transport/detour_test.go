package transport

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func appendOf(rangeID, index uint64, size int) *pb.RangeMessage {
	return &pb.RangeMessage{Range: rangeID, Index: index, Entries: []*pb.LogEntry{{Data: make([]byte, size)}}}
}

// follower records what arrives, and takes a large packet only when it is told that its disk has.
type follower struct {
	stored     chan struct{}
	heartbeats atomic.Int64

	mu      sync.Mutex
	indexes map[uint64][]uint64
}

func newFollower(t *testing.T, memory int64) (*follower, *Service, string) {
	f := &follower{stored: make(chan struct{}), indexes: map[uint64][]uint64{}}
	service, address := serve(t, memory, Caller{Deliver: f.deliver, DeliverLarge: func(ctx context.Context, p *pb.Packet) {
		f.deliver(p)
		select {
		case <-f.stored:
		case <-ctx.Done():
		}
	}})
	return f, service, address
}

func (f *follower) deliver(p *pb.Packet) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, m := range p.Messages {
		f.indexes[m.Range] = append(f.indexes[m.Range], m.Index)
	}
	if p.Heartbeat != nil {
		f.heartbeats.Add(1)
	}
}

func (f *follower) has(rangeID uint64, indexes ...uint64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Equal(f.indexes[rangeID], indexes)
}

func TestOnlyItsOwnRangeWaitsBehindALargeMessage(t *testing.T) {
	f, _, address := newFollower(t, plenty)
	pool := newPool(t)
	pool.SendPacket(address, &pb.Packet{Heartbeat: &pb.Heartbeat{}, Messages: []*pb.RangeMessage{
		appendOf(1, 1, largeMessage), appendOf(1, 2, 10), appendOf(2, 1, 10),
	}})
	pool.SendPacket(address, &pb.Packet{Heartbeat: &pb.Heartbeat{}, Messages: []*pb.RangeMessage{
		appendOf(1, 3, largeMessage), appendOf(1, 4, 10), appendOf(2, 2, 10),
	}})
	eventually(t, "all else has passed", func() bool { return f.has(1, 1) && f.has(2, 1, 2) && f.heartbeats.Load() == 2 })
	f.stored <- struct{}{}
	eventually(t, "the second large one arrives", func() bool { return f.has(1, 1, 2, 3) })
	f.stored <- struct{}{}
	pool.SendPacket(address, &pb.Packet{Messages: []*pb.RangeMessage{appendOf(1, 5, 10)}})
	eventually(t, "the rest arrive in order", func() bool { return f.has(1, 1, 2, 3, 4, 5) })
	if n := f.heartbeats.Load(); n != 2 {
		t.Errorf("two heartbeats arrived as %d", n)
	}
}

func TestNeighboursTakeTurnsWithLargeMessages(t *testing.T) {
	const neighbours = 5
	f, service, address := newFollower(t, 4<<20)
	for n := range uint64(neighbours) {
		newPool(t).SendPacket(address, &pb.Packet{Messages: []*pb.RangeMessage{appendOf(1, n, largeMessage)}})
		eventually(t, "one is held and the others wait unsent", func() bool {
			return f.has(1, 0) && service.packetGate.buffered.used.Load() == int64(n)*idleStream
		})
	}
	close(f.stored)
	eventually(t, "all have had their turn", func() bool { return f.has(1, 0, 1, 2, 3, 4) && service.Held() == 0 })
}

func TestSenderThatIsCutOffLeavesTheGate(t *testing.T) {
	t.Parallel()
	f, service, address := newFollower(t, 4<<20)
	close(f.stored)
	// The relay passes on no close, as a network that has failed would not.
	w := newWire(t, address, 1<<19)
	w.keepsFarEnd.Store(true)
	newPool(t).SendPacket(w.address, &pb.Packet{Messages: []*pb.RangeMessage{appendOf(1, 1, 4*largeMessage)}})
	eventually(t, "it is inside the gate", func() bool { return service.Held() > 0 })
	w.cut.Store(true)
	newPool(t).SendPacket(address, &pb.Packet{Messages: []*pb.RangeMessage{appendOf(2, 1, largeMessage)}})
	eventually(t, "the other's message arrives", func() bool { return f.has(2, 1) && f.has(1) })
}

func TestLostSecondConnectionIsReplaced(t *testing.T) {
	t.Parallel()
	f, service, address := newFollower(t, plenty)
	w, pool := newWire(t, address, 0), newPool(t)
	pool.SendPacket(w.address, &pb.Packet{Messages: []*pb.RangeMessage{appendOf(1, 1, largeMessage)}})
	eventually(t, "it arrives", func() bool { return f.has(1, 1) })
	// Only the second connection carries anything during the cut.
	w.cut.Store(true)
	time.Sleep(2 * ackEvery)
	w.cut.Store(false)
	eventually(t, "the sender gives up", func() bool { return service.Held() == 0 })
	eventually(t, "the range is heard from again", func() bool {
		pool.SendPacket(w.address, &pb.Packet{Messages: []*pb.RangeMessage{appendOf(1, 2, 10)}})
		return !f.has(1, 1)
	})
}
