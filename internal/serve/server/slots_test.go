package server

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"

	"github.com/ebbkv/ebb/internal/transport"
)

type closable struct{ closed bool }

func (c *closable) Close() error {
	c.closed = true
	return nil
}

func TestWhoGetsASlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSlots(32, 4*strangerBytes)
		crowd, other := netip.MustParseAddr("10.0.0.1"), netip.MustParseAddr("10.0.0.2")
		idle := make([]closable, 4)
		for i := range idle {
			s.take(&idle[i], crowd)
		}
		if s.take(new(closable), crowd) != nil {
			t.Error("a stranger lost its slot at once to its own address")
		}
		if slot := s.take(new(closable), other); slot == nil || slot.LoggedIn(false) != nil || !idle[0].closed || idle[1].closed {
			t.Errorf("another address must displace the oldest of the crowd: %v", idle)
		}
		s.take(new(closable), crowd)
		time.Sleep(strangerGrace)
		if s.take(new(closable), crowd) == nil || !idle[1].closed {
			t.Error("an idle stranger kept its slot")
		}

		users := 1
		for ; ; users++ {
			slot := s.take(new(closable), other)
			if slot.LoggedIn(false) != nil {
				slot.Leave()
				break
			}
		}
		if slot := s.take(new(closable), other); users != 30 || slot == nil || slot.LoggedIn(true) != nil {
			t.Errorf("after %d users there is no room for a node", users)
		}
	})
}

// A client that is connected sends calls, so none may be where it cannot log in.
func TestFullNodeKeepsNoEtcdClientWaiting(t *testing.T) {
	ours := issue(t)
	f := startFront(t, ours.certs)
	f.port.slots.mu.Lock()
	f.port.slots.rpcLimit = 1
	f.port.slots.mu.Unlock()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	settled := func(conn *grpc.ClientConn) connectivity.State {
		for conn.Connect(); ; {
			state := conn.GetState()
			if state == connectivity.Ready || state == connectivity.TransientFailure || !conn.WaitForStateChange(ctx, state) {
				return state
			}
		}
	}
	connect := func() *grpc.ClientConn {
		conn := must(grpc.NewClient(f.address, grpc.WithTransportCredentials(credentials.NewTLS(ours.client))))
		t.Cleanup(func() { _ = conn.Close() })
		return conn
	}
	early, last := connect(), connect()
	if state := settled(early); state != connectivity.Ready {
		t.Fatalf("while there is room a client is %v", state)
	}
	// The stub has joined no cluster, which the service says once the caller has its slot.
	_, err := etcd.NewKVClient(last).Range(metadata.AppendToOutgoingContext(ctx, "token", "reader"), &etcd.RangeRequest{Key: []byte("a/1")})
	if !errors.Is(err, rpctypes.ErrGRPCNoLeader) {
		t.Fatal(err)
	}
	if state := settled(connect()); state != connectivity.TransientFailure {
		t.Errorf("a new client is %v", state)
	}
	if !early.WaitForStateChange(ctx, connectivity.Ready) {
		t.Error("a client that can no longer log in stays connected")
	}
	if state := last.GetState(); state != connectivity.Ready {
		t.Errorf("the client that has the slot is %v", state)
	}
}

// farLink is a connection on which, once far is set, all that is written is still on its way when the other end hangs up.
type farLink struct {
	net.Conn
	far     *atomic.Bool
	setsOff func()
}

// farCall is the size of a call that can be told from gRPC's own frames.
const farCall = 512

func (l farLink) Write(data []byte) (int, error) {
	if !l.far.Load() {
		return l.Conn.Write(data)
	}
	if len(data) > farCall {
		l.setsOff()
	}
	return len(data), nil
}

// The client is told that its call was never read, so gRPC dials again and sends it to the node that has room.
func TestFirstEtcdCallGoesElsewhereAsTheLastSlotGoes(t *testing.T) {
	t.Run("served by gRPC", func(t *testing.T) { loseTheLastSlot(t, 100) })
	t.Run("parked", func(t *testing.T) { loseTheLastSlot(t, 3) })
}

