// Package node is one whole Ebb node, without its sockets.
//
// A node begins empty, with only a random token in its folder. It becomes a member of a cluster
// once and for good: by being bootstrapped as a founder (found.go), or by joining (join.go). A member
// (member.go) runs a store, reports to the meta leader (report.go), and keeps what it hears on disk
// (known.go), so that neither serving nor restarting needs the meta range (lookup.go, peers.go).
package node

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/audit"
	"github.com/ebbkv/ebb/internal/kv/replica"
	"github.com/ebbkv/ebb/internal/kv/route"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
	"github.com/ebbkv/ebb/internal/storage/object"
	"github.com/ebbkv/ebb/internal/storage/runrecord"
)

// Config describes a node and the world that it runs in.
type Config struct {
	Runtime sched.Runtime
	FS      vfs.FS
	Dir     string
	Logger  *slog.Logger
	// Address is where other nodes and clients reach this one.
	Address       string
	Zone, Version string
	// Listens are the IP addresses and port at which the process accepts connections.
	Listens []string
	// Machine has all the IP addresses of the machine, with that port.
	Machine []string
	// Versions is the cluster versions that the node can run at. Only a test needs other than the build's.
	Versions *pb.Versions
	// NoteVersion, if set, is told the cluster version before the node sends anything as a member, and whenever the policy changes.
	NoteVersion func(uint32)
	// Join lists nodes of the cluster, or of the cluster to be. It may include Address, and names of several nodes.
	Join []string
	// Memory is the store's budget in bytes.
	Memory int64
	// Simulated and LifeSized are as in store.Config.
	Simulated, LifeSized bool
	Tuning               mvcc.Tuning
	// ThinSlices is as in rewind.Config.
	ThinSlices bool
	// Answers, if set, is the memory in which large answers must find room.
	Answers replica.Answers
	// Backups, if set, opens the places where backups may be.
	Backups object.Opener

	Network    route.Network
	SendPacket func(address string, p *pb.Packet)
	// Loop, if set, runs the store's turns on the threads that serve the network.
	Loop sched.Loop
	// RunRecord, if set, lets the node rejoin by itself after a crash of its process.
	RunRecord runrecord.Record
	// Withheld is store.Config's.
	Withheld func() time.Duration
	// Cores, if set, says how the process's cores were used in the last second, or has All 0. It must not block.
	Cores func() Cores
	// Usage, if set, measures the process.
	Usage func() (cpuSeconds float64, peakMemory uint64)
	// CertExpires, if set, returns when the node's certificate runs out.
	CertExpires func() time.Time
	// Fatal is told why the node cannot go on. It should end the process.
	Fatal func(error)
}

// Node is a running node. It is safe for concurrent use.
type Node struct {
	cfg    Config
	folder *folder
	token  uint64
	clock  *hlc.Clock
	audit  *audit.Log
	// strangers reaches addresses whose cluster is unknown, so their clocks never touch this node's.
	strangers *route.Router

	ctx    context.Context
	cancel context.CancelFunc
	tasks  *sched.Group
	// serving counts the requests that have a task of their own.
	serving atomic.Int64
	// abandonable has how to cancel each current read, by its readName.
	abandonable sync.Map

	// founding is taken to lead a cluster's start, and entering to become a member.
	founding, entering sched.Mutex
	member             atomic.Pointer[member]
	// enteredNow says that this incarnation of the process made the folder a member's, so that it is no old copy.
	enteredNow atomic.Bool
	// starting is the cluster whose start the node leads, or 0.
	starting atomic.Uint64
	// reserved, under entering, is the inquiry into the cluster that the node was last reserved for.
	reserved *pb.Bootstrap
	restores restores
	// stranded is set while nothing in --join leads anywhere.
	stranded atomic.Pointer[pb.Error]
	// usersCheck counts every check of the users, and leaderCheck only those with the meta leader.
	usersCheck, leaderCheck usersCheck
}

// Start opens a node's folder and returns at once. An empty node waits for Init, or joins through cfg.Join.
func Start(cfg Config) (*Node, error) {
	rt := cfg.Runtime
	if cfg.Logger == nil {
		cfg.Logger = slog.New(slog.DiscardHandler)
	}
	cfg.Versions = cmp.Or(cfg.Versions, pb.BuildVersions())
	if cfg.NoteVersion == nil {
		cfg.NoteVersion = func(uint32) {}
	}
	f, id, err := openFolder(cfg.FS, cfg.Dir, max(1, rt.Uint64()))
	if err != nil {
		return nil, err
	}
	n := &Node{
		cfg: cfg, folder: f, token: id.Token, clock: hlc.New(rt), tasks: sched.NewGroup(rt), founding: sched.NewMutex(rt), entering: sched.NewMutex(rt),
		strangers: route.New(route.Config{Runtime: rt, Network: cfg.Network}),
	}
	n.ctx, n.cancel = rt.WithCancel(context.Background())
	if err := n.openAuditLog(); err != nil {
		return nil, errors.Join(err, n.Close())
	}
	if id.Cluster == 0 {
		if err := n.loadReservation(); err != nil {
			return nil, errors.Join(err, n.Close())
		}
		n.tasks.Go(n.keepJoining)
		return n, nil
	}
	known := &pb.Known{}
	if err = f.read(knownFile, known); err == nil {
		err = n.open(id, known)
	} else if errors.Is(err, fs.ErrNotExist) {
		err = f.damaged(knownFile, "is missing")
	}
	if err != nil {
		return nil, errors.Join(err, n.Close())
	}
	return n, nil
}

