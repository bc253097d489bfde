package etcd_test

import (
	"io"
	"net"
	"strings"
	"testing"
	"time"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// The put can neither succeed nor time out before the node has stopped. An error of gRPC's own would have some clients send it again.
func TestAStoppingNodeAnswersEveryCall(t *testing.T) {
	c := start(t)
	ctx, kv := patient(t), etcd.NewKVClient(dial(t, c.Endpoints()[0]))
	must(kv.Put(ctx, &etcd.PutRequest{Key: []byte("k")}))
	c.Pause(1)
	c.Pause(2)
	answer := make(chan error, 1)
	go func() { answer <- errorOf(kv.Put(ctx, &etcd.PutRequest{Key: []byte("k")})) }()
	time.Sleep(time.Second)
	c.Terminate(0)
	if err := <-answer; status.Code(err) != codes.DataLoss && !strings.Contains(status.Convert(err).Message(), "etcdserver: no leader") {
		t.Errorf("got %v", err)
	}
}

func TestAStoppingNodeAnswersACallThatIsOnItsWay(t *testing.T) {
	c := start(t)
	link := newHoldUp(t, c.Endpoints()[0])
	ctx, kv := patient(t), etcd.NewKVClient(dial(t, link.address))
	must(kv.Put(ctx, &etcd.PutRequest{Key: []byte("k")}))
	link.Lock()
	answer := make(chan error, 1)
	go func() { answer <- errorOf(kv.Range(ctx, &etcd.RangeRequest{Key: []byte("on its way")})) }()
	link.awaitCall(t, "on its way")
	time.AfterFunc(2*time.Second, link.Unlock)
	c.Terminate(0)
	check(t, <-answer)
}

//ci:alone it times a stop
func TestAHalfOpenedConnectionHoldsNoStopUp(t *testing.T) {
	c := start(t)
	conn := must(new(net.Dialer).DialContext(patient(t), "tcp", c.Endpoints()[0]))
	defer func() { _ = conn.Close() }()
	must(io.WriteString(conn, "PRI"))
	must(conn.Read(make([]byte, 1))) // the node's settings, after which it waits for the client's
	began := time.Now()
	if c.Terminate(0); time.Since(began) > 25*time.Second {
		t.Errorf("the node took %v to stop", time.Since(began))
	}
}

// The clients have stopped reading their answers, so the node waits for them for as long as it ever does.
//
//ci:alone it times a stop
func TestStalledClientsHoldAStopUpForUnderHalfAMinute(t *testing.T) {
	c := start(t)
	ctx := patient(t)
	must(c.native(t).Put(ctx, []byte("k"), make([]byte, 1<<20)))
	for range 14 {
		conn := dial(t, c.Endpoints()[0], grpc.WithStaticStreamWindowSize(64<<10))
		stream := must(conn.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, etcd.KV_Range_FullMethodName))
		check(t, stream.SendMsg(&etcd.RangeRequest{Key: []byte("k")}))
		must(stream.Header())
	}
	began := time.Now()
	c.Terminate(0)
	if t.Logf("the node took %v to stop", time.Since(began)); time.Since(began) > 30*time.Second {
		t.Error("the manual allows 30 s")
	}
}
