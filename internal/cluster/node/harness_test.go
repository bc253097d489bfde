package node_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/node"
	"github.com/ebbkv/ebb/internal/harness/sim/simnet"
	"github.com/ebbkv/ebb/internal/harness/sim/world"
	"github.com/ebbkv/ebb/internal/storage/object"
	"github.com/ebbkv/ebb/internal/storage/object/objecttest"
)

// lab is a test's machines, in virtual time. Set EBB_TEST_LOG to see what their nodes log.
type lab struct {
	t        *testing.T
	world    *world.World
	network  *simnet.Network
	driver   *world.Process
	machines []*machine
	clients  int
	// backups is the store at every URL.
	backups objecttest.Memory
	// hosts, if set, has host names for the nodes and clients that start afterwards.
	hosts map[string][2][]string
}

// machine is what a test may change between two incarnations of a node.
type machine struct {
	unused  []string // addresses at which its node does not listen
	address string
	zone    string
	join    []string
	disk    *vfs.MemFS
	clock   world.Clock
	// versions stands for another build, if it is set.
	versions *pb.Versions
	// full keeps the node from saving what it knows of the cluster.
	full bool
	// certExpires is the node's Config.CertExpires.
	certExpires func() time.Time

	node     *node.Node // nil while it is down
	endpoint *simnet.Endpoint
	fatal    error
}

type fillable struct {
	vfs.FS
	machine *machine
}

func (f fillable) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if f.PathBase(name) == "cluster.new" && f.machine.full {
		return nil, syscall.ENOSPC
	}
	return f.FS.Create(name, category)
}

var ctx = context.Background()

// inLab runs a test as a task of a new world. It must fail through the lab, which stops that world.
func inLab(t *testing.T, test func(l *lab)) {
	t.Parallel()
	w := world.New(1)
	l := &lab{t: t, world: w, network: simnet.New(w, simnet.Weather{Latency: 200 * time.Microsecond}), driver: w.NewProcess(&world.Clock{})}
	if err := w.Run(l.driver, 500_000_000, func() {
		test(l)
		for _, m := range l.machines {
			l.check(m.fatal == nil, "%s failed: %v", m.address, m.fatal)
			l.stop(m)
		}
	}); err != nil {
		t.Fatal(err)
	}
}

func (l *lab) check(ok bool, format string, args ...any) {
	l.t.Helper()
	if !ok {
		l.t.Errorf("at %v: %s", l.world.Now(), fmt.Sprintf(format, args...))
		l.world.Fail(errors.New("stopped"))
		l.driver.Sleep(time.Hour)
	}
}

func (l *lab) must(err error) {
	l.t.Helper()
	l.check(err == nil, "%v", err)
}

func (l *lab) refused(err, kind error) {
	l.t.Helper()
	l.check(errors.Is(err, kind), "got %v, want %v", err, kind)
}

// within waits for a condition, which says what is missing.
func (l *lab) within(limit time.Duration, missing func() error) {
	l.t.Helper()
	deadline := l.world.Now() + limit
	for err := missing(); err != nil; err = missing() {
		l.check(l.world.Now() < deadline, "still, after %v: %v", limit, err)
		l.driver.Sleep(100 * time.Millisecond)
	}
}

// asSoonAs returns within a millisecond of a condition coming true.
func (l *lab) asSoonAs(holds func() bool) {
	l.t.Helper()
	for deadline := l.world.Now() + 30*time.Second; !holds(); l.driver.Sleep(time.Millisecond) {
		l.check(l.world.Now() < deadline, "it never came to pass")
	}
}

// add starts n empty machines that have each other, and then others, in their join lists.
func (l *lab) add(n int, others ...string) []*machine {
	added := make([]*machine, n)
	for i := range added {
		added[i] = &machine{address: fmt.Sprintf("m%d:7100", len(l.machines)+i), disk: vfs.NewMem()}
	}
	for _, m := range added {
		m.join = append(addresses(added), others...)
		l.start(m)
	}
	l.machines = append(l.machines, added...)
	return added
}

// cluster makes a cluster of n new machines, with a range for each of keys, which holds itself.
func (l *lab) cluster(n int, settings client.Settings, keys ...string) ([]*machine, *client.Client) {
	l.t.Helper()
	machines := l.add(n)
	c := l.client(machines...)
	options := client.InitOptions{Settings: settings, NoCounters: true}
	for _, key := range keys {
		options.SplitKeys = append(options.SplitKeys, []byte(key))
	}
	l.must(c.Init(ctx, options))
	for _, key := range keys {
		l.put(c, key, key)
	}
	return machines, c
}

