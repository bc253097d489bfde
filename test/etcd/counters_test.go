package etcd_test

import (
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ebbkv/ebb/client"
)

func TestACounterOnlyRises(t *testing.T) {
	c := start(t)
	ctx, kv := patient(t), c.connect(t, clientv3.Config{})
	must(c.native(t).DeclareCounters(ctx, client.CounterChange{Add: [][]byte{[]byte("n/")}}))
	must(kv.Put(ctx, "n/a", "5"))
	lower := clientv3.OpPut("n/a", "4")
	for _, op := range []clientv3.Op{
		lower, clientv3.OpDelete("n/a"), clientv3.OpDelete("n", clientv3.WithPrefix(), clientv3.WithPrevKV()), clientv3.OpTxn(nil, []clientv3.Op{clientv3.OpPut("x", "y"), lower}, nil),
	} {
		if _, err := kv.Do(ctx, op); err == nil || !strings.Contains(err.Error(), "is a counter") {
			t.Errorf("a write that sets a counter back ended in %v", err)
		}
	}
	if was := must(kv.Put(ctx, "n/a", "6", clientv3.WithPrevKV())).PrevKv; string(was.Value) != "5" {
		t.Errorf("it held %q", was.Value)
	}
}
