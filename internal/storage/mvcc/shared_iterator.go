package mvcc

import (
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// sharedIterators lets readers that have not begun share one iterator. An iterator takes about 10 KiB, and
// when a node falls behind, thousands of readers wait for their turn.
type sharedIterators struct {
	mu     sync.Mutex
	latest *sharedIterator // nil if no reader waits on it
}

// sharedIterator holds a state of the engine open for its readers. Its iterator is never moved while it is shared.
type sharedIterator struct {
	it      *pebble.Iterator
	commits uint64 // at least these are in it
	readers int
	// dead and seen are as in Reader.
	dead *deadSet
	seen *written
}

// now returns a sharedIterator with every batch committed so far. The caller must take or leave it.
func (e *Engine) now() (*sharedIterator, error) {
	ms := &e.sharedIterators
	ms.mu.Lock()
	defer ms.mu.Unlock()
	// Spans that were published both before and after an iterator was made are dead in it.
	for commits := e.commits.Load(); ms.latest == nil || ms.latest.commits != commits || ms.latest.dead != e.dead.published.Load(); {
		m := &sharedIterator{commits: commits, dead: e.dead.published.Load(), seen: e.dead.visible.Load()}
		var err error
		if m.it, err = e.db.NewIter(nil); err == nil && m.dead == e.dead.published.Load() {
			ms.latest = m
			break
		} else if err == nil {
			err = m.it.Close()
		}
		if ms.latest = nil; err != nil {
			return nil, err
		}
	}
	ms.latest.readers++
	return ms.latest, nil
}

// take trades a share of m for an iterator. The last reader gets the sharedIterator's own, so one alone pays nothing.
func (ms *sharedIterators) take(m *sharedIterator) (*pebble.Iterator, error) {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	if ms.release(m) {
		return m.it, nil
	}
	return m.it.Clone(pebble.CloneOptions{})
}

// leave gives up a share of m.
func (ms *sharedIterators) leave(m *sharedIterator) error {
	ms.mu.Lock()
	last := ms.release(m)
	ms.mu.Unlock()
	if last {
		return m.it.Close()
	}
	return nil
}

func (ms *sharedIterators) release(m *sharedIterator) (last bool) {
	if m.readers--; m.readers == 0 && ms.latest == m {
		ms.latest = nil
	}
	return m.readers == 0
}
