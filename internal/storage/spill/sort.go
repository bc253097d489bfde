package spill

import (
	"iter"
	"slices"
)

// Sorted yields some items in order, and each only once. It sorts runs of so many in memory, and merges those through a store.
func Sorted[T comparable](s *Store, items iter.Seq[T], run int, compare func(a, b T) int) iter.Seq[T] {
	return func(yield func(T) bool) {
		runs := Make[T](s, 0)
		defer runs.Free()
		var latest []T
		var heads []*head[T]
		for item := range items {
			if len(latest) == run {
				start := runs.Len()
				slices.SortFunc(latest, compare)
				runs.Append(slices.Compact(latest))
				heads, latest = append(heads, &head[T]{next: start, end: runs.Len()}), latest[:0]
			}
			latest = append(latest, item)
		}
		if slices.SortFunc(latest, compare); len(heads) == 0 {
			slices.Values(slices.Compact(latest))(yield)
			return
		}
		for _, h := range heads {
			h.refill(&runs)
		}
		m := merge[T]{append(heads, &head[T]{items: latest}), compare}
		for i := len(m.heads) / 2; i >= 0; i-- {
			m.sink(i)
		}
		var last T
		for begun := false; len(m.heads) > 0; begun = true {
			h := m.heads[0]
			if (!begun || h.items[0] != last) && !yield(h.items[0]) {
				return
			}
			if last, h.items = h.items[0], h.items[1:]; len(h.items) == 0 && !h.refill(&runs) {
				m.heads[0], m.heads = m.heads[len(m.heads)-1], m.heads[:len(m.heads)-1]
			}
			m.sink(0)
		}
	}
}

// head is the first items that are left of a run, whose others are in [next, end).
type head[T any] struct {
	items, room []T
	next, end   int
}

// refill reports whether the run had any more.
func (h *head[T]) refill(runs *List[T]) bool {
	const itemsAtOnce = 256
	n := min(h.end-h.next, itemsAtOnce)
	if h.room == nil {
		h.room = make([]T, n)
	}
	h.items = h.room[:n]
	runs.Read(h.next, h.items)
	h.next += n
	return n > 0
}

// merge is a heap of runs, with the lowest item first.
type merge[T any] struct {
	heads   []*head[T]
	compare func(a, b T) int
}

func (m *merge[T]) sink(i int) {
	less := func(a, b int) bool { return m.compare(m.heads[a].items[0], m.heads[b].items[0]) < 0 }
	for child := 2*i + 1; child < len(m.heads); i, child = child, 2*child+1 {
		if child+1 < len(m.heads) && less(child+1, child) {
			child++
		}
		if !less(child, i) {
			return
		}
		m.heads[i], m.heads[child] = m.heads[child], m.heads[i]
	}
}
