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

// Restarted reports whether a keeper, which may be nil, could have come back with an old disk since its epoch was named.
func (k *Epoch_Keeper) Restarted(now *KeeperState) bool {
	return k != nil && k.Incarnation != now.GetIncarnation() && (now.GetContinues() == 0 || k.Incarnation != now.Continues) && !now.GetTrusted()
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

// Before returns the epoch that must be sealed for this one to open, or nil if there is none.
func (e *Epoch) Before() *Epoch {
	p := e.GetPrevious()
	if p == nil {
		return nil
	}
	return &Epoch{Number: e.Number - 1, Keepers: p.Keepers, Small: p.Small, Floor: p.Floor}
}

// Next returns an epoch, with no keepers yet, to follow this one, which may be nil.
func (e *Epoch) Next() *Epoch {
	if e == nil {
		return &Epoch{Number: 1}
	}
	return &Epoch{Number: e.Number + 1, Previous: &Epoch_Previous{Keepers: e.Keepers, Small: e.Small, Floor: e.Floor}}
}

// After reports whether the epoch is news to a node that has another, which may be nil.
func (e *Epoch) After(other *Epoch) bool {
	return e.GetNumber() > other.GetNumber() || e.GetNumber() == other.GetNumber() && e.Open() && !other.Open()
}

// Admits reports whether a node may be given replicas. In a small epoch, any two quorums of ranges must share a node.
func (e *Epoch) Admits(node uint32) bool {
	return e != nil && (!e.Small || e.Keeper(node) != nil) && (e.Open() || e.Before().Admits(node))
}

// Needs reports whether removing a node would take a timekeeper away from the epoch, or from one that has yet to be sealed.
func (e *Epoch) Needs(node uint32) bool {
	return e != nil && (!e.Small && e.Keeper(node) != nil || e.Before().Needs(node))
}
