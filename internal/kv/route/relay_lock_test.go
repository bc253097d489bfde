package route

import "testing"

// If the calls take the lock, this test hangs.
func TestCallsBesideADetourTakeNoLock(t *testing.T) {
	run(t, 1, 2, func(f *fake) {
		f.cut = map[uint32]bool{1: true}
		f.succeeds(f.get(f.ctx, key(0)))
		l := f.r.link(1)
		f.require(l.via.Load() != nil, "node 1 has no relay")

		l.mu.Lock()
		defer l.mu.Unlock()
		f.succeeds(f.get(f.ctx, key(0)))
		f.succeeds(f.get(f.ctx, key(10)))
	})
}
