// Package replica is one range's state machine: what its log entries mean, and how its leader turns
// requests into them. It has no clock, task or I/O of its own; a store steps it from one loop.
//
// The leader evaluates a request, stamps the effect and logs it, so a range's log is in timestamp
// order and applying it reads no data. A request that cannot be served yet waits in one queue,
// oldest first, and is tried again whenever something changes.
//
//	        applied             in flight
//	log ──────────────────┤├──────────────────┤      clock ─▶
//	                      ▲
//	                  safe time: nothing more will be stamped at or below it
package replica

import (
	"errors"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/commit"
	"github.com/ebbkv/ebb/internal/kv/concurrency"
	"github.com/ebbkv/ebb/internal/kv/order"
	"github.com/ebbkv/ebb/internal/replication/consensus"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
	"github.com/ebbkv/ebb/internal/storage/raftlog"
)

// Replica is one node's copy of one range.
type Replica struct {
	// Marks is for the host, to note which of its lists the replica is on.
	Marks uint16
	// Counted is for the host too: what it last added to its totals for the replica.
	Counted Census
	// LastCopy is set by the host, as for pb.ReplicaState.
	LastCopy bool

	// These parts have their own state and methods.
	Mover       Mover
	Maintenance Maintenance
	Changes     ChangeLog
	Eraser      Eraser
	Counting    Counting
	Closing     Closing

	env   *Env
	group *consensus.Group
	state
	// stopped is set while a snapshot is installed, and for good once the replica is removed.
	stopped bool
	// putOff says that the next entry waits for a division to end.
	putOff bool
	// unsaved says that applied has changed since it was last put in the batch.
	unsaved bool
	unseen  unseen

	// lead is nil unless this replica leads and has applied an entry of its own term.
	lead      *leadership
	conflicts concurrency.Manager
	order     order.Range
	txns      commit.Participant

	deletions deletions
	load      load
	slowing   slowing
}

// leadership is what a leader keeps in memory for one term.
type leadership struct {
	term uint64
	// began is above every timestamp at which an earlier leader wrote or answered.
	began int64
	// cacheEpoch names the range's entries in the cache. A new one forgets them all.
	cacheEpoch uint64

	pipeline

	dedup   dedup
	lookups lookups
	// changing is set while a split or membership change is in flight; splitting is the half it gives away.
	changing  bool
	splitting *pb.Span
}

// ErrMisfit refuses a range's only voter if writes are missing between its state and its log.
var ErrMisfit = errors.New("the Raft log does not follow on from the stored data, so acknowledged writes are missing, and the range has no other voter " +
	"that this folder knows of. Were the files copied while the node ran? Restore a copy of the stopped node's folder, or a snapshot of its disk. " +
	"Only if the cluster has since grown to three nodes, empty the folder and start the node with --join")

// Load makes a replica from its records, and starts it.
func Load(env *Env, records []mvcc.Record) (*Replica, error) {
	records, index := cutChangeIndexRecord(records)
	s, err := decodeState(records)
	if err != nil {
		return nil, err
	}
	s.staged.hold(env.Batch)
	if s.dividingWith != nil {
		env.divisions.add(&division{left: s.desc, right: s.dividingWith, stored: true})
	}
	changes, err := s.openChangeIndex(index)
	if err != nil {
		return nil, err
	}
	return start(env, s, changes)
}

func start(env *Env, s state, index changes) (*Replica, error) {
	r := &Replica{env: env, state: s}
	r.Mover.r, r.Maintenance.r, r.Changes.r, r.Eraser.r, r.Closing.r, r.deletions.r, r.Counting.r = r, r, r, r, r, r, r
	r.Changes.reset(index)
	me := s.desc.Member(env.Node)
	token, misfit := env.RestartTokens.take(s.desc, me), env.Log.Strands(s.desc.Id, consensus.ID(me), s.applied.Index, s.applied.Term)
	if misfit {
		token = consensus.RestartToken{}
	}
	r.group = consensus.New(&env.Env, owner{r}, me, token)
	r.conflicts = concurrency.NewManager(sequenced{r})
	r.txns = env.txns.NewParticipant(participating{sequenced{r}}, &r.conflicts)
	r.order = env.Order.NewRange(ordered{r}, r.group)
	// Any other replica drops such a log, and gets back from its peers what that had.
	if r.group.AloneIn(s.desc) && misfit {
		return nil, ErrMisfit
	}
	r.run(r.claimLog())
	return r, nil
}

// claimLog tells the log that it need not keep what the replica has applied. So that state must have come from
// the disk, or else from a split that the other half's log still has.
func (r *Replica) claimLog() *raftlog.Group {
	return r.env.Log.Group(r.desc.Id, r.group.ID(), r.applied.Index, r.applied.Term)
}

// Resume runs a stopped replica from the state that it has.
func (r *Replica) Resume() { r.run(r.group.Log()) }

func (r *Replica) run(log *raftlog.Group) {
	r.stopped = false
	r.Maintenance.check()
	r.group.Start(log, r.desc, r.applied.Index)
}

// Stop ends the replica's work, for good or until Restore or Resume.
func (r *Replica) Stop() {
	r.stopped = true
	r.group.Stop()
	r.Maintenance.restart()
	r.noticeTerm()
	r.retryWaiters()
}

// Restore restarts a stopped replica on the records of a snapshot.
func (r *Replica) Restore(records []mvcc.Record) (err error) {
	r.LastCopy, r.Eraser.seen = false, nil
	records, record := cutChangeIndexRecord(records)
	if r.state, err = decodeState(records); err == nil {
		r.staged.hold(r.env.Batch)
		var index changes
		index, err = r.openChangeIndex(record)
		r.Changes.reset(index)
	}
	if err == nil {
		r.run(r.claimLog())
	}
	return err
}

