package mvcc

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

// Each flush overlaps only the last, as when several callers load ascending keys. So each takes a new sublevel, though no key is in more than two.
func TestAscendingLoadStopsWritesWithNothingToCompact(t *testing.T) {
	engine, err := Open(Options{FS: vfs.NewMem(), Dir: "data"})
	f := &fixture{t: t, engine: engine}
	f.must(err)
	defer func() { f.must(engine.Close()) }()
	for i := range softSublevels {
		f.commit(func(b *Batch) {
			for _, n := range []int{10 * i, 10*i + 15} {
				b.Write(User, fmt.Appendf(nil, "k%06d", n), int64(i+1), Stored{Exists: true})
			}
		})
		f.must(engine.FlushSeldom())
	}
	engine.upkeep.measure()
	var verdict error
	if m := engine.db.Metrics(); engine.Pressure() >= 1 && m.Compact.NumInProgress == 0 && m.Levels[0].FillFactor < 1 {
		verdict = fmt.Errorf("writes are refused at %d sublevels, and no compaction is due", m.Levels[0].Sublevels)
	}
	knownbug.Shows(t, "no compaction is due", verdict)
}
