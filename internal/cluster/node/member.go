package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/backup"
	"github.com/ebbkv/ebb/internal/cluster/check"
	"github.com/ebbkv/ebb/internal/cluster/control"
	"github.com/ebbkv/ebb/internal/cluster/epoch"
	"github.com/ebbkv/ebb/internal/cluster/fair"
	"github.com/ebbkv/ebb/internal/cluster/fix"
	"github.com/ebbkv/ebb/internal/cluster/meta"
	"github.com/ebbkv/ebb/internal/cluster/recovery"
	"github.com/ebbkv/ebb/internal/cluster/rewind"
	"github.com/ebbkv/ebb/internal/cluster/secondary"
	"github.com/ebbkv/ebb/internal/cluster/timekeep"
	"github.com/ebbkv/ebb/internal/kv/route"
	"github.com/ebbkv/ebb/internal/kv/store"
	"github.com/ebbkv/ebb/internal/kv/txn"
	"github.com/ebbkv/ebb/internal/replication/lease"
	"github.com/ebbkv/ebb/internal/storage/scratch"
)

// rangeIDBlock is how many range ids a node reserves at once. It is small to keep ids short.
const rangeIDBlock = 16

// member is a node that belongs to a cluster.
type member struct {
	node    *Node
	rt      sched.Runtime
	log     *slog.Logger
	clock   *hlc.Clock
	cluster uint64
	id      uint32

	router      *route.Router
	routeCopies *[tiers]routeCopy
	queues      *fair.Queues
	records     *meta.DB
	store       *store.Store
	jobs        *rewind.Jobs
	backups     *backup.Jobs
	checks      *check.Service
	indexes     *secondary.Service
	recoveries  *recovery.Service
	coordinator *txn.Coordinator
	control     *control.Controller
	rounds      *timekeep.Rounds

	epochs  *epoch.Tracker
	steward *epoch.Steward
	reverts *epoch.RevertWatch

	// ctx ends when the node closes, or learns that it has left the cluster.
	ctx    context.Context
	cancel context.CancelFunc
	// refusal is set once the node serves nothing.
	refusal    atomic.Pointer[pb.Error]
	closeError error

	// listing is held while a full report is made.
	listing sched.Mutex
	// wake makes the reporter report now.
	wake sched.Signal
	// resend makes its next report a full one.
	resend     atomic.Bool
	introduced atomic.Bool
	metaDown   atomic.Bool // reports have been failing for a while
	stopping   atomic.Bool
	// rejoined is set once every replica has had a leader, and no leader can still count on a promise of the node's last incarnation.
	// Until then, stopping another node would stall ranges.
	rejoined atomic.Bool
	catchUp  catchUp
	started  time.Duration
	// straysUntil is the monotonic time before which it confirms no erasure.
	straysUntil atomic.Int64

	dates dates
	// oldDoubt is the start of a doubt that an earlier release left in the folder, or 0.
	oldDoubt atomic.Int64

	// known is replaced under mu, and never modified.
	known   atomic.Pointer[pb.Known]
	mu      sync.Mutex
	waiting []*waiter
	// saved is what the disk has of that. It is replaced under saving.
	saved   atomic.Pointer[pb.Known]
	saving  sched.Mutex
	notices notices
	// lastNeighbour is the last node to have sent the store a packet, or 0.
	lastNeighbour atomic.Uint32

	// The ids from nextRange up to endRange are unused. They are never written to disk, so an old disk cannot repeat one.
	reserving           sched.Mutex
	nextRange, endRange uint64
	// reverted says that they may have been used after all.
	reverted atomic.Bool
}

