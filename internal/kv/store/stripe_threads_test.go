package store

import (
	"context"
	"fmt"
	"log/slog"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/route"
)

// openOnThreads returns a store on the machine's clock, each of whose stripes gets a goroutine in every turn.
func openOnThreads(t *testing.T) *Store {
	rt, fs := sched.Real, vfs.NewMem()
	if err := Bootstrap(fs, "store", []*pb.Range{{Id: 2, Span: keys.All(), Generation: 1, Members: []*pb.Member{{Node: 1, Since: 1}}}}); err != nil {
		t.Fatal(err)
	}
	clock, splits := hlc.New(rt), new(atomic.Uint64)
	clock.Set(time.Now().UnixMicro())
	s, err := Open(Config{
		Runtime: rt, FS: fs, Dir: "store", Logger: slog.New(slog.DiscardHandler), Node: 1, Clock: clock, Memory: 256 << 20, Stripes: 8,
		Router: route.New(route.Config{Runtime: rt}), Others: func() ([]uint32, bool) { return nil, false },
		Send: func(*pb.Packet) {}, Fatal: func(err error) { t.Error(err) },
		NewRangeID: func(context.Context) (uint64, error) { return 2 + splits.Add(1), nil },
	})
	if err != nil {
		t.Fatal(err)
	}
	s.SetPolicy(&pb.Policy{Settings: &pb.Settings{Version: pb.Version6, Retention: time.Hour.Microseconds(), RangeBytes: 1 << 30}})
	t.Cleanup(func() {
		if err := s.Close(); err != nil {
			t.Error(err)
		}
	})
	return s
}

// insist sends a request until it succeeds, as it does once its range has a leader. It returns nil if that takes minutes.
func (s *Store) insist(t *testing.T, request func() *pb.Request) (response *pb.Response) {
	for end := time.Now().Add(2 * time.Minute); time.Now().Before(end); time.Sleep(time.Millisecond) {
		answer := make(chan *pb.Response, 1)
		s.Submit(request(), func(r *pb.Response) { answer <- r })
		if response = <-answer; response.Error == nil {
			return response
		}
	}
	t.Error(response.Error)
	return nil
}

// The simulator runs one stripe at a time, so this is where the race detector sees them meet.
func TestStripesOnThreadsLoseNoWriteWhileRangesSplit(t *testing.T) {
	t.Parallel()
	const writers = 16
	s, keyOf := openOnThreads(t), func(writer int) []byte { return fmt.Appendf(nil, "%02d", writer) }
	var split atomic.Bool
	var all sync.WaitGroup
	for w := range writers {
		all.Go(func() {
			key := keyOf(w)
			for n, after := 1, 0; after < 20 && !t.Failed(); n++ {
				value := strconv.Itoa(n)
				s.insist(t, func() *pb.Request {
					now := s.cfg.Clock.Stamp()
					put := &pb.Txn{Client: uint64(1 + w), Sequence: uint64(now), Sent: now, Start: now, Then: []*pb.Write{{Key: key, Value: []byte(value)}}}
					return &pb.Request{Op: &pb.Request_Txn{Txn: put}}
				})
				got := s.insist(t, func() *pb.Request { return &pb.Request{Op: &pb.Request_Get{Get: &pb.Get{Keys: [][]byte{key}}}} })
				if versions := got.GetGet().GetVersions(); len(versions) != 1 || string(versions[0].Value) != value {
					t.Errorf("%s was set to %s, and is read as %v", key, value, versions)
				}
				if split.Load() {
					after++
				}
			}
		})
	}
	for _, w := range []int{8, 4, 12, 2, 6, 10, 14, 1, 3, 5, 7, 9, 11, 13, 15} {
		s.insist(t, func() *pb.Request { return &pb.Request{Op: &pb.Request_Split{Split: &pb.Split{Key: keyOf(w)}}} })
	}
	split.Store(true)
	all.Wait()
}
