package store

import (
	"testing"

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
