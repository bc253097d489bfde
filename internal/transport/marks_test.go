package transport

import (
	"crypto/tls"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/transport/credit"
	"github.com/ebbkv/ebb/internal/transport/socket"
)

func TestCallsShareAWriteWhileEarlierOnesAreOverdue(t *testing.T) {
	inFakeTime(t, func(t *testing.T) {
		served := 0
		caller := newConn(newPeer(NewPool(Config{}), "node"))
		node := newSession(NewMemory(plenty), Caller{Handle: func(*pb.Request, func(*pb.Response)) { served++ }}, false).conn
		caller.useCredits(0, "", nil, nil)
		node.useCredits(0, "", nil, nil)
		carry := func(to *conn, data []byte) {
			t.Helper()
			if err := to.Receive(data); err != nil {
				t.Fatal(err)
			}
		}
		var queued []byte
		writes, req := 0, get([]byte("k"))
		for id := range uint64(20) {
			caller.sendRequest(req, req.SizeVT(), id+1)
			if data := output(caller); len(data) > 0 {
				queued, writes = append(queued, data...), writes+1
			}
			time.Sleep(10 * time.Millisecond)
		}
		if carry(node, queued); writes != 3 || served != 3 || len(output(node)) > 0 {
			t.Fatalf("%d writes brought %d calls, or the grant did not wait for an answer", writes, served)
		}
		// None is answered, as behind a lock. That must not hold the others up.
		time.Sleep(2 * time.Millisecond)
		carry(caller, output(node))
		if carry(node, caller.Output(nil)); served != 20 {
			t.Errorf("after the grant, one write brought the calls to %d", served)
		}
	})
}

// Release 0.5.0 says nothing of credits, and would close the connection at a mark.
func TestACallerWithoutCreditsGetsNoMarks(t *testing.T) {
	_, address := serve(t, plenty, Caller{Handle: echo})
	conn := greeted(t, address)
	for id := range uint64(5) {
		req, resp := get([]byte("k")), new(pb.Response)
		req.Id = id + 1
		if err := writeFrame(conn, "", kindMessage, req); err != nil {
			t.Fatal(err)
		}
		if err := readFrame(conn, kindMessage, resp); err != nil || resp.Id != req.Id {
			t.Fatalf("answer %d is %v: %v", req.Id, resp, err)
		}
	}
}

// The neighbour reads nothing for a while, as if behind a queue, and would never finish a second handshake.
func TestASilentLinkIsUsedAgainOnceItAnswers(t *testing.T) {
	t.Parallel()
	service, address := startService(t, plenty, Caller{})
	var last atomic.Int64
	drained := make(chan struct{})
	service.Accept = func(net.Addr, *tls.ConnectionState, *pb.Greeting) (Caller, error) {
		if last.Load() != 0 {
			<-t.Context().Done()
		}
		return Caller{Deliver: func(p *pb.Packet) {
			last.Store(p.Clock)
			<-drained
		}}, nil
	}
	pool := newPool(t)
	eventually(t, "the link is silent", func() bool {
		pool.SendPacket(address, &pb.Packet{Clock: 1})
		n, _ := pool.neighbours.Load(address)
		return n.(*neighbour).current().silent.Load()
	})
	close(drained)
	eventually(t, "packets arrive again", func() bool {
		pool.SendPacket(address, &pb.Packet{Clock: 2})
		return last.Load() == 2
	})
}

func TestANodeGaugesItsNeighboursAndTellsItsClients(t *testing.T) {
	caller := Caller{Handle: echo, Deliver: func(*pb.Packet) {}}
	service, address := startService(t, plenty, caller)
	node, client, neighbour := newPool(t), newPool(t), newPool(t)
	service.Share(node, address, caller)
	answered(t, client, address, get([]byte("k")))
	neighbour.SendPacket(address, new(pb.Packet))
	eventually(t, "one connection feeds the gauge, and one tells of it", func() bool {
		var feeds, tells int
		for c := range service.open.Range {
			if w := c.(*conn).flow.window; w.Feeds == &node.gauge && w.Tells == nil {
				feeds++
			} else if w.Tells == &node.gauge && w.Feeds == nil {
				tells++
			}
		}
		return feeds == 1 && tells == 1 && node.gauge.Clients.Load() == 1
	})
	client.Close()
	eventually(t, "the client no longer counts", func() bool { return node.gauge.Clients.Load() == 0 })
}

func TestAMarkArrivesAsItWasSent(t *testing.T) {
	c := newConn(nil)
	const queue = 25 * time.Millisecond
	c.useCredits(queue, "", nil, nil)
	if err := c.takeMark(appendMark(nil, credit.Mark{Sent: 7, Within: 200 * time.Millisecond, Queue: queue})[headerBytes:]); err != nil {
		t.Fatal(err)
	}
	if w := c.flow.window; c.lull() != 16*queue || w.Due(now()-time.Minute) || !w.Due(now()+time.Second) || w.Grant(now()).Seen != 7 {
		t.Errorf("the window is %+v", w)
	}
}

// pausedSocket notes whether it is read.
type pausedSocket struct {
	neglectedSocket
	paused bool
}

func (s *pausedSocket) Pause()  { s.paused = true }
func (s *pausedSocket) Resume() { s.paused = false }

// Nothing is left to write by then, and nothing can be until more is read.
func TestACallerIsReadAgainOnceItHasTakenItsAnswers(t *testing.T) {
	value := make([]byte, maxFrame/2)
	answer := func(req *pb.Request, done func(*pb.Response)) { done(valueResponse(req.Id, value)) }
	node, s := newSession(NewMemory(plenty), Caller{Handle: answer}, false).conn, new(pausedSocket)
	node.useCredits(0, "", nil, nil)
	node.socket.Store(new(socket.Conn(s)))
	for range maxUnsent / len(value) {
		if err := node.Receive(frames(kindMessage, get([]byte("k")))); err != nil {
			t.Fatal(err)
		}
	}
	if !s.paused {
		t.Fatal("a caller that takes no answers is still read")
	}
	if taken := len(output(node)); taken < maxUnsent || s.paused {
		t.Errorf("the caller has taken %d bytes, and paused is %v", taken, s.paused)
	}
}
