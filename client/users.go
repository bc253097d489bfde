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
	CanErase       = Right(pb.Grant_ERASE)
	CanAudit       = Right(pb.Grant_AUDIT)
)

func (r Right) String() string { return strings.ToLower(pb.Grant_Right(r).String()) }

// ParseRight is the inverse of Right.String.
func ParseRight(name string) (Right, error) {
	right, ok := pb.Grant_Right_value[strings.ToUpper(name)]
	if !ok {
		return 0, errorf(ErrInvalid, "%q is not a right: choose from read, history, write, rewind, erase, audit and admin", name)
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
	// Rate is the limit that SetRate has set, or 0. No other call changes it.
	Rate uint32
}

func (g Grant) wire() *pb.Grant {
	return &pb.Grant{Prefix: g.Prefix, Rights: each(g.Rights, func(r Right) pb.Grant_Right { return pb.Grant_Right(r) })}
}

func userOf(u *pb.User) User {
	return User{Name: u.GetName(), Rate: u.GetRate(), Grants: each(u.GetGrants(), func(g *pb.Grant) Grant {
		return Grant{Prefix: g.GetPrefix(), Rights: each(g.GetRights(), func(r pb.Grant_Right) Right { return Right(r) })}
	})}
}

// NewToken returns a secret for a user. Only a token's SHA-256 is sent and stored, so it should come from here and not from a person.
func NewToken() string { return rand.Text() }

func hashOf(token string) []byte {
	if token == "" {
		return nil
	}
	hash := sha256.Sum256([]byte(token))
	return hash[:]
}

// PutUser adds a user, or replaces the one of that name. An empty token keeps the present one.
//
// Writing back a record that was read from Users undoes whatever has changed since, a revocation too.
// To change a part of a user, call Grant, Revoke or SetToken.
func (c *Client) PutUser(ctx context.Context, u User, token string) error {
	user := &pb.User{Name: u.Name, Grants: each(u.Grants, Grant.wire), TokenHash: hashOf(token)}
	_, err := c.ask(ctx, &pb.Request{Op: &pb.Request_PutUser{PutUser: &pb.PutUser{User: user}}})
	return err
}

// AddUser adds a user. If there is one of that name, the error is ErrConflict.
func (c *Client) AddUser(ctx context.Context, u User, token string) error {
	return c.changeToken(ctx, &pb.ChangeUser{Name: u.Name, Add: true, Grant: each(u.Grants, Grant.wire)}, token)
}

// SetToken replaces a user's token, and leaves its rights as they are.
func (c *Client) SetToken(ctx context.Context, name, token string) error {
	return c.changeToken(ctx, &pb.ChangeUser{Name: name}, token)
}

func (c *Client) changeToken(ctx context.Context, change *pb.ChangeUser, token string) error {
	if token == "" {
		return errorf(ErrInvalid, "the token is empty")
	}
	change.TokenHash = hashOf(token)
	_, err := c.changeUser(ctx, change)
	return err
}

// Grant adds to a user's rights, and returns the user as the change left it.
func (c *Client) Grant(ctx context.Context, name string, grants ...Grant) (User, error) {
	return c.changeUser(ctx, &pb.ChangeUser{Name: name, Grant: each(grants, Grant.wire)})
}

// Revoke takes rights back, and returns the user as the change left it. Unless each was granted
// over exactly that prefix, the error is ErrInvalid and nothing changes.
func (c *Client) Revoke(ctx context.Context, name string, grants ...Grant) (User, error) {
	return c.changeUser(ctx, &pb.ChangeUser{Name: name, Revoke: each(grants, Grant.wire)})
}

// SetRate limits the reads and writes a second that each node serves for a user, and returns the user as the change left it.
// Those over the rate wait, and fail with ErrOverloaded if their time runs out. A rate of 0 removes the limit.
func (c *Client) SetRate(ctx context.Context, name string, perNode uint32) (User, error) {
	return c.changeUser(ctx, &pb.ChangeUser{Name: name, Rate: &perNode})
}

func (c *Client) changeUser(ctx context.Context, change *pb.ChangeUser) (User, error) {
	resp, err := c.ask(ctx, &pb.Request{Op: &pb.Request_ChangeUser{ChangeUser: change}})
	return userOf(resp.GetUser()), err
}

// DropUser removes a user.
func (c *Client) DropUser(ctx context.Context, name string) error {
	_, err := c.ask(ctx, &pb.Request{Op: &pb.Request_DropUser{DropUser: &pb.DropUser{Name: name}}})
	return err
}

// Users lists the users.
func (c *Client) Users(ctx context.Context) ([]User, error) {
	resp, err := c.ask(ctx, &pb.Request{Op: &pb.Request_ListUsers{ListUsers: &pb.ListUsers{}}})
	return each(resp.GetUsers().GetUsers(), userOf), err
}

// Reach is the keys that a user may change, and some that it may read. Each list is in order, and its spans do not overlap.
type Reach struct {
	// Rewind holds those whose rewind it may both preview and make.
	Write, Rewind []Span
	// PresentOnly is the keys that it may read, but not as of a time that it names.
	PresentOnly []Span
}

// Reach returns that of the client's own user. It is zero if there are no logins.
func (c *Client) Reach(ctx context.Context) (Reach, error) {
	resp, err := c.ask(ctx, &pb.Request{Op: &pb.Request_GetPolicy{GetPolicy: &pb.GetPolicy{}}})
	reach := resp.GetPolicy().GetReach()
	return Reach{Write: spansOf(reach.GetWrite()), Rewind: spansOf(reach.GetRewind()), PresentOnly: spansOf(reach.GetPresentOnly())}, err
}
