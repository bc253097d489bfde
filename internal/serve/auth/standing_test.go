package auth

import (
	"crypto/tls"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestANodeThatMayBeBehindSendsCallersElsewhere(t *testing.T) {
	c := newCluster(t)
	do := c.as(record("u", "a/", read))
	get := func(key string) *pb.Error { return do(request(&pb.Get{Keys: [][]byte{[]byte(key)}})).Error }
	for _, grants := range []bool{true, false} {
		c.guard.Standing = func() (bool, bool) { return grants, false }
		if err := get("a/1"); (err == nil) != grants || err != nil && err != ErrUsersUnknown {
			t.Errorf("its own key, if the node grants (%t): %v", grants, err)
		}
		if err := get("b/1"); err != ErrUsersUnknown {
			t.Errorf("a key that it may just have been given: %v", err)
		}
		if _, err := c.guard.Login(new(tls.ConnectionState), "new"); !pb.Is(err, pb.Code_UNREACHABLE) {
			t.Errorf("a user who may just have been added: %v", err)
		}
	}
	if _, err := (Session{guard: c.guard, token: c.guard.users().root}).User(); err != nil {
		t.Errorf("root: %v", err)
	}
}
