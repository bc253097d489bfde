package etcd_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
)

// A client with several nodes uses each that it can connect to.
func TestANodeThatReachesNoOtherSendsItsClientsAway(t *testing.T) {
	c := start(t)
	ctx, conn := patient(t), dial(t, c.Endpoints()[0])
	put := func() error {
		return errorOf(etcd.NewKVClient(conn).Put(ctx, &etcd.PutRequest{Key: []byte("k")}, grpc.WaitForReady(true)))
	}
	check(t, put())
	c.Pause(1)
	c.Pause(2)
	limit, cancel := context.WithTimeout(ctx, 40*time.Second)
	defer cancel()
	for state := conn.GetState(); state != connectivity.TransientFailure; state = conn.GetState() {
		if conn.Connect(); !conn.WaitForStateChange(limit, state) {
			t.Fatalf("the connection is still %v", state)
		}
	}
	resp, err := http.Get("http://" + c.Endpoints()[0] + "/readyz")
	check(t, err)
	if _ = resp.Body.Close(); resp.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("/readyz says %d", resp.StatusCode)
	}
	c.Resume(1)
	c.Resume(2)
	check(t, put())
}
