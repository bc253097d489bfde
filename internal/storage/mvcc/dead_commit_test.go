package mvcc

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/internal/base/keys"
)

// A batch that is being committed is not yet in the list of writes. What rests on that list must wait for it, and nothing else should.
func TestOnlyWhatNeedsEveryWriteWaitsForABatch(t *testing.T) {
	t.Parallel()
	e, err := Open(Options{FS: vfs.NewMem(), Dir: "data", ManualFlush: true})
	if err != nil {
		t.Fatal(err)
	}
	defer e.Close()
	put := func(unless func() bool) error {
		b := e.NewBatch()
		b.Write(User, []byte("k"), 1, Stored{Exists: true, Count: 1})
		return b.commit(unless)
	}
	for name, c := range map[string]struct {
		run   func() error
		waits bool
	}{
		"another batch": {func() error { return put(nil) }, false},
		"a batch that replaces a span": {func() error {
			b := e.NewBatch()
			b.Clear(2, User, keys.All())
			return b.Commit()
		}, true},
		"learning a span": {func() error {
			return e.dead.learn([]*deadSpan{{start: []byte("a"), end: []byte("b"), keys: 1, earliest: 1, latest: 1}}, e.dead.visible.Load())
		}, true},
	} {
		ended, patience, waited := make(chan error, 1), time.Minute, false
		if c.waits {
			patience = 100 * time.Millisecond
		}
		err := put(func() bool {
			go func() { ended <- c.run() }()
			select {
			case err := <-ended:
				ended <- err
			case <-time.After(patience):
				waited = true
			}
			return false
		})
		if other := <-ended; err != nil || other != nil || waited != c.waits {
			t.Errorf("%s: whether it waited is %t, and the errors are %v and %v", name, waited, err, other)
		}
	}
}
