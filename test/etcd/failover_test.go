package etcd_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// underLoad calls fault amid transfers, audits and puts. None may fail, and each must be applied once.
func underLoad(t *testing.T, kv *clientv3.Client, fault func()) {
	ctx, before := patient(t), sum(t, kv, "c/")
	var transfers atomic.Int64
	var stop atomic.Bool
	var group sync.WaitGroup
	repeat := func(f func() error) {
		group.Go(func() {
			for !stop.Load() {
				if err := f(); err != nil {
					t.Error(err)
					stop.Store(true)
				}
			}
		})
	}
	for w := range 4 {
		repeat(func() error {
			transfers.Add(1)
			return errorOf(concurrency.NewSTM(kv, transfer(fmt.Sprint("c/", w)), concurrency.WithAbortContext(ctx)))
		})
	}
	repeat(func() error {
		if total := sum(t, kv, "a/"); total != 0 {
			return fmt.Errorf("the accounts add up to %d", total)
		}
		return nil
	})
	// A put that was applied twice would find its own first version, and not the one acknowledged before it.
	for w := range 16 {
		var previous int64
		repeat(func() error {
			resp, err := kv.Put(ctx, fmt.Sprint([]string{"0/", "b/", "d/"}[w%3], w), "", clientv3.WithPrevKV())
			if err != nil {
				return err
			}
			if previous != 0 && resp.PrevKv.GetModRevision() != previous {
				return fmt.Errorf("a put replaced %v, not the version at %d", resp.PrevKv, previous)
			}
			previous = resp.Header.Revision
			return nil
		})
	}
	progress := func() {
		for goal := transfers.Load() + 30; transfers.Load() < goal && !stop.Load(); {
			time.Sleep(10 * time.Millisecond)
		}
	}
	progress()
	fault()
	progress()
	stop.Store(true)
	group.Wait()
	if applied := sum(t, kv, "c/") - before; !t.Failed() && applied != int(transfers.Load()) {
		t.Errorf("%d of %d transfers were applied", applied, transfers.Load())
	}
}

func TestClientsDoNotNoticeFailovers(t *testing.T) {
	c := start(t)
	restart := func(i int) {
		check(t, c.Restart(i))
		check(t, c.AwaitReady(patient(t), i))
	}
	for victim := range 3 {
		t.Logf("node %d is killed while the client uses the next", victim)
		underLoad(t, c.connect(t, clientv3.Config{Endpoints: []string{c.Endpoints()[(victim+1)%3]}}), func() { c.Kill(victim) })
		restart(victim)
	}
	for victim := range 3 {
		t.Logf("node %d is stopped while the client uses them all", victim)
		underLoad(t, c.connect(t, clientv3.Config{}), func() { c.Terminate(victim) })
		restart(victim)
	}
}

// With a majority paused, each write must end before its deadline, and say truly whether it may have happened.
//
//ci:alone the node answers only 300 ms before each call's deadline
func TestUnknownOutcomeHasACodeOfItsOwn(t *testing.T) {
	c := start(t)
	kv := etcd.NewKVClient(dial(t, c.Endpoints()[0]))
	var paused atomic.Bool
	var warm, group sync.WaitGroup
	var unknown atomic.Int64
	var refused sync.Map
	for w := range 12 {
		warm.Add(1)
		warmed := sync.OnceFunc(warm.Done)
		group.Go(func() {
			defer warmed()
			for n, failures := 0, 0; failures < 2; n++ {
				key := fmt.Appendf(nil, "%s/%d/%d", splitKeys[w%len(splitKeys)], w, n)
				ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
				_, err := kv.Put(ctx, &etcd.PutRequest{Key: key})
				cancel()
				if err == nil {
					warmed()
					continue
				}
				if status.Code(err) == codes.DataLoss {
					unknown.Add(1)
				} else {
					wantError(t, err, rpctypes.ErrNoLeader)
					refused.Store(string(key), true)
				}
				if paused.Load() {
					failures++
				}
			}
		})
	}
	warm.Wait()
	c.Pause(1)
	c.Pause(2)
	paused.Store(true)
	group.Wait()
	c.Resume(1)
	c.Resume(2)

	sure, reader := 0, c.connect(t, clientv3.Config{})
	for key := range refused.Range {
		if sure++; must(reader.Get(patient(t), key.(string))).Count != 0 {
			t.Errorf("%s was refused, and written", key)
		}
	}
	if unknown.Load() == 0 || sure == 0 {
		t.Errorf("%d outcomes were unknown and %d were sure; the test needs both", unknown.Load(), sure)
	}
}
