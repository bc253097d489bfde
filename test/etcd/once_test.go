package etcd_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ebbkv/ebb/client"
)

// putThrough keeps many puts of keys under a/ in flight, each with a timeout, until stop is called.
func putThrough(t *testing.T, kv *clientv3.Client, timeout time.Duration) (stop func()) {
	var stopped atomic.Bool
	var warm, writers sync.WaitGroup
	for w := range 64 {
		warm.Add(1)
		warmed := sync.OnceFunc(warm.Done)
		writers.Go(func() {
			for n := 0; !stopped.Load(); n++ {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				if _, err := kv.Put(ctx, fmt.Sprintf("a/%d/%d/%d", w%9+1, w, n), "bad"); err != nil {
					time.Sleep(10 * time.Millisecond)
				}
				cancel()
				warmed()
			}
		})
	}
	warm.Wait()
	return func() { stopped.Store(true); writers.Wait() }
}

var underA = []client.Span{client.Prefix([]byte("a/"))}

func wantNothingUnderA(t *testing.T, db *client.Client) {
	t.Helper()
	if n, _, err := db.Count(patient(t), underA, client.Current); n > 0 || err != nil {
		t.Errorf("%d writes landed after the rewind (%v)", n, err)
	}
}

func TestRevokedWritesDoNotLandAfterAPause(t *testing.T) {
	c := startSecure(t)
	ctx, db, token := patient(t), c.native(t), client.NewToken()
	check(t, db.PutUser(ctx, client.User{Name: "deploy", Grants: []client.Grant{{Prefix: []byte("a/"), Rights: []client.Right{client.CanWrite}}}}, token))
	before := must(db.Now(ctx))
	stop := putThrough(t, c.connect(t, clientv3.Config{Endpoints: c.Endpoints()[:1], Username: "deploy", Password: token}), time.Minute)
	c.Pause(0)
	check(t, db.PutUser(ctx, client.User{Name: "deploy"}, ""))
	must(db.Rewind(ctx, client.RewindPlan{Spans: underA, To: before}))
	c.Resume(0)
	time.Sleep(2 * time.Second)
	stop()
	wantNothingUnderA(t, db)
}

// The puts wait in the paused node's socket, and nothing in them says for how long.
func TestWritesThatWaitedThroughAStallDoNotLand(t *testing.T) {
	c := start(t)
	ctx, db := patient(t), c.native(t)
	kv := c.connect(t, clientv3.Config{Endpoints: c.Endpoints()[:1]})
	must(kv.Put(ctx, "b", "connected"))
	before := must(db.Now(ctx))
	must(kv.Put(ctx, "a/early", "bad"))
	c.Pause(0)
	var writers sync.WaitGroup
	for i := range 50 {
		writers.Go(func() { _, _ = kv.Put(ctx, fmt.Sprint("a/", i), "late") })
	}
	time.Sleep(7 * time.Second)
	must(db.Rewind(ctx, client.RewindPlan{Spans: underA, To: before}))
	c.Resume(0)
	writers.Wait()
	wantNothingUnderA(t, db)
	for errorOf(kv.Put(ctx, "b", "connected again")) != nil {
		check(t, ctx.Err())
		time.Sleep(50 * time.Millisecond)
	}
}

// The node is paused amid traffic, so it holds puts at every stage, and some that it has already dated and queued.
func TestWritesThatAStalledNodeHeldDoNotLand(t *testing.T) {
	c := start(t)
	ctx, db := patient(t), c.native(t)
	before := must(db.Now(ctx))
	kv := c.connect(t, clientv3.Config{Endpoints: c.Endpoints()[:1]})
	stop := putThrough(t, kv, time.Second)
	c.Pause(0)
	stop()
	time.Sleep(5 * time.Second)
	must(db.Rewind(ctx, client.RewindPlan{Spans: underA, To: before}))
	c.Resume(0)
	time.Sleep(2 * time.Second)
	wantNothingUnderA(t, db)
}

// resetting forwards connections to an address, and breaks each after a few of its answers.
func resetting(t *testing.T, address string) string {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for n := int64(0); ; n++ {
			in, err := listener.Accept()
			if err != nil {
				return
			}
			out := must(net.Dial("tcp", address))
			go func() { _, _ = io.Copy(out, in) }()
			go func() {
				_, _ = io.CopyN(in, out, 1500+97*(n%13))
				_, _ = in.Close(), out.Close()
			}()
		}
	}()
	return listener.Addr().String()
}

// This is the loop that docs/etcd.md advises, for a client that sends a call again by itself.
func TestIdempotencyKeyAppliesAWriteOnce(t *testing.T) {
	c := start(t)
	ctx, kv := patient(t), c.connect(t, clientv3.Config{Endpoints: []string{resetting(t, c.Endpoints()[0])}})
	var resent atomic.Int64
	send := func(txn func(clientv3.Txn) clientv3.Txn) *clientv3.TxnResponse {
		for ; ; resent.Add(1) {
			if resp, err := txn(kv.Txn(ctx)).Commit(); err == nil || ctx.Err() != nil {
				return must(resp, err)
			}
		}
	}
	increment := func(id string) {
		for {
			var n, revision int64
			if kvs := send(func(t clientv3.Txn) clientv3.Txn { return t.Then(clientv3.OpGet("a/1")) }).Responses[0].GetResponseRange().Kvs; len(kvs) > 0 {
				n, revision = must(strconv.ParseInt(string(kvs[0].Value), 10, 64)), kvs[0].ModRevision
			}
			resp := send(func(t clientv3.Txn) clientv3.Txn {
				return t.If(clientv3.Compare(clientv3.CreateRevision(id), "=", 0), clientv3.Compare(clientv3.ModRevision("a/1"), "=", revision)).
					Then(clientv3.OpPut(id, ""), clientv3.OpPut("a/1", fmt.Sprint(n+1))).
					Else(clientv3.OpGet(id))
			})
			if resp.Succeeded || resp.Responses[0].GetResponseRange().Count > 0 {
				return
			}
		}
	}
	var writers sync.WaitGroup
	for w := range 2 {
		writers.Go(func() {
			for i := range 25 {
				increment(fmt.Sprintf("c/done/%d/%d", w, i))
			}
		})
	}
	writers.Wait()
	if got := string(must(c.native(t).Get(ctx, []byte("a/1"))).Value); got != "50" || resent.Load() == 0 {
		t.Errorf("50 increments made %s, with %d calls sent again", got, resent.Load())
	}
}
