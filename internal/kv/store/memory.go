package store

// LendCache has the storage engine do with some bytes less, in place of the last loan.
func (s *Store) LendCache(bytes int64) { s.engine.Lend(bytes) }
