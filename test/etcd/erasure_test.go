package etcd_test

import (
	"slices"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/ebbkv/ebb/client"
)

func TestErasure(t *testing.T) {
	c := start(t)
	ctx, kv, db := patient(t), c.connect(t, clientv3.Config{}), c.native(t)
	from := must(kv.Txn(ctx).Then(clientv3.OpPut("a/4/name", "Ada"), clientv3.OpPut("a/6", "kept")).Commit()).Header.Revision
	live, elsewhere := watching(t, kv, "a/", clientv3.WithPrefix()), watching(t, kv, "a/6")
	must(db.Erase(ctx, []client.Span{client.Prefix([]byte("a/4/"))}, "request 7"))

	get := clientv3.OpGet("a/4/name")
	for _, op := range []clientv3.Op{
		get, clientv3.OpGet("a/4/name", clientv3.WithRev(from)), clientv3.OpPut("a/4/name", "x", clientv3.WithPrevKV()),
		clientv3.OpTxn(nil, []clientv3.Op{get, clientv3.OpPut("a/7", "x")}, nil),
		clientv3.OpTxn(nil, append(slices.Repeat([]clientv3.Op{clientv3.OpGet("a/6")}, 20), get), nil), // so many are read as one scan
	} {
		if _, err := kv.Do(ctx, op); status.Code(err) != codes.FailedPrecondition || !strings.Contains(err.Error(), "erased") {
			t.Errorf("a call on an erased key ended in %v", err)
		}
	}
	var trailer metadata.MD
	listed := must(etcdserverpb.NewKVClient(dial(t, c.Endpoints()[0])).Range(ctx, &etcdserverpb.RangeRequest{Key: []byte("a/"), RangeEnd: []byte("a0")}, grpc.Trailer(&trailer)))
	if said := strings.Join(trailer.Get("ebb-erased-bin"), ""); listed.Count != 1 || !strings.Contains(said, "a/4/") {
		t.Errorf("a range has %v, and says that %q is erased", listed.Kvs, said)
	}
	for _, watch := range []clientv3.WatchChan{live, kv.Watch(ctx, "a/", clientv3.WithPrefix(), clientv3.WithRev(from))} {
		if last := <-watch; last.CompactRevision == 0 || len(last.Events) > 0 {
			t.Errorf("a watch of erased keys got %+v", last)
		}
	}
	again := watching(t, kv, "a/", clientv3.WithPrefix(), clientv3.WithRev(int64(must(db.Now(ctx)))+2))
	must(kv.Put(ctx, "a/6", "new"))
	wantEvents(t, again, "PUT a/6 >new")
	wantEvents(t, elsewhere, "PUT a/6 >new")
}
