package meta_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/meta"
	"github.com/ebbkv/ebb/internal/cluster/meta/metatest"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantCode(t *testing.T, err error, code pb.Code) {
	t.Helper()
	if !pb.Is(err, code) {
		t.Fatalf("got %v, want %v", err, code)
	}
}

func snapshot(t *testing.T, db *meta.DB) *meta.Snapshot {
	t.Helper()
	s, err := db.Snapshot(t.Context())
	must(t, err)
	return s
}

func prefix(p string) []*pb.Span { return []*pb.Span{keys.Prefix([]byte(p))} }

func TestListPages(t *testing.T) {
	db := metatest.New(t)
	must(t, db.Update(t.Context(), func(tx *meta.Tx) error {
		for i := range 10 {
			tx.Put(fmt.Sprint("x/", i), []byte{byte('0' + i)})
		}
		return nil
	}))
	for want, opts := range map[string][]meta.Option{
		"0123456789": nil,
		"9876543210": {meta.Reverse()},
		"6543":       {meta.Reverse(), meta.Below("x/7"), meta.Limit(4)},
		"":           {meta.Below("x/")},
	} {
		entries, err := db.List(t.Context(), "x/", opts...)
		must(t, err)
		got := ""
		for _, e := range entries {
			got += string(e.Value)
		}
		if got != want {
			t.Errorf("listed %q, want %q", got, want)
		}
	}
}

func TestConcurrentCallersGetDistinctIDs(t *testing.T) {
	db := metatest.New(t)
	const callers = 20
	firsts, ids := make([]uint64, callers), make([]uint32, callers)
	sched.Parallel(sched.Real, callers, callers, func(i int) {
		var err1, err2 error
		firsts[i], err1 = db.ReserveRanges(t.Context(), 10)
		ids[i], err2 = db.Register(t.Context(), &pb.Node{Address: fmt.Sprint(i), Token: uint64(100 + i)})
		if err1 != nil || err2 != nil {
			t.Error(err1, err2)
		}
	})
	slices.Sort(firsts)
	slices.Sort(ids)
	for i := range callers {
		if firsts[i] != uint64(3+10*i) || ids[i] != uint32(4+i) {
			t.Fatalf("range blocks %v, node ids %v", firsts, ids)
		}
	}
}

func TestRegistry(t *testing.T) {
	db, ctx := metatest.New(t), t.Context()
	before := snapshot(t, db)
	wantCode(t, db.SetNodeState(ctx, 1, pb.Node_DECOMMISSIONING), pb.Code_CONFLICT)
	for range 2 {
		if id, err := db.Register(ctx, &pb.Node{Address: "b", Token: 9}); id != 4 || err != nil {
			t.Fatal(id, err)
		}
	}
	if lost := snapshot(t, db).Policy.Lost; len(lost) > 0 {
		t.Fatalf("a new disk at node 2's address made nodes %v lost", lost)
	}
	must(t, db.SetNodeState(ctx, 2, pb.Node_LOST))
	wantCode(t, db.SetNodeState(ctx, 2, pb.Node_ACTIVE), pb.Code_CONFLICT)
	wantCode(t, db.SetNodeState(ctx, 1, pb.Node_REMOVED), pb.Code_CONFLICT)
	wantCode(t, db.SetNodeState(ctx, 7, pb.Node_LOST), pb.Code_NOT_FOUND)

	after := snapshot(t, db)
	u := after.Since(before.Edition)
	if len(u.Nodes) != 2 || !slices.Equal(u.Rules.GetLost(), []uint32{2}) || u.Users != nil {
		t.Fatalf("replacing node 2 gave %v", u)
	}
	must(t, db.Advance(ctx, time.Second))
	if u := snapshot(t, db).Since(after.Edition); u.Rules != nil || u.Nodes != nil || u.Users != nil {
		t.Fatalf("an idle cluster sends %v", u)
	}
}

func TestClockJumpErasesNothingAtOnce(t *testing.T) {
	r, ctx := new(metatest.Range), t.Context()
	db := r.Seeded(t)
	_, err := db.PutPin(ctx, &pb.Pin{Name: "p", Spans: prefix("a"), At: time.Now().UnixMicro()}, time.Hour, nil)
	must(t, err)
	before := snapshot(t, db)
	advance := func(d time.Duration) *pb.Policy {
		must(t, db.Advance(ctx, d))
		must(t, db.ExpirePins(ctx, snapshot(t, db)))
		return snapshot(t, db).Policy
	}
	r.Jump(48 * time.Hour)
	if p := advance(time.Second); p.Horizon != before.Policy.Horizon+2e6 || len(p.Pins) != 1 {
		t.Fatalf("a second after the jump: %v, from %v", p, before.Policy)
	}
	if p := advance(31 * time.Minute); len(p.Pins) != 1 {
		t.Fatalf("the pin has aged by the jump: %v", p)
	}
	for range time.Hour / (5 * time.Second) {
		r.Jump(5 * time.Second)
		must(t, db.Advance(ctx, 5*time.Second))
	}
	if p := advance(24 * time.Hour); len(p.Pins) != 0 {
		t.Fatalf("the pin outlived its life: %v", p)
	}
}

func TestRetentionChanges(t *testing.T) {
	db, ctx := metatest.New(t), t.Context()
	wantCode(t, db.Configure(ctx, &pb.Configure{Settings: &pb.Settings{Retention: -1}}), pb.Code_INVALID)
	must(t, db.Configure(ctx, &pb.Configure{Settings: &pb.Settings{Retention: 30e6}}))
	short := snapshot(t, db)
	if age := short.Edition.At - short.Policy.Horizon; age < 30e6 || age > 40e6 {
		t.Fatalf("the horizon is %d µs old after cutting retention to 30 s", age)
	}
	must(t, db.Configure(ctx, &pb.Configure{Settings: &pb.Settings{Retention: 3600e6}}))
	must(t, db.Advance(ctx, time.Second))
	if h := snapshot(t, db).Policy.Horizon; h != short.Policy.Horizon {
		t.Fatalf("raising retention moved the horizon from %d to %d", short.Policy.Horizon, h)
	}
}

