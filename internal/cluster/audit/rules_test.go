package audit

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/base/kinds"
	"github.com/ebbkv/ebb/internal/base/kinds/kindstest"
	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestNoKindThatUsersMaySendIsLeftOut(t *testing.T) {
	unloggedChanges := []string{"Txn", "SaveFeed"}
	for _, req := range kindstest.Requests() {
		name, r := strings.TrimPrefix(fmt.Sprintf("%T", req.Op), "*pb.Request_"), rules.For(req)
		switch {
		case kinds.Of(req).Sender == kinds.NodesOnly:
		case r.change != nil:
			if r.change(req).action == "" {
				t.Errorf("%s has no action", name)
			}
		case kinds.EffectOf(req) != kinds.NoEffect && !slices.Contains(unloggedChanges, name):
			t.Errorf("%s changes something, so call logChange for it", name)
		case r.read == nil && r.unlogged == "" && !strings.HasPrefix(name, "Get") && !strings.HasPrefix(name, "List"):
			t.Errorf("%s may change something although it can be repeated, so call logChange, logRead or skip for it", name)
		}
	}
}

func TestDetailsHoldNoSecret(t *testing.T) {
	const secret = "hunter2"
	for _, req := range []*pb.Request{
		{Op: &pb.Request_PutUser{PutUser: &pb.PutUser{User: &pb.User{Name: "shown", TokenHash: []byte(secret), PermitKey: []byte(secret)}}}},
		{Op: &pb.Request_ChangeUser{ChangeUser: &pb.ChangeUser{Name: "shown", TokenHash: []byte(secret)}}},
		{Op: &pb.Request_SetBackup{SetBackup: &pb.SetBackup{Url: "s3://key:" + secret + "@shown/a?secret=" + secret}}},
		{Op: &pb.Request_StartRewind{StartRewind: &pb.StartRewind{OnlyTag: "shown", Token: []byte(secret), Narrowing: &pb.Narrowing{Where: secret}}}},
	} {
		if details := rules.For(req).change(req).details; strings.Contains(details, secret) || !strings.Contains(details, "shown") {
			t.Errorf("%T is shown as %s", req.Op, details)
		}
	}
}

// settings names the fields that it shows, so a new one could be changed unseen.
func TestEverySettingIsShown(t *testing.T) {
	notConfigured := []string{"version", "mended_at", "mended_horizon", "old_history_until", "always_leave", "counters_named", "counters", "no_counters", "users_unconfirmed", "untraced_until", "indexes", "counters_revision", "lost_draws"}
	shown := []string{"retention", "range_bytes", "repair_after", "single_node", "copy_rate"}
	fields := new(pb.Settings).ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		if name := string(fields.Get(i).Name()); !slices.Contains(notConfigured, name) && !slices.Contains(shown, name) {
			t.Errorf("add %s to the function settings, and to this test", name)
		}
	}
}
