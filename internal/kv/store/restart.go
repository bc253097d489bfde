package store

import (
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/kv/replica"
)

// This file has the node's part in the restart rule of package consensus: what a clean stop leaves
// for the next incarnation, an operator's trust, and a new incarnation without a restart.

// newIncarnation makes the node vote as a restarted one does, on evidence that its memory has gone back.
// It must not be called while the lease table is at work.
func (s *Store) newIncarnation(why string) {
	s.cfg.Logger.Warn("the node may have been reverted, so its replicas rejoin their ranges as after a restart", "why", why)
	s.boot = s.nextIncarnation(s.leases.Rival())
	for _, n := range s.neighbours.addressed {
		n.packet, n.bytes = nil, 0 // it names the old incarnation
	}
	// The node reports at once. If it still seemed to lead the meta range, it would answer itself from its old memory, and so end the doubt.
	s.statusSnapshot.Store(&statusSnapshot{meta: s.statusSnapshot.Load().meta})
	s.shared.StaleErasures.Raise()
	s.cfg.NewIncarnation()
	s.leases.NewIncarnation(s.boot)
	s.health.trusted.Store(false)
	s.state.Trust, s.shared.RestartTokens, s.neighbours.lastStop = nil, replica.RestartTokens{}, lastStop{}
	for r := range s.loop.replicas.all() {
		r.Eraser.Reverted()
	}
	s.loop.resyncAll()
}

func (l *loop) resyncAll() {
	for r := range l.replicas.all() {
		l.replicas.touch(r)
		r.Resync()
	}
}

// olderThan reports whether the log or the stored epoch is from before a record, as when only part of a folder is restored.
// It must be called before the log is written to. The engine may be older, since each replica checks that its log makes up for that.
func (s *Store) olderThan(record *pb.CleanStop) bool {
	return uint64(s.log.Appended()) < record.GetLogLength() || s.cfg.Epoch < record.GetEpoch()
}

// SavedEpoch must be told of each epoch that the node stores, before the node says so. It never blocks.
//
// A node that has forgotten the end of a small epoch learns of it again when its replicas resync. Tokens spare them the
// resync, so with tokens it could carry on in that epoch beside a neighbour that never heard.
func (s *Store) SavedEpoch(number uint64) { s.running.counters.Epoch.Store(number) }

// Admitted reports whether all replicas have been admitted at some time since the store opened. The node has then met the holder
// of each token on its disk, and so none would vouch for a copy of that disk. It never blocks.
func (s *Store) Admitted() bool { return s.statusSnapshot.Load().admitted }

func (l *loop) allAdmitted() bool {
	for r := range l.replicas.all() {
		if !r.Group().Admitted() && !r.Abandoned() {
			return false
		}
	}
	return true
}

// Continues returns the id as a timekeeper of the last incarnation, if this one is its only heir and has all that it left. Otherwise it returns 0.
// It never blocks.
func (s *Store) Continues() uint64 { return s.statusSnapshot.Load().continues }

// continued works Continues out. One token shows that the disk is the latest, and Admitted that no copy of it can show the same.
func (s *Store) continued() uint64 {
	for r := range s.loop.replicas.all() {
		if r.Group().AdmittedByRestartToken() {
			return s.shared.RestartTokens.KeeperIncarnation()
		}
	}
	return 0
}

// keeperIncarnation is for the next incarnation to know this one by.
func (s *Store) keeperIncarnation() uint64 {
	if s.cfg.Oracle == nil {
		return 0
	}
	return s.cfg.Oracle.Incarnation()
}

// takeRestartTokens gives the loaded replicas what the last clean stop left them. The record counts only with the files that it
// was written for: copying a backup over a folder can leave the newer record beside older files.
func (s *Store) takeRestartTokens(stop *pb.CleanStop) {
	behind := func(then *pb.StoppedReplica) bool {
		r := s.loop.replicas.byID[then.Range]
		return r == nil || !r.Has(then)
	}
	if stop == nil || slices.ContainsFunc(stop.Replicas, behind) {
		return
	}
	s.shared.RestartTokens = replica.NewRestartTokens(stop)
	s.resyncClocks(stop, s.wallAt(s.now()-s.leases.Uptime()).Sub(time.Unix(0, stop.Wall)))
	s.loop.resyncAll()
}

// prepareStop runs after the loop has ended, and before the log's last sync.
func (s *Store) prepareStop() {
	// The next incarnation need not wait for bounds that this one never used.
	s.log.SetClockBound(min(s.log.ClockBound(), max(s.leases.Promised(), s.cfg.Clock.Now())))
	stop := &pb.CleanStop{Incarnation: s.boot, Turn: s.leases.Turn(), LogLength: uint64(s.log.Appended()), KeeperIncarnation: s.keeperIncarnation()}
	for r := range s.loop.replicas.all() {
		if entry := r.AtStop(); entry != nil {
			stop.Replicas = append(stop.Replicas, entry)
		}
	}
	if len(stop.Replicas) > 0 {
		s.recordClocks(stop)
		s.cleanStop = stop
	}
}

