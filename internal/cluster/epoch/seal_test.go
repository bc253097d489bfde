package epoch

import (
	"context"
	"errors"
	"testing"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/meta/metatest"
)

// sealable returns the trackers of a node that is no keeper, at 0, and of a keeper for each letter, with the next epoch as named.
// A keeper is up (u), down (d), restarted (r), restarted and trusted (t), or starting (s). No call carries a clock by itself.
func sealable(t *testing.T, keepers string, small bool) (trackers []*Tracker, named *pb.Epoch) {
	old, db := &pb.Epoch{Number: 1, Floor: 1, Small: small}, metatest.New(t)
	states := "u" + keepers
	call := func(ctx context.Context, node uint32, req *pb.Request) (*pb.Response, error) {
		if states[node] == 'd' {
			return nil, errors.New("down")
		}
		state, err := trackers[node].Answer(ctx, req.GetControl().GetShareEpoch())
		return &pb.Response{Clock: trackers[node].cfg.Clock.Now(), Result: &pb.Response_Control{Control: &pb.ControlResult{Keeper: state}}}, err
	}
	for id, state := range states {
		h := NewTracker(Config{
			Runtime: sched.Real, Clock: hlc.New(sched.Real), Self: uint32(id), Meta: db, Call: call, Changed: func() {},
			Save:   func(*pb.Epoch, bool) error { return nil },
			Health: func() *pb.KeeperState { return &pb.KeeperState{Fit: state != 's', Trusted: state == 't'} },
		}, old)
		if trackers = append(trackers, h); id > 0 {
			old.Keepers = append(old.Keepers, &pb.Epoch_Keeper{Node: uint32(id), Incarnation: h.Incarnation()})
		}
		if state == 'r' || state == 't' {
			h.NewIncarnation()
		}
	}
	return trackers, old.Next()
}

func TestEpochOpensOnlyWithEnoughSeals(t *testing.T) {
	for _, c := range []struct {
		keepers      string
		small, opens bool
		opener       int
	}{
		{keepers: "rrrrdd", opens: true}, {keepers: "uuuddd"}, {keepers: "uuusdd"},
		{keepers: "uuudd", opens: true}, {keepers: "uurdd"}, {keepers: "uutdd", opens: true}, {keepers: "rrrrd", opens: true},
		{keepers: "urd", small: true, opener: 1, opens: true}, {keepers: "udd", small: true, opener: 1}, {keepers: "uuu", small: true},
		{keepers: "rd", small: true, opener: 1, opens: true}, {keepers: "du", small: true, opener: 2},
	} {
		trackers, named := sealable(t, c.keepers, c.small)
		h := trackers[c.opener]
		h.Learn(named)
		if err := h.open(t.Context(), named, nil); h.Current().Open() != c.opens {
			t.Errorf("%+v: the epoch is %v (%v)", c, h.Current(), err)
		}
	}
}

func TestFloorIsAboveEverySealedClock(t *testing.T) {
	const write = 1 << 50
	trackers, named := sealable(t, "uuuudd", false)
	trackers[3].cfg.Clock.Forward(write)
	trackers[0].Learn(named)
	if err := trackers[0].open(t.Context(), named, nil); err != nil {
		t.Fatal(err)
	}
	if trackers[5].Learn(trackers[0].Current()); trackers[5].cfg.Clock.Stamp() <= write {
		t.Error("a node with the new epoch stamps below a write that one sealed keeper had heard of")
	}
}