func loseTheLastSlot(t *testing.T, strangerLimit int) {
	ours := issue(t)
	full, other := startFront(t, ours.certs), startFront(t, ours.certs)
	full.port.slots.mu.Lock()
	full.port.slots.rpcLimit, full.port.slots.strangerLimit = 1, strangerLimit
	full.port.slots.partingTime = time.Minute // the test may be starved
	full.port.slots.mu.Unlock()
	ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(t.Context(), "token", "reader"), time.Minute)
	defer cancel()
	put := func(conn *grpc.ClientConn) error {
		_, err := etcd.NewKVClient(conn).Put(ctx, &etcd.PutRequest{Key: []byte("a/1"), Value: make([]byte, farCall)})
		if errors.Is(err, rpctypes.ErrGRPCNoLeader) { // the stub has joined no cluster, which the service says once the caller has its slot
			return nil
		}
		return err
	}
	onItsWay, setsOff := context.WithCancel(ctx)
	defer setsOff()
	var dialled, far atomic.Bool
	early := dialRPC(t, full.address, ours.client, grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) {
		if dialled.Swap(true) {
			return net.Dial("tcp", other.address)
		}
		conn, err := net.Dial("tcp", full.address)
		return farLink{conn, &far, setsOff}, err
	}))
	for state := connectivity.Idle; state != connectivity.Ready; state = early.GetState() {
		if early.Connect(); !early.WaitForStateChange(ctx, state) {
			t.Fatal("the first client cannot connect")
		}
	}
	far.Store(true)
	verdict := make(chan error, 1)
	go func() { verdict <- put(early) }()
	<-onItsWay.Done()
	if err := put(dialRPC(t, full.address, ours.client)); err != nil {
		t.Fatal(err)
	}
	if err := <-verdict; err != nil {
		t.Error(err)
	}
}

func TestIdleStrangersAreFewAndKeepNobodyOut(t *testing.T) {
	ours := issue(t)
	f := startFront(t, ours.certs)
	limit := f.port.slots.strangerLimit
	for range limit + 50 {
		conn := must(net.Dial("tcp", f.address))
		defer conn.Close()
	}
	if err := getWith(transport.Config{TLS: ours.client, Token: "reader"}, f.address, "a/1").Error; err != nil {
		t.Error(err)
	}
	if open := f.port.slots.open(); open > limit+1 {
		t.Errorf("%d connections are open", open)
	}
}

// A proxy such as nginx reads no answer if it could not send the whole request.
func TestRefusalOfATokenWaitsForALargeBody(t *testing.T) {
	ours := issue(t)
	conn := must(tls.Dial("tcp", startFront(t, ours.certs).address, ours.client))
	defer conn.Close()
	narrowing := conn.NetConn().(*net.TCPConn).SetWriteBuffer(64 << 10)
	req := must(http.NewRequest(http.MethodPost, "https://127.0.0.1/v1/txn", bytes.NewReader(make([]byte, 4<<20))))
	req.Header.Set("Authorization", "Bearer replaced")
	if err := errors.Join(narrowing, req.Write(conn)); err != nil {
		t.Fatal(err)
	}
	resp, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusUnauthorized {
		t.Errorf("the answer is %s", resp.Status)
	}
}

func TestAProbeDoesNotKeepItsConnection(t *testing.T) {
	conn := must(net.Dial("tcp", startFront(t, issue(t).certs).address))
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(20 * time.Second))
	must(io.WriteString(conn, "GET /healthz HTTP/1.1\r\nHost: node\r\n\r\n"))
	answer := bufio.NewReader(conn)
	resp, err := http.ReadResponse(answer, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	if _, err := io.ReadAll(answer); resp.StatusCode != http.StatusOK || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("status %d, and then %v", resp.StatusCode, err)
	}
}

