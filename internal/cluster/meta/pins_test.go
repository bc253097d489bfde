package meta_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/meta"
	"github.com/ebbkv/ebb/internal/cluster/meta/metatest"
)

func shorten(t *testing.T, db *meta.DB) {
	must(t, db.Configure(t.Context(), &pb.Configure{Settings: &pb.Settings{Retention: 30e6}}))
}

func TestPinWithoutATimeHoldsWhatOtherPinsDo(t *testing.T) {
	db := metatest.New(t)
	pin := func(name string, spans []*pb.Span, at int64) int64 {
		stored, err := db.PutPin(t.Context(), &pb.Pin{Name: name, Spans: spans, At: at}, 0, nil)
		must(t, err)
		return stored.At
	}
	older := pin("a", prefix("a"), time.Now().Add(-2*time.Hour).UnixMicro())
	newer := pin("b", prefix("b"), time.Now().Add(-time.Hour).UnixMicro())
	shorten(t, db)
	both, edge := []*pb.Span{{Start: []byte("a"), End: []byte("c")}}, snapshot(t, db).Policy.Horizon
	for _, c := range []struct {
		name  string
		spans []*pb.Span
		want  int64
	}{
		{"narrower", prefix("ab"), older},
		{"under both", both, newer},
		{"partly covered", prefix(""), edge},
		{"b", prefix("ab"), newer}, // its own keys have no older history
	} {
		if got := pin(c.name, c.spans, 0); got != c.want {
			t.Errorf("the pin %q starts at %d, want %d", c.name, got, c.want)
		}
	}
}

func TestScanCannotPinATimeThatHasLeftTheWindow(t *testing.T) {
	r := new(metatest.Range)
	db := r.Seeded(t)
	shorten(t, db)
	at := snapshot(t, db).Policy.Horizon + 1
	r.Jump(500 * time.Millisecond) // and the horizon has yet to follow
	pin := func(name string, at int64) error {
		_, err := db.PutPin(t.Context(), &pb.Pin{Name: name, Spans: prefix("a"), At: at}, time.Minute, nil)
		return err
	}
	wantCode(t, pin("scan/0000000000000001", at), pb.Code_TOO_OLD)
	must(t, pin("scan/0000000000000002", at+20e6))
	must(t, pin("named", at))
	must(t, pin("scan/0000000000000001", at))
}

// manyKeys returns as many keys as a pin keeps apart, which differ only at their ends.
func manyKeys(group, keyBytes int) (spans []*pb.Span) {
	for i := range 256 {
		spans = append(spans, keys.Point(fmt.Appendf(nil, "%04d/%0*d", group, keyBytes-5, 2*i)))
	}
	return spans
}

func TestPinsWithinTheLimitsStaySmall(t *testing.T) {
	for _, keyBytes := range []int{64, 250, keys.MaxKey} {
		db := metatest.New(t)
		for i := range 150 {
			asked := manyKeys(i, keyBytes)
			stored, err := db.PutPin(t.Context(), &pb.Pin{Name: fmt.Sprint(i), Spans: asked, At: time.Now().UnixMicro()}, 0, nil)
			must(t, err)
			if !keys.IsSet(stored.Spans) || len(keys.Subtract(asked, stored.Spans)) > 0 {
				t.Fatalf("pin %d lacks some of its keys of %d bytes", i, keyBytes)
			}
			if i == 0 && keyBytes == 64 && len(keys.Subtract(stored.Spans, asked)) > 0 {
				t.Fatal("an ordinary pin was widened")
			}
		}
		if size := snapshot(t, db).Policy.SizeVT(); size > 5<<19 {
			t.Errorf("with keys of %d bytes, the pins take %d", keyBytes, size)
		}
	}
}

func TestPinsThatCannotBeWidenedAreLimited(t *testing.T) {
	db, at, spans := metatest.New(t), time.Now().Add(-time.Hour).UnixMicro(), manyKeys(0, 120)
	pin := func(name string, spans []*pb.Span) error {
		stored, err := db.PutPin(t.Context(), &pb.Pin{Name: name, Spans: spans, At: at}, 0, nil)
		if len(keys.Subtract(stored.GetSpans(), spans)) > 0 {
			t.Fatalf("the pin %s claims keys that have no history", name)
		}
		return err
	}
	err := pin("first", spans)
	shorten(t, db)
	for i := 0; err == nil && i < 200; i++ {
		err = pin(fmt.Sprint(i), spans)
	}
	wantCode(t, err, pb.Code_LIMIT)
	must(t, pin("small", spans[:1]))
}

func TestGrantsAreLimitedInBytes(t *testing.T) {
	db := metatest.New(t)
	put := func(n, grants int) error {
		user := &pb.User{Name: fmt.Sprint("u", n), TokenHash: fmt.Appendf(nil, "%032d", n)}
		for i := range grants {
			user.Grants = append(user.Grants, &pb.Grant{Prefix: fmt.Appendf(nil, "%04000d", i), Rights: []pb.Grant_Right{pb.Grant_READ}})
		}
		return db.PutUser(t.Context(), user)
	}
	for n := range 4 {
		must(t, put(n, 1000))
	}
	wantCode(t, put(4, 1000), pb.Code_LIMIT)
	must(t, put(4, 0))
	must(t, put(0, 999))
}

func TestLargePinsOfTheSecondReleaseAreWidened(t *testing.T) {
	db, now := metatest.New(t), time.Now().UnixMicro()
	shorten(t, db)
	must(t, db.Advance(t.Context(), time.Hour))
	const count, outside = 20, 7
	for i := range count {
		pin := &pb.Pin{Name: fmt.Sprintf("%02d", i), Spans: manyKeys(i, 1000), At: now}
		if i == outside {
			pin.At = 1
		}
		must(t, db.Update(t.Context(), func(tx *meta.Tx) error {
			tx.PutMessage("cluster/pin/"+pin.Name, &pb.PinRecord{Pin: pin})
			return nil
		}))
	}
	must(t, db.ShrinkPins(t.Context(), time.Minute))
	pins := snapshot(t, db).Policy.Pins
	if len(pins) != count {
		t.Fatalf("%d pins are left", len(pins))
	}
	for i, pin := range pins {
		if widened := pin.SizeVT() < 2<<10; widened == (i == outside) || len(keys.Subtract(manyKeys(i, 1000), pin.Spans)) > 0 {
			t.Errorf("pin %d has %d spans of %d bytes", i, len(pin.Spans), pin.SizeVT())
		}
	}
}
