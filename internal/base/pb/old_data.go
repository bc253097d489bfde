package pb

import "math"

// These versions date stored data, for the migrations in cluster/node. Once a cluster has passed one, no node writes in the older way.
const (
	// SpanDeletesRecorded is the cluster version from which every span delete is on record with its transaction. It came with release 0.3.0.
	SpanDeletesRecorded = 3
	// ErasuresComplete is the one from which an erasure also clears the values that other records quote.
	ErasuresComplete = Version5
	// WritesTraced is the one from which a write with an idempotency key leaves a trace at each of its keys.
	WritesTraced = Version5
)

// Unmended is the MendedAt of a cluster that may still have mislaid span deletes.
const Unmended = math.MaxInt64

// MendedAt returns the timestamp from which no range lacks a span delete that a split of release 0.2.0 mislaid.
func (p *Policy) MendedAt() int64 {
	if p.ClusterVersion() < SpanDeletesRecorded {
		return Unmended
	}
	return p.Settings.MendedAt
}

// OldHistoryUntil returns a timestamp after every write from before SpanDeletesRecorded: 0 if there is none, and the highest there is if that is not known yet.
func (p *Policy) OldHistoryUntil() int64 {
	if s := p.GetSettings(); p.ClusterVersion() <= SpanDeletesRecorded && (s == nil || s.OldHistoryUntil == nil) {
		return math.MaxInt64
	}
	return p.Settings.GetOldHistoryUntil()
}