func dialRPC(t *testing.T, address string, config *tls.Config, opts ...grpc.DialOption) *grpc.ClientConn {
	conn := must(grpc.NewClient(address, append(opts, grpc.WithTransportCredentials(credentials.NewTLS(config)))...))
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func TestIdleEtcdClientsDoNotDisplaceEachOther(t *testing.T) {
	ours := issue(t)
	f := startFront(t, ours.certs)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	conns := make([]*grpc.ClientConn, f.port.slots.strangerLimit+50)
	for i := range conns {
		conns[i] = dialRPC(t, f.address, ours.client)
		for state := connectivity.Idle; state != connectivity.Ready; state = conns[i].GetState() {
			if conns[i].Connect(); !conns[i].WaitForStateChange(ctx, state) {
				t.Fatalf("client %d cannot connect", i)
			}
		}
	}
	if open := f.port.slots.open(); open != len(conns) {
		t.Fatalf("%d of %d connections are open", open, len(conns))
	}
	// The last logins take the slots of the first, which have failed by then. Those give way only once their grace has passed.
	time.Sleep(strangerGrace)
	for i, conn := range conns {
		// The stub has joined no cluster, which the service says once it has read the request.
		_, err := etcd.NewAuthClient(conn).Authenticate(ctx, &etcd.AuthenticateRequest{Name: "ann", Password: "reader"})
		if !errors.Is(err, rpctypes.ErrGRPCNoLeader) {
			t.Fatalf("client %d: %v", i, err)
		}
	}
}

func TestTheParkedAreBoundedAndGiveWay(t *testing.T) {
	from := netip.MustParseAddr("10.0.0.1")
	s := newSlots(32, 4*strangerBytes)
	s.take(new(closable), from)
	conns := make([]closable, s.parkedLimit)
	var last *slot
	for i := range conns {
		if last = s.take(&conns[i], from); !last.park() {
			t.Fatalf("connection %d was not parked", i)
		}
	}
	if s.take(new(closable), from).park() {
		t.Error("too many are parked")
	}
	if !last.receive(quietBytes+1) || s.strangers != 3 || last.park() {
		t.Error("one that has sent much must count as a stranger")
	}
	for range s.limit - s.open() + 1 {
		if slot := s.take(new(closable), from); slot == nil || slot.LoggedIn(false) != nil {
			t.Fatal("the parked kept a user out")
		}
	}
	if !conns[0].closed || conns[1].closed || s.open() != s.limit {
		t.Errorf("only the oldest must give way: %v, with %d open", conns, s.open())
	}
}

func TestAStrangerMayBeginFewLogins(t *testing.T) {
	ours := issue(t)
	conn := dialRPC(t, startFront(t, ours.certs).address, ours.client)
	for range maxLogins + 1 {
		must(conn.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true}, etcd.Auth_Authenticate_FullMethodName))
	}
	for deadline := time.Now().Add(20 * time.Second); conn.GetState() == connectivity.Ready; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the connection is still open")
		}
	}
}

func TestANodeThatIsCutOffGreetsNoEtcdClient(t *testing.T) {
	gone, cancel := context.WithCancel(t.Context())
	cancel()
	p := &port{rpc: newQueue(nil), welcome: func() context.Context { return gone }}
	for range 100 {
		conn := new(greeted)
		if p.awaitCall(&sortedConn{Conn: conn}); conn.written.Load() {
			t.Fatal("the client was greeted")
		}
	}
}

// greeted is a connection that notes whether anything is written to it.
type greeted struct {
	net.Conn
	written atomic.Bool
}

func (c *greeted) Write(data []byte) (int, error) {
	c.written.Store(true)
	return len(data), nil
}

func (*greeted) Read([]byte) (int, error)    { return 0, net.ErrClosed }
func (*greeted) SetDeadline(time.Time) error { return nil }
func (*greeted) Close() error                { return nil }