func addresses(machines []*machine) (all []string) {
	for _, m := range machines {
		all = append(all, m.address)
	}
	return all
}

func (l *lab) boot(m *machine) (err error) {
	logger := slog.New(slog.DiscardHandler)
	if os.Getenv("EBB_TEST_LOG") != "" {
		logger = slog.New(slog.NewTextHandler(l.t.Output(), &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
			if a.Key == slog.TimeKey {
				a.Value = slog.DurationValue(l.world.Now())
			}
			return a
		}})).With("at", m.address)
	}
	p := l.world.NewProcess(&m.clock)
	m.endpoint, m.fatal = l.network.Attach(m.address, p), nil
	m.node, err = node.Start(node.Config{
		Runtime: p, FS: fillable{m.disk, m}, Dir: "data", Logger: logger, Address: m.address, Join: m.join, Memory: 4 << 20, Simulated: true,
		Machine: m.unused, Versions: m.versions, Zone: m.zone, CertExpires: m.certExpires,
		Backups: func(string) (object.Store, error) { return l.backups.Through(nil), nil },
		Network: l.withNames(m.endpoint), SendPacket: m.endpoint.SendPacket, Fatal: func(err error) { m.fatal = err },
	})
	if err != nil {
		m.endpoint.Close()
		return err
	}
	m.endpoint.Listen(m.node)
	return nil
}

func (l *lab) start(machines ...*machine) {
	l.t.Helper()
	for _, m := range machines {
		l.must(l.boot(m))
	}
}

func (l *lab) stop(machines ...*machine) {
	l.t.Helper()
	for _, m := range machines {
		if m.node != nil {
			m.endpoint.Close()
			l.must(m.node.Close())
			m.node = nil
		}
	}
}

// isolate cuts a machine off from all the others, but not from clients.
func (l *lab) isolate(m *machine) (heal func()) {
	var mends []func()
	for _, other := range l.machines {
		if other != m {
			mends = append(mends, l.network.Cut(m.address, other.address), l.network.Cut(other.address, m.address))
		}
	}
	return func() {
		for _, mend := range mends {
			mend()
		}
	}
}

func (l *lab) copyDisk(m *machine) *vfs.MemFS {
	disk := vfs.NewMem()
	_, err := vfs.Clone(m.disk, disk, "data", "data")
	l.must(err)
	return disk
}

// client returns a client that knows only the addresses of some machines.
func (l *lab) client(machines ...*machine) *client.Client {
	l.clients++
	endpoint := l.network.Attach(fmt.Sprint("client", l.clients), l.driver)
	return client.Over(l.driver, l.withNames(endpoint), client.Options{Endpoints: addresses(machines), Timeout: 10 * time.Second})
}

func (l *lab) put(c *client.Client, key, value string) client.Timestamp {
	l.t.Helper()
	at, err := c.Put(ctx, []byte(key), []byte(value))
	l.must(err)
	return at
}

func (l *lab) expect(c *client.Client, key, value string) {
	l.t.Helper()
	v, err := c.Get(ctx, []byte(key))
	l.check(err == nil && string(v.Value) == value, "%q holds %q (%v), want %q", key, v.Value, err, value)
}

func (l *lab) status(c *client.Client) client.Status {
	l.t.Helper()
	status, err := c.Status(ctx)
	l.must(err)
	return status
}

func (l *lab) ranges(c *client.Client) (all []client.Range) {
	l.t.Helper()
	for r, err := range c.Ranges(ctx, client.All()) {
		l.must(err)
		all = append(all, r)
	}
	return all
}

// healthy waits until status has no problem, and the nodes are in the given states.
func (l *lab) healthy(c *client.Client, states ...client.NodeState) {
	l.t.Helper()
	l.within(30*time.Second, func() error {
		status, err := c.Status(ctx)
		if err == nil && (len(status.Problems) > 0 ||
			!slices.EqualFunc(status.Nodes, states, func(n client.NodeStatus, s client.NodeState) bool { return n.State == s })) {
			nodes, _ := c.Nodes(ctx)
			err = fmt.Errorf("nodes %v have problems %v", nodes, status.Problems)
		}
		return err
	})
}

func active(n int) []client.NodeState { return slices.Repeat([]client.NodeState{client.Active}, n) }

func alphabet() (keys []string) {
	for key := 'a'; key <= 'z'; key++ {
		keys = append(keys, string(key))
	}
	return keys
}
