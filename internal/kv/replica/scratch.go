package replica

import (
	"unsafe"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// scratch is memory that a stripe's replicas use in turn, each within one call, in place of allocating.
type scratch struct {
	decoder pb.EntryDecoder
	landed  []proposal
	replay  replay
	group   groupScratch
}

// emptied returns a list's room, which no longer keeps its elements alive.
func emptied[T any](list []T) []T {
	clear(list)
	return list[:0]
}

// nameOf returns a key for a map without copying it. The keys of requests and entries never change.
func nameOf(key []byte) string { return unsafe.String(unsafe.SliceData(key), len(key)) }
