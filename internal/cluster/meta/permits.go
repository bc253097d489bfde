package meta

import (
	"bytes"
	"context"
	"encoding/binary"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// A permit lets a user finish a current read, as of the timestamp that was picked for it. Every node must honour
// it for as long as the read lasts, so it is signed with a secret in the user's record. It must not open the past
// of keys that are granted later, so each grant says since when its keys have been readable.

const (
	permitKeyBytes = 32
	// keysAtOnce bounds the users that one transaction gives a key.
	keysAtOnce = 100
)

// preparePermits completes a record that is about to be stored, and that had the grants before.
func (tx *Tx) preparePermits(u *pb.User, before []*pb.Grant) {
	for len(u.PermitKey) < permitKeyBytes {
		u.PermitKey = binary.BigEndian.AppendUint64(u.PermitKey, tx.db.rt.Uint64())
	}
	grants := make([]*pb.Grant, len(u.Grants))
	for i, g := range u.Grants {
		if grants[i] = (&pb.Grant{Prefix: g.Prefix, Rights: g.Rights}); g.Gives(pb.Grant_READ) {
			grants[i].ReadableSince = readableSince(before, g.Prefix, tx.at)
		}
	}
	u.Grants = grants
}

func readableSince(before []*pb.Grant, prefix []byte, now int64) int64 {
	since := now
	for _, g := range before {
		if g.Gives(pb.Grant_READ) && bytes.HasPrefix(prefix, g.Prefix) {
			since = min(since, g.ReadableSince)
		}
	}
	return since
}

// KeyUsers gives a permit key to some of the users from before the cluster version that has them, and reports whether there were any.
func (db *DB) KeyUsers(ctx context.Context, s *Snapshot) (keyed bool, _ error) {
	var names []string
	for _, u := range s.Users {
		if len(u.PermitKey) == 0 && len(names) < keysAtOnce {
			names = append(names, u.Name)
		}
	}
	if len(names) == 0 {
		return false, nil
	}
	return true, db.Update(ctx, func(tx *Tx) error {
		for _, name := range names {
			if _, err := tx.editUser(name, nil, func(*pb.User, bool) error { return nil }); err != nil {
				return err // one that has been removed is not in the next snapshot
			}
		}
		return nil
	})
}
