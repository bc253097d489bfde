package etcd_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/ebbkv/ebb/client"
)

// The erased keys lie beyond a limited range's page, where the node remembers its count.
func TestARevisionFromBeforeAnErasureIsCompacted(t *testing.T) {
	testRevisionBeforeErasure(t, start(t))
}

func testRevisionBeforeErasure(t *testing.T, c *cluster) {
	ctx, db, kv := patient(t), c.native(t), etcdserverpb.NewKVClient(dial(t, c.Endpoints()[0]))
	var fill []client.Write
	for i := range 3000 {
		fill = append(fill, client.Put(fmt.Appendf(nil, "a/%d/%04d", i/1000, i), nil))
	}
	before := int64(must(db.Batch(ctx, fill)))
	var trailer metadata.MD
	list := func(end string, revision, limit int64) (*etcdserverpb.RangeResponse, error) {
		return kv.Range(ctx, &etcdserverpb.RangeRequest{Key: []byte("a/"), RangeEnd: []byte(end), Revision: revision, Limit: limit}, grpc.Trailer(&trailer))
	}
	must(list("a0", before, 10))
	must(db.Erase(ctx, []client.Span{client.Prefix([]byte("a/2/"))}, "request 7"))
	for _, limit := range []int64{10, 0} {
		if got, err := list("a0", before, limit); !errors.Is(err, rpctypes.ErrGRPCCompacted) {
			t.Errorf("with the limit %d, the old revision has %d keys: %v", limit, got.GetCount(), err)
		}
	}
	if got := must(list("a/2/", before, 10)); got.Count != 2000 {
		t.Errorf("the old revision has %d other keys", got.Count)
	}

	// A client that pages through the present starts again until the node has heard when the keys were hidden.
	for pages := 0; pages < 2; {
		got, err := list("a0", must(list("a0", 0, 10)).Header.Revision, 10)
		if errors.Is(err, rpctypes.ErrGRPCCompacted) && pages == 0 {
			time.Sleep(10 * time.Millisecond)
			continue
		}
		if pages++; got.GetCount() != 2000 || len(trailer.Get("ebb-erased-bin")) == 0 {
			t.Fatalf("a later revision has %d keys and the trailer %v: %v", got.GetCount(), trailer, err)
		}
	}
}

func TestAListingCanBePagedWhileAnErasureWaits(t *testing.T) {
	c := start(t)
	ctx, db, kv := patient(t), c.native(t), etcdserverpb.NewKVClient(dial(t, c.Endpoints()[0]))
	c.Kill(2)
	go db.Erase(ctx, []client.Span{client.Prefix([]byte("a/2/"))}, "request 7") //nolint:errcheck // it waits for that node
	for paged := false; !paged; time.Sleep(10 * time.Millisecond) {
		var trailer metadata.MD
		req := &etcdserverpb.RangeRequest{Key: []byte("a/"), RangeEnd: []byte("a0")}
		first, err := kv.Range(ctx, req, grpc.Trailer(&trailer))
		if err == nil && len(trailer.Get("ebb-erased-bin")) > 0 {
			req.Revision = first.Header.Revision
			_, err = kv.Range(ctx, req)
			paged = err == nil
		}
		if ctx.Err() != nil {
			t.Fatalf("no second page was ever served: %v", err)
		}
	}
}
