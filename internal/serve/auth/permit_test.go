package auth

import (
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/transport"
)

func TestAPermitOutlivesAGrantAndRootsToken(t *testing.T) {
	keyed := func(change func(*pb.User)) *pb.User {
		u := record("u", "a/", read)
		u.PermitKey = []byte("secret")
		change(u)
		return u
	}
	same := keyed(func(*pb.User) {})
	wider := keyed(func(u *pb.User) {
		u.Grants = append(u.Grants, &pb.Grant{Prefix: []byte("b/"), Rights: []pb.Grant_Right{read}, ReadableSince: present + 1})
	})
	var permits transport.Permits
	permits.Learn(newCluster(t).as(same)(request(&pb.Instant{Spans: prefixes("a/")})))
	other := newCluster(t) // whose root has another token
	for _, test := range []struct {
		what, key string
		user      *pb.User
		want      bool
	}{
		{"the same rights", "a/1", same, true},
		{"after a grant", "a/1", wider, true},
		{"the keys of that grant", "b/1", wider, false},
		{"after a revocation", "a/1", keyed(func(u *pb.User) { u.Grants = nil }), false},
		{"a later user of that name", "a/1", keyed(func(u *pb.User) { u.PermitKey = []byte("another") }), false},
	} {
		get := permits.Attach(request(&pb.Get{Keys: [][]byte{[]byte(test.key)}, At: present}))
		if err := other.as(test.user)(get).Error; (err == nil) != test.want {
			t.Errorf("%s: got %v, want allowed=%v", test.what, err, test.want)
		}
	}
}
