package control

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/base/sched/schedtest"
	"github.com/ebbkv/ebb/internal/cluster/meta"
	"github.com/ebbkv/ebb/internal/cluster/meta/metatest"
)

// rig is a controller over records of three nodes, whose reports the test makes up.
type rig struct {
	*Controller
	t    *testing.T
	db   *meta.DB
	term atomic.Uint64 // 0 while the node does not lead
	// greeter is the token of whoever answers at any address.
	greeter atomic.Uint64
	// leavesAtGreeting makes the meta range leave the node once it has greeted someone.
	leavesAtGreeting, left atomic.Bool
}

func newRig(t *testing.T) *rig { return rigOver(t, metatest.New(t)) }

func rigOver(t *testing.T, db *meta.DB) *rig {
	r := &rig{t: t, db: db}
	r.term.Store(1)
	if _, err := db.NameEpoch(t.Context(), firstEpoch); err != nil {
		t.Fatal(err)
	}
	tasks := sched.NewGroup(schedtest.Bubble)
	t.Cleanup(tasks.Wait)
	r.Controller = New(t.Context(), tasks, Config{
		Runtime: schedtest.Bubble, Logger: slog.New(slog.DiscardHandler), Clock: hlc.New(schedtest.Bubble), Meta: r.db,
		MetaRoute: func() (*pb.Route, bool) {
			if r.left.Load() {
				return nil, false
			}
			term := r.term.Load()
			return state(pb.MetaRange, "", "", 1, 1, term).Route, term != 0
		},
		MetaBehind: func() ([]uint32, error) { return nil, nil },
		Call:       func(context.Context, uint32, *pb.Request) (*pb.Response, error) { return &pb.Response{}, nil },
		Greet: func(context.Context, string) (*pb.HelloResult, error) {
			r.left.Store(r.leavesAtGreeting.Load())
			return &pb.HelloResult{Node: &pb.Node{Token: r.greeter.Load()}, Versions: pb.BuildVersions()}, nil
		},
		Adopt: func(context.Context) ([]*pb.Problem, error) { return nil, nil },

		Steward: idleSteward{},
	})
	return r
}

// firstEpoch has nodes 1 to 3 as keepers, in the incarnations that their reports leave unset.
var firstEpoch = &pb.Epoch{Number: 1, Keepers: []*pb.Epoch_Keeper{{Node: 1}, {Node: 2}, {Node: 3}}, Dated: true, Floor: 1}

type idleSteward struct{}

func (idleSteward) Current() *pb.Epoch                       { return nil }
func (idleSteward) Hear(uint32, *pb.KeeperState)             {}
func (idleSteward) Settle(context.Context, []*pb.Node) error { return nil }
func (idleSteward) Replace(context.Context, []uint32) error  { return nil }

func (r *rig) report(report *pb.Report) *pb.ReportResult {
	r.t.Helper()
	resp, err := r.Handle(r.t.Context(), &pb.Request{Op: &pb.Request_Report{Report: report}})
	if err != nil {
		r.t.Fatal(err)
	}
	return resp.GetReport()
}

func (r *rig) join(address string, token uint64) error {
	_, err := r.Handle(r.t.Context(), &pb.Request{Op: &pb.Request_Join{Join: &pb.Join{Node: &pb.Node{Address: address, Token: token}}}})
	return err
}

func TestEachLeaderAsksForFullReports(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		change := report(2, false)
		change.Term, change.Edition = 1, r.report(report(2, true)).Update.Edition
		if result := r.report(change); result.Resend || result.SizeVT() > 128 {
			t.Fatalf("an idle report is answered with %v", result)
		}
		r.term.Store(0)
		if _, err := r.Handle(t.Context(), &pb.Request{Op: &pb.Request_Report{Report: change}}); !pb.Is(err, pb.Code_NOT_LEADER) {
			t.Fatalf("a follower answers %v", err)
		}
		r.term.Store(2)
		if !r.report(change).Resend {
			t.Fatal("a new leader took changes to a directory that it never had")
		}
	})
}

func TestJoinCannotTakeARunningNodesAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.greeter.Store(2)
		if err := r.join("b", 4); !pb.Is(err, pb.Code_CONFLICT) {
			t.Fatalf("joining at the address of a running node: %v", err)
		}
		r.greeter.Store(4)
		if err := r.join("b", 4); err != nil {
			t.Fatal(err)
		}
		if lost := r.report(report(1, true)).Update.Rules.Lost; len(lost) > 0 {
			t.Fatalf("lost nodes are %v after a new disk came up at node 2's address", lost)
		}
	})
}

func TestJoinerIsNotSentAwayWithoutARoute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.greeter.Store(77)
		r.leavesAtGreeting.Store(true)
		if err := r.join("new:7100", 77); !pb.Is(err, pb.Code_UNAVAILABLE) {
			t.Fatalf("got %v", err)
		}
	})
}

func TestSilentNodeIsReplacedOnlyAfterTheGracePeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		const grace = 2 * time.Second
		if err := r.db.Configure(t.Context(), &pb.Configure{Settings: &pb.Settings{RepairAfter: grace.Microseconds()}}); err != nil {
			t.Fatal(err)
		}
		began := time.Now()
		r.greeter.Store(4)
		if err := r.join("d", 4); err != nil {
			t.Fatal(err)
		}
		for led := state(2, "", "", 1, 1, 1); time.Since(began) < time.Minute; time.Sleep(20 * time.Millisecond) {
			r.report(report(2, true))
			r.report(report(4, true))
			for _, order := range r.report(report(1, true, led)).Orders {
				switch waited := time.Since(began); {
				case order.Range != 2:
				case waited < grace:
					t.Fatalf("order %v after only %v", order, waited)
				case order.Remove != 0 && order.Add == 0 && led.Route.Range.Member(4) == nil:
					t.Fatalf("order %v removes a replica before its replacement is added", order)
				case order.Add == 4:
					led = state(2, "", "", 2, 1, 1)
					led.Route.Range.Members = append(led.Route.Range.Members, &pb.Member{Node: 4})
				case order.Remove == 3 && led.Route.Range.Member(4) != nil:
					return
				}
			}
		}
		t.Fatal("node 3 was never replaced")
	})
}

// Node 1 has come back with a descriptor from before node 4 joined. The range's real members are all silent.
func TestOnlyLeadersCanSayThatANodeIsInNoRange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.greeter.Store(4)
		if err := errors.Join(r.join("d", 4), r.db.SetNodeState(t.Context(), 4, pb.Node_DECOMMISSIONING)); err != nil {
			t.Fatal(err)
		}
		removedWithin := func(limit time.Duration, leader uint32) bool {
			for began := time.Now(); time.Since(began) < limit; time.Sleep(20 * time.Millisecond) {
				if meta.FindNode(r.report(report(1, true, state(2, "", "", 1, leader, 1))).Update.Nodes, 4).Gone() {
					return true
				}
			}
			return false
		}
		if removedWithin(2*emptyFor, 0) {
			t.Error("the node was removed on the word of a replica that knows no leader")
		}
		if !removedWithin(time.Minute, 1) {
			t.Error("the node was not removed on the word of the leader")
		}
	})
}

func TestStatusAsksEveryNodeOfALargeCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		var off atomic.Bool
		const nodes = 2 * freshNodes
		r.cfg.Call = func(_ context.Context, node uint32, _ *pb.Request) (*pb.Response, error) {
			if node == nodes && off.Load() {
				return nil, pb.Errorf(pb.Code_UNREACHABLE, "connection refused")
			}
			return &pb.Response{}, nil
		}
		for id := uint64(4); id <= nodes; id++ {
			r.greeter.Store(id)
			if err := r.join(fmt.Sprint("n", id), id); err != nil {
				t.Fatal(err)
			}
		}
		for id := range uint32(nodes) {
			r.report(report(id+1, true))
		}
		off.Store(true)
		resp, err := r.Handle(t.Context(), &pb.Request{Op: &pb.Request_GetStatus{GetStatus: &pb.GetStatus{}}})
		if !slices.ContainsFunc(resp.GetStatus().GetProblems(), func(p *pb.Problem) bool { return p.Kind == pb.Problem_NODE_DOWN && p.Node == nodes }) {
			t.Errorf("just after a node went off, status has %v, %v", resp.GetStatus().GetProblems(), err)
		}
	})
}
