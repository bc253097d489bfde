package etcd_test

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
)

// watching returns a watch once it has been created.
func watching(t *testing.T, kv *clientv3.Client, key string, options ...clientv3.OpOption) clientv3.WatchChan {
	t.Helper()
	watch := kv.Watch(patient(t), key, append(options, clientv3.WithCreatedNotify())...)
	created := <-watch
	check(t, created.Err())
	return watch
}

// nextEvents returns at least so many events. No revision may be spread over two responses, nor be above its header's.
func nextEvents(t *testing.T, watch clientv3.WatchChan, count int) (events []*clientv3.Event) {
	t.Helper()
	for told := int64(0); len(events) < count; {
		resp, open := <-watch
		if !open || resp.Err() != nil {
			t.Fatalf("the watch ended after %d of %d events: %v", len(events), count, resp.Err())
		}
		for _, e := range resp.Events {
			if e.Kv.ModRevision <= told || e.Kv.ModRevision > resp.Header.Revision {
				t.Fatalf("revision %d is in the response for (%d, %d]", e.Kv.ModRevision, told, resp.Header.Revision)
			}
		}
		events, told = append(events, resp.Events...), resp.Header.Revision
	}
	return events
}

func wantEvents(t *testing.T, watch clientv3.WatchChan, want ...string) {
	t.Helper()
	var got []string
	for _, e := range nextEvents(t, watch, len(want)) {
		kind := e.Type.String()
		if e.IsCreate() {
			kind = "CREATE"
		}
		got = append(got, fmt.Sprintf("%s %s %.9s>%.9s", kind, e.Kv.Key, e.PrevKv.GetValue(), e.Kv.Value))
	}
	if !slices.Equal(got, want) {
		t.Fatalf("got %q, want %q", got, want)
	}
}

