package pb

import "fmt"

// The cluster version says what every node is sure to understand. It only rises, and only once every
// node runs a build that has the next. So a leader must not log a command, and no node may store a record,
// that came with a version above the cluster's: see Gate.
//
// A build works beside the last release, and opens what all earlier ones stored. It has no gates for those. So while a
// cluster's version is below the build's oldest, a node talks only to nodes of its own release: see Versions.AmongNodes.
const (
	// Version5 is that of release 0.5.0.
	Version5 = 5
	// Version6 is that of release 0.6.0.
	Version6 = 6
	// Version7 is that of release 0.7.0. What it and version 6 change is listed in gates.go.
	Version7 = 7
)

// BuildVersions returns the cluster versions of the builds that this one works beside.
func BuildVersions() *Versions { return &Versions{Oldest: Version5, Newest: Version7} }

// Has reports whether a version is in the range.
func (v *Versions) Has(version uint32) bool {
	return v.GetOldest() <= version && version <= v.GetNewest()
}

// Meets reports whether two builds could run in one cluster.
func (v *Versions) Meets(other *Versions) bool {
	return v.Has(other.GetOldest()) || other.Has(v.GetOldest())
}

// AmongNodes returns the versions of which another node must have one, once this one knows its cluster's. Zero stands for no cluster.
// Below the oldest, a node of the last release could pass on what this one logs to a still older node, which would misread it.
func (v *Versions) AmongNodes(cluster uint32) *Versions {
	switch {
	case cluster == 0:
		return v
	case v.Has(cluster):
		return &Versions{Oldest: cluster, Newest: v.Newest}
	}
	return &Versions{Oldest: v.Newest, Newest: v.Newest}
}

// Format shows the range in a message.
func (v *Versions) Format() string { return fmt.Sprintf("%d to %d", v.GetOldest(), v.GetNewest()) }

// ClusterVersion returns the cluster version as of the policy's reading. Release 0.1.0 stored none, which counts as 1.
func (p *Policy) ClusterVersion() uint32 { return max(p.GetSettings().GetVersion(), 1) }

// IsRead reports whether the policy comes from the meta range. The one that a founder starts with has no window.
func (p *Policy) IsRead() bool { return p.GetHorizon() != 0 || p.GetBegan() != 0 }
