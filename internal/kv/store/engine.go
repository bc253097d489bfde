package store

import "github.com/ebbkv/ebb/internal/storage/mvcc"

// Engine is for what no replica takes part in: lending out its cache, and keeping its secondary indexes.
func (s *Store) Engine() *mvcc.Engine { return s.engine }
