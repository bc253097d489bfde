package store

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
	"github.com/ebbkv/ebb/internal/storage/raftlog"
)

// The test plays the loop, which runs the calls that are left even after the store has failed.
func TestLogIsShortenedOnlyAfterAFlushHasSucceeded(t *testing.T) {
	for _, fails := range []bool{false, true} {
		var failing atomic.Bool
		fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if failing.Load() && op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") {
				return syscall.EIO
			}
			return nil
		}))
		rt := sched.Real
		s := newStore(Config{Runtime: sched.Real, Fatal: func(error) {}, Logger: slog.New(slog.DiscardHandler)})
		defer s.cancel()
		var err error
		if s.log, s.engine, err = openPair("store", raftlog.Options{FS: fs}, mvcc.Options{FS: fs}); err != nil {
			t.Fatal(err)
		}
		s.openStripes()
		s.loop.stripeFor(2).env.Batch.SetRecord(2, "removed", nil)
		s.disk.buried = []buriedLog{{2, s.log.Group(2, 1, 0, 0)}}

		failing.Store(fails)
		s.shortenLog()
		var ended atomic.Bool
		go func() { s.tasks.Wait(); ended.Store(true) }()
		for m := new(mail); !ended.Load(); rt.Yield() {
			s.loop.inbox.swap(m)
			for _, call := range m.calls {
				call()
			}
		}
		if kept := s.log.Find(2) != nil; kept != fails || s.failed.Load() != fails {
			t.Errorf("the flush fails: %t; the store has failed: %t; the log is kept: %t", fails, s.failed.Load(), kept)
		}
		failing.Store(false)
		_, _ = s.log.Close(), s.engine.Close() // the failure has been seen
	}
}
