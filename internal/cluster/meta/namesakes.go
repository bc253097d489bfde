package meta

import (
	"cmp"
	"context"
	"strings"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Records name their users, and a removed user's name may be given to a new one. Nothing must pass to that one.
// Feeds and pins are few, and lose their owner as the user is added. For the rest, the user's record says since when the name is its own.

// welcome completes the record of a user that is being added.
func (tx *Tx) welcome(u *pb.User) error {
	u.Added = tx.at
	if err := disown(tx, feedPrefix, u.Name, func(f *pb.Feed) *string { return &f.Owner }); err != nil {
		return err
	}
	return disown(tx, pinPrefix, u.Name, func(r *pb.PinRecord) *string { return &r.Pin.Owner })
}

type rewritable[T any] interface {
	message[T]
	MarshalVT() ([]byte, error)
}

// disown clears a name from the records under a prefix. The commit does not depend on those of other owners, which keep changing.
func disown[T any, P rewritable[T]](tx *Tx, prefix, name string, owner func(P) *string) error {
	entries, err := tx.scan(newListing(prefix, nil))
	if err != nil {
		return err
	}
	records, err := DecodeAll[T, P](entries)
	for i, record := range records {
		if *owner(record) == name {
			*owner(record) = ""
			tx.dependOn(entries[i])
			tx.PutMessage(entries[i].Key, record)
		}
	}
	return err
}

// DisownPins changes the records of one backup to go with the users of a later one. A pin loses its owner if that is now another user.
func DisownPins(records, later []*pb.MetaRecord) error {
	then, err := usersAdded(records)
	now, laterErr := usersAdded(later)
	if err = cmp.Or(err, laterErr); err != nil {
		return err
	}
	for _, r := range records {
		if !strings.HasPrefix(string(r.Key), pinPrefix) {
			continue
		}
		p := new(pb.PinRecord)
		if err := pb.DecodeStored(p, r.Value); err != nil {
			return err
		}
		added, exists := now[p.Pin.GetOwner()]
		if before, existed := then[p.Pin.GetOwner()]; exists && (!existed || added != before) {
			p.Pin.Owner = ""
			r.Value, _ = p.MarshalVT() // generated marshalling has no failing path
		}
	}
	return nil
}

// usersAdded returns when each user among some records was added.
func usersAdded(records []*pb.MetaRecord) (map[string]int64, error) {
	added := map[string]int64{}
	for _, r := range records {
		if u := new(pb.User); IsUser(r) {
			if err := pb.DecodeStored(u, r.Value); err != nil {
				return nil, err
			}
			added[u.Name] = u.Added
		}
	}
	return added, nil
}

// WasNamesake reports whether what was done under a user's name at a timestamp was done by an earlier user of that name.
func (tx *Tx) WasNamesake(name string, at int64) (bool, error) {
	if name == "" {
		return false, nil
	}
	e, err := tx.Peek(userPrefix + name)
	if err != nil {
		return false, err
	}
	u, err := Decode[pb.User](e)
	return at < u.GetAdded(), err
}

// WasNamesake is [Tx.WasNamesake] outside a transaction.
func (db *DB) WasNamesake(ctx context.Context, name string, at int64) (bool, error) {
	return db.begin(ctx).WasNamesake(name, at)
}
