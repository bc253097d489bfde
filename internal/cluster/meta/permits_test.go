package meta_test

import (
	"bytes"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/meta"
	"github.com/ebbkv/ebb/internal/cluster/meta/metatest"
)

func TestUsersOfEarlierReleasesGetPermitKeys(t *testing.T) {
	db, ctx := metatest.New(t), t.Context()
	reading := func(prefix string) *pb.Grant {
		return &pb.Grant{Prefix: []byte(prefix), Rights: []pb.Grant_Right{pb.Grant_READ}, ReadableSince: 1}
	}
	stored := func() *pb.User { return snapshot(t, db).Users[0] }
	must(t, db.Update(ctx, func(tx *meta.Tx) error { // as release 0.2.0 stored it
		grant := &pb.Grant{Prefix: []byte("a/"), Rights: []pb.Grant_Right{pb.Grant_READ}}
		tx.PutMessage("cluster/user/u", &pb.User{Name: "u", TokenHash: make([]byte, 32), Grants: []*pb.Grant{grant}})
		return nil
	}))
	_, err := db.KeyUsers(ctx, snapshot(t, db))
	must(t, err)
	key, before := stored().PermitKey, snapshot(t, db).Edition.At

	must(t, db.PutUser(ctx, &pb.User{Name: "u", PermitKey: []byte("chosen"), Grants: []*pb.Grant{reading("a/1"), reading("b/")}}))
	if u := stored(); len(key) == 0 || !bytes.Equal(u.PermitKey, key) || u.Grants[0].ReadableSince != 0 || u.Grants[1].ReadableSince < before {
		t.Errorf("after a narrower grant and a new one: %v", u)
	}
	if listed, err := db.Users(ctx); err != nil || len(listed[0].PermitKey) > 0 {
		t.Errorf("listed %v (%v)", listed, err)
	}
}
