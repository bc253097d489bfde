//go:build integration

package client_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/kv/route"
	"github.com/ebbkv/ebb/internal/transport"
)

// version4 makes a cluster seem to be of release 0.4.0, whose nodes refuse fields that they do not know.
type version4 struct{ route.Network }

func (n version4) Send(address string, req *pb.Request, done func(*pb.Response)) {
	narrowing := cmp.Or(req.GetStartRewind(), req.GetSavePreview().GetPlan()).GetNarrowing()
	if narrowing.GetUnjudged() != 0 || req.GetPage().GetPlan().GetPremises().GetOverwrites() ||
		req.GetSaveFeed().GetScope() != 0 || slices.ContainsFunc(req.GetTxn().GetConditions(), func(c *pb.Condition) bool { return c.NotDeletedAfter != nil }) {
		done(pb.Failure(pb.Errorf(pb.Code_INVALID, "the request has an unknown field")))
		return
	}
	if start := req.GetStartRewind(); start != nil && start.Filter == nil && start.Undoes == 0 { // they apply no settings to a plain rewind
		req = req.CloneVT()
		req.GetStartRewind().IgnoreAlwaysLeave = true
	}
	n.Network.Send(address, req, func(resp *pb.Response) {
		resp.ClusterVersion = min(resp.ClusterVersion, pb.Version4)
		done(resp)
	})
}

func spaceAtVersion4(t *testing.T) space {
	cluster, err := devcluster.Start(ctx, devcluster.Options{Dir: t.TempDir(), Nodes: 1})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { cluster.Stop() })
	pool := transport.NewClientPool(transport.Config{})
	t.Cleanup(pool.Close)
	return newSpace(t, client.Over(sched.Real, version4{pool}, client.Options{Endpoints: cluster.Endpoints(), Timeout: time.Minute}))
}

func TestTokenRewindsNothingThatIsAlwaysLeftBeforeAnUpgrade(t *testing.T) {
	t.Parallel()
	s := spaceAtVersion4(t)
	before := s.set("", map[int]string{0: "5"})
	drawn := s.rows(s.set("", map[int]string{0: "6"}))
	_, err := s.AlwaysLeave(ctx, [][]byte{[]byte(s.prefix)}, nil)
	s.ok(err)
	_, err = s.Rewind(ctx, client.RewindPlan{Spans: s.all(), To: before, Token: "new"})
	s.fails(err, client.ErrInvalid)
	s.same(s.rows(0), drawn)
}

func TestUpdatesAndSavesWorkBeforeAnUpgrade(t *testing.T) {
	t.Parallel()
	s := spaceAtVersion4(t)
	_, err := s.Update(ctx, [][]byte{s.key(0)}, func([]client.Version) ([]client.Write, error) { return []client.Write{s.put(0)}, nil })
	s.ok(err)
	added, err := s.AddFeed(ctx, client.FeedSettings{Name: "copy", Spans: s.all()}, 0)
	s.ok(err)
	consumer, err := s.OpenFeed(ctx, "copy", client.WholeFeed)
	s.ok(err)
	s.ok(consumer.Save(ctx, added.Cursors[0]))

	s.txn("bad", s.put(1))
	s.txn("bad", s.putOf(2, "not JSON"))
	plan, _, err := s.Narrow(ctx, s.repairOf(0, "bad"), client.NarrowOptions{Where: "after == 1"})
	s.ok(err)
	s.save(plan)
	doubts, err := s.preview(client.RewindPlan{Undo: s.rewind(plan).ID}).Doubts(ctx)
	s.same([]any{doubts.Short(), err}, "[true <nil>]")
}
