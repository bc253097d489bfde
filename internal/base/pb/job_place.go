package pb

import "cmp"

// PlaceKey returns the JobPlace.key of a preview, of the request that starts its job, or of that job.
// Repairs that have the same one by chance only share a node.
func PlaceKey(undoes uint64, fix *Fix, to int64) int64 {
	return cmp.Or(int64(undoes), fix.GetAt(), to)
}
