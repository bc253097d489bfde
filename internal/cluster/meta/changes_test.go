package meta_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/meta/metatest"
)

func TestOnlyItsOwnerOrAnAdministratorChangesAPin(t *testing.T) {
	db, ctx := metatest.New(t), t.Context()
	_, err := db.PutPin(ctx, &pb.Pin{Name: "p", Spans: prefix("a"), Owner: "ann"}, time.Hour, &pb.PinRights{User: "ann"})
	must(t, err)
	for _, rights := range []*pb.PinRights{{User: "bob"}, {User: "bob", Administers: prefix("ab")}} {
		_, err = db.PutPin(ctx, &pb.Pin{Name: "p", Spans: prefix("ab"), Owner: "bob"}, 0, rights)
		wantCode(t, err, pb.Code_DENIED)
		wantCode(t, db.DropPin(ctx, "p", rights), pb.Code_DENIED)
	}
	bob := &pb.PinRights{User: "bob", Administers: prefix("a")}
	pin, err := db.PutPin(ctx, &pb.Pin{Name: "p", Spans: prefix("a"), Owner: "bob"}, 0, bob)
	if err != nil || pin.Owner != "bob" || pin.Expires != 0 {
		t.Fatalf("an administrator's renewal gave %v, %v", pin, err)
	}
	pin, err = db.PutPin(ctx, &pb.Pin{Name: "p", Spans: prefix("c"), Owner: "bob"}, 0, bob)
	if err != nil || pin.Owner != "bob" || len(pin.Spans) != 2 {
		t.Fatalf("an administrator's widening gave %v, %v", pin, err)
	}
	wantCode(t, db.DropPin(ctx, "p", &pb.PinRights{User: "ann"}), pb.Code_DENIED)
	must(t, db.DropPin(ctx, "p", &pb.PinRights{User: "bob"}))
}

// The stored spans say nothing of the owner's rights: those of a long list are widened over others' keys.
func TestNoUserReleasesWhatAnotherHasPinned(t *testing.T) {
	db, ctx := metatest.New(t), t.Context()
	ann, root := &pb.PinRights{User: "ann"}, &pb.PinRights{User: "root", Administers: prefix("")}
	var listed []*pb.Span
	for i := range 302 {
		listed = append(listed, prefix(fmt.Sprintf("%s/%03d/", []string{"invoice", "tax"}[i/151], i))...)
	}
	_, err := db.PutPin(ctx, &pb.Pin{Name: "p", Spans: listed, Owner: "ann"}, time.Hour, ann)
	must(t, err)
	_, err = db.PutPin(ctx, &pb.Pin{Name: "p", Spans: prefix("payroll/"), Owner: "root"}, time.Hour, root)
	must(t, err)
	wantCode(t, db.DropPin(ctx, "p", ann), pb.Code_DENIED)
}

func TestChangesToAUser(t *testing.T) {
	db, ctx := metatest.New(t), t.Context()
	token := func(b byte) []byte { return bytes.Repeat([]byte{b}, 32) }
	over := func(p string, rights ...pb.Grant_Right) []*pb.Grant {
		return []*pb.Grant{{Prefix: []byte(p), Rights: rights}}
	}
	for i, step := range []struct {
		change *pb.ChangeUser
		want   string
	}{
		{&pb.ChangeUser{Name: "u", TokenHash: token(1)}, "NOT_FOUND"},
		{&pb.ChangeUser{Name: "u", Add: true}, "NOT_FOUND"},
		{&pb.ChangeUser{Name: "u", Add: true, TokenHash: token(1), Grant: over("a", pb.Grant_WRITE)}, "a[WRITE]"},
		{&pb.ChangeUser{Name: "u", Add: true, TokenHash: token(2)}, "CONFLICT"},
		{&pb.ChangeUser{Name: "v", Add: true, TokenHash: token(1)}, "CONFLICT"},
		{&pb.ChangeUser{Name: "u", Grant: over("a", pb.Grant_WRITE, pb.Grant_READ)}, "a[READ WRITE]"},
		{&pb.ChangeUser{Name: "u", Revoke: over("a", pb.Grant_READ, pb.Grant_ADMIN)}, "INVALID"},
		{&pb.ChangeUser{Name: "u", Revoke: over("ab", pb.Grant_READ)}, "INVALID"},
		{&pb.ChangeUser{Name: "u", TokenHash: token(3)}, "a[READ WRITE]"},
		{&pb.ChangeUser{Name: "u", Revoke: over("a", pb.Grant_READ, pb.Grant_WRITE, pb.Grant_READ)}, ""},
		{nil, "INVALID"},
	} {
		user, err := db.ChangeUser(ctx, step.change)
		got := ""
		for _, g := range user.GetGrants() {
			got += fmt.Sprintf("%s%v", g.Prefix, g.Rights)
		}
		if err != nil {
			got = pb.AsError(err).Code.String()
		}
		if got != step.want || len(user.GetTokenHash()) > 0 {
			t.Fatalf("step %d: got %v, %v; want %s", i, user, err, step.want)
		}
	}
	if users := snapshot(t, db).Users; len(users) != 1 || !bytes.Equal(users[0].TokenHash, token(3)) {
		t.Fatalf("the users are %v", users)
	}
}
