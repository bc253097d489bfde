package store

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/replica"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

const manySpanDeletes = 200

// whileDividing runs a test just after range 3 has been split off, with most of its span deletes still in range 2.
func whileDividing(t *testing.T, test func(l *lone)) {
	alone(t, pb.Version6, func(l *lone) {
		split := false
		l.do(func() {
			for range manySpanDeletes {
				l.env(2).Batch.NoteSpanDelete(2, keys.All(), l.cfg.Clock.Stamp(), mvcc.Stored{})
			}
			l.loop.replicas.byID[2].Submit(replica.NewRequest(&pb.Request{Op: &pb.Request_Split{Split: &pb.Split{Key: []byte("m")}}}, l.now()+time.Minute, func(*pb.Response) { split = true }).WithHalf(3, 0))
		})
		for !split {
			l.process.Sleep(time.Millisecond)
		}
		if n := l.spanDeletes(3); n == 0 || n > manySpanDeletes/2 {
			t.Errorf("the split has moved %d records", n)
		}
		test(l)
	})
}

func (l *lone) spanDeletes(rangeID uint64) (count int) {
	l.do(func() { count = l.spanDeletesNow(rangeID) })
	return count
}

// spanDeletesNow runs on the loop.
func (l *lone) spanDeletesNow(rangeID uint64) int {
	reader, err := l.env(rangeID).Host.Reader(mvcc.View{Range: rangeID})
	l.check(err)
	found, err := reader.SpanDeletes([]*pb.Span{keys.All()}, 0, math.MaxInt64-1)
	l.check(err)
	l.check(reader.Close())
	return len(found)
}

func TestHalfThatLeavesInADivisionTakesOnlyItsOwnRecords(t *testing.T) {
	for name, leave := range map[string]func(registry, *replica.Replica){
		"removed": func(h registry, r *replica.Replica) {
			h.Remove(r, &pb.Range{Id: r.Range().Id, Span: r.Range().Span, Generation: 9})
		},
		"discarded": registry.Discard,
	} {
		for gone, stays := range map[uint64]uint64{2: 3, 3: 2} {
			whileDividing(t, func(l *lone) {
				l.do(func() { leave(registry{l.Store}, l.loop.replicas.byID[gone]) })
				l.process.Sleep(5 * time.Second)
				if left, kept := l.spanDeletes(gone), l.spanDeletes(stays); left > 0 || kept != manySpanDeletes {
					t.Errorf("range %d was %s: it has %d records, and the other %d", gone, name, left, kept)
				}
			})
		}
	}
}

func TestRemovalWaitsForTheDivision(t *testing.T) {
	whileDividing(t, func(l *lone) {
		for _, dividing := range []bool{true, false} {
			l.do(func() {
				r := l.loop.replicas.byID[2]
				r.HearRemoved(&pb.Range{Id: 2, Span: r.Range().Span, Generation: 9})
				if l.shared.Dividing(3) != dividing || r.Stopped() == dividing {
					t.Errorf("the replica has stopped (%t), and the division goes on (%t)", r.Stopped(), l.shared.Dividing(3))
				}
			})
			if l.process.Sleep(5 * time.Second); t.Failed() {
				return
			}
		}
	})
}

func TestSnapshotOfAHalfWaitsForTheDivision(t *testing.T) {
	whileDividing(t, func(l *lone) {
		for _, dividing := range []bool{true, false} {
			l.do(func() {
				for r := range l.loop.replicas.all() {
					err := l.receiver.checkOffer(&pb.SnapshotChunk{Range: r.Range(), Index: r.Index() + 100})
					if dividing && !pb.Is(err, pb.Code_OVERLOADED) || !dividing && err != nil {
						t.Errorf("an offer of range %d gives %v, and whether it divides is %t", r.Range().Id, err, dividing)
					}
				}
			})
			l.process.Sleep(5 * time.Second)
		}
	})
}

func TestRecordsThatAwaitTheDivisionAreNotMislaid(t *testing.T) {
	whileDividing(t, func(l *lone) {
		if batches := l.mender.findMislaid(context.Background()); len(batches) > 0 {
			t.Errorf("%d batches would be mended", len(batches))
		}
	})
}

func TestDivisionGoesOnAfterARestart(t *testing.T) {
	whileDividing(t, func(l *lone) {
		l.check(l.Close())
		l.open(l.cfg)
		if l.process.Sleep(5 * time.Second); l.spanDeletes(3) != manySpanDeletes {
			t.Errorf("the new half has %d records", l.spanDeletes(3))
		}
	})
}

func TestHalfSeesAtOnceWhatTheOtherHasDivided(t *testing.T) {
	whileDividing(t, func(l *lone) {
		l.do(func() {
			l.env(2).FinishDivision(2)
			if n := l.spanDeletesNow(3); n != manySpanDeletes {
				t.Errorf("the new half has %d records", n)
			}
		})
	})
}

func TestDivisionMissesNoRecordThatIsBeingCommitted(t *testing.T) {
	whileDividing(t, func(l *lone) {
		l.do(func() {
			l.env(2).Batch.NoteSpanDelete(2, keys.All(), l.cfg.Clock.Stamp(), mvcc.Stored{})
			l.loop.stripeFor(2).committer.last -= commitWithin
			l.loop.stripeFor(2).commitSoon()
			l.env(2).FinishDivision(2)
		})
		if n := l.spanDeletes(3); n != manySpanDeletes+1 {
			t.Errorf("the new half has %d records", n)
		}
	})
}
