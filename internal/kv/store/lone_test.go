package store

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/sim/world"
	"github.com/ebbkv/ebb/internal/kv/replica"
	"github.com/ebbkv/ebb/internal/kv/route"
)

// lone is a store in virtual time, whose packets go nowhere. It starts as the only voter of range 2, which has every key.
type lone struct {
	*Store
	t       *testing.T
	process *world.Process
	version uint32
}

// alone runs a test as a task of a new world, so it must not call t.Fatal.
func alone(t *testing.T, version uint32, test func(l *lone)) {
	w, fs := world.New(1), vfs.NewMem()
	p := w.NewProcess(&world.Clock{})
	err := Bootstrap(fs, "store", []*pb.Range{{Id: 2, Span: keys.All(), Generation: 1, Members: []*pb.Member{{Node: 1, Since: 1}}}})
	if err := errors.Join(err, w.Run(p, 10_000_000, func() {
		l, clock := &lone{t: t, process: p, version: version}, hlc.New(p)
		clock.Set(time.Hour.Microseconds())
		l.open(Config{
			Runtime: p, FS: fs, Dir: "store", Logger: slog.New(slog.DiscardHandler), Node: 1, Clock: clock, Simulated: true, Stripes: 4,
			Router: route.New(route.Config{Runtime: p}), Others: func() ([]uint32, bool) { return nil, false },
			Send: func(*pb.Packet) {}, Fatal: l.check,
		})
		p.Sleep(3 * time.Second)
		test(l)
		l.check(l.Close())
	})); err != nil {
		t.Fatal(err)
	}
}

func (l *lone) open(cfg Config) {
	var err error
	l.Store, err = Open(cfg)
	l.check(err)
	l.SetPolicy(&pb.Policy{Settings: &pb.Settings{Version: l.version, Retention: time.Hour.Microseconds(), RangeBytes: 1 << 30}})
}

func (l *lone) check(err error) {
	if l.t.Helper(); err != nil {
		l.t.Error(err)
	}
}

func (l *lone) env(rangeID uint64) *replica.Env { return l.loop.stripeFor(rangeID).env }

// do runs f on the loop.
func (l *lone) do(f func()) { l.check(l.loop.onLoop(f)) }