// open starts the node as a member.
func (n *Node) open(id *pb.Identity, known *pb.Known) error {
	cfg := n.cfg
	m := &member{
		node: n, rt: cfg.Runtime, log: cfg.Logger.With("node", id.Node), clock: n.clock, cluster: id.Cluster, id: id.Node,
		started: cfg.Runtime.Mono(), wake: cfg.Runtime.NewSignal(), reserving: sched.NewMutex(cfg.Runtime), listing: sched.NewMutex(cfg.Runtime),
		saving: sched.NewMutex(cfg.Runtime), notices: notices{lock: sched.NewMutex(cfg.Runtime)}, routeCopies: newRouteCopies(cfg.Runtime),
	}
	m.known.Store(known)
	m.saved.Store(known)
	if m.self().GetToken() != id.Token {
		return n.folder.damaged(knownFile, "belongs to another node")
	}
	if err := n.adoptVersion(known); err != nil {
		return err
	}
	if err := m.loadNotices(); err != nil {
		return err
	}
	m.ctx, m.cancel = m.rt.WithCancel(n.ctx)
	m.router = route.New(route.Config{Runtime: m.rt, Network: cfg.Network, Seeds: cfg.Join, Clock: n.clock, Local: n.Handle, Self: m.id})
	m.router.Directory().SetCluster(m.cluster)
	m.router.Directory().SetNodes(known.Nodes)
	m.router.Directory().SetMeta(known.Meta)
	if m.retireIfGone() {
		n.member.Store(m)
		return nil
	}
	if !n.enteredNow.Load() && len(known.Nodes) > 1 {
		m.noteStray()
	}
	m.records = meta.New(m.rt, m.router)
	if err := m.loadEpochs(); err != nil {
		return err
	}
	m.rounds = m.newRounds()
	m.router.SetTimekeepers(m.rounds)
	m.jobs = rewind.New(rewind.Config{
		Runtime: m.rt, Router: m.router, FixRouter: m.router, Meta: m.records, Clock: n.clock, Node: m.id, Logger: m.log, Policy: m.policy, Memory: cfg.planMemory(),
		Disk:      &scratch.Folder{FS: cfg.FS, Dir: n.folder.dir},
		Simulated: cfg.Simulated, LifeSized: cfg.LifeSized, ThinSlices: cfg.ThinSlices, Order: m.rounds, Erasures: func() keys.Erasures { return m.store.Erasures() },
		Nodes: m.router.Directory().NodeCount, MayLackErasures: func() bool { return m.store.MayLackErasures() }, Backups: func() fix.Backups { return m.backups },
		Places: jobPlaces{m},
	})
	m.coordinator = txn.New(txn.Config{
		Runtime: m.rt, Router: m.router, Clock: n.clock, Logger: m.log, DecideFence: m.jobs.ResolveFence, Rounds: m.rounds,
		Local: func(req *pb.Request, done func(*pb.Response)) { m.store.Submit(req, done) }, Simulated: cfg.Simulated && !cfg.LifeSized,
	})
	var err error
	m.store, err = store.Open(store.Config{
		Runtime: m.rt, FS: cfg.FS, Dir: n.folder.path(storeFolder), Logger: m.log, Cluster: m.cluster, Node: m.id, Clock: n.clock,
		Memory: cfg.Memory, Tuning: cfg.Tuning, Answers: cfg.Answers, Simulated: cfg.Simulated, LifeSized: cfg.LifeSized, Router: m.router, Loop: cfg.Loop, Send: m.send, LastStop: m.lastStop(), Others: m.others,
		RunRecord: cfg.RunRecord, Epoch: m.epochs.Current().GetNumber(), Fatal: func(err error) { cfg.Fatal(n.folder.storeFailed(err)) },
		NewIncarnation: m.newIncarnation, NewRangeID: m.newRangeID, DoubtMislaid: m.jobs.DoubtMislaid, Abandoned: func() []*pb.Span { return m.policy().GetAbandoned() },
		Coordinator: m.coordinator, NeighbourSilent: m.reverts.Look, Oracle: m.rounds, MayQuote: rewind.MayQuote, Withheld: cfg.Withheld,
	})
	if err != nil {
		m.jobs.Close()
		return n.folder.storeFailed(err)
	}
	m.control = control.New(m.ctx, n.tasks, control.Config{
		Runtime: m.rt, Logger: m.log, Clock: n.clock, Node: m.id, Meta: m.records, MetaRoute: m.store.MetaRoute, MetaBehind: m.store.MetaBehind,
		Call: m.router.Node, Greet: n.greet, Adopt: m.adoptJobs, Steward: m.steward,
		Heard: func() *pb.Edition { return m.known.Load().Edition },
	})
	m.store.SetErased(m.known.Load().Erased)
	m.store.SetPolicy(m.policy())
	if err := m.openServices(); err != nil {
		m.cancel()
		return errors.Join(err, m.store.Close())
	}
	n.member.Store(m)
	n.tasks.Go(m.run)
	m.log.Info("serving", "cluster", fmt.Sprintf("%016x", m.cluster), "address", cfg.Address)
	return nil
}

