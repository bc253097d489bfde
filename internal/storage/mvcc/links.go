package mvcc

import "github.com/ebbkv/ebb/internal/storage/chain"

// A fix's version may be several links of its key's chain: see chain.Link.

// isLink reports whether some packed entries begin with a link.
func isLink(links []byte) bool { return len(links) > 8 && links[8] != 0 }

// severalLinks reports whether the version is more than one link of its key's chain.
func (v *Stored) severalLinks() bool {
	if len(v.Links) == 0 {
		return false
	}
	_, rest := chain.CutLink(v.Links)
	return isLink(rest)
}

// takeLink makes w, which stands for a whole version, the first of some of its links.
func takeLink(w *chain.Write, s *Stored, links []byte) (rest []byte) {
	l, rest := chain.CutLink(links)
	if w.Txn, w.Count, w.Alone = chain.TxnOf(w.At, s.Client, l.Unit), int32(l.Count), false; s.Added {
		w.Number = l.Amount
	}
	return rest
}

// appendWrites appends all the links of a version in order, given the first.
func appendWrites(writes []chain.Write, first chain.Write, s *Stored) []chain.Write {
	if len(s.Links) == 0 {
		return append(writes, first)
	}
	for rest := s.Links; isLink(rest); writes = append(writes, first) {
		rest = takeLink(&first, s, rest)
	}
	return writes
}

// linkCount returns how many links of its key's chain a version is.
func (v *Stored) linkCount() (n int) {
	if v.RewoundTo != 0 {
		return 0
	}
	for rest := v.Links; isLink(rest); n++ {
		_, rest = chain.CutLink(rest)
	}
	return max(n, 1)
}
