package etcd_test

import (
	"fmt"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// No answer has more than one small value, so none may need room for the large ones.
func TestTransactionsOnManyLargeKeys(t *testing.T) {
	c := start(t, "--memory", "512MiB")
	ctx, db, kv := patient(t), c.native(t), c.connect(t, clientv3.Config{})
	must(kv.Put(ctx, "b", "small"))
	var gets, deletes []clientv3.Op
	for i := range 16 {
		key := fmt.Sprint("a/1/", i)
		must(db.Put(ctx, []byte(key), make([]byte, 4<<20)))
		gets, deletes = append(gets, clientv3.OpGet(key, clientv3.WithKeysOnly())), append(deletes, clientv3.OpDelete(key))
	}
	for n := 13; n <= len(gets); n++ {
		resp, err := kv.Txn(ctx).Then(gets[:n]...).Commit()
		if err != nil || resp.Responses[n-1].GetResponseRange().Count != 1 {
			t.Errorf("getting %d keys: %v", n, err)
		}
	}
	resp, err := kv.Txn(ctx).Then(append(deletes, clientv3.OpGet("b"))...).Commit()
	check(t, err)
	if resp.Responses[0].GetResponseDeleteRange().Deleted != 1 || string(resp.Responses[len(deletes)].GetResponseRange().Kvs[0].Value) != "small" {
		t.Errorf("got %v", resp)
	}
}
