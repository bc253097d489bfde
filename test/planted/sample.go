package main

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"hash/crc32"
	"slices"
)

// sampleOf returns n steady faults, and n others that are drawn by a hash of the product's source.
//
// The steady ones are picked by their names alone. They were caught before this change, so one that is missed now is its doing.
// Each change to the product draws others, and any clone of it the same ones. Mending a test or a fault does not draw again.
func sampleOf(list []fault, n int, src source) []fault {
	list = slices.DeleteFunc(slices.Clone(list), func(f fault) bool { return f.scenario == "" && f.unit == "" && !f.script })
	slices.SortFunc(list, func(a, b fault) int {
		return cmp.Compare(crc32.ChecksumIEEE([]byte(a.name)), crc32.ChecksumIEEE([]byte(b.name)))
	})
	salt := sha256.Sum256(fmt.Append(nil, src)) // fmt prints a map in the order of its keys
	rank := func(f fault) string { return fmt.Sprintf("%x", sha256.Sum256(append(salt[:], f.name...))) }
	rest := list[min(n, len(list)):]
	slices.SortFunc(rest, func(a, b fault) int { return cmp.Compare(rank(a), rank(b)) })
	for i := range rest {
		rest[i].drawn = true
	}
	return list[:min(2*n, len(list))]
}

// excusable reports whether so many of the drawn faults may be missed. A drawn fault's test may have stopped catching it
// long ago, so one miss says nothing of this change. Half of them do: then something has blinded the checks.
func excusable(missed, drawn int) bool { return 2*missed < drawn }