// MayHaveUnappliedSplit reports whether a later descriptor shows a split that may be among the committed entries which the replica has yet to
// apply, as after a crash. Its span then includes the right half's, which it must not be destroyed or replaced along with.
func (r *Replica) MayHaveUnappliedSplit(later *pb.Range) bool {
	return !keys.Encloses(later.Span, r.desc.Span) && r.applied.Index < r.group.Log().HardState().Commit
}

// Remove destroys a replica that a later descriptor leaves out, unless it may have a split to apply. It will be told again.
func (r *Replica) Remove(by *pb.Range) {
	if keys.Encloses(by.Span, r.desc.Span) {
		r.env.Registry.Remove(r, by)
	} else if !r.MayHaveUnappliedSplit(by) {
		r.env.Registry.RemoveUnlessLastCopy(r, by)
	}
}

// Range returns the applied descriptor.
func (r *Replica) Range() *pb.Range { return r.desc }

// Group returns the replica's place in its Raft group.
func (r *Replica) Group() *consensus.Group { return r.group }

// Index returns the index of the last applied entry.
func (r *Replica) Index() uint64 { return r.applied.Index }

// Stopped reports whether the replica is removed or is being replaced by a snapshot.
func (r *Replica) Stopped() bool { return r.stopped }

// Route returns what this replica knows of where the range is served.
func (r *Replica) Route() *pb.Route {
	return &pb.Route{Range: r.desc, Leader: r.group.Leader(), Term: r.group.Term()}
}

// Space returns the key space of a range.
func Space(rangeID uint64) mvcc.Space {
	if rangeID == pb.MetaRange {
		return mvcc.Meta
	}
	return mvcc.User
}

// Reader opens the replica's data as of everything it has applied.
func (r *Replica) Reader() (*mvcc.Reader, error) { return r.env.Host.Reader(r.view()) }

func (r *Replica) view() mvcc.View {
	return mvcc.View{
		Range: r.desc.Id, Space: Space(r.desc.Id), Span: r.desc.Span, ChangeIndex: r.Changes.indexView(),
		Markers: r.markers, Staged: r.staged, Fixes: r.fixes, Threshold: r.applied.Threshold, Pinned: r.pinned, Rewound: r.applied.Rewound,
		Dividing: r.env.Dividing(r.desc.Id), ReceiptsFrom: r.receiptsFrom(),
	}
}

func (r *Replica) now() time.Duration { return r.env.Leases.Now() }

// Advance does the work that messages, requests and syncs have left, and reports whether there is more.
func (r *Replica) Advance() (more bool) {
	r.noticeTerm()
	r.propose()
	more = r.group.Advance()
	if r.stopped {
		return false
	}
	r.save()
	r.Changes.sealIfFull()
	r.noticeTerm()
	if r.conflicts.RetryDue() {
		r.retryWaiters()
	}
	if r.lead != nil && r.Mover.moving() {
		r.Mover.advanceMove()
	}
	return r.propose() || more
}

// Tick does what time has made due, and reports whether the replica needs more ticks.
func (r *Replica) Tick() (awake bool) {
	if r.stopped {
		return false
	}
	awake = r.group.Tick(r.Closing.tracker.CoveredIn(r.group.Term()))
	r.noticeTerm()
	r.retryWaiters()
	awake = r.slowing.release(r) || awake
	if r.lead != nil {
		watching, swept := r.txns.Sweep()
		if swept {
			r.lead.dedup.forget()
		}
		awake = watching || r.lead.dedup.remembers() || r.Mover.moving() || len(r.lead.inflight) > 0 || awake
		r.Mover.advanceMove()
	}
	return r.resumeAfterDivision() || awake || r.conflicts.Waiting() > 0
}

// noticeTerm starts or ends the leadership to match the group.
func (r *Replica) noticeTerm() {
	leading := r.group.Leading() && r.applied.Term == r.group.Term()
	if r.lead != nil && (!leading || r.lead.term != r.group.Term()) {
		lead := r.lead
		r.lead, r.Mover.move, r.deletions.doomed = nil, move{}, nil
		r.conflicts.EndTerm()
		r.txns.EndTerm()
		lead.abandon(r.NotLeader())
		r.order.EndTerm()
		r.slowing.release(r)
		r.env.Host.Republish(r)
	}
	if leading && r.lead == nil {
		r.lead = &leadership{
			term: r.group.Term(), began: r.env.Clock.Stamp(), cacheEpoch: r.env.newEpoch(), dedup: dedup{r: r}, lookups: lookups{r: r},
		}
		r.conflicts.BeginTerm()
		r.txns.BeginTerm()
		r.order.BeginTerm(r.lead.began)
		r.env.Host.Republish(r)
	}
}

// owner is the replica as its group sees it.
type owner struct{ *Replica }

func (o owner) Wake()                  { o.env.Host.Wake(o.Replica) }
func (o owner) SendSnapshot(to uint64) { o.env.Registry.SendSnapshot(o.Replica, to) }
func (o owner) Removed(by *pb.Range)   { o.HearRemoved(by) }
func (o owner) Outgrown()              { o.env.Registry.Discard(o.Replica) }

func (o owner) Republish() {
	o.conflicts.Changed()
	o.env.Host.Republish(o.Replica)
}

// mayLog reports whether the leader may log a command of its own accord.
func (r *Replica) mayLog() bool {
	_, leased := r.safeTime()
	return leased && !r.lead.changing && !r.Mover.move.handingOver()
}
