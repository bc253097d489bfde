//go:build integration

package client_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
)

func TestAdministration(t *testing.T) {
	s := newSpace(t, c, 1, 2)
	s.fails(s.Init(ctx, client.InitOptions{}), client.ErrConflict)

	nodes, err := s.Nodes(ctx)
	s.ok(err)
	s.same(len(nodes), len(endpoints))
	identity, err := s.Hello(ctx, nodes[1].Address)
	s.ok(err)
	own, err := s.NodeStatus(ctx, nodes[1].ID)
	s.ok(err)
	s.same([]any{identity.Node, own.Node, own.Replicas > 0}, []any{nodes[1], nodes[1], true})
	s.fails(s.SetNodeState(ctx, 99, client.Draining), client.ErrNotFound)
	status, err := s.Status(ctx)
	s.ok(err)
	s.same([]any{len(status.Nodes), status.Policy.Retention}, []any{len(nodes), 24 * time.Hour})

	var starts []string
	for r, err := range s.Ranges(ctx, client.Span{Start: s.key(1), End: s.key(3)}) {
		s.ok(err)
		starts = append(starts, string(r.Span.Start))
	}
	s.same(starts, []string{string(s.key(1)), string(s.key(2))})

	at := s.set("", map[int]string{0: ""})
	pin, err := s.Pin(ctx, "incident", []client.Span{client.All()}, at, time.Hour)
	s.ok(err)
	s.same([]any{pin.Spans, pin.At, pin.Expires > at.Add(59*time.Minute)}, []any{"[all keys]", at, true})
	s.ok(s.Unpin(ctx, "incident"))
	s.fails(s.Unpin(ctx, "incident"), client.ErrNotFound)

	right, err := client.ParseRight(client.CanReadHistory.String())
	s.ok(err)
	user := client.User{Name: "support", Grants: []client.Grant{{Prefix: []byte("invoice/"), Rights: []client.Right{client.CanRead, right}}}}
	s.ok(s.PutUser(ctx, user, client.NewToken()))
	users, err := s.Users(ctx)
	s.ok(err)
	s.same(users, []client.User{user})
	s.ok(s.DropUser(ctx, user.Name))
}

// ownCluster is for a test that stops nodes or changes settings.
func ownCluster(t *testing.T, settings *pb.Settings, splits ...int) (space, *devcluster.Cluster) {
	if testing.Short() {
		t.Skip("starts a cluster of its own")
	}
	t.Parallel()
	self, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	cluster := devtest.Start(t, devcluster.Options{Binary: self, Settings: settings})
	c, err := client.Open(client.Options{Endpoints: cluster.Endpoints()[:1], Timeout: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return newSpace(t, c, splits...), cluster
}

// Every node is killed in turn, the client's only endpoint included. No call may fail, and each
// acknowledged write must be there exactly once.
func TestWritesApplyOnceThroughFailovers(t *testing.T) {
	const workers = 8
	s, cluster := ownCluster(t, nil, 2, 4, 6, 8)
	var stop atomic.Bool
	var running sync.WaitGroup
	var rounds [workers]atomic.Int64
	for w := range workers {
		running.Go(func() {
			for ; !stop.Load(); rounds[w].Add(1) {
				_, err := s.Put(ctx, s.key(w), nil)
				if err = errors.Join(err, s.increment(s.key(workers), []byte("a counter in another range"))); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	progress := func() {
		for w := range rounds {
			for from := rounds[w].Load(); rounds[w].Load() < from+3 && !t.Failed(); {
				time.Sleep(time.Millisecond)
			}
		}
	}
	for i := range cluster.Endpoints() {
		progress()
		cluster.Kill(i)
		progress()
		if err := errors.Join(cluster.Restart(i), s.awaitHealth(cluster, i)); err != nil {
			t.Error(err)
		}
	}
	stop.Store(true)
	running.Wait()

	var total int64
	for w := range workers {
		history, err := s.History(ctx, s.key(w), client.HistoryOptions{}).Collect()
		s.ok(err)
		s.same(len(history), rounds[w].Load())
		total += rounds[w].Load()
	}
	s.same(s.rows(client.Current)[workers], fmt.Sprintf("%d=%d", workers, total))
}

// awaitHealth waits until a restarted node's replicas have all caught up, so that another may be killed.
func (s space) awaitHealth(cluster *devcluster.Cluster, i int) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	err := cluster.AwaitReady(ctx, i)
	for replica := 1; replica <= 3 && err == nil; replica++ {
		_, err = s.Scan(ctx, []client.Span{client.All()}, client.ScanOptions{At: client.AsOfNow, Replica: replica}).Collect()
	}
	return err
}

func TestWithoutAMajorityNothingSucceeds(t *testing.T) {
	s, cluster := ownCluster(t, nil, 1)
	at := s.set("", map[int]string{0: "a", 1: "b"})
	cluster.Kill(1)
	cluster.Kill(2)
	brief := func() context.Context {
		ctx, cancel := context.WithTimeout(ctx, 1500*time.Millisecond)
		t.Cleanup(cancel)
		return ctx
	}
	// The survivor may lead a little longer, and log a write that it cannot commit.
	if _, err := s.Put(brief(), s.key(0), nil); !errors.Is(err, client.ErrUnknownOutcome) {
		s.fails(err, client.ErrUnavailable)
	}
	_, err := s.Put(brief(), s.key(1), nil)
	s.fails(err, client.ErrUnavailable)
	now, err := s.Clock(ctx)
	s.ok(err)
	rows, err := s.Scan(brief(), s.all(), client.ScanOptions{At: now}).Collect()
	s.fails(err, client.ErrUnavailable)
	s.same([]any{rows, strings.Contains(err.Error(), "range")}, "[[] true]")
	s.same(now > at, true)
}

//ci:alone the scan has 2 s to take its pin
func TestAScanOutlastsTheWindow(t *testing.T) {
	const retention, ranges = 4 * time.Second, 40
	splits := make([]int, ranges)
	values := map[int]string{}
	for i := range splits {
		splits[i], values[i] = i, "old"
	}
	s, _ := ownCluster(t, &pb.Settings{Retention: retention.Microseconds()}, splits...)
	at := s.set("", values)
	for i := range values {
		values[i] = "new"
	}
	s.set("", values)
	time.Sleep(time.Until(at.Add(retention / 2).Time()))

	var got []string
	for row, err := range s.Scan(ctx, s.all(), client.ScanOptions{At: at}).All() {
		s.ok(err)
		if got = append(got, string(row.Value)); len(got) == 1 {
			// Most ranges have not been read yet.
			time.Sleep(time.Until(at.Add(2 * retention).Time()))
		}
	}
	s.same(got, slices.Repeat([]string{"old"}, ranges))

	// The scan has dropped its pin, and the nodes soon hear of that.
	var err error
	for deadline := time.Now().Add(time.Minute); err == nil && time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		_, err = s.GetAt(ctx, s.key(0), at)
	}
	s.fails(err, client.ErrTooOld)
}
