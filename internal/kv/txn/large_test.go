package txn

import (
	"log/slog"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/harness/sim/world"
	"github.com/ebbkv/ebb/internal/kv/route"
)

func TestRenewalRaisesOnlyTheDateOfItsOwnTry(t *testing.T) {
	c := New(Config{Runtime: sched.Real, Clock: hlc.New(sched.Real)})
	c.clock.Forward(1000)
	m := &member{txn: &pb.Txn{Client: 1, Sequence: 2, Attempt: 3, User: "ann", Sent: 10}, answer: func(*pb.Response) {}}
	c.makeRenewable(m)
	sent := m.sent
	for _, step := range []struct {
		attempt    uint32
		user       string
		date, want int64
	}{{4, "ann", 20, 10}, {3, "bob", 20, 10}, {3, "ann", 30, 30}, {3, "ann", 20, 30}} {
		if c.Renew(&pb.Renew{Client: 1, Sequence: 2, Attempt: step.attempt, Sent: step.date}, step.user); sent.Load() != step.want {
			t.Errorf("after %v the date is %d", step, sent.Load())
		}
	}
	if c.Renew(&pb.Renew{Client: 1, Sequence: 2, Attempt: 3, Sent: 1 << 62}, "ann"); sent.Load() > c.clock.Now() {
		t.Error("the date is in the future")
	}
	m.answer(nil)
	for name := range c.renewals.Range {
		t.Errorf("%v is left", name)
	}
}

func TestLargeAttemptIsSparedOnlyWhileItIsRenewed(t *testing.T) {
	w := world.New(1)
	rt := w.NewProcess(&world.Clock{})
	err := w.Run(rt, 1_000_000, func() {
		// The other range never answers the prepare.
		var id *pb.LockID
		local := func(req *pb.Request, _ func(*pb.Response)) {
			if l := req.GetPrepare().GetLock(); l != nil {
				id = l.Id
			}
		}
		clock, home := hlc.New(rt), &pb.Span{End: []byte("g")}
		clock.Set(0)
		router := route.New(route.Config{Runtime: rt, Clock: clock, Self: 1, Local: local})
		for i, span := range []*pb.Span{home, {Start: home.End}} {
			desc := &pb.Range{Id: uint64(2 + i), Span: span, Generation: 1, Members: []*pb.Member{{Node: 1, Since: 1}}}
			router.Directory().Learn(&pb.Route{Range: desc, Leader: 1, Term: 1})
		}
		c := New(Config{Logger: slog.New(slog.DiscardHandler), Runtime: rt, Router: router, Clock: clock, Local: local})
		defer c.Close()
		writes := []*pb.Write{{Key: []byte("a")}, {Key: []byte("x"), Value: make([]byte, route.LargeTxn)}}
		c.Run(&pb.Txn{Client: 1, Sent: clock.Now(), Then: writes}, home, nil, 0, rt.Mono()+time.Minute, func(*pb.Response) {})
		sparedAfter := func(d time.Duration) bool {
			rt.Sleep(d)
			clock.Tick()
			return c.CheckDecide(&pb.Decide{Id: id, Patient: true}) != nil
		}
		for range 3 {
			if !sparedAfter(route.TryLife - time.Second) {
				t.Error("an attempt that can still commit is not spared")
			}
			c.Renew(&pb.Renew{Client: 1, Sent: clock.Now()}, "")
		}
		if sparedAfter(route.TryLife + time.Second) {
			t.Error("an attempt that can no longer commit is spared")
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}
