package raftlog

import (
	"iter"
	"maps"
	"slices"
)

// SetLife logs the highest life of a node that this one has heard of.
func (l *Log) SetLife(node uint32, life uint64) {
	l.lives[node] = life
	l.record(lifeRecord, uint64(node), life)
}

// Life returns the last value given to SetLife for a node, or 0.
func (l *Log) Life(node uint32) uint64 { return l.lives[node] }

// Lives lists the nodes given to SetLife, in order, with their lives.
func (l *Log) Lives() iter.Seq2[uint32, uint64] {
	return func(yield func(uint32, uint64) bool) {
		for _, node := range slices.Sorted(maps.Keys(l.lives)) {
			if !yield(node, l.lives[node]) {
				return
			}
		}
	}
}