// CleanStop returns the record for the next incarnation, or nil if there is nothing to record.
// It is true only once Close has succeeded.
func (s *Store) CleanStop() *pb.CleanStop {
	if s.cleanStop != nil {
		s.cleanStop.Epoch = s.running.counters.Epoch.Load()
	}
	return s.cleanStop
}

// waiters gathers the replicas that a restart still holds back, and the nodes that they await.
type waiters struct {
	replicas uint32
	awaited  []uint32
	sole     bool
}

func (w *waiters) add(r *replica.Replica) {
	if !r.Waits() {
		return
	}
	w.replicas++
	w.sole = w.sole || r.Group().AwaitsTrust()
	for _, node := range r.Group().Awaits() {
		if !slices.Contains(w.awaited, node) {
			w.awaited = append(w.awaited, node)
		}
	}
}

// AwaitNodes says that no replica will serve until some of these nodes answer, or an operator trusts this one. It never blocks.
func (s *Store) AwaitNodes(silent []uint32) {
	if len(silent) == 0 {
		s.health.awaited.Store(nil)
	} else {
		s.health.awaited.Store(&silent)
	}
}

// waiting describes what a restart still holds back, or returns nil if there is nothing.
func (s *Store) waiting(found waiters) *pb.Waiting {
	if silent := s.health.awaited.Load(); silent != nil {
		found.replicas, found.awaited = uint32(len(s.loop.replicas.byID)), slices.Concat(found.awaited, *silent)
	}
	if found.replicas == 0 {
		return nil
	}
	w, nodes := &pb.Waiting{Incarnation: s.boot, Replicas: found.replicas, Sole: found.sole}, found.awaited
	// Trust also covers the halves that are still to come. A neighbour that never meets this incarnation
	// could vouch for a copy of the disk from before it.
	nodes = append(nodes, s.shared.RestartTokens.Holders()...)
	for _, p := range s.leases.Peers() {
		if p.Shared > 0 {
			nodes = append(nodes, p.Node)
		}
	}
	slices.Sort(nodes)
	w.Unreachable = slices.DeleteFunc(slices.Compact(nodes), func(node uint32) bool {
		return s.leases.Peer(node).InTouch(s.now()) || slices.Contains(s.state.Trust.GetStopped(), node)
	})
	return w
}

// Trust lets the replicas that wait, and those still to come in this incarnation, do without the nodes that an operator names.
// If none waits, it does nothing.
func (s *Store) Trust(word *pb.Trust) error {
	return s.loop.tryOnLoop(func() error {
		var found waiters
		for r := range s.loop.replicas.all() {
			found.add(r)
		}
		w := s.waiting(found)
		unnamed := slices.DeleteFunc(w.GetUnreachable(), func(node uint32) bool { return slices.Contains(word.GetStopped(), node) })
		switch {
		case w == nil:
		case word.GetIncarnation() != s.boot:
			return pb.Errorf(pb.Code_CONFLICT, "node %d has restarted again since you looked at it; look again", s.cfg.Node)
		case len(unnamed) > 0:
			return pb.Errorf(pb.Code_CONFLICT, "node %d cannot reach %s either; look again", s.cfg.Node, text.Nodes(unnamed))
		default:
			s.cfg.Logger.Warn("an operator has vouched for this node's disk", "replicas", w.Replicas, "stopped", word.GetStopped())
			s.state.Trust = &pb.Trust{Stopped: slices.Concat(s.state.Trust.GetStopped(), word.GetStopped())}
			s.state.TrustedAt = s.now()
			s.health.trusted.Store(true)
		}
		return nil
	})
}

// Trusted reports whether an operator has vouched for the disk in this incarnation. It never blocks.
func (s *Store) Trusted() bool { return s.health.trusted.Load() }

// missingFor is how long after its last message a range counts as missing here. One without a leader speaks once a second.
const missingFor = 1500 * time.Millisecond

// awaitsHalves reports whether some range counts on a replica that has yet to arrive here, as the right half of a
// missed split does. A stop waits for those, since it can leave tokens only for the keys that the node holds.
func (s *Store) awaitsHalves() bool {
	learners := map[uint64]bool{}
	for _, in := range s.receiver.incoming {
		learners[in.offer.Range.Id] = in.offer.Range.Member(s.cfg.Node).GetLearner()
	}
	for id, at := range s.strays.missing {
		if s.now()-at < missingFor && s.loop.replicas.byID[id] == nil && !learners[id] {
			return true
		}
	}
	return false
}
