package node_test

import (
	"context"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestWorkAcrossRangesEndsWithItsCaller(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(3, client.Settings{}, "m")
		n, a, z := machines[0].node, []byte("a"), []byte("z")
		l.driver.Sleep(5 * time.Second)
		l.put(c, "a", "")
		now := int64(l.put(c, "z", ""))
		lock := &pb.Lock{
			Id: &pb.LockID{High: 1, Low: 1}, Age: now, Deadline: now + 2e6, Anchor: []byte("b"), Spans: []*pb.Span{keys.Point(z)},
			Txn: &pb.Txn{Start: now, Sent: now, Then: []*pb.Write{{Key: z}}},
		}
		reads := 0
		// Nobody will commit the lock, and it lasts for longer than these callers wait.
		giveUp := func(call func(context.Context)) {
			ctx, cancel := l.driver.WithCancel(context.Background())
			l.driver.Go(func() { call(ctx) })
			l.driver.Sleep(20 * time.Millisecond)
			reads = max(reads, n.CurrentReads())
			cancel()
			l.driver.Sleep(10 * time.Millisecond)
		}
		_, err := n.Router().Do(context.Background(), &pb.Request{Op: &pb.Request_Prepare{Prepare: &pb.Prepare{Lock: lock}}})
		l.must(err)
		giveUp(func(ctx context.Context) {
			_, err := n.Router().Instant(ctx, keys.Points([][]byte{a, z}), true)
			l.check(err != nil, "the read did not wait")
		})
		l.check(reads == 1 && n.CurrentReads() == 0, "the read goes on")
		for _, value := range []string{"under way", "queued"} {
			giveUp(func(ctx context.Context) {
				_, err := n.Router().Txn(ctx, &pb.Txn{Then: []*pb.Write{{Key: a, Value: []byte(value)}, {Key: z}}})
				l.check(err != nil, "the write did not wait")
			})
		}
		l.driver.Sleep(5 * time.Second)
		l.expect(c, "a", "under way")
	})
}