func TestWatch(t *testing.T) {
	c := start(t, "--memory", "256MiB")
	ctx, kv, db := patient(t), c.connect(t, clientv3.Config{}), c.native(t)
	t.Run("from now and from a revision", func(t *testing.T) {
		from := must(kv.Put(ctx, "a/1", "old")).Header.Revision
		live := watching(t, kv, "a/", clientv3.WithPrefix(), clientv3.WithPrevKV())
		one, deletions := watching(t, kv, "a/8", clientv3.WithFilterDelete()), watching(t, kv, "a/2", clientv3.WithFromKey(), clientv3.WithFilterPut())
		must(kv.Txn(ctx).Then(clientv3.OpPut("a/8", "x"), clientv3.OpPut("a/1", "new")).Commit())
		must(db.Delete(ctx, []byte("a/5"))) // which was never there
		must(db.Rewind(ctx, client.RewindPlan{Spans: []client.Span{client.Prefix([]byte("a/"))}, To: client.Timestamp(from)}))
		must(kv.Put(ctx, "a/8", "y"))
		want := []string{"PUT a/1 old>new", "CREATE a/8 >x", "PUT a/1 new>old", "DELETE a/8 x>", "CREATE a/8 >y"}
		wantEvents(t, live, want...)
		wantEvents(t, watching(t, kv, "a/", clientv3.WithPrefix(), clientv3.WithPrevKV(), clientv3.WithRev(from+1)), want...)
		wantEvents(t, one, "CREATE a/8 >x", "CREATE a/8 >y")
		wantEvents(t, deletions, "DELETE a/8 >")
	})
	t.Run("from a revision still to come", func(t *testing.T) {
		from := must(kv.Put(ctx, "future", "")).Header.Revision + 1_500_000
		watch := watching(t, kv, "future", clientv3.WithRev(from))
		for at := int64(0); at < from; time.Sleep(100 * time.Millisecond) {
			at = must(kv.Put(ctx, "future", "")).Header.Revision
		}
		if events := nextEvents(t, watch, 1); events[0].Kv.ModRevision < from {
			t.Errorf("a watch from %d got %v", from, events)
		}
	})
	t.Run("progress", func(t *testing.T) {
		own := c.connect(t, clientv3.Config{})
		asked, periodic := watching(t, own, "quiet"), watching(t, kv, "quiet", clientv3.WithProgressNotify())
		at := must(own.Put(ctx, "elsewhere", "")).Header.Revision
		for reached := int64(0); reached < at; reached = (<-asked).Header.Revision {
			check(t, own.RequestProgress(ctx))
		}
		if resp := <-periodic; !resp.IsProgressNotify() {
			t.Errorf("got %+v", resp)
		}
	})
	t.Run("what cannot be sent is compacted", func(t *testing.T) {
		old := <-kv.Watch(ctx, "k", clientv3.WithRev(5))
		wantError(t, old.Err(), rpctypes.ErrCompacted)
		for i := range 20 {
			must(kv.Put(ctx, fmt.Sprint("huge/", i), strings.Repeat("x", 1<<20)))
		}
		whole, keysOnly := watching(t, kv, "huge/", clientv3.WithPrefix(), clientv3.WithPrevKV()), watching(t, kv, "huge/", clientv3.WithPrefix())
		at := must(kv.Delete(ctx, "huge/", clientv3.WithPrefix())).Header.Revision
		if resp := <-whole; resp.CompactRevision != at+1 || len(resp.Events) > 0 {
			t.Errorf("for revision %d it got %d events, and was compacted at %d", at, len(resp.Events), resp.CompactRevision)
		}
		nextEvents(t, keysOnly, 20)
	})
	t.Run("a client that does not read holds up no other, and loses nothing", func(t *testing.T) {
		const puts = 30
		slow := must(etcd.NewWatchClient(dial(t, c.Endpoints()[0], grpc.WithStaticStreamWindowSize(1<<16))).Watch(ctx))
		create := &etcd.WatchCreateRequest{Key: []byte("slow/"), RangeEnd: []byte("slow0"), Fragment: true}
		check(t, slow.Send(&etcd.WatchRequest{RequestUnion: &etcd.WatchRequest_CreateRequest{CreateRequest: create}}))
		must(slow.Recv())
		check(t, slow.CloseSend())
		quick := watching(t, c.connect(t, clientv3.Config{Endpoints: c.Endpoints()[:1]}), "slow/", clientv3.WithPrefix())
		for i := 0; i < puts; i += 5 { // each revision is over gRPC's 4 MiB
			var ops []clientv3.Op
			for j := range 5 {
				ops = append(ops, clientv3.OpPut(fmt.Sprintf("slow/%02d", i+j), strings.Repeat("x", 1<<20)))
			}
			must(c.connect(t, clientv3.Config{MaxCallSendMsgSize: 8 << 20}).Txn(ctx).Then(ops...).Commit())
			nextEvents(t, quick, 5)
		}
		for i := 0; i < puts; {
			resp := must(slow.Recv())
			for _, e := range resp.Events {
				if want := fmt.Sprintf("slow/%02d", i); string(e.Kv.Key) != want {
					t.Fatalf("got %s, want %s", e.Kv.Key, want)
				}
				i++
			}
			if resp.Canceled || !resp.Fragment && i%5 != 0 {
				t.Fatalf("a response ends after %d events: %s", i, resp.CancelReason)
			}
		}
	})
	t.Run("more watchers of one revision than there is memory for", func(t *testing.T) {
		var watches []clientv3.WatchChan
		for range 40 {
			watches = append(watches, watching(t, kv, "popular"))
		}
		must(kv.Put(ctx, "popular", strings.Repeat("x", 1<<20)))
		must(kv.Put(ctx, "popular", "y"))
		for _, watch := range watches {
			wantEvents(t, watch, "CREATE popular >xxxxxxxxx", "PUT popular >y")
		}
	})
	t.Run("many watchers", func(t *testing.T) {
		var watches []clientv3.WatchChan
		var ops []clientv3.Op
		for i := range 1000 {
			key := fmt.Sprint("many/", i)
			watches, ops = append(watches, watching(t, kv, key)), append(ops, clientv3.OpPut(key, "v"))
		}
		must(kv.Txn(ctx).Then(ops...).Commit())
		for i, watch := range watches {
			wantEvents(t, watch, fmt.Sprintf("CREATE many/%d >v", i))
		}
	})
}

func TestWatchSeesEveryWriteOnceThroughRestarts(t *testing.T) {
	c := start(t)
	ctx, db := patient(t), c.native(t)
	watch := watching(t, c.connect(t, clientv3.Config{}), "a/", clientv3.WithPrefix())
	writing, stop := context.WithCancel(ctx)
	var writer sync.WaitGroup
	both := client.Txn{Then: []client.Write{client.Add([]byte("a/1"), 1), client.Add([]byte("a/8"), 1)}}
	writer.Go(func() {
		for writing.Err() == nil {
			_, _ = db.Txn(ctx, both) // whatever the outcome, the counts have no gap
		}
	})
	for node, end := range []func(int){c.Kill, c.Terminate, c.Kill} {
		end(node)
		must(db.Txn(ctx, both))
		check(t, c.Restart(node))
		check(t, c.AwaitReady(ctx, node))
	}
	stop()
	writer.Wait()
	total := int(must(db.Txn(ctx, both)).Sums[0])
	for i, e := range nextEvents(t, watch, 2*total) {
		if want := []string{"a/1", "a/8"}[i%2]; string(e.Kv.Key) != want || string(e.Kv.Value) != strconv.Itoa(i/2+1) {
			t.Fatalf("event %d of %d is %v", i, 2*total, e)
		}
	}
}