func TestPinOutsideTheWindowNeedsCover(t *testing.T) {
	db, ctx := metatest.New(t), t.Context()
	at := time.Now().Add(-time.Hour).UnixMicro()
	pin := func(name, p string, at int64) error {
		_, err := db.PutPin(ctx, &pb.Pin{Name: name, Spans: prefix(p), At: at}, 0, nil)
		return err
	}
	must(t, pin("first", "a", at))
	must(t, db.Configure(ctx, &pb.Configure{Settings: &pb.Settings{Retention: 30e6}}))
	must(t, pin("first", "a", at))
	wantCode(t, pin("older", "ab", at-1), pb.Code_TOO_OLD)
	wantCode(t, pin("elsewhere", "b", at), pb.Code_TOO_OLD)
	must(t, db.DropPin(ctx, "first", nil))
	wantCode(t, db.DropPin(ctx, "first", nil), pb.Code_NOT_FOUND)
	wantCode(t, pin("first", "a", at), pb.Code_TOO_OLD)
}

func TestPinLosesRaces(t *testing.T) {
	at := time.Now().Add(-time.Hour).UnixMicro()
	for _, covered := range []bool{false, true} {
		db, ctx := metatest.New(t), t.Context()
		rival := func() error { return db.Configure(ctx, &pb.Configure{Settings: &pb.Settings{Retention: 30e6}}) }
		if covered {
			_, err := db.PutPin(ctx, &pb.Pin{Name: "cover", Spans: prefix("a"), At: at}, 0, nil)
			must(t, err)
			must(t, rival())
			rival = func() error { return db.DropPin(ctx, "cover", nil) }
		}
		wantCode(t, db.Update(ctx, func(tx *meta.Tx) error {
			if err := tx.PutPin(&pb.Pin{Name: "late", Spans: prefix("a"), At: at}); err != nil {
				return err
			}
			return rival()
		}), pb.Code_TOO_OLD)
	}
}

func TestWidePinStillCoversItsSpans(t *testing.T) {
	db := metatest.New(t)
	var spans []*pb.Span
	for i := range 10_000 {
		spans = append(spans, keys.Point(fmt.Appendf(nil, "%05d", i)))
	}
	_, err := db.PutPin(t.Context(), &pb.Pin{Name: "wide", Spans: spans}, 0, nil)
	must(t, err)
	stored := snapshot(t, db).Policy.Pins[0].Spans
	if len(stored) > 256 || len(keys.Subtract(spans, stored)) > 0 {
		t.Fatalf("stored %d spans, missing %v", len(stored), keys.Subtract(spans, stored))
	}
}

func TestUsers(t *testing.T) {
	db, ctx := metatest.New(t), t.Context()
	hash := slices.Repeat([]byte{7}, 32)
	wantCode(t, db.PutUser(ctx, nil), pb.Code_INVALID)
	wantCode(t, db.PutUser(ctx, &pb.User{Name: "ann"}), pb.Code_NOT_FOUND)
	must(t, db.PutUser(ctx, &pb.User{Name: "ann", TokenHash: hash}))
	wantCode(t, db.PutUser(ctx, &pb.User{Name: "bob", TokenHash: hash}), pb.Code_CONFLICT)
	must(t, db.PutUser(ctx, &pb.User{Name: "ann", Grants: []*pb.Grant{{}}}))
	before := snapshot(t, db)
	if u := before.Users[0]; !slices.Equal(u.TokenHash, hash) || len(u.Grants) != 1 {
		t.Fatalf("changing grants left %v", u)
	}
	if listed, err := db.Users(ctx); err != nil || listed[0].TokenHash != nil {
		t.Fatal(listed, err)
	}
	must(t, db.DropUser(ctx, "ann"))
	if u := snapshot(t, db).Since(before.Edition); u.Users == nil || len(u.Users.Users) != 0 {
		t.Fatalf("dropping the last user sends %v", u)
	}
}

func TestChangeIsMadeOnceForACall(t *testing.T) {
	r, ctx := new(metatest.Range), t.Context()
	db := r.Seeded(t)
	newCall := func(sequence uint64) *meta.DB {
		return db.For(&pb.Call{Client: 7, Sequence: sequence, Start: snapshot(t, db).Edition.At})
	}
	pin, first := &pb.Pin{Name: "p", Spans: prefix("a")}, newCall(1)
	stored, err := first.PutPin(ctx, pin, time.Hour, nil)
	must(t, err)
	must(t, newCall(2).DropPin(ctx, "p", nil))
	again, err := first.PutPin(ctx, pin, time.Hour, nil)
	if must(t, err); again.At != stored.At || again.Expires != stored.Expires || len(snapshot(t, db).Policy.Pins) > 0 {
		t.Fatalf("the first try gave %v, the late one %v, and the pins are %v", stored, again, snapshot(t, db).Policy.Pins)
	}

	r.Jump(time.Hour)
	must(t, newCall(3).Configure(ctx, &pb.Configure{Settings: &pb.Settings{RangeBytes: 1 << 30}}))
	if receipts, err := db.List(ctx, "receipt/"); err != nil || len(receipts) != 1 {
		t.Fatalf("an hour later the receipts are %v: %v", receipts, err)
	}
	_, err = first.PutPin(ctx, pin, time.Hour, nil)
	wantCode(t, err, pb.Code_STALE)
}
