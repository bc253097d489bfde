package store

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

func TestReaderWaitsForAHandedBatchUnlessItHasOnlyWrites(t *testing.T) {
	t.Parallel()
	alone(t, pb.Version6, func(l *lone) {
		for _, needed := range []bool{false, true} {
			l.do(func() {
				s := l.loop.stripeFor(2)
				s.commit()
				s.env.Batch.Write(mvcc.User, []byte("k"), l.cfg.Clock.Stamp(), mvcc.Stored{Exists: true, Count: 1, Value: make([]byte, l.sizes.commitBytes)})
				if needed {
					s.env.Batch.NoteSpanDelete(2, keys.All(), l.cfg.Clock.Stamp(), mvcc.Stored{})
				}
				handed := s.env.Batch.Mark()
				s.commitSoon()
				reader, err := s.env.Host.ReaderWithoutWrites(mvcc.View{Range: 2})
				l.check(err)
				if l.check(reader.Close()); handed.Committed() != needed {
					t.Errorf("needed: %t, committed: %t", needed, !needed)
				}
			})
		}
	})
}

func TestBatchesAreSmallUnlessTheLoopIsBusy(t *testing.T) {
	t.Parallel()
	alone(t, pb.Version6, func(l *lone) {
		for delay, wantHanded := range map[time.Duration]bool{0: true, busyDelay: false} {
			l.do(func() {
				s := l.loop.stripeFor(2)
				s.commit()
				s.commitSoon()
				l.sizes.promptCommitBytes = l.sizes.commitBytes / 4
				l.loop.pressure.delay.Store(int64(delay))
				s.env.Batch.Write(mvcc.User, []byte("k"), l.cfg.Clock.Stamp(), mvcc.Stored{Exists: true, Count: 1, Value: make([]byte, l.sizes.promptCommitBytes)})
				if s.commitSoon(); s.env.Batch.Empty() != wantHanded {
					t.Errorf("at a delay of %v, whether the batch was handed over is %t", delay, !wantHanded)
				}
			})
		}
	})
}
