package meta

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Every node holds every user, so users are bounded.
const (
	maxUsers  = 10_000
	maxGrants = 1_000
	// A user whose record is over smallUser bytes can grow only while all of them take under roomForUsers.
	smallUser    = 1 << 10
	roomForUsers = 16 << 20
)

// Users returns the users by name, without their secrets.
func (db *DB) Users(ctx context.Context) ([]*pb.User, error) {
	entries, err := db.List(ctx, userPrefix)
	if err != nil {
		return nil, err
	}
	users, err := DecodeAll[pb.User](entries)
	for _, u := range users {
		u.TokenHash, u.PermitKey = nil, nil
	}
	return users, err
}

// PutUser adds or replaces a user. An empty token hash keeps the present one.
func (db *DB) PutUser(ctx context.Context, user *pb.User) error {
	if err := checkUser(user); err != nil {
		return err
	}
	return db.Once(ctx, nil, func(tx *Tx) error {
		_, err := tx.editUser(user.Name, user.TokenHash, func(stored *pb.User, _ bool) error {
			stored.Grants = user.Grants
			return nil
		})
		return err
	})
}

// ChangeUser applies a change to a user's current record, whole or not at all. It returns the result, without the token's hash.
func (db *DB) ChangeUser(ctx context.Context, c *pb.ChangeUser) (*pb.User, error) {
	asked := &pb.User{Name: c.GetName(), TokenHash: c.GetTokenHash(), Grants: slices.Concat(c.GetGrant(), c.GetRevoke())}
	if err := checkUser(asked); err != nil {
		return nil, err
	}
	result := &pb.User{}
	err := db.Once(ctx, result, func(tx *Tx) error {
		stored, err := tx.editUser(c.Name, c.TokenHash, func(stored *pb.User, exists bool) (err error) {
			switch {
			case c.Add && exists:
				return pb.Errorf(pb.Code_CONFLICT, "the user %q exists", c.Name)
			case !c.Add && !exists:
				return pb.Errorf(pb.Code_NOT_FOUND, "there is no user %q", c.Name)
			}
			if c.Rate != nil {
				stored.Rate = *c.Rate
			}
			stored.Grants, err = revoke(c.Name, mergeGrants(slices.Concat(stored.Grants, c.Grant)), mergeGrants(c.Revoke))
			return err
		})
		result.Name, result.Grants, result.Rate = c.Name, stored.GetGrants(), stored.GetRate()
		return err
	})
	return result, err
}

// editUser stores what edit makes of a user's record, with a new token unless tokenHash is empty.
func (tx *Tx) editUser(name string, tokenHash []byte, edit func(stored *pb.User, exists bool) error) (*pb.User, error) {
	e, err := tx.Get(userPrefix + name)
	if err != nil {
		return nil, err
	}
	stored, err := Decode[pb.User](e)
	if err != nil {
		return nil, err
	}
	before := stored.CloneVT().Grants
	if err := edit(stored, e.At != 0); err != nil {
		return nil, err
	}
	tx.preparePermits(stored, before)
	if stored.Name = name; e.At == 0 {
		if err := tx.welcome(stored); err != nil {
			return nil, err
		}
	}
	if len(tokenHash) > 0 {
		stored.TokenHash, err = tokenHash, tx.checkRoomForToken(name, tokenHash)
	} else if e.At == 0 {
		err = pb.Errorf(pb.Code_NOT_FOUND, "there is no user %q, and a new one needs a token", name)
	}
	tx.PutMessage(userPrefix+name, stored)
	if err = cmp.Or(err, checkUser(stored)); err == nil && stored.SizeVT() > max(smallUser, len(e.Value)) {
		err = tx.checkRoomForUsers()
	}
	return stored, err
}

