package etcdapi

import (
	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

// Ebb knows when a key was last written, but neither when it was created nor how often it has changed. A
// client compares with whatever it was told, so what it is told must make that compare right or refused.
// It must not be 0, which means that the key is absent.
const (
	// createRevision is below every revision, so no write is taken for a creation.
	createRevision = 1
	// A version is the mod_revision times versionScale. So it grows with each write, and one that a client
	// has counted up by itself is not among those that Ebb gives out.
	versionScale = 1000
	// oldestVersion is of the year 2001. A number below it is a count of writes.
	oldestVersion = 1e15 * versionScale
)

func keyValue(key, value []byte, at int64) *mvccpb.KeyValue {
	return &mvccpb.KeyValue{Key: key, Value: value, ModRevision: at, CreateRevision: createRevision, Version: at * versionScale}
}

// comparedRevision returns the mod_revision to compare with, in place of a compare's own target.
// An absent key's create_revision, version and mod_revision are all 0, and any other's are all above it.
func comparedRevision(compare *etcd.Compare) (int64, error) {
	switch compare.Target {
	case etcd.Compare_MOD:
		return compare.GetModRevision(), nil
	case etcd.Compare_CREATE:
		if compare.GetCreateRevision() != 0 {
			return 0, unsupported("comparing create_revision with anything but 0")
		}
		return 0, nil
	case etcd.Compare_VERSION:
		version := compare.GetVersion()
		if version != 0 && (version < oldestVersion || version%versionScale != 0) {
			return 0, unsupported("comparing version with anything but 0 or a version that was read")
		}
		return version / versionScale, nil
	default:
		return 0, unsupported("comparing " + compare.Target.String())
	}
}
