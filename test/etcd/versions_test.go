package etcd_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/ebbkv/ebb/client"
)

func TestComparingWithWhatWasRead(t *testing.T) {
	ctx, kv := patient(t), start(t).connect(t, clientv3.Config{})
	holds := func(what string, compare clientv3.Cmp, want bool) {
		t.Helper()
		if resp, err := kv.Txn(ctx).If(compare).Commit(); err != nil || resp.Succeeded != want {
			t.Errorf("%s: got %v, %v; want %v", what, resp, err, want)
		}
	}
	must(kv.Put(ctx, "k", "1"))
	read := must(kv.Get(ctx, "k")).Kvs[0]
	unchanged := clientv3.Compare(clientv3.Version("k"), "=", read.Version)
	holds("untouched", unchanged, true)
	holds("present", clientv3.Compare(clientv3.CreateRevision("k"), ">", 0), true)
	must(kv.Put(ctx, "k", "2"))
	holds("written again", unchanged, false)
	holds("grown", clientv3.Compare(clientv3.Version("k"), ">", read.Version), true)
	must(kv.Delete(ctx, "k"))
	holds("deleted", unchanged, false)
	holds("absent by version", clientv3.Compare(clientv3.Version("k"), "=", 0), true)
	holds("absent by create_revision", clientv3.Compare(clientv3.CreateRevision("k"), "=", 0), true)

	if read.CreateRevision == read.ModRevision {
		t.Error("every write would be taken for a creation")
	}
	for what, compare := range map[string]clientv3.Cmp{
		"the create_revision read": clientv3.Compare(clientv3.CreateRevision("k"), "=", read.CreateRevision),
		"a version counted up":     clientv3.Compare(clientv3.Version("k"), "=", read.Version+1),
		"a count of writes":        clientv3.Compare(clientv3.Version("k"), "<", 1000),
	} {
		if _, err := kv.Txn(ctx).If(compare).Commit(); status.Code(err) != codes.Unimplemented {
			t.Errorf("%s: got %v, want a refusal", what, err)
		}
	}
}

func TestLimitedRangeCountsEveryKey(t *testing.T) {
	ctx, kv := patient(t), start(t).connect(t, clientv3.Config{})
	for i := range 9 {
		must(kv.Put(ctx, fmt.Sprint("a/", i+1), "v"))
	}
	for _, order := range []clientv3.SortOrder{clientv3.SortAscend, clientv3.SortDescend} {
		resp := must(kv.Get(ctx, "a/", clientv3.WithPrefix(), clientv3.WithLimit(2), clientv3.WithSort(clientv3.SortByKey, order)))
		if len(resp.Kvs) != 2 || !resp.More || resp.Count != 9 {
			t.Errorf("got %v", resp)
		}
	}
	resp := must(kv.Get(metadata.AppendToOutgoingContext(ctx, "ebb-skip-count", "yes"), "a/", clientv3.WithPrefix(), clientv3.WithLimit(2)))
	if len(resp.Kvs) != 2 || !resp.More || resp.Count != 3 {
		t.Errorf("without the count, got %v", resp)
	}
}

var pagedKeys = flag.Int("paged-keys", 6000, "how many keys TestPagingCountsEveryPage pages through")

// Pages come through every node in turn, while the present changes. With -paged-keys it is also a benchmark.
func TestPagingCountsEveryPage(t *testing.T) {
	c := start(t)
	ctx, db, kv, n := t.Context(), c.native(t), c.connect(t, clientv3.Config{}), *pagedKeys
	key := func(i int) string { return fmt.Sprintf("a/%d/%09d", 1+9*i/n, i) }
	for i := 0; i < n; i += 2000 {
		var writes []client.Write
		for j := i; j < min(i+2000, n); j++ {
			writes = append(writes, client.Put([]byte(key(j)), nil))
		}
		must(db.Txn(ctx, client.Txn{Then: writes}))
	}
	revision, limit := int64(must(db.Now(ctx))), min(n/60, 1000)
	for _, order := range []clientv3.SortOrder{clientv3.SortAscend, clientv3.SortDescend} {
		began, from, to := time.Now(), "a/", "a0"
		for left := n; left > 0; left -= limit {
			page := must(kv.Get(ctx, from, clientv3.WithRange(to), clientv3.WithRev(revision), clientv3.WithLimit(int64(limit)), clientv3.WithSort(clientv3.SortByKey, order)))
			if page.Count != int64(left) || page.More != (left > limit) {
				t.Fatalf("with %d keys left, the count is %d and more is %t", left, page.Count, page.More)
			}
			if last := string(page.Kvs[len(page.Kvs)-1].Key); order == clientv3.SortAscend {
				from = last + "\x00"
			} else {
				to = last
			}
			if left%(20*limit) == 0 {
				must(kv.Delete(ctx, key(n-left)))
			}
		}
		t.Logf("%d keys took %v", n, time.Since(began))
	}
}
