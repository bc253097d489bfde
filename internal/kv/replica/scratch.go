package replica

import (
	"github.com/ebbkv/ebb/internal/base/pb"
)

// scratch is memory that a stripe's replicas use in turn, each within one call, in place of allocating.
type scratch struct {
	decoder pb.EntryDecoder
	landed  []proposal
}

// emptied returns a list's room, which no longer keeps its elements alive.
func emptied[T any](list []T) []T {
	clear(list)
	return list[:0]
}
