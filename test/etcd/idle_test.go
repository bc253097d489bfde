package etcd_test

import (
	"errors"
	"sync"
	"testing"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
	"github.com/ebbkv/ebb/internal/transport"
)

// Each client makes one call over TLS and stays, until the node takes no more.
//
//ci:alone a node's peak of memory rises when its garbage collector is short of CPU
func TestIdleClientsStayWithinTheMemoryLimit(t *testing.T) {
	const mebibytes, perMebibyte, tried, visitors = 256, 8, 6000, 16
	c, certs := issue(t)
	c.Cluster = devtest.Start(t, devcluster.Options{
		NodeArgs: func(int) []string { return []string{"--certs", certs, "--memory", "256MiB"} },
		Admin:    transport.Config{TLS: c.trust, Token: c.rootToken},
	})
	ctx := metadata.AppendToOutgoingContext(t.Context(), "token", c.rootToken)
	must(c.native(t).Put(ctx, []byte("k"), make([]byte, 20<<10)))
	var mu sync.Mutex
	var conns []*grpc.ClientConn
	visit := func() error {
		conn := dial(t, c.Endpoints()[0], grpc.WithTransportCredentials(credentials.NewTLS(c.trust)))
		err := errorOf(etcd.NewKVClient(conn).Range(ctx, &etcd.RangeRequest{Key: []byte("k")}))
		if err != nil {
			return errors.Join(err, conn.Close())
		}
		mu.Lock()
		defer mu.Unlock()
		conns = append(conns, conn)
		return nil
	}
	var visiting sync.WaitGroup
	for range visitors {
		visiting.Go(func() {
			for n := 0; n < tried/visitors && visit() == nil; n++ {
			}
		})
	}
	visiting.Wait()
	db := c.native(t)
	must(db.Nodes(ctx))
	peak := must(db.NodeStatus(ctx, must(db.Hello(ctx, c.Endpoints()[0])).Node.ID)).PeakMemory >> 20
	if t.Logf("%d clients, and a peak of %d MiB", len(conns), peak); peak > mebibytes || len(conns) < mebibytes*perMebibyte {
		t.Fatal("that is too few, or too much")
	}
	check(t, conns[0].Close())
	for limit := patient(t); visit() != nil; {
		check(t, limit.Err())
	}
}
