package pb

import "slices"

// Open reports whether rounds may be made in the epoch.
func (e *Epoch) Open() bool { return e.GetFloor() != 0 }

// Keeper returns a node's entry among the timekeepers, or nil if it is not one.
func (e *Epoch) Keeper(node uint32) *Epoch_Keeper {
	if i := slices.IndexFunc(e.GetKeepers(), func(k *Epoch_Keeper) bool { return k.Node == node }); i >= 0 {
		return e.Keepers[i]
	}
	return nil
}

// KeeperIDs returns the timekeepers' node ids, in order.
func (e *Epoch) KeeperIDs() (ids []uint32) {
	for _, k := range e.GetKeepers() {
		ids = append(ids, k.Node)
	}
	return ids
}

// Quorum returns how many keepers must answer, given whether any of those that do has restarted in the epoch.
//
// Any two quorums must share a keeper that has forgotten nothing. One that has restarted may have an old disk. Two majorities
// of an even number share two keepers, which allows for that. Those of an odd number may share only one, so they take one more.
func (e *Epoch) Quorum(restarted bool) int {
	n := len(e.GetKeepers())
	if restarted && n%2 == 1 && n > 1 {
		return n/2 + 2
	}
	return n/2 + 1
}
