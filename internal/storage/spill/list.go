package spill

import (
	"iter"
	"math/bits"
	"unsafe"
)

// List is a slice that grows without being copied, and perhaps into its store's file. T must have no pointer in it.
//
// As with a slice, many tasks may read it at once, or one may change it. The zero value is empty, and stays in memory.
type List[T any] struct {
	store  *Store
	chunks []chunk[T]
	len    int
	bits   uint8
}

// chunk has either items or an extent.
type chunk[T any] struct {
	items  []T
	extent *extent
}

// Make returns a list of n zero items. If the store is nil, it stays in memory.
func Make[T any](s *Store, n int) List[T] {
	l := List[T]{store: s, len: n}
	for l.shape(); n > 0; n -= 1 << l.bits {
		c := l.addChunk(min(n, 1<<l.bits))
		c.items = c.items[:cap(c.items)]
		clear(c.items) // fresh memory that is read before it is written faults twice
	}
	return l
}

// Of returns a list with a copy of some items.
func Of[T any](s *Store, items []T) List[T] {
	l := Make[T](s, len(items))
	l.transfer(0, items, true)
	return l
}

func (l *List[T]) shape() {
	if l.bits = Usual.ChunkBits; l.store != nil {
		l.bits = l.store.cfg.ChunkBits
	}
	l.bits += uint8(max(4-bits.Len(uint(sizeOf[T]())), 0))
}

func sizeOf[T any]() int { return int(unsafe.Sizeof(*new(T))) }

func bytesOf[T any](items []T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(items))), len(items)*sizeOf[T]())
}

func (l *List[T]) perBlock() int { return l.store.cfg.BlockBytes / sizeOf[T]() }

// addChunk adds an empty one. In memory it has room for so many items at first.
func (l *List[T]) addChunk(room int) *chunk[T] {
	var c chunk[T]
	if !l.store.fits(int64(max(room, 1) * sizeOf[T]())) {
		c.extent = l.store.allocate((1<<l.bits-1)/l.perBlock() + 1)
	}
	if c.extent == nil {
		c.items = make([]T, 0, room)
		l.store.charge(int64(room * sizeOf[T]()))
	}
	l.chunks = append(l.chunks, c)
	return &l.chunks[len(l.chunks)-1]
}

// MoveTo copies the items to another store, and frees their room in the present one.
func (l *List[T]) MoveTo(s *Store) {
	old := *l
	defer old.Free()
	*l = Make[T](s, 0)
	for piece := range old.Pieces(0, old.len) {
		l.Append(piece)
	}
}

// Len returns the number of items.
func (l *List[T]) Len() int { return l.len }

// Store returns the list's, or nil.
func (l *List[T]) Store() *Store { return l.store }

// Get returns an item.
func (l *List[T]) Get(i int) T {
	if c := &l.chunks[i>>(l.bits&63)]; c.extent == nil {
		return c.items[i&(1<<(l.bits&63)-1)]
	}
	var item [1]T
	l.transfer(i, item[:], false)
	return item[0]
}

// Set replaces an item.
func (l *List[T]) Set(i int, item T) {
	if c := &l.chunks[i>>(l.bits&63)]; c.extent == nil {
		c.items[i&(1<<(l.bits&63)-1)] = item
		return
	}
	l.transfer(i, []T{item}, true)
}

// InMemory reports whether an item can be had without the file.
func (l *List[T]) InMemory(i int) bool { return l.chunks[i>>(l.bits&63)].extent == nil }

// Read fills a slice with the items from an index on.
func (l *List[T]) Read(i int, items []T) { l.transfer(i, items, false) }

// transfer copies items out of the list from an index on, or into it.
func (l *List[T]) transfer(i int, items []T, writes bool) {
	_ = make([]struct{}, l.len-i-len(items)) // it panics if they reach past the end
	for len(items) > 0 {
		c, at := &l.chunks[i>>l.bits], i&(1<<l.bits-1)
		n := min(len(items), 1<<l.bits-at)
		switch {
		case c.extent != nil:
			block, offset := at/l.perBlock(), at%l.perBlock()
			n = min(n, l.perBlock()-offset)
			l.store.access(c.extent, block, offset*sizeOf[T](), bytesOf(items[:n]), writes)
		case writes:
			copy(c.items[at:], items[:n])
		default:
			copy(items[:n], c.items[at:])
		}
		i, items = i+n, items[n:]
	}
}

// Push adds an item, and returns its index.
func (l *List[T]) Push(item T) int {
	l.extend(1)
	l.Set(l.len-1, item)
	return l.len - 1
}

// Append adds some items.
func (l *List[T]) Append(items []T) {
	l.extend(len(items))
	l.transfer(l.len-len(items), items, true)
}

// extend makes the list longer by n items, of any value.
func (l *List[T]) extend(n int) {
	if l.bits == 0 {
		l.shape()
	}
	for size := 1 << l.bits; n > 0; {
		if l.len>>l.bits == len(l.chunks) {
			l.addChunk(min(l.len, size))
		}
		c, at := &l.chunks[l.len>>l.bits], l.len&(size-1)
		step := min(n, size-at)
		if c.extent == nil && at+step > cap(c.items) { // only a first chunk, or the last that Make made, is short
			room := min(max(2*cap(c.items), at+step), size)
			l.store.charge(int64((room - cap(c.items)) * sizeOf[T]()))
			c.items = append(make([]T, 0, room), c.items...)
		}
		c.items = c.items[:cap(c.items)]
		l.len, n = l.len+step, n-step
	}
}

// Pop takes off the last item. The list keeps its room.
func (l *List[T]) Pop() T {
	item := l.Get(l.len - 1)
	l.len--
	return item
}

// Free empties the list, and gives its room back to the store.
func (l *List[T]) Free() {
	for _, c := range l.chunks {
		if l.store.charge(-int64(cap(c.items) * sizeOf[T]())); c.extent != nil {
			l.store.release(c.extent)
		}
	}
	l.chunks, l.len = nil, 0
}

// Pieces yields the items in [from, to), some at a time. A piece must not be changed or kept.
func (l *List[T]) Pieces(from, to int) iter.Seq[[]T] {
	return func(yield func([]T) bool) {
		var room []T
		for i := from; i < to; {
			c, at := &l.chunks[i>>l.bits], i&(1<<l.bits-1)
			n, piece := min(to-i, 1<<l.bits-at), c.items
			if c.extent == nil {
				piece = piece[at : at+n]
			} else {
				if n = min(n, l.perBlock()-at%l.perBlock()); room == nil {
					room = make([]T, min(to-i, l.perBlock()))
				}
				piece = room[:n]
				l.Read(i, piece)
			}
			if i += n; !yield(piece) {
				return
			}
		}
	}
}

// All yields the items. The one that has been yielded may be replaced meanwhile.
func (l *List[T]) All() iter.Seq[T] {
	return func(yield func(T) bool) {
		for piece := range l.Pieces(0, l.len) {
			for _, item := range piece {
				if !yield(item) {
					return
				}
			}
		}
	}
}
