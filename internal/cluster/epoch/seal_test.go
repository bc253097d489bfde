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

// sealable returns the holders of a node that is no keeper, at 0, and of a keeper for each letter, with the next epoch as named.
// A keeper is up (u), down (d), restarted (r), restarted and trusted (t), or starting (s). No call carries a clock by itself.
func sealable(t *testing.T, keepers string, small bool) (holders []*Holder, named *pb.Epoch) {
	old, db := &pb.Epoch{Number: 1, Floor: 1, Small: small}, metatest.New(t)
	states := "u" + keepers
	call := func(ctx context.Context, node uint32, req *pb.Request) (*pb.Response, error) {
		if states[node] == 'd' {
			return nil, errors.New("down")
		}
		state, err := holders[node].Answer(ctx, req.GetControl().GetShareEpoch())
		return &pb.Response{Clock: holders[node].cfg.Clock.Now(), Result: &pb.Response_Control{Control: &pb.ControlResult{Keeper: state}}}, err
	}
	for id, state := range states {
		h := NewHolder(Config{
			Runtime: sched.Real, Clock: hlc.New(sched.Real), Self: uint32(id), Meta: db, Call: call, Changed: func() {},
			Save:   func(*pb.Epoch, bool) error { return nil },
			Health: func() *pb.KeeperState { return &pb.KeeperState{Fit: state != 's', Trusted: state == 't'} },
		}, old)
		if holders = append(holders, h); id > 0 {
			old.Keepers = append(old.Keepers, &pb.Epoch_Keeper{Node: uint32(id), Life: h.Life()})
		}
		if state == 'r' || state == 't' {
			h.NewLife()
		}
	}
	return holders, old.Next()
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
		holders, named := sealable(t, c.keepers, c.small)
		h := holders[c.opener]
		h.Learn(named)
		if err := h.open(t.Context(), named, nil); h.Current().Open() != c.opens {
			t.Errorf("%+v: the epoch is %v (%v)", c, h.Current(), err)
		}
	}
}

func TestFloorIsAboveEverySealedClock(t *testing.T) {
	const write = 1 << 50
	holders, named := sealable(t, "uuuudd", false)
	holders[3].cfg.Clock.Forward(write)
	holders[0].Learn(named)
	if err := holders[0].open(t.Context(), named, nil); err != nil {
		t.Fatal(err)
	}
	if holders[5].Learn(holders[0].Current()); holders[5].cfg.Clock.Stamp() <= write {
		t.Error("a node with the new epoch stamps below a write that one sealed keeper had heard of")
	}
}
