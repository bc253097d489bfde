package route

import "testing"

// If the calls take the lock, this test hangs.
func TestCallsBesideADetourTakeNoLock(t *testing.T) {
	run(t, 1, 2, func(f *fake) {
		f.cut = map[uint32]bool{1: true}
		f.succeeds(f.get(f.ctx, key(0)))
		f.require(f.r.hasDetour(1), "node 1 has no detour")

		f.r.detours.mu.Lock()
		defer f.r.detours.mu.Unlock()
		f.require(!f.r.seekPath(1, segment{}), "the relay was not found")
		f.r.foundAgain(1)
		f.succeeds(f.get(f.ctx, key(0)))
		f.succeeds(f.get(f.ctx, key(10)))
	})
}
