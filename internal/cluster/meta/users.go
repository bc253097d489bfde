package meta

import (
	"context"
	"crypto/sha256"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Every node holds every user, so users are bounded.
const (
	maxUsers    = 10_000
	maxGrants   = 1_000
	maxUserName = 128
)

// Users returns the users by name, without their token hashes.
func (db *DB) Users(ctx context.Context) ([]*pb.User, error) {
	entries, err := db.List(ctx, userPrefix)
	if err != nil {
		return nil, err
	}
	users, err := decodeAll[pb.User](entries)
	for _, u := range users {
		u.TokenHash = nil
	}
	return users, err
}

// PutUser adds or replaces a user. An empty token hash keeps the present one.
func (db *DB) PutUser(ctx context.Context, user *pb.User) error {
	if err := checkUser(user); err != nil {
		return err
	}
	return db.once(ctx, nil, func(tx *Tx) error {
		entries, err := tx.List(userPrefix)
		if err != nil {
			return err
		}
		users, err := decodeAll[pb.User](entries)
		if err != nil {
			return err
		}
		stored := user.CloneVT()
		i := slices.IndexFunc(users, func(u *pb.User) bool { return u.Name == user.Name })
		switch {
		case i >= 0 && len(stored.TokenHash) == 0:
			stored.TokenHash = users[i].TokenHash
		case len(stored.TokenHash) == 0:
			return pb.Errorf(pb.Code_NOT_FOUND, "there is no user %q, and a new one needs a token", user.Name)
		case i < 0 && len(users) >= maxUsers:
			return pb.Errorf(pb.Code_LIMIT, "the cluster has its limit of %d users", maxUsers)
		case slices.ContainsFunc(users, func(u *pb.User) bool { return u.Name != user.Name && slices.Equal(u.TokenHash, user.TokenHash) }):
			return pb.Errorf(pb.Code_CONFLICT, "another user has that token")
		}
		tx.putMessage(userPrefix+user.Name, stored)
		return nil
	})
}

// DropUser removes a user, or fails with NOT_FOUND.
func (db *DB) DropUser(ctx context.Context, name string) error {
	return db.drop(ctx, userPrefix, "user", name)
}

func (db *DB) drop(ctx context.Context, prefix, kind, name string) error {
	return db.once(ctx, nil, func(tx *Tx) error {
		e, err := tx.Get(prefix + name)
		if err == nil && e.At == 0 {
			return pb.Errorf(pb.Code_NOT_FOUND, "there is no %s %q", kind, name)
		}
		tx.Delete(prefix + name)
		return err
	})
}

func checkUser(u *pb.User) error {
	name := u.GetName()
	switch {
	case name == "" || len(name) > maxUserName || !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl):
		return pb.Errorf(pb.Code_INVALID, "a user's name must be 1 to %d bytes of printable text", maxUserName)
	case len(u.TokenHash) != 0 && len(u.TokenHash) != sha256.Size:
		return pb.Errorf(pb.Code_INVALID, "a token hash must be a SHA-256")
	case len(u.Grants) > maxGrants:
		return pb.Errorf(pb.Code_LIMIT, "a user may have at most %d grants", maxGrants)
	}
	for _, g := range u.Grants {
		unknown := slices.ContainsFunc(g.GetRights(), func(r pb.Grant_Right) bool { return pb.Grant_Right_name[int32(r)] == "" })
		if g == nil || unknown || len(g.Prefix) > keys.MaxKey {
			return pb.Errorf(pb.Code_INVALID, "a grant needs known rights and a prefix of at most %d bytes", keys.MaxKey)
		}
	}
	return nil
}