func TestARangeThatIsDownStopsOnlyItsOwnWatchers(t *testing.T) {
	c := &cluster{Cluster: devtest.Start(t, devcluster.Options{Nodes: 5, SplitKeys: splitKeys})}
	ctx, db, kv := patient(t), c.native(t), c.connect(t, clientv3.Config{Endpoints: c.Endpoints()[:1]})
	keys, watches := []string{"a/1", "a/3", "a/5", "a/7", "b", "c"}, map[string]clientv3.WatchChan{}
	for _, key := range keys {
		watches[key] = watching(t, kv, key)
	}
	// holders has the machines of each key's range, other than the one that serves the watches.
	nodes, holders := must(db.Nodes(ctx)), map[string][]int{}
	for _, key := range keys {
		for r, err := range db.Ranges(ctx, client.Key([]byte(key))) {
			check(t, err)
			for _, n := range nodes {
				if machine := slices.Index(c.Endpoints(), n.Address); machine > 0 && slices.Contains(r.Voters, n.ID) {
					holders[key] = append(holders[key], machine)
				}
			}
		}
	}
	down, victims := keys[0], holders[keys[0]][:2]
	up := keys[slices.IndexFunc(keys, func(key string) bool {
		return !slices.Contains(holders[key], victims[0]) || !slices.Contains(holders[key], victims[1])
	})]
	for _, victim := range victims {
		c.Kill(victim)
	}
	must(db.Put(ctx, []byte(up), []byte("during")))
	wantEvents(t, watches[up], "CREATE "+up+" >during")

	// Neither a watch that begins there nor a crowd that resumes there keeps another from catching up.
	late, past := watching(t, kv, down), clientv3.WithRev(int64(must(db.Now(ctx)))-time.Minute.Microseconds())
	for i := range 500 {
		watching(t, kv, fmt.Sprint(down, "/", i), past)
	}
	wantEvents(t, watching(t, kv, up, past), "CREATE "+up+" >during")
	for _, victim := range victims {
		check(t, c.Restart(victim))
	}
	must(db.Put(ctx, []byte(down), []byte("after")))
	wantEvents(t, watches[down], "CREATE "+down+" >after")
	wantEvents(t, late, "CREATE "+down+" >after")
}

// The first node back cannot know yet whether the user still exists.
func TestUsersWatchOutlastsAFullStop(t *testing.T) {
	c := startSecure(t)
	ctx, db := patient(t), c.native(t)
	watch := watching(t, c.login(t, "historian", client.CanReadHistory), "a/1")
	for i := range c.Endpoints() {
		c.Kill(i)
	}
	check(t, c.Restart(0))
	select {
	case resp := <-watch:
		t.Fatalf("the watch ended with %v", resp.Err())
	case <-time.After(5 * time.Second):
	}
	check(t, c.Restart(1))
	check(t, c.Restart(2))
	must(db.Put(ctx, []byte("a/1"), []byte("after")))
	wantEvents(t, watch, "CREATE a/1 >after")
}

func TestWatchNeedsTheRightToHistory(t *testing.T) { testWatchRights(t, startSecure(t)) }

func testWatchRights(t *testing.T, c *cluster) {
	ctx, historian := patient(t), c.login(t, "historian", client.CanReadHistory)
	for _, watch := range []clientv3.WatchChan{c.login(t, "reader", client.CanRead).Watch(ctx, "a/1"), historian.Watch(ctx, "a", clientv3.WithPrefix())} {
		if resp := <-watch; !strings.Contains(fmt.Sprint(resp.Err()), "permission denied") {
			t.Errorf("got %v", resp.Err())
		}
	}
	watch, db := watching(t, historian, "a/1"), c.native(t)
	must(db.Put(ctx, []byte("a/1"), []byte("seen")))
	wantEvents(t, watch, "CREATE a/1 >seen")
	check(t, db.DropUser(ctx, "historian"))
	must(db.Put(ctx, []byte("a/1"), []byte("secret")))
	if resp := <-watch; resp.Err() == nil || len(resp.Events) > 0 {
		t.Errorf("after its user was dropped, the watch got %+v", resp)
	}
}
