package store

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ebbkv/ebb/internal/kv/replica"
)

func TestWorklistKeepsItsOrderAsItSlides(t *testing.T) {
	random, all := rand.New(rand.NewPCG(1, 2)), make([]replica.Replica, 500)
	list := worklist{mark: readyMark}
	var want []*replica.Replica
	for range 2000 {
		for range random.IntN(60) {
			r := &all[random.IntN(len(all))]
			if list.add(r); !slices.Contains(want, r) {
				want = append(want, r)
			}
		}
		steps, had, visited := random.IntN(120), len(want), 0
		list.eachWhile(func() bool { return visited < steps }, func(r *replica.Replica) (again bool) {
			if visited++; r != want[0] || list.has(r) {
				t.Fatal("a replica is visited out of order, or while it is on the list")
			}
			if want, again = want[1:], random.IntN(2) == 0; again {
				want = append(want, r)
			}
			return again
		})
		kept := slices.DeleteFunc(slices.Clone(list.array), func(r *replica.Replica) bool { return r == nil })
		if visited != min(steps, had) || !slices.Equal(list.replicas, want) || !slices.Equal(kept, want) {
			t.Fatalf("after %d visits of %d, the list has %d replicas and its array %d, not %d", visited, steps, len(list.replicas), len(kept), len(want))
		}
	}
}
