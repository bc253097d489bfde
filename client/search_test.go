//go:build integration

package client_test

import (
	"errors"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/route"
	"github.com/ebbkv/ebb/internal/transport"
)

// stalePin adds a pin to every policy, and has pages read as if the range knew of it too.
type stalePin struct {
	route.Network
	pin *pb.Pin
}

func (n stalePin) Send(address string, req *pb.Request, done func(*pb.Response)) {
	req.Pinned = req.Pinned || req.GetPage() != nil
	n.Network.Send(address, req, func(resp *pb.Response) {
		if policy := resp.GetPolicy(); policy != nil {
			policy.Pins = append(policy.Pins, n.pin)
		}
		done(resp)
	})
}

func TestSearchForToDropsAPinThatHasGone(t *testing.T) {
	s, cluster := ownCluster(t, nil)
	// A pin of one key keeps the range's history readable, as it is until collection has caught up.
	before := s.txn("app", s.putOf(0, "good"))
	_, err := s.Pin(ctx, "one", []client.Span{client.Key(s.key(0))}, before, time.Hour)
	s.ok(err)
	s.outliveWindow([]byte("unpinned"), s.txn("bad", s.putOf(0, "old")))
	_, err = s.Configure(ctx, client.Settings{Retention: time.Hour})
	s.ok(err)
	recent := s.txn("bad", s.putOf(0, "new"))

	pool := transport.NewPool(transport.Config{})
	defer pool.Close()
	network := stalePin{pool, &pb.Pin{Name: "one", Spans: []*pb.Span{keys.Point(s.key(0))}, At: int64(before)}}
	stale := client.Over(sched.Real, network, client.Options{Endpoints: cluster.Endpoints()})
	defer stale.Close()
	s.ok(s.Unpin(ctx, "one"))
	done, err := stale.Rewind(ctx, client.RewindPlan{Spans: []client.Span{client.Key(s.key(0))}, NotCounters: s.all(), OnlyTag: "bad"})
	if errors.Is(err, client.ErrTooOld) || done.To != recent-1 {
		t.Errorf("the rewind goes back to %d, and ends with %v", done.To, err)
	}
}

// fewerCuts shows each rewind's record as release 0.2.0, which missed some cuts, might have made it.
type fewerCuts struct{ route.Network }

func (n fewerCuts) Send(address string, req *pb.Request, done func(*pb.Response)) {
	n.Network.Send(address, req, func(resp *pb.Response) {
		if account := resp.GetJob().GetAccount(); account != nil {
			account.Cut = 0
		}
		done(resp)
	})
}

func TestRecordThatMissedACutIsStillListed(t *testing.T) {
	s := newSpace(t, c)
	to := s.txn("app", s.putOf(0, "due"))
	s.txn("bad", s.putOf(0, "wrong"), s.putOf(1, "wrong"))
	done := s.rewind(client.RewindPlan{Spans: []client.Span{client.Key(s.key(0))}, To: to, NotCounters: s.all(), OnlyTag: "bad", Dependents: client.CutTransactions})
	pool := transport.NewPool(transport.Config{})
	defer pool.Close()
	old := client.Over(sched.Real, fewerCuts{pool}, client.Options{Endpoints: endpoints})
	defer old.Close()
	s.same(s.transactions(old.RewindTransactions(ctx, done.ID, client.TransactionOptions{})), "[cut:bad:-0]")
}

// A running rewind's pin has no end, but goes when that rewind does. No repair that leaves keys can rest on it.
func TestSearchForToIgnoresARewindsPin(t *testing.T) {
	s, cluster := ownCluster(t, nil)
	one := []client.Span{client.Key(s.key(0))}
	before := s.txn("app", s.putOf(0, "good"))
	_, err := s.Pin(ctx, "preview/console-0123456789abcdef", one, before, 50*time.Second)
	s.ok(err)
	s.outliveWindow([]byte("unpinned"), s.txn("bad", s.putOf(0, "old")))
	_, err = s.Configure(ctx, client.Settings{Retention: time.Hour})
	s.ok(err)
	recent := s.txn("bad", s.putOf(0, "new"))

	pool := transport.NewPool(transport.Config{})
	defer pool.Close()
	network := stalePin{pool, &pb.Pin{Name: "rewind/7", Spans: []*pb.Span{keys.Point(s.key(0))}, At: int64(before)}}
	beside := client.Over(sched.Real, network, client.Options{Endpoints: cluster.Endpoints()})
	defer beside.Close()
	done, err := beside.Rewind(ctx, client.RewindPlan{Spans: one, NotCounters: s.all(), OnlyTag: "bad", Leave: []client.Span{client.Key(s.key(1))}})
	if errors.Is(err, client.ErrTooOld) || done.To != recent-1 {
		t.Errorf("the rewind goes back to %d, and ends with %v", done.To, err)
	}
}

func TestLeftKeysInsideTheSpansNeedNoPin(t *testing.T) {
	s, _ := ownCluster(t, nil)
	invoice, counter := client.Key(s.key(0)), client.Key(s.key(1))
	before := s.txn("app", s.putOf(0, "due"))
	last := s.txn("bad", s.putOf(0, "wrong"), client.Add(s.key(1), 1))
	_, err := s.Pin(ctx, "damage", []client.Span{invoice}, before, time.Hour)
	s.ok(err)
	s.outliveWindow(s.key(1), last)
	plan := client.RewindPlan{Spans: []client.Span{invoice, counter}, Leave: []client.Span{counter}, NotCounters: s.all(), OnlyTag: "bad"}
	preview := s.preview(plan)
	s.ok(preview.Refusal)
	preview.Close()
	s.rewind(plan)
	s.same(s.rows(client.Current), "[0=due 1=1]")
}

// Only people's own pins let a rewind do without the history of the keys that it leaves.
func TestSearchForToIgnoresAPreviewsPinIfKeysAreLeft(t *testing.T) {
	s, _ := ownCluster(t, nil)
	one := []client.Span{client.Key(s.key(0))}
	_, err := s.Pin(ctx, "preview/console-0123456789abcdef", one, s.txn("app", s.putOf(0, "good")), 15*time.Minute)
	s.ok(err)
	s.outliveWindow(s.key(1), s.txn("bad", s.putOf(0, "old")))
	_, err = s.Configure(ctx, client.Settings{Retention: time.Hour})
	s.ok(err)
	recent := s.txn("bad", s.putOf(0, "new"))
	s.same(s.rewind(client.RewindPlan{Spans: one, OnlyTag: "bad", NotCounters: one, Leave: []client.Span{client.Key(s.key(1))}}).To, recent-1)
}
