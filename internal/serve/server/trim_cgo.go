//go:build cgo && linux

package server

/*
#include <stdlib.h>
#ifdef __GLIBC__
#include <malloc.h>
static void trim(void) { malloc_trim(0); }
#else
static void trim(void) {}
#endif
*/
import "C"

// trimAllocator gives the C allocator's free pages back to the kernel. glibc keeps the blocks that Pebble's cache has freed,
// though the memtables and Go's heap, which take the cache's share, cannot use them. Other allocations wait meanwhile.
func trimAllocator() { C.trim() }
