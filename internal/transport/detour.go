package transport

import (
	"context"
	"errors"
	"io"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// A range's message that is over largeMessage makes a detour: it goes on a stream of its own, over a
// second connection, once the receiver has room for it. So no heartbeat waits behind its bytes, and all
// of a node's neighbours together can send it only as much as it can hold.
//
//	sender                            receiver
//	the size, in a header     ->      waits at the gate
//	                          <-      room (and an ack every ackEvery, throughout)
//	the packet                ->      waits until the packet is on disk, and leaves the gate
//	                          <-      the end of the stream
//
// Whoever is inside the gate waits only for its sender's bytes and for the receiver's own disk, and never
// for another message, so the gates of several nodes cannot wait for each other.

const (
	// detourSilence is how many acks in a row may be missed, or be sent while no bytes come.
	detourSilence = 4
	// lostPause is the longest that a range's messages are held back after a large one is dropped or refused.
	// They would only make Raft read it and send it again.
	lostPause = time.Second
	// maxHeldBytes bounds the small messages that wait behind large ones.
	maxHeldBytes = 4 << 20
)

// room is the ack that asks for the packet.
var room = &pb.Responses{Responses: []*pb.Response{{}}}

// detours is the sending end of one link's packets. No message of a range overtakes a large one, since Raft would
// take that as news that the large one was lost. A large one overtakes only if the first connection is far behind.
type detours struct {
	link         *link
	client       func() (*grpc.ClientConn, error)
	large, small budget

	// mu is held to send on the link's stream.
	mu sync.Mutex
	// byRange has an entry, and a goroutine, for each range that has a large message on its way.
	byRange map[uint64][]detour
}

// detour is one message that waits. It has no packet if it was large and there was no room for it.
type detour struct {
	packet *pb.Packet
	bytes  int64
}

func (d detour) isLarge() bool { return d.bytes > largeMessage }

func (p *Pool) newDetours(l *link, address string) *detours {
	return &detours{
		link: l, client: p.secondClient(l, address), byRange: map[uint64][]detour{},
		large: budget{limit: p.config.LargePackets}, small: budget{limit: maxHeldBytes},
	}
}

// send sends a packet on the link, less the messages that are large or behind a large one.
func (ds *detours) send(packet *pb.Packet, size int) {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	if size > largeMessage || len(ds.byRange) > 0 {
		var direct []*pb.RangeMessage
		for _, m := range packet.Messages {
			if !ds.divert(packet, m) {
				direct = append(direct, m)
			}
		}
		packet = packet.With(direct)
	}
	_ = ds.link.stream.SendMsg(packet) // readAcks ends the link if the stream has failed
}

// divert queues or drops a message, unless it can go at once.
func (ds *detours) divert(from *pb.Packet, m *pb.RangeMessage) bool {
	waiting, held := ds.byRange[m.Range]
	d := detour{bytes: int64(m.SizeVT())}
	if !held && !d.isLarge() {
		return false
	}
	if ds.budgetFor(d).take(d.bytes, 0) {
		d.packet = from.With([]*pb.RangeMessage{m})
		d.packet.Heartbeat, d.packet.Closed = nil, nil
	} else if held {
		return true
	}
	ds.byRange[m.Range] = append(waiting, d)
	if !held {
		go ds.drain(m.Range)
	}
	return true
}

func (ds *detours) budgetFor(d detour) *budget {
	if d.isLarge() {
		return &ds.large
	}
	return &ds.small
}

// drain sends a range's messages until none waits.
func (ds *detours) drain(rangeID uint64) {
	for batch := ds.next(rangeID); batch != nil; batch = ds.next(rangeID) {
		var messages []*pb.RangeMessage
		for _, d := range batch {
			messages = append(messages, d.packet.GetMessages()...)
		}
		large := batch[len(batch)-1].packet
		arrived := large != nil && ds.sendLarge(large.With(messages)) == nil
		ds.release(batch)
		if large == nil {
			ds.pause(func() bool { return ds.large.used.Load() > ds.large.limit/2 })
		} else if !arrived {
			ds.pause(func() bool { return true })
		}
	}
}

func (ds *detours) pause(while func() bool) {
	for end := now() + lostPause; while() && now() < end && ds.link.ctx.Err() == nil; {
		time.Sleep(tick)
	}
}

// next takes a range's messages up to and including the next large one. If there is none, it sends them and ends the detour.
func (ds *detours) next(rangeID uint64) (batch []detour) {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	waiting := ds.byRange[rangeID]
	if n := slices.IndexFunc(waiting, detour.isLarge) + 1; n > 0 {
		ds.byRange[rangeID] = slices.Clone(waiting[n:])
		return waiting[:n]
	}
	for _, d := range waiting {
		_ = ds.link.stream.SendMsg(d.packet) // as in send
	}
	ds.release(waiting)
	delete(ds.byRange, rangeID)
	return nil
}

func (ds *detours) release(sent []detour) {
	for _, d := range sent {
		if d.packet != nil {
			ds.budgetFor(d).give(d.bytes)
		}
	}
}

// sendLarge returns when the receiver has stored the packet. If the acks stop it ends the link, since
// the second connection may be lost while the first is well.
func (ds *detours) sendLarge(packet *pb.Packet) error {
	const patience = detourSilence * ackEvery
	ctx, cancel := context.WithCancel(ds.link.ctx)
	defer cancel()
	silence := time.AfterFunc(connectTimeout, func() { ds.link.cancel(errSilent) })
	defer silence.Stop()
	client, err := ds.client()
	if err != nil {
		return err
	}
	ctx = metadata.AppendToOutgoingContext(ctx,
		sizeHeader, strconv.Itoa(packet.SizeVT()), waitHeader, strconv.FormatInt(maxGateWait.Milliseconds(), 10))
	stream, err := client.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, pb.Ebb_Packets_FullMethodName)
	for err == nil {
		var ack pb.Responses
		err = stream.RecvMsg(&ack)
		silence.Reset(patience + 2*ds.link.setup)
		if len(ack.Responses) > 0 {
			_ = stream.SendMsg(packet) // it only queues a stream's first message, and RecvMsg says why it failed
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// largePacket is the receiving end of a detour. It gives up on a sender that stalls inside the gate.
func (s *Service) largePacket(stream grpc.ServerStream, caller Caller, size int) error {
	ended, admitted := make(chan error, 1), newSignal()
	var reading atomic.Bool
	go func() {
		ended <- s.withinPacketGate(stream.Context(), size, func() error {
			reading.Store(true)
			admitted.notify()
			packet := new(pb.Packet)
			err := stream.RecvMsg(packet)
			if reading.Store(false); err == nil {
				caller.DeliverLarge(stream.Context(), packet)
			}
			return err
		})
	}()
	acks := time.NewTicker(ackEvery)
	defer acks.Stop()
	for conn, reads, quiet := connOf(stream), uint64(0), 0; quiet < detourSilence; {
		ack := room
		select {
		case err := <-ended:
			return err
		case <-admitted:
		case <-acks.C:
			ack = new(pb.Responses)
			if quiet++; !reading.Load() || conn.reads.Load() != reads {
				reads, quiet = conn.reads.Load(), 0
			}
		}
		if err := stream.SendMsg(ack); err != nil {
			return err
		}
	}
	return status.Error(codes.DeadlineExceeded, "the packet stopped arriving")
}

func (s *Service) withinPacketGate(ctx context.Context, size int, f func() error) error {
	// A packet is held as it arrived, and again in the log's buffer.
	cost := 2 * int64(min(size, MaxRequest))
	if !s.packetGate.enter(ctx, cost) {
		return status.Error(codes.ResourceExhausted, "the node has no room for a large packet")
	}
	defer s.packetGate.leave(cost)
	return f()
}
