package meta

import (
	"strconv"
	"strings"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// unrestoredPrefix + the moment of a restore has a pb.Unrestored.
const unrestoredPrefix = clusterPrefix + "unrestored/"

func unrestoredKey(after int64) string { return unrestoredPrefix + strconv.FormatInt(after, 10) }

// IsUnrestored reports whether an exported record is a pb.Unrestored.
func IsUnrestored(r *pb.MetaRecord) bool { return strings.HasPrefix(string(r.Key), unrestoredPrefix) }

// unrestored returns the times that restores have left out.
func (tx *Tx) unrestored() ([]*pb.Unrestored, error) {
	entries, err := tx.scan(newListing(unrestoredPrefix, nil))
	if err != nil {
		return nil, err
	}
	return DecodeAll[pb.Unrestored](entries)
}

// checkRestored refuses a time that a restore has left out.
func (tx *Tx) checkRestored(at int64) error {
	all, err := tx.unrestored()
	if err != nil {
		return err
	}
	return (&pb.Policy{Unrestored: all}).CheckRestored(at)
}