func (tx *Tx) checkRoomForUsers() error {
	entries, err := tx.List(userPrefix)
	size := 0
	for _, e := range entries {
		size += len(e.Value)
	}
	if size > roomForUsers {
		return pb.Errorf(pb.Code_LIMIT, "the users' grants have reached their limit of %d MiB; revoke some, or grant fewer and shorter prefixes", roomForUsers>>20)
	}
	return err
}

func (tx *Tx) checkRoomForToken(name string, tokenHash []byte) error {
	entries, err := tx.List(userPrefix)
	if err != nil {
		return err
	}
	others, err := DecodeAll[pb.User](slices.DeleteFunc(entries, func(e Entry) bool { return e.Key == userPrefix+name }))
	switch {
	case err != nil:
		return err
	case len(others) >= maxUsers:
		return pb.Errorf(pb.Code_LIMIT, "the cluster has its limit of %d users", maxUsers)
	case slices.ContainsFunc(others, func(u *pb.User) bool { return slices.Equal(u.TokenHash, tokenHash) }):
		return pb.Errorf(pb.Code_CONFLICT, "another user has that token")
	}
	return nil
}

func grantOver(grants []*pb.Grant, prefix []byte) *pb.Grant {
	if i := slices.IndexFunc(grants, func(g *pb.Grant) bool { return slices.Equal(g.Prefix, prefix) }); i >= 0 {
		return grants[i]
	}
	return nil
}

// mergeGrants returns a new grant for each prefix, which names each of its rights once.
func mergeGrants(grants []*pb.Grant) (merged []*pb.Grant) {
	for _, g := range grants {
		same := grantOver(merged, g.Prefix)
		if same == nil {
			same = &pb.Grant{Prefix: g.Prefix}
			merged = append(merged, same)
		}
		same.Rights = slices.Compact(slices.Sorted(slices.Values(append(same.Rights, g.Rights...))))
	}
	return merged
}

// revoke takes rights out of a user's merged grants. A revocation that quietly did nothing would leave
// a right that is thought to be gone, so each must be there.
func revoke(name string, held, revoked []*pb.Grant) ([]*pb.Grant, error) {
	for _, r := range revoked {
		g := grantOver(held, r.Prefix)
		for _, right := range r.Rights {
			i := slices.Index(g.GetRights(), right)
			if i < 0 {
				over := "every key"
				if len(r.Prefix) > 0 {
					over = fmt.Sprintf("prefix %q", r.Prefix)
				}
				return nil, pb.Errorf(pb.Code_INVALID, "%q was not granted %s over exactly %s, so nothing was changed", name, strings.ToLower(right.String()), over)
			}
			g.Rights = slices.Delete(g.Rights, i, i+1)
		}
	}
	return slices.DeleteFunc(held, func(g *pb.Grant) bool { return len(g.Rights) == 0 }), nil
}

// DropUser removes a user, or fails with NOT_FOUND.
func (db *DB) DropUser(ctx context.Context, name string) error {
	return db.Once(ctx, nil, func(tx *Tx) error {
		e, err := tx.Get(userPrefix + name)
		if err == nil && e.At == 0 {
			return pb.Errorf(pb.Code_NOT_FOUND, "there is no user %q", name)
		}
		tx.Delete(userPrefix + name)
		return err
	})
}

func checkUser(u *pb.User) error {
	name := u.GetName()
	switch {
	case name == "" || len(name) > keys.MaxUserName || !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl):
		return pb.Errorf(pb.Code_INVALID, "a user's name must be 1 to %d bytes of printable text", keys.MaxUserName)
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

// User returns a user's record. It is nil if there is none, or while a recovery has suspended the users.
func (tx *Tx) User(name string) (*pb.User, error) {
	stored, err := tx.Get(userPrefix + name)
	if err != nil || stored.At == 0 {
		return nil, err
	}
	e, err := tx.Get(settingsKey)
	settings, undecodable := Decode[pb.Settings](e)
	if err != nil || undecodable != nil || settings.UsersUnconfirmed {
		return nil, cmp.Or(err, undecodable)
	}
	return Decode[pb.User](stored)
}
