// Package auth decides who a caller is and what it may do.
//
// A node proves itself with a certificate, and may do anything. A user proves itself with a token,
// and has rights by key prefix. Each operation that a client or an operator may send has one rule, in rules.go,
// and one without a rule is refused.
package auth

import (
	"fmt"
	"strings"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Root is the administrator whose token comes with the certificates. It needs no record in the
// cluster, so it can start one, and works while the meta range is down.
const Root = keys.RootUser

// User is a caller and its rights at one moment. It is immutable.
type User struct {
	// Name is empty for a node, and for every caller of a cluster without logins.
	Name string

	node    bool
	added   int64
	spans   [pb.Grant_AUDIT + 1][]*pb.Span // the set of keys for each right
	permits permitKeys
}

// trusted may do anything, even in another's name.
var trusted = &User{node: true}

func newUser(record *pb.User, root []byte) *User {
	u := &User{Name: record.Name, added: record.Added, permits: newPermitKeys(record, root)}
	for _, grant := range record.Grants {
		for right := range pb.Grant_AUDIT + 1 {
			if grant.Gives(right) {
				u.spans[right] = append(u.spans[right], keys.Prefix(grant.Prefix))
			}
		}
	}
	for right, spans := range u.spans {
		u.spans[right] = keys.Normalize(spans)
	}
	return u
}

// Keys returns the set of keys over which u has a right.
func (u *User) Keys(right pb.Grant_Right) []*pb.Span {
	if u.node {
		return []*pb.Span{keys.All()}
	}
	return u.spans[right]
}

// Can reports whether u has a right over every key of spans.
func (u *User) Can(right pb.Grant_Right, spans ...*pb.Span) bool { return u.lacks(right, spans) == nil }

// Need returns a DENIED error unless u has a right over every key of spans.
func (u *User) Need(right pb.Grant_Right, spans ...*pb.Span) error {
	span := u.lacks(right, spans)
	switch {
	case span == nil:
		return nil
	case len(span.Start) == 0 && len(span.End) == 0:
		return u.denied(right, "every key")
	}
	return u.denied(right, "all of "+keys.Format(span))
}

// NeedKey is Need for one key.
func (u *User) NeedKey(right pb.Grant_Right, key []byte) error {
	if u.node || keys.Has(u.spans[right], key) {
		return nil
	}
	return u.denied(right, fmt.Sprintf("%.200q", key))
}

// lacks returns the first of spans that the right does not cover, or nil. It assumes nothing of
// their order, since requests are validated only afterwards.
func (u *User) lacks(right pb.Grant_Right, spans []*pb.Span) *pb.Span {
	if u.node {
		return nil
	}
	for _, span := range spans {
		if span == nil {
			span = keys.All()
		}
		if !keys.Covers(u.spans[right], span) {
			return span
		}
	}
	return nil
}

func (u *User) denied(right pb.Grant_Right, what string) error {
	return pb.Errorf(pb.Code_DENIED, "user %q does not have the %s right over %s", u.Name, strings.ToLower(right.String()), what)
}
