package announce

import (
	"context"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// A node whose clock is ahead reaches one neighbour and no hub. It has made no leap itself, and only the neighbour can tell it of the lead.
func TestCauseOfALeapWaitsItOut(t *testing.T) {
	const lead, size = 900 * time.Millisecond, 40
	var nodes []*pb.Node
	for id := range uint32(size) {
		nodes = append(nodes, &pb.Node{Id: id + 1})
	}
	config := func(self uint32, now time.Time) Config {
		clock := hlc.New(sched.Real)
		clock.Set(now.UnixMicro())
		return Config{Runtime: sched.Real, Clock: clock, Self: self, Nodes: func() []*pb.Node { return nodes }, InForce: func() bool { return true }}
	}
	silent := config(1, time.Now()).Clock
	neighbour, cfg := New(config(size-1, time.Now())), config(size, time.Now().Add(lead))
	cfg.Call = func(ctx context.Context, node uint32, req *pb.Request) (resp *pb.Response, err error) {
		if node != size-1 {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		neighbour.Answer(req.GetAnnounce(), func(r *pb.Response) { resp = r })
		return resp, nil
	}
	a := New(cfg)
	a.Hear(size - 1)
	ctx, cancel := context.WithCancel(t.Context())
	running := sched.NewGroup(sched.Real)
	running.Go(func() { a.Run(ctx) })
	defer running.Wait()
	defer cancel()

	at, released := cfg.Clock.Read(), make(chan error, 1)
	a.After(at, func(_ int64, err error) { released <- err })
	if err := <-released; err != nil {
		t.Fatal(err)
	}
	if behind := at - silent.Read(); behind >= 0 {
		t.Errorf("the write is acknowledged while the silent nodes are %d µs behind it", behind)
	}
}
