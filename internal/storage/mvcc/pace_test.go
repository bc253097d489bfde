package mvcc

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/internal/base/budget"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// starved opens an engine whose budget allows next to nothing to a class that is not far behind.
func starved(t *testing.T) (*fixture, *budget.Budget) {
	config := budget.Config{Runtime: sched.Real, Cores: 1e-6}
	config.LeastStep[budget.Flush], config.LeastStep[budget.Compaction] = time.Millisecond, time.Millisecond
	ctx, stop := context.WithCancel(t.Context())
	b := budget.New(ctx, config)
	engine, err := Open(Options{FS: vfs.NewMem(), Dir: "data", Budget: b})
	f := &fixture{t: t, engine: engine}
	f.must(err)
	t.Cleanup(func() {
		stop()
		f.must(engine.Close())
	})
	return f, b
}

func TestFlushThatIsWaitedForIsNotPaced(t *testing.T) {
	f, b := starved(t)
	f.fill("k", 100, 1, 1000)
	unhurried := make(chan error)
	go func() { unhurried <- f.engine.FlushSeldom() }()
	select {
	case err := <-unhurried:
		t.Fatalf("a flush ran with no budget, and returned %v", err)
	case <-time.After(200 * time.Millisecond):
	}
	f.must(f.engine.Flush())
	f.must(<-unhurried)
	if b.Report().Spent[budget.Flush] == 0 {
		t.Error("the flush spent nothing")
	}
}

// With nothing to spare, only their debts get flushes and compactions done.
func TestDebtsKeepTheEngineFromRefusingWrites(t *testing.T) {
	f, b := starved(t)
	var deepest float64
	for at := int64(1); f.engine.db.Metrics().Compact.Count < 3; at++ {
		f.fill("k", 100, at, 1000)
		time.Sleep(time.Millisecond)
		for f.engine.upkeep.measure(); b.Report().Debt[budget.Flush] >= 1 || b.Behind(); f.engine.upkeep.measure() {
			deepest = max(deepest, b.Report().Debt[budget.Compaction])
			time.Sleep(time.Millisecond)
		}
		if f.engine.Pressure() >= 1 {
			t.Fatalf("writes would be refused, and the debts are %v", b.Report().Debt)
		}
	}
	if deepest < 0.8 {
		t.Errorf("compactions ran at a debt of only %v", deepest)
	}
}

func TestClosingWaitsForNoCompaction(t *testing.T) {
	options := Options{FS: vfs.NewMem(), Dir: "data"}
	engine, err := Open(options)
	f := &fixture{t: t, engine: engine}
	f.must(err)
	for at := range int64(2) {
		f.fill("k", 100, at+1, 1000)
		f.must(engine.Flush())
	}
	engine.upkeep.closing.Store(true)
	if err := engine.compactAll(); !errors.Is(err, errClosing) {
		t.Errorf("a compaction ended with %v", err)
	}
	f.fill("k", 100, 3, 1000)
	f.must(engine.Close())
	if f = openFixture(t, options.FS.(*vfs.MemFS)); f.stored() != 300 {
		t.Errorf("%d versions are left", f.stored())
	}
}
