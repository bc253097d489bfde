package transport

import (
	"context"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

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

func newFollower(t *testing.T, memory int64) (*follower, *Memory, string) {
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
		appendOf(1, 1, maxUnasked), appendOf(1, 2, 10), appendOf(2, 1, 10),
	}})
	pool.SendPacket(address, &pb.Packet{Heartbeat: &pb.Heartbeat{}, Messages: []*pb.RangeMessage{
		appendOf(1, 3, maxUnasked), appendOf(1, 4, 10), appendOf(2, 2, 10),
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
		newPool(t).SendPacket(address, &pb.Packet{Messages: []*pb.RangeMessage{appendOf(1, n, maxUnasked)}})
		eventually(t, "one is held and the others wait unsent", func() bool {
			return f.has(1, 0) && service.packetGate.waiting.used.Load() == int64(n)*offerBytes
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
	w := newRoute(t, address, 1<<19)
	w.keepsFarEnd.Store(true)
	newPool(t).SendPacket(w.address, &pb.Packet{Messages: []*pb.RangeMessage{appendOf(1, 1, 4*maxUnasked)}})
	eventually(t, "it is inside the gate", func() bool { return service.Held() > 0 })
	w.cut.Store(true)
	newPool(t).SendPacket(address, &pb.Packet{Messages: []*pb.RangeMessage{appendOf(2, 1, maxUnasked)}})
	eventually(t, "the other's message arrives", func() bool { return f.has(2, 1) && f.has(1) })
}

func TestConnectionLostWithALargeMessageIsReplaced(t *testing.T) {
	t.Parallel()
	f, service, address := newFollower(t, plenty)
	w, pool := newRoute(t, address, 0), newPool(t)
	pool.SendPacket(w.address, &pb.Packet{Messages: []*pb.RangeMessage{appendOf(1, 1, maxUnasked)}})
	eventually(t, "it arrives", func() bool { return f.has(1, 1) })
	w.cut.Store(true)
	eventually(t, "the sender gives up", func() bool {
		pool.SendPacket(w.address, &pb.Packet{Heartbeat: &pb.Heartbeat{}})
		return service.Held() == 0
	})
	w.cut.Store(false)
	eventually(t, "the range is heard from again", func() bool {
		pool.SendPacket(w.address, &pb.Packet{Messages: []*pb.RangeMessage{appendOf(1, 2, 10)}})
		return !f.has(1, 1)
	})
}

func TestEveryRangeKeepsItsOrderAtEverySize(t *testing.T) {
	const ranges, packets = 5, 60
	f, _, address := newFollower(t, plenty)
	close(f.stored)
	pool, random := newPool(t), rand.New(rand.NewPCG(1, 2))
	var sent [ranges][]uint64
	for range packets {
		packet := &pb.Packet{Heartbeat: &pb.Heartbeat{}}
		for range random.IntN(8) {
			id, size := random.IntN(ranges), []int{1, 1, 1, 1, 20_000, 40_000, maxFrame - 20, 200_000, maxUnasked}[random.IntN(9)]
			sent[id] = append(sent[id], uint64(len(sent[id])))
			packet.Messages = append(packet.Messages, appendOf(uint64(id), uint64(len(sent[id])-1), size))
		}
		pool.SendPacket(address, packet)
	}
	for id, indexes := range sent {
		eventually(t, "a range's messages arrive in order", func() bool { return f.has(uint64(id), indexes...) })
	}
	if n := f.heartbeats.Load(); n != packets {
		t.Errorf("%d heartbeats arrived as %d", packets, n)
	}
}

// A receiver drops the appends in a packet that is much later than the heartbeats, which pass it.
func TestPacketIsDatedByWhenItLeaves(t *testing.T) {
	t.Parallel()
	const sent = time.Hour
	arrived := make(chan *pb.Packet, 3)
	_, address := serve(t, plenty, Caller{Deliver: func(p *pb.Packet) { arrived <- p }})
	began, closed := time.Now(), &pb.ClosedSet{Changes: slices.Repeat([]*pb.ClosedRange{{Range: 1}}, maxFrame)}
	newPool(t).SendPacket(newRoute(t, address, 1<<20).address, &pb.Packet{
		Sent: int64(sent), Heartbeat: &pb.Heartbeat{}, Closed: closed, Messages: []*pb.RangeMessage{appendOf(1, 1, 1<<20)},
	})
	heartbeat, set, entry := <-arrived, <-arrived, <-arrived
	if heartbeat.Heartbeat == nil || heartbeat.Sent != int64(sent) || !proto.Equal(set.Closed, closed) || len(entry.Messages) != 1 {
		t.Fatal("the parts of the packet are not as they should be")
	}
	if waited := time.Duration(entry.Sent) - sent; waited < time.Second/2 || waited > time.Since(began) {
		t.Errorf("the entry says that it waited for %v, of %v", waited, time.Since(began))
	}
}

func TestNeighboursShareOneConnection(t *testing.T) {
	type node struct {
		*route
		pool  *Pool
		heard atomic.Int64
	}
	var nodes [3]node
	for id := 1; id <= 2; id++ {
		n := &nodes[id]
		caller := Caller{Deliver: func(*pb.Packet) { n.heard.Add(1) }}
		service, address := startService(t, plenty, caller)
		n.route, n.pool = newRoute(t, address, 0), newPool(t)
		service.Share(n.pool, n.address, caller)
	}
	carry := func(from, to uint32) {
		before := nodes[to].heard.Load()
		eventually(t, "a packet arrives", func() bool {
			nodes[from].pool.SendPacket(nodes[to].address, &pb.Packet{From: from, To: to})
			return nodes[to].heard.Load() > before
		})
	}
	carry(1, 2)
	if carry(2, 1); nodes[1].dials.Load() > 0 {
		t.Error("the higher node dialled")
	}
	nodes[2].cut.Store(true)
	time.Sleep(10 * time.Millisecond) // for the packets that are past the cut
	carry(2, 1)
}

// Long packets are sent in parts, which are made with With.
func TestWithKeepsEveryFieldOfAPacket(t *testing.T) {
	packet := new(pb.Packet).ProtoReflect()
	for i, fields := 0, packet.Descriptor().Fields(); i < fields.Len(); i++ {
		switch field := fields.Get(i); {
		case field.IsList():
			list := packet.Mutable(field).List()
			list.Append(list.NewElement())
		case field.Message() != nil:
			packet.Mutable(field)
		default:
			for _, v := range []any{true, int32(1), int64(1), uint32(1), uint64(1), "x", []byte("x"), protoreflect.EnumNumber(1)} {
				if reflect.TypeOf(v) == reflect.TypeOf(packet.NewField(field).Interface()) {
					packet.Set(field, protoreflect.ValueOf(v))
				}
			}
		}
	}
	if full := packet.Interface().(*pb.Packet); !proto.Equal(full.With(full.Messages), full) {
		t.Errorf("%v became %v", full, full.With(full.Messages))
	}
}