// Deliver takes a packet from a neighbour. It never blocks.
func (n *Node) Deliver(p *pb.Packet) {
	if m := n.member.Load(); m != nil && m.accepts(p) {
		if p.Round != nil { // it needs no turn of the store's loop, so a keeper answers even while that is busy
			m.rounds.Receive(p.From, p.Round)
			return
		}
		m.lastNeighbour.Store(p.From)
		m.epochs.Hear(p)
		m.store.Deliver(p)
	}
}

// DeliverLarge takes a large packet, and returns when it has been stored or dropped.
func (n *Node) DeliverLarge(ctx context.Context, p *pb.Packet) {
	if m := n.member.Load(); m != nil && m.accepts(p) {
		m.epochs.Hear(p)
		m.store.DeliverLarge(ctx, p)
	}
}

// Router returns the node's router, or nil until it has joined a cluster.
func (n *Node) Router() *route.Router {
	if m := n.member.Load(); m != nil {
		return m.router
	}
	return nil
}

// rejoinPatience is how long replicas without a leader keep a node from being ready. Past it, their
// ranges are probably down, and the node's others are still worth serving.
const rejoinPatience = 10 * time.Second

// Ready reports whether the node should be sent requests: it is a member, its replicas are back in
// their ranges, it has reached the meta leader or found it down, and it neither stops nor stands aside.
func (n *Node) Ready() bool {
	m, err := n.active()
	return err == nil && m.introduced.Load() && !m.stopping.Load() && m.store.Serving() && (m.rejoined.Load() || m.rt.Mono()-m.started > rejoinPatience)
}

// Policy returns the cluster's policy as last heard, or nil until the node has joined. The caller must not modify it.
func (n *Node) Policy() *pb.Policy {
	if m := n.member.Load(); m != nil {
		return m.policy()
	}
	return nil
}

// Users returns the users as last heard, or nil if the node has never heard. The caller must not modify them.
func (n *Node) Users() []*pb.User {
	m := n.member.Load()
	if m == nil {
		return nil
	}
	known := m.known.Load()
	if known.Users == nil && known.Edition != nil {
		return []*pb.User{}
	}
	return known.Users
}

// Status returns the node's own status, as of now.
func (n *Node) Status(ctx context.Context) (*pb.NodeStatus, error) {
	m, err := n.active()
	if err != nil {
		return nil, err
	}
	return m.status(ctx)
}

// Drain hands the node's leaderships over, and makes it take no more.
func (n *Node) Drain(ctx context.Context) error {
	m := n.member.Load()
	if m == nil || m.refusal.Load() != nil {
		return nil
	}
	m.stopping.Store(true)
	m.wake.Notify()
	return m.store.Drain(ctx)
}

// Close stops the node and unlocks its folder.
func (n *Node) Close() error {
	n.cancel()
	n.tasks.Wait()
	var err error
	if m := n.member.Load(); m != nil {
		err = m.closeError
	}
	return errors.Join(err, n.folder.lock.Close())
}

var errNotJoined = pb.Errorf(pb.Code_WRONG_NODE, "the node has not joined a cluster; run `ebb init` for a new one, or start the node with --join")

// active returns the node's membership, or why it serves nothing.
func (n *Node) active() (*member, error) {
	m := n.member.Load()
	if m == nil {
		return nil, cmp.Or(n.stranded.Load(), errNotJoined)
	}
	if refusal := m.refusal.Load(); refusal != nil {
		return nil, refusal
	}
	return m, nil
}

// describe returns the node as it is before it has an id.
func (n *Node) describe() *pb.Node {
	return &pb.Node{Address: n.cfg.Address, Zone: n.cfg.Zone, Token: n.token}
}

func (n *Node) hello() *pb.HelloResult {
	h := &pb.HelloResult{Node: n.describe(), Join: n.cfg.Join, Version: n.cfg.Version, Versions: n.cfg.Versions}
	if m := n.member.Load(); m != nil {
		h.Cluster, h.Founding = m.cluster, m.known.Load().Edition == nil
		h.Node.Id, h.Node.State = m.id, m.self().State
	}
	if h.Cluster == 0 || h.Founding {
		h.Listens, h.Machine = n.cfg.Listens, n.cfg.Machine
	}
	return h
}

// greet asks who is at an address.
func (n *Node) greet(ctx context.Context, address string) (*pb.HelloResult, error) {
	ctx, cancel := n.cfg.Runtime.WithTimeout(ctx, callTimeout)
	defer cancel()
	resp, err := n.strangers.Address(ctx, address, &pb.Request{Op: &pb.Request_Hello{Hello: &pb.Hello{}}})
	return resp.GetHello(), err
}
