//go:build long

package rounds

import "testing"

func TestLargerWorlds(t *testing.T) {
	holds(t, Model{Damage: spared, Events: 1, Faults: 3})
	holds(t, Model{Damage: spared, Events: 2, Faults: 2})
	holds(t, Model{Damage: linked, Events: 2, Faults: 2})
	holds(t, Model{Damage: linked, Events: 3, Faults: 1})
}
