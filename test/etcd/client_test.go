package etcd_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/ebbkv/ebb/client"
)

func wantError(t *testing.T, err, want error) {
	t.Helper()
	if !errors.Is(rpctypes.Error(err), want) {
		t.Errorf("got %v, want %v", err, want)
	}
}

func wantStatus(t *testing.T, err error, code codes.Code, text string) {
	t.Helper()
	if status.Code(err) != code || !strings.Contains(err.Error(), text) {
		t.Errorf("got %v, want %v with %q", err, code, text)
	}
}

func errorOf[T any](_ T, err error) error { return err }

func TestGoClient(t *testing.T) {
	c := start(t)
	// A client with a password carries on if the cluster has no logins.
	kv := c.connect(t, clientv3.Config{RejectOldCluster: true, DialTimeout: time.Minute, Username: "any", Password: "any"})
	db := c.native(t)
	for _, test := range []struct {
		name string
		run  func(*testing.T, *clientv3.Client, *client.Client)
	}{
		{"STM", testSTM},
		{"a tag lets a rewind undo one writer", testTagAndRewind},
		{"a header revision is readable at once on any node", testHeaderRevisions},
		{"Compact drops nothing", testCompact},
		{"refusals", testRefusals},
		{"limits", testLimits},
	} {
		t.Run(test.name, func(t *testing.T) { test.run(t, kv, db) })
	}
	t.Run("a client finds the other nodes", func(t *testing.T) {
		kv := c.connect(t, clientv3.Config{Endpoints: c.Endpoints()[:1]})
		check(t, kv.Sync(patient(t)))
		for _, address := range c.Endpoints() {
			if !slices.Contains(kv.Endpoints(), "http://"+address) {
				t.Errorf("%s is not among %v", address, kv.Endpoints())
			}
		}
	})
}

// transfer moves 1 between two of the accounts a/1 to a/9, which start at 0, and counts itself in tally.
func transfer(tally string) func(concurrency.STM) error {
	from := rand.IntN(9)
	to := (from + 1 + rand.IntN(8)) % 9
	return func(stm concurrency.STM) error {
		for key, change := range map[string]int{fmt.Sprint("a/", from+1): -1, fmt.Sprint("a/", to+1): 1, tally: 1} {
			n, _ := strconv.Atoi(stm.Get(key))
			stm.Put(key, strconv.Itoa(n+change))
		}
		return nil
	}
}

// sum adds up the values under a prefix, in one read.
func sum(t *testing.T, kv *clientv3.Client, prefix string) (total int) {
	t.Helper()
	resp, err := kv.Get(patient(t), prefix, clientv3.WithPrefix())
	if err != nil {
		t.Error(err)
		return 0
	}
	for _, pair := range resp.Kvs {
		total += must(strconv.Atoi(string(pair.Value)))
	}
	return total
}

func testSTM(t *testing.T, kv *clientv3.Client, _ *client.Client) {
	const workers, each = 6, 25
	levels := []concurrency.Isolation{concurrency.SerializableSnapshot, concurrency.Serializable, concurrency.RepeatableReads}
	var group sync.WaitGroup
	for w := range workers {
		group.Go(func() {
			for range each {
				if _, err := concurrency.NewSTM(kv, transfer(fmt.Sprint("c/", w)), concurrency.WithAbortContext(patient(t)), concurrency.WithIsolation(levels[w%3])); err != nil {
					t.Error(err)
				}
				if total := sum(t, kv, "a/"); total != 0 {
					t.Errorf("the accounts add up to %d", total)
				}
			}
		})
	}
	group.Wait()
	if n := sum(t, kv, "c/"); n != workers*each {
		t.Errorf("%d transfers were applied, not %d", n, workers*each)
	}
}

func testTagAndRewind(t *testing.T, kv *clientv3.Client, db *client.Client) {
	ctx := patient(t)
	good := must(kv.Put(ctx, "tag/1", "good")).Header.Revision
	bad := must(kv.Put(metadata.AppendToOutgoingContext(ctx, "ebb-tag", "deploy-2"), "tag/1", "bad")).Header.Revision
	must(kv.Put(ctx, "tag/2", "later"))
	if v := must(db.Get(ctx, []byte("tag/1"))); v.Tag != "deploy-2" || int64(v.At) != bad {
		t.Errorf("the write at %d is stored as %+v", bad, v)
	}
	must(db.Rewind(ctx, client.RewindPlan{Spans: []client.Span{client.Prefix([]byte("tag/"))}, To: client.Timestamp(good), OnlyTag: "deploy-2"}))
	kvs := must(kv.Get(ctx, "tag/", clientv3.WithPrefix())).Kvs
	if len(kvs) != 2 || string(kvs[0].Value) != "good" || kvs[0].ModRevision <= bad {
		t.Errorf("after the rewind: %v", kvs)
	}
	for _, stale := range []int64{good, bad} {
		if must(kv.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision("tag/1"), "=", stale)).Commit()).Succeeded {
			t.Errorf("a compare with %d, from before the rewind, holds", stale)
		}
	}
	wantStatus(t, errorOf(kv.Put(metadata.AppendToOutgoingContext(ctx, "ebb-tag", "rewind:1"), "tag/1", "")), codes.InvalidArgument, "reserved")
}

