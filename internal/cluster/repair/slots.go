package repair

import "github.com/ebbkv/ebb/internal/storage/spill"

// slots is an open hash table, in which an entry without a timestamp is free.
type slots struct {
	entries spill.List[entry]
	used    int
}

// home returns where the search for a transaction starts. It keeps their order, so growing goes through the table once.
func (s *slots) home(txn uint64) int { return int(uint64(uint32(txn)) * uint64(s.entries.Len()) >> 32) }

// slot returns a transaction's entry, or else the free one where it belongs.
func (s *slots) slot(txn transaction) (entry, int) {
	for i := s.home(txn.txn); ; i++ {
		if i == s.entries.Len() {
			i = 0
		}
		if e := s.entries.Get(i); e.at == 0 || e.transaction == txn {
			return e, i
		}
	}
}

// get returns a transaction's entry, or a free one.
func (s *slots) get(txn transaction) (e entry) {
	if s.used > 0 {
		e, _ = s.slot(txn)
	}
	return e
}

// set adds an entry, or replaces its transaction's. Only adding one moves the others.
func (s *slots) set(e entry) {
	if s.used > 0 {
		if old, i := s.slot(e.transaction); old.at != 0 {
			s.entries.Set(i, e)
			return
		}
	}
	s.reserve(1)
	s.place(e)
}

// place adds an entry that there is room for.
func (s *slots) place(e entry) {
	_, i := s.slot(e.transaction)
	s.entries.Set(i, e)
	s.used++
}

// reserve makes room for more entries.
func (s *slots) reserve(more int) {
	if needed := s.used + more; 5*needed > 4*s.entries.Len() {
		s.moveTo(s.entries.Store(), needed*7/4+1)
	}
}

// compact moves the entries to a store, and leaves no more room than finding them needs.
func (s *slots) compact(to *spill.Store) { s.moveTo(to, s.used*5/4+1) }

func (s *slots) moveTo(to *spill.Store, length int) {
	old := s.entries
	defer old.Free()
	s.entries, s.used = spill.Make[entry](to, length), 0
	for e := range old.All() {
		if e.at != 0 {
			s.place(e)
		}
	}
}
