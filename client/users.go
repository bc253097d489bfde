package client

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"strings"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Right is something that a user may do to keys.
type Right int

// The rights.
const (
	CanRead        = Right(pb.Grant_READ)
	CanReadHistory = Right(pb.Grant_HISTORY)
	CanWrite       = Right(pb.Grant_WRITE)
	CanRewind      = Right(pb.Grant_REWIND)
	CanAdmin       = Right(pb.Grant_ADMIN)
)

func (r Right) String() string { return strings.ToLower(pb.Grant_Right(r).String()) }

// ParseRight is the inverse of Right.String.
func ParseRight(name string) (Right, error) {
	right, ok := pb.Grant_Right_value[strings.ToUpper(name)]
	if !ok {
		return 0, errorf(ErrInvalid, "%q is not a right: choose from read, history, write, rewind and admin", name)
	}
	return Right(right), nil
}

// Grant gives rights over the keys that start with Prefix, or over all keys if it is empty.
type Grant struct {
	Prefix []byte
	Rights []Right
}

// User is someone who may connect with a token.
type User struct {
	Name   string
	Grants []Grant
}

// NewToken returns a secret for PutUser.
func NewToken() string { return rand.Text() }

// PutUser adds a user, or replaces the one of that name. An empty token keeps the present one.
// Only the token's SHA-256 is sent and stored, so it should come from NewToken and not from a person.
func (c *Client) PutUser(ctx context.Context, u User, token string) error {
	user := &pb.User{Name: u.Name, Grants: each(u.Grants, func(g Grant) *pb.Grant {
		return &pb.Grant{Prefix: g.Prefix, Rights: each(g.Rights, func(r Right) pb.Grant_Right { return pb.Grant_Right(r) })}
	})}
	if token != "" {
		hash := sha256.Sum256([]byte(token))
		user.TokenHash = hash[:]
	}
	_, err := c.ask(ctx, &pb.Request{Op: &pb.Request_PutUser{PutUser: &pb.PutUser{User: user}}})
	return err
}

// DropUser removes a user.
func (c *Client) DropUser(ctx context.Context, name string) error {
	_, err := c.ask(ctx, &pb.Request{Op: &pb.Request_DropUser{DropUser: &pb.DropUser{Name: name}}})
	return err
}

// Users lists the users.
func (c *Client) Users(ctx context.Context) ([]User, error) {
	resp, err := c.ask(ctx, &pb.Request{Op: &pb.Request_ListUsers{ListUsers: &pb.ListUsers{}}})
	return each(resp.GetUsers().GetUsers(), func(u *pb.User) User {
		return User{Name: u.GetName(), Grants: each(u.GetGrants(), func(g *pb.Grant) Grant {
			return Grant{Prefix: g.GetPrefix(), Rights: each(g.GetRights(), func(r pb.Grant_Right) Right { return Right(r) })}
		})}
	}), err
}
