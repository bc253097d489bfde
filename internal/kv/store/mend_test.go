package store

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/replica"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

func TestMislaidRecordOutlivesItsReplicaAndARestart(t *testing.T) {
	alone(t, 2, func(l *lone) {
		var sent []*pb.SpanDelete
		cfg, metaDown := l.cfg, true
		cfg.Abandoned = func() []*pb.Span { return []*pb.Span{keys.All()} } // so that there is nobody to wait for
		cfg.DoubtMislaid = func(_ context.Context, records []*pb.SpanDelete) error {
			if metaDown {
				return errors.New("the meta range is down")
			}
			sent = append(sent, records...)
			return nil
		}
		restart := func() {
			l.process.Sleep(time.Second)
			l.check(l.Close())
			l.open(cfg)
			l.process.Sleep(3 * time.Second)
			ctx, cancel := l.process.WithTimeout(context.Background(), time.Second)
			defer cancel()
			if err := l.MendSpanDeletes(ctx); (err != nil) != metaDown {
				t.Errorf("the mending ends with %v", err)
			}
		}
		l.do(func() {
			l.loop.replicas.byID[2].Submit(replica.NewRequest(&pb.Request{Op: &pb.Request_Split{Split: &pb.Split{Key: []byte("m")}}}, l.now()+time.Minute, func(*pb.Response) {}).WithHalf(3, 0))
		})
		l.process.Sleep(time.Second)
		l.do(func() { l.env(2).Batch.NoteSpanDelete(2, keys.All(), l.cfg.Clock.Stamp(), mvcc.Stored{}) })
		restart()
		restart()
		l.do(func() {
			r := l.loop.replicas.byID[2]
			registry{l.Store}.Remove(r, &pb.Range{Id: 2, Span: r.Range().Span, Generation: 9})
		})
		if restart(); len(l.mender.findMislaid(context.Background())) > 0 {
			l.check(errors.New("a replica still has the record"))
		}
		l.check(l.Close())
		metaDown = false
		l.open(cfg)
		for range 2 { // a later start has nothing left to mend
			if restart(); len(sent) != 1 || string(sent[0].Parts[0].Spans[0].Start) != "m" || !l.mender.mended.Load() {
				t.Errorf("it has mended %v, and whether it has finished is %t", sent, l.mender.mended.Load())
			}
		}
	})
}
