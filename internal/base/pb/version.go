package pb

import (
	"fmt"
	"math"
)

// The cluster version says what every node is sure to understand. It only rises, and only once every
// node runs a build that has the next. So a leader must not log a command, and no node may store a record,
// that came with a version above the cluster's: see Gate.
//
// What came with versions 2 and 3 needs no such check, although an upgraded cluster stays at 1 or 2 while a node is off.
// No build without Version4 can connect to a node of this one, or open its folder.
const (
	// Version1 is that of a cluster that release 0.1.0 made.
	Version1 = 1
	// Version2 brought adds, rewinds that keep transactions whole, and freezes.
	Version2 = 2
	// Version3 is that of release 0.3.0. From it on, every span delete is on record with its transaction.
	Version3 = 3
	// Version4 is that of release 0.4.0, and of everything that it stores or logs and 0.3.0 lacks.
	Version4 = 4
	// Version5 is that of release 0.5.0.
	Version5 = 5
	// Version6 is that of release 0.6.0. Its features are listed in gates.go.
	Version6 = 6
)

// BuildVersions returns the cluster versions at which this build can run.
func BuildVersions() *Versions { return &Versions{Oldest: Version1, Newest: Version6} }

// Has reports whether a version is in the range.
func (v *Versions) Has(version uint32) bool {
	return v.GetOldest() <= version && version <= v.GetNewest()
}

// Meets reports whether two builds could run in one cluster.
func (v *Versions) Meets(other *Versions) bool {
	return v.Has(other.GetOldest()) || other.Has(v.GetOldest())
}

// Format shows the range in a message.
func (v *Versions) Format() string { return fmt.Sprintf("%d to %d", v.GetOldest(), v.GetNewest()) }

// ClusterVersion returns the cluster version as of the policy's reading.
func (p *Policy) ClusterVersion() uint32 { return max(p.GetSettings().GetVersion(), Version1) }

// IsRead reports whether the policy comes from the meta range. The one that a founder starts with has no window.
func (p *Policy) IsRead() bool { return p.GetHorizon() != 0 || p.GetBegan() != 0 }

// Unmended is the MendedAt of a cluster that may still have mislaid span deletes.
const Unmended = math.MaxInt64

// MendedAt returns the timestamp from which no range lacks a span delete that a split of release 0.2.0 mislaid.
func (p *Policy) MendedAt() int64 {
	if p.ClusterVersion() < Version3 {
		return Unmended
	}
	return p.Settings.MendedAt
}

// OldHistoryUntil returns a timestamp after every write from before Version3: 0 if there is none, and the highest there is if that is not known yet.
func (p *Policy) OldHistoryUntil() int64 {
	if s := p.GetSettings(); p.ClusterVersion() < Version4 && (s == nil || s.OldHistoryUntil == nil) {
		return math.MaxInt64
	}
	return p.Settings.GetOldHistoryUntil()
}
