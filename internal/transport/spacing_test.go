package transport

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestGapFollowsTheQueue(t *testing.T) {
	const ms = time.Millisecond
	s, at := spacing{path: new(path)}, time.Hour
	want := func(gap time.Duration, after string, recent, quickest time.Duration) {
		t.Helper()
		if s.measure(at, recent, quickest); s.gap != gap {
			t.Errorf("after %s the gap is %v, and not %v", after, s.gap, gap)
		}
	}
	want(0, "a long round trip", 160*ms, 150*ms)
	want(40*ms, "a queue", 330*ms, 150*ms)
	want(longestGap, "a long queue", 5000*ms, 150*ms)
	want(0, "its end", 150*ms, 150*ms)
	want(0, "a kernel that tells nothing", 0, 0)
	s = spacing{path: s.path}
	want(40*ms, "a new connection amid a queue", 330*ms, 330*ms)
	at += 5 * time.Minute
	want(0, "the path has grown longer", 330*ms, 330*ms)
}

func TestOnlyShortMessagesWaitOutAGap(t *testing.T) {
	for name, last := range map[string]*pb.Packet{
		"a heartbeat":    {Heartbeat: new(pb.Heartbeat)},
		"a long message": {Messages: []*pb.RangeMessage{appendOf(1, 1, chunkBytes)}},
	} {
		l := newLink(nil, Caller{})
		l.conn.spacing.gap, l.conn.spacing.wrote = time.Hour, now()
		for range 10 {
			if l.send(new(pb.Packet), 0); len(l.conn.Output(nil)) > 0 {
				t.Fatal("a short message did not wait")
			}
		}
		l.send(last, last.SizeVT())
		if l.conn.Output(nil); l.conn.backlog.Load() != 0 {
			t.Errorf("%s did not take the others along", name)
		}
	}
}

func TestAMessageThatWaitsIsSentWhenTheGapEnds(t *testing.T) {
	_, address := serve(t, plenty, Caller{Handle: echo})
	pool := newPool(t)
	answered(t, pool, address, get([]byte("k")))
	v, _ := pool.peers.Load(address)
	p := v.(*peer)
	p.mu.Lock()
	c := p.conn
	p.mu.Unlock()
	c.mu.Lock()
	c.spacing.gap, c.spacing.wrote, c.spacing.measured = longestGap, now(), now()+time.Hour
	c.mu.Unlock()
	// It is no call of the pool's, so no ping comes to take it along.
	req := get([]byte("k"))
	c.sendRequest(req, req.SizeVT(), 1<<40)
	c.flushNow()
	eventually(t, "it is sent", func() bool { return c.backlog.Load() == 0 })
}
