//go:build !cgo

package mvcc

const usableMemory = 100
