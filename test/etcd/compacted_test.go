package etcd_test

import (
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
)

func TestWatchResumesAtItsCompactRevision(t *testing.T) {
	c := &cluster{Cluster: devtest.Start(t, devcluster.Options{Settings: &pb.Settings{Retention: (15 * time.Second).Microseconds()}})}
	ctx, kv := patient(t), c.connect(t, clientv3.Config{})
	first := must(kv.Put(ctx, "other", "")).Header.Revision
	var revision int64
	for revision == 0 {
		time.Sleep(time.Second)
		must(kv.Put(ctx, "other", ""))
		revision = (<-kv.Watch(ctx, "other", clientv3.WithRev(first))).CompactRevision
	}
	time.Sleep(3 * time.Second) // the window's edge moves on
	watch := watching(t, kv, "k", clientv3.WithRev(revision))
	must(kv.Put(ctx, "k", "new"))
	wantEvents(t, watch, "CREATE k >new")
}
