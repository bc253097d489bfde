package mvcc

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Each flush overlaps only the last, as when several callers load ascending keys. So each takes a new sublevel, though no key is in more than two.
func TestAscendingLoadIsCompacted(t *testing.T) {
	t.Parallel()
	engine, err := Open(Options{FS: vfs.NewMem(), Dir: "data"})
	f := &fixture{t: t, engine: engine}
	f.must(err)
	defer func() { f.must(engine.Close()) }()
	for i := range softSublevels + crowdedSublevels {
		f.commit(func(b *Batch) {
			for _, n := range []int{10 * i, 10*i + 15} {
				b.Write(User, fmt.Appendf(nil, "k%06d", n), int64(i+1), Stored{Exists: true})
			}
		})
		f.must(engine.FlushSeldom())
	}
	f.await("level 0 to be compacted", func() bool { return engine.Stats().Sublevels < crowdedSublevels && engine.Pressure() < 1 })
}
