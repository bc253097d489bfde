package pb

import "cmp"

// The rates of copying replicas are in bytes a second, after compression.
const (
	// DefaultCopyRate leaves traffic a third of a gigabit link.
	DefaultCopyRate = 80 << 20
	// SlowestCopyRate still sends each of a node's copies a piece before its receiver gives up.
	SlowestCopyRate = 8 << 20
)

// CopyRateOrDefault returns how fast each node may send copies.
func (s *Settings) CopyRateOrDefault() uint64 { return cmp.Or(s.GetCopyRate(), DefaultCopyRate) }
