package etcd_test

import (
	"context"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/ebbkv/ebb/client"
)

// holdUp forwards one connection. While it is locked it keeps what the client sends, and it then passes that on at its first pace.
type holdUp struct {
	sync.Mutex
	address string
	drained chan struct{}
	// sent is all that has come from the client, held up or not.
	sent atomic.Value
}

// awaitCall returns once the client has sent a call that names a key.
func (h *holdUp) awaitCall(t *testing.T, key string) {
	for ctx := patient(t); ; time.Sleep(time.Millisecond) {
		if sent, _ := h.sent.Load().(string); strings.Contains(sent, key) {
			return
		}
		check(t, ctx.Err())
	}
}

func newHoldUp(t *testing.T, address string) *holdUp {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = listener.Close() })
	h := &holdUp{address: listener.Addr().String(), drained: make(chan struct{})}
	type piece struct {
		data []byte
		at   time.Time
	}
	go func() {
		in, out, pieces := must(listener.Accept()), must(net.Dial("tcp", address)), make(chan piece, 1000)
		defer close(h.drained)
		defer out.Close()
		go func() { _, _ = io.Copy(in, out) }()
		go func() {
			defer close(pieces)
			defer in.Close()
			for sent := ""; ; {
				buf := make([]byte, 4096)
				n, err := in.Read(buf)
				sent += string(buf[:n])
				h.sent.Store(sent)
				if pieces <- (piece{buf[:n], time.Now()}); err != nil {
					return
				}
			}
		}()
		var delay time.Duration
		for p := range pieces {
			time.Sleep(time.Until(p.at.Add(delay)))
			h.Lock()
			delay = time.Since(p.at)
			h.Unlock()
			_, _ = out.Write(p.data)
		}
	}()
	return h
}

func TestAPutThatTheNetworkHeldUpDoesNotLandAfterARewind(t *testing.T) {
	c := start(t)
	ctx, db := patient(t), c.native(t)
	// A connection that has just written needs no ping first, and one that has only read does.
	for _, hasWritten := range []bool{true, false} {
		before := must(db.Now(ctx))
		must(db.Put(ctx, []byte("a/1"), []byte("bad")))
		link := newHoldUp(t, c.Endpoints()[0])
		conn := dial(t, link.address)
		kv := etcd.NewKVClient(conn)
		must(kv.Range(ctx, &etcd.RangeRequest{Key: []byte("b")}))
		if hasWritten {
			must(kv.Put(ctx, &etcd.PutRequest{Key: []byte("b")}))
		}
		link.Lock()
		brief, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
		if _, err := kv.Put(brief, &etcd.PutRequest{Key: []byte("a/1"), Value: []byte("late")}); err == nil {
			t.Fatal("the put was not held up")
		}
		cancel()
		check(t, conn.Close())
		must(db.Rewind(ctx, client.RewindPlan{Spans: underA, To: before}))
		link.Unlock()
		<-link.drained
		wantNothingUnderA(t, db)
	}
}
