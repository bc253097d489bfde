//go:build cgo

package mvcc

// usableMemory is the percentage of its budget that Pebble is given. In a build with cgo it takes
// memory from the C allocator, whose free lists use up the rest.
const usableMemory = 60