func init() {
	register(service{run: (*member).keepTime})
	register(service{run: (*member).keepUsersChecked})
}

// run lasts as long as the membership is in force.
func (m *member) run() {
	m.runServices()
	if m.closeError = m.store.Close(); m.closeError == nil {
		m.recordStop()
	}
}

// retireIfGone stops a node that the cluster has given up, and reports whether it has.
func (m *member) retireIfGone() bool {
	self := m.self()
	if !self.Gone() {
		return false
	}
	refusal := pb.Errorf(pb.Code_WRONG_NODE, "node %d is %s and serves nothing; to use the machine again, empty its data folder and start it with --join",
		m.id, meta.StateName(self.State))
	if m.refusal.CompareAndSwap(nil, refusal) {
		m.log.Error(refusal.Message)
		m.cancel()
	}
	return true
}

func (m *member) self() *pb.Node { return meta.FindNode(m.known.Load().Nodes, m.id) }

// peer returns a node that packets may pass to and from, or nil.
func (m *member) peer(id uint32) *pb.Node {
	peer := meta.FindNode(m.known.Load().Nodes, id)
	if peer == nil {
		m.wake.Notify() // it must have joined since the last report
	}
	if peer.Gone() {
		return nil
	}
	return peer
}

func (m *member) send(p *pb.Packet) {
	// A copy of the folder that is started at another address must not displace a node that runs: see claimAddress.
	if peer := m.peer(p.To); peer != nil && m.self().Address == m.node.cfg.Address {
		m.epochs.Mark(p)
		p.Token = m.ownToken()
		m.node.cfg.SendPacket(peer.Address, p)
	}
}

// accepts reports whether the store may be given a packet.
func (m *member) accepts(p *pb.Packet) bool {
	if p.Cluster != m.cluster || p.To != m.id || m.refusal.Load() != nil {
		return false
	}
	peer := m.peer(p.From)
	return peer != nil && (p.Token == 0 || p.Token == peer.Token)
}

func (m *member) status(ctx context.Context) (*pb.NodeStatus, error) {
	state, err := m.store.State(ctx)
	if err != nil {
		return nil, err
	}
	if !m.clock.IsSet() {
		state.ClockOffset = 0 // there is no time to compare with
	}
	if state.Leaderless == 0 && m.rt.Mono()-m.started >= lease.Quiet && !m.rejoined.Swap(true) {
		m.wake.Notify()
	}
	s := &pb.NodeStatus{
		Node: m.self(), Live: true, Store: state, Version: m.node.cfg.Version, Stopping: m.stopping.Load(), Starting: !m.rejoined.Load(),
		Versions: m.node.cfg.Versions, Keeper: m.epochs.State(),
	}
	if expires := m.node.cfg.CertExpires; expires != nil {
		s.CertExpires = expires().UnixMicro()
	}
	if usage := m.node.cfg.Usage; usage != nil {
		s.CpuSeconds, s.PeakMemory = usage()
	}
	return s, nil
}

func (m *member) newRangeID(ctx context.Context) (uint64, error) {
	id, err := sched.WithLock(ctx, m.reserving, func() (uint64, error) {
		if m.reverted.Swap(false) {
			m.nextRange = m.endRange
		}
		if m.nextRange == m.endRange {
			resp, err := m.router.Meta(ctx, controlRequest(&pb.Control{Op: &pb.Control_Reserve_{Reserve: &pb.Control_Reserve{Count: rangeIDBlock}}}))
			if err != nil {
				return 0, err
			}
			m.nextRange = resp.GetControl().GetFirstRange()
			m.endRange = m.nextRange + rangeIDBlock
		}
		m.nextRange++
		return m.nextRange - 1, nil
	})
	if err != nil && errors.Is(err, ctx.Err()) {
		err = pb.Errorf(pb.Code_UNAVAILABLE, "the meta range gave no id for the new range in time")
	}
	return id, err
}

func controlRequest(op *pb.Control) *pb.Request {
	return &pb.Request{Op: &pb.Request_Control{Control: op}}
}
