package mvcc

import (
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// loan is the part of the block cache that is kept empty, so that the rest of the process can have the memory.
type loan struct {
	mu    sync.Mutex
	cache *pebble.Cache // nil once the engine has closed
	repay func()
}

// Lend shrinks the block cache by some bytes, in place of the last loan.
func (e *Engine) Lend(bytes int64) {
	l := &e.loan
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.cache == nil {
		return
	}
	if l.repay != nil {
		l.repay()
	}
	l.repay = l.cache.Reserve(int(bytes))
}

// end comes before the cache is freed.
func (l *loan) end() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.cache = nil
}