// The client takes the nodes in turn.
func testHeaderRevisions(t *testing.T, kv *clientv3.Client, _ *client.Client) {
	ctx := patient(t)
	for i := range 50 {
		value := strconv.Itoa(i)
		put := must(kv.Put(ctx, "b/header", value)).Header.Revision
		read := must(kv.Get(ctx, "b/header")).Header.Revision
		past := must(kv.Get(ctx, "b/header", clientv3.WithRev(put))).Header.Revision
		for _, revision := range []int64{put, read, past} {
			resp, err := kv.Get(ctx, "a/x", clientv3.WithRange("c"), clientv3.WithRev(revision), clientv3.WithSerializable())
			if err != nil || len(resp.Kvs) != 1 || string(resp.Kvs[0].Value) != value {
				t.Fatalf("at %d, after a put of %s at %d: %v %v", revision, value, put, resp, err)
			}
		}
	}
}

func testCompact(t *testing.T, kv *clientv3.Client, _ *client.Client) {
	ctx := patient(t)
	old := must(kv.Put(ctx, "compact", "old")).Header.Revision
	must(kv.Compact(ctx, must(kv.Put(ctx, "compact", "new")).Header.Revision, clientv3.WithCompactPhysical()))
	if value := string(must(kv.Get(ctx, "compact", clientv3.WithRev(old))).Kvs[0].Value); value != "old" {
		t.Errorf("got %q", value)
	}
	wantError(t, errorOf(kv.Compact(ctx, tooNew)), rpctypes.ErrFutureRev)
}

func testRefusals(t *testing.T, kv *clientv3.Client, _ *client.Client) {
	ctx := patient(t)
	write := clientv3.OpPut("refused", "")
	when := func(compare clientv3.Cmp) error {
		return errorOf(kv.Txn(ctx).If(compare).Then(write).Else(write).Commit())
	}
	with := func(op clientv3.Op) error { return errorOf(kv.Txn(ctx).Then(write, op).Commit()) }
	for name, err := range map[string]error{
		"Lease/LeaseGrant":             errorOf(kv.Grant(ctx, 10)),
		"Auth/UserAdd":                 errorOf(kv.UserAdd(ctx, "ann", "secret")),
		"changing an alarm":            errorOf(kv.AlarmDisarm(ctx, &clientv3.AlarmMember{MemberID: 1, Alarm: etcd.AlarmType_NOSPACE})),
		"comparing version":            when(clientv3.Compare(clientv3.Version("k"), "=", 2)),
		"comparing create_revision":    when(clientv3.Compare(clientv3.CreateRevision("k"), ">", 2)),
		"comparing LEASE":              when(clientv3.Compare(clientv3.LeaseValue("k"), "=", 0)),
		"comparing a range":            when(clientv3.Compare(clientv3.ModRevision("k"), "=", 0).WithPrefix()),
		"nested transaction":           with(clientv3.OpTxn(nil, nil, nil)),
		"ignore_value":                 with(clientv3.OpPut("k", "", clientv3.WithIgnoreValue())),
		"ignore_lease":                 with(clientv3.OpPut("k", "", clientv3.WithIgnoreLease())),
		"sorting by MOD":               with(clientv3.OpGet("k", clientv3.WithLastRev()...)),
		"filtering by mod_revision":    with(clientv3.OpGet("k", clientv3.WithMinModRev(1))),
		"filtering by create_revision": with(clientv3.OpGet("k", clientv3.WithMaxCreateRev(1))),
	} {
		wantStatus(t, err, codes.Unimplemented, name)
	}
	wantError(t, with(clientv3.OpDelete("r", clientv3.WithFromKey())), rpctypes.ErrDuplicateKey)
	if must(kv.Get(ctx, "refused")).Count != 0 {
		t.Error("a refused transaction wrote")
	}

	var trailer metadata.MD
	_, err := etcd.NewKVClient(kv.ActiveConnection()).Range(ctx, &etcd.RangeRequest{Key: []byte("k"), Revision: tooOld}, grpc.Trailer(&trailer))
	wantError(t, err, rpctypes.ErrCompacted)
	if cause := fmt.Sprint(trailer["ebb-cause-bin"]); !strings.Contains(cause, "the earliest readable time is") {
		t.Errorf("the cause is %s", cause)
	}
}

