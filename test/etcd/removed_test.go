package etcd_test

import (
	"context"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ebbkv/ebb/client"
)

func TestANodeThatHasLeftServesNothing(t *testing.T) {
	c := start(t)
	ctx, db := patient(t), c.native(t)
	leaver := must(c.Add())
	kv := c.connect(t, clientv3.Config{Endpoints: c.Endpoints()[leaver:]})
	must(kv.Put(ctx, "a/1", "secret"))
	check(t, db.SetNodeState(ctx, uint32(leaver+1), client.Decommissioning))
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		brief, cancel := context.WithTimeout(ctx, 3*time.Second)
		_, err := kv.Get(brief, "a/1")
		if cancel(); err != nil {
			return
		} else if time.Now().After(deadline) {
			t.Fatal("the node still serves")
		}
	}
}
