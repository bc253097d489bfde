package cache

// hashTable maps the lower half of a hash to an entry's position, by linear probing. A lookup touches one line of
// memory, where one in Go's map follows three pointers first, and few of them are in the processor's cache.
type hashTable struct {
	slots []slot
	len   int
}

// slot is empty if its place is 0. Otherwise that is one more than the position over entryAlign.
type slot struct{ hash, place uint32 }

func newIndex() hashTable { return hashTable{slots: make([]slot, 8)} }

// find returns the number of a hash's slot, or else of the empty one that it would take.
func (x *hashTable) find(hash uint32) uint32 {
	mask := uint32(len(x.slots) - 1)
	i := hash & mask
	for x.slots[i].place != 0 && x.slots[i].hash != hash {
		i = (i + 1) & mask
	}
	return i
}

func (x *hashTable) get(h uint64) (position int, ok bool) {
	place := x.slots[x.find(uint32(h))].place
	return (int(place) - 1) * entryAlign, place != 0
}

func (x *hashTable) set(h uint64, position int) {
	s := &x.slots[x.find(uint32(h))]
	if s.place == 0 {
		x.len++
	}
	if *s = (slot{uint32(h), uint32(position/entryAlign + 1)}); x.len > len(x.slots)*5/8 {
		x.grow()
	}
}

func (x *hashTable) grow() {
	old := x.slots
	x.slots = make([]slot, 2*len(old))
	for _, s := range old {
		if s.place != 0 {
			x.slots[x.find(s.hash)] = s
		}
	}
}

// delete closes the gap with each later slot whose search would pass it, since a search ends at an empty one.
func (x *hashTable) delete(h uint64) {
	gap, mask := x.find(uint32(h)), uint32(len(x.slots)-1)
	if x.slots[gap].place == 0 {
		return
	}
	for i := (gap + 1) & mask; x.slots[i].place != 0; i = (i + 1) & mask {
		if (i-x.slots[i].hash)&mask >= (i-gap)&mask {
			x.slots[gap], gap = x.slots[i], i
		}
	}
	x.slots[gap], x.len = slot{}, x.len-1
}
