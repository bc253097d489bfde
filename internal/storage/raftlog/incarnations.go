package raftlog

import (
	"iter"
	"maps"
	"slices"
)

// SetIncarnation logs the highest incarnation of a node that this one has heard of.
func (l *Log) SetIncarnation(node uint32, incarnation uint64) {
	l.incarnations[node] = incarnation
	l.record(incarnationRecord, uint64(node), incarnation)
}

// Incarnation returns the last value given to SetIncarnation for a node, or 0.
func (l *Log) Incarnation(node uint32) uint64 { return l.incarnations[node] }

// Incarnations lists the nodes given to SetIncarnation, in order, with their incarnations.
func (l *Log) Incarnations() iter.Seq2[uint32, uint64] {
	return func(yield func(uint32, uint64) bool) {
		for _, node := range slices.Sorted(maps.Keys(l.incarnations)) {
			if !yield(node, l.incarnations[node]) {
				return
			}
		}
	}
}