func testLimits(t *testing.T, kv *clientv3.Client, _ *client.Client) {
	ctx, raw := patient(t), etcd.NewKVClient(kv.ActiveConnection())
	put := func(key, value int) error {
		return errorOf(raw.Put(ctx, &etcd.PutRequest{Key: []byte(strings.Repeat("z", key)), Value: make([]byte, value)}))
	}
	check(t, put(client.MaxKey, client.MaxValue))
	if kvs := must(kv.Get(ctx, "z", clientv3.WithPrefix())).Kvs; len(kvs) != 1 || len(kvs[0].Value) != client.MaxValue {
		t.Errorf("the largest value came back in %d keys", len(kvs))
	}
	wantStatus(t, put(client.MaxKey+1, 0), codes.InvalidArgument, "the limit is 4096")
	wantError(t, put(1, client.MaxValue+1), rpctypes.ErrRequestTooLarge)
	wantStatus(t, put(1, 100<<20), codes.InvalidArgument, "the limit is 16 MiB")

	swaps := func(prefix string, n int) (ops []clientv3.Op) {
		for i := range n {
			ops = append(ops, clientv3.OpPut(fmt.Sprint(prefix, i), "", clientv3.WithPrevKV()))
		}
		return ops
	}
	always := clientv3.Compare(clientv3.Version("absent"), "=", 0)
	if resp, err := kv.Txn(ctx).If(always).Then(swaps("many/", 2500)...).Else(swaps("other/", 2500)...).Commit(); err != nil || len(resp.Responses) != 2500 {
		t.Errorf("the longest transaction: %v", err)
	}
	wantError(t, errorOf(kv.Txn(ctx).Then(swaps("many/", 2501)...).Commit()), rpctypes.ErrTooManyOps)
	huge := &etcd.TxnRequest{Success: slices.Repeat([]*etcd.RequestOp{{}}, 5_000_000)}
	wantStatus(t, errorOf(raw.Txn(ctx, huge)), codes.InvalidArgument, "parts")
}

func TestAnswersStayWithinMemory(t *testing.T) {
	c := start(t, "--memory", "256MiB")
	ctx, kv := patient(t), c.connect(t, clientv3.Config{})
	for i := range 24 {
		must(kv.Put(ctx, fmt.Sprint("a/", i), strings.Repeat("x", 1<<20)))
	}
	wantStatus(t, errorOf(kv.Get(ctx, "a/", clientv3.WithPrefix())), codes.InvalidArgument, "ask for fewer keys")
	// Each of these needs most of the room, so they fail unless the one before gave it all back.
	for range 9 {
		if resp, err := kv.Get(ctx, "a/", clientv3.WithPrefix(), clientv3.WithLimit(12)); err != nil || len(resp.Kvs) != 12 || !resp.More {
			t.Fatalf("a page: %v", err)
		}
	}
	wantStatus(t, errorOf(kv.Delete(ctx, "a/", clientv3.WithPrefix(), clientv3.WithPrevKV())), codes.DataLoss, "was applied at revision")
	if n := must(kv.Get(ctx, "a/", clientv3.WithPrefix(), clientv3.WithCountOnly())).Count; n != 0 {
		t.Errorf("%d keys are left", n)
	}
}

//ci:alone a node's peak of memory rises when its garbage collector is short of CPU
func TestLargeCallsAtOnceStayWithinMemory(t *testing.T) {
	const memory = 512 << 20
	c := start(t, "--memory", fmt.Sprint(memory>>20, "MiB"))
	ctx, value := patient(t), make([]byte, client.MaxValue)
	flood := func(call func(kv etcd.KVClient, i int) error) {
		var group sync.WaitGroup
		var served atomic.Int64
		for range 8 {
			kv := etcd.NewKVClient(dial(t, c.Endpoints()[0], grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(memory))))
			for i := range 24 {
				group.Go(func() {
					if err := call(kv, i); err != nil {
						wantError(t, err, rpctypes.ErrTooManyRequests)
					} else {
						served.Add(1)
					}
				})
			}
		}
		group.Wait()
		peak := must(c.native(t).NodeStatus(ctx, 1)).PeakMemory
		t.Logf("%d served, peak %d MiB", served.Load(), peak>>20)
		if served.Load() == 0 || peak > memory {
			t.Errorf("%d calls were served, and the node has used %d MiB", served.Load(), peak>>20)
		}
	}
	put := func(kv etcd.KVClient, i int) error {
		return errorOf(kv.Put(ctx, &etcd.PutRequest{Key: splitKeys[i%len(splitKeys)], Value: value}))
	}
	for i := range splitKeys {
		check(t, put(etcd.NewKVClient(dial(t, c.Endpoints()[0])), i))
	}
	flood(put)
	flood(func(kv etcd.KVClient, i int) error {
		return errorOf(kv.Range(ctx, &etcd.RangeRequest{Key: splitKeys[i%len(splitKeys)]}))
	})
	flood(func(kv etcd.KVClient, _ int) error {
		return errorOf(kv.Range(ctx, &etcd.RangeRequest{Key: []byte("a"), RangeEnd: []byte("d")}))
	})
}
