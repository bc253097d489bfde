package store

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/replica"
	"github.com/ebbkv/ebb/internal/storage/ballast"
)

// A node keeps a reserve of free space, for the work that gets its room back. As the disk fills, each
// kind of writing stops in turn, so that none can take what a more needed one would use:
//
//	data / 4     settling that nothing waits for, which could take what a day of traffic needs
//	2 reserves   settling, unless collection or a rewind is waiting for it
//	1            users' puts, and new replicas: the disk is FULL
//	1/2          all settling that stores anything, and snapshots, but for those that halve a replica;
//	             large deletions in further ranges, until the earlier ones have given their room back
//	1/4          users' deletes: the disk is SPENT, and the log gives up all that it can
//	1/8          compactions
//	0            flushes; the log and the manifest go on into the ballast
//
// Half of the reserve is held in files, so another program alone can make the disk FULL but not SPENT.

const (
	// The reserve grows with the data, as its compactions do, and is at most a quarter of the disk.
	leastReserve, mostReserve = 512 << 20, 8 << 30
	dataPerReserve            = 50
	dataPerHeadroom           = 4
	// reofferEvery is the number of looks over the replicas between offers to a member that is left behind.
	reofferEvery = 5
)

// room is one measurement of the disk, in bytes. It is zero, and never short, if the file system does not say.
type room struct {
	// free counts what compactions under way will give back, and not what the next flush will take.
	free, reserve uint64
	// data is the size of the engine, and total that of the disk.
	data, total uint64
	// stuck is why the engine cannot write tables. Nothing then counts as free.
	stuck error
	// starved says that compactions find no room.
	starved bool
}

// short reports whether work that can wait should.
func (r room) short() bool { return r.free < 2*r.reserve }

// cramped reports whether a compaction may not fit.
func (r room) cramped() bool { return r.starved || r.free < r.reserve/2 }

// whyFull is for the operator of a node that takes no more data.
func (r room) whyFull() string {
	if r.stuck != nil {
		return fmt.Sprintf("the disk takes no more tables (%v; check its inodes and quota, and the limit on open files)", r.stuck)
	}
	return "the disk is full"
}

// level returns what the node can take. It takes a little more room to leave a level than to enter it.
func (r room) level(was pb.Room) pb.Room {
	below := func(level pb.Room, bytes uint64) bool {
		return r.free < bytes || was >= level && r.free < bytes+bytes/8
	}
	switch {
	case below(pb.Room_SPENT, r.reserve/4):
		return pb.Room_SPENT
	case below(pb.Room_FULL, r.reserve):
		return pb.Room_FULL
	}
	return pb.Room_AMPLE
}

// settling returns which markers there is room to settle, given whether space is on its way back.
func (r room) settling(reclaiming bool) replica.Settling {
	switch {
	case !r.short() && r.free < r.data/dataPerHeadroom:
		return replica.SettleNeeded
	case !r.short():
		return replica.SettleAll
	case r.free < r.reserve/2:
		return replica.SettleNone
	case reclaiming:
		return replica.SettleBegun
	}
	return replica.SettleOverdue
}

// mostDeleted returns the bytes of keys that one range may delete. The leaders of a range's three nodes
// may each be at one, and the log has them too for a while.
func (r room) mostDeleted() uint64 {
	if r == (room{}) {
		return 0
	}
	return max((r.free-min(r.free, r.reserve/4))/4, 1)
}

// mostUncollected returns how far deletions may go ahead of collection on a cramped disk. Room that is on its way back is not theirs.
func (r room) mostUncollected(reclaiming bool) uint64 {
	if reclaiming {
		return 0
	}
	return r.reserve / 32
}

// fits reports whether a snapshot may replace a replica, which is of 0 bytes if there is none, beside
// others that are on their way. A smaller one is how a node that was left behind gets its room back.
func (r room) fits(snapshot, replica, others uint64) bool {
	switch {
	case r == room{}:
		return true
	case snapshot < replica/2 && snapshot+others < r.free/2:
		return true // however little is free, or the node that filled first could never shrink
	case snapshot+others+r.reserve/2 > r.free:
		return false
	}
	return snapshot < replica-replica/8 || snapshot+others+r.reserve <= r.free+min(replica, snapshot)
}

// diskSpace measures the node's free space, and keeps its ballast.
type diskSpace struct {
	*resources
	fs vfs.FS
	// ballast is nil in a simulation. filled belongs to the task that measures.
	ballast *ballast.FS
	filled  bool

	// The rest is used only on the loop. room is the last measurement.
	room   room
	shared *replica.Shared
	// settled is how much settling had stored at each of the last few measurements, oldest first.
	settled [8]uint64
	// reclaimed is how much had been collected when the disk last had room, or all that it could get back.
	reclaimed uint64
}

// watchRoom measures the disk outside the loop, which must not wait for it.
func (s *Store) watchRoom() {
	for sched.Sleep(s.ctx, s.rt, lookEvery) {
		if measured, ok := s.space.measureRoom(); ok {
			s.loop.later(func() { s.setRoom(measured) })
		}
	}
}

func (d *diskSpace) measureRoom() (r room, ok bool) {
	usage, err := d.fs.GetDiskUsage(d.cfg.Dir)
	if err != nil {
		return r, false
	}
	r.data, r.total = d.engine.DiskBytes(), usage.TotalBytes
	r.free, r.reserve = usage.AvailBytes, min(max(r.data/dataPerReserve, leastReserve), mostReserve, usage.TotalBytes/4)
	if r.short() {
		r.free += d.engine.TransientBytes()
	}
	r.free -= min(r.free, d.engine.UnflushedBytes())
	if r.stuck = d.engine.Stuck(); r.stuck == nil {
		r.stuck = d.fillBallast(r)
	}
	if r.stuck != nil {
		r.free = 0
	}
	r.starved = r.short() && d.engine.Starved()
	d.engine.SetRoom(r.reserve/8, r.short())
	if d.ballast != nil {
		// With less data than that, no deleting could get the reserve back.
		d.ballast.Reserve(min(r.reserve/2, 2*r.data))
	}
	return r, true
}

// fillBallast sets space aside whenever there is room again. It returns an error only for a quota, which the free bytes do not show.
func (d *diskSpace) fillBallast(r room) error {
	if r.level(pb.Room_FULL) != pb.Room_AMPLE {
		d.filled = false
		return nil
	}
	if d.ballast == nil || d.filled && !d.ballast.Spent() {
		return nil
	}
	err := d.ballast.Fill()
	if d.filled = !errors.Is(err, syscall.EDQUOT); !d.filled {
		return err
	}
	if err != nil {
		d.cfg.Logger.Warn("cannot set space aside for a full disk", "error", err)
	}
	return nil
}

// MakeRoom draws on the ballast for a small file beside the store, whose write has ended with err. It reports whether to try again.
// It may be called from any task, and after Close.
func (s *Store) MakeRoom(err error) bool { return s.space.ballast != nil && s.space.ballast.Draw(err) }

func (s *Store) setRoom(measured room) {
	d, was := &s.space, s.state.Room
	d.room, s.state.Room = measured, measured.level(was)
	s.shared.MostDeleted = measured.mostDeleted()
	s.shared.Cramped, s.shared.MostUncollected = measured.cramped(), measured.mostUncollected(s.engine.Reclaiming())
	if s.state.Room != was {
		if was == pb.Room_AMPLE {
			s.cfg.Logger.Warn(measured.whyFull()+", so the node takes no more data", "free", measured.free)
		} else if s.state.Room == pb.Room_AMPLE {
			s.cfg.Logger.Info("the disk has room again", "free", measured.free)
		}
		s.loop.roomChanged()
	}
	copy(d.settled[:], d.settled[1:])
	d.settled[len(d.settled)-1] = s.shared.Settled
	s.shared.Settling = s.space.roomToSettle()
}

// roomToSettle counts what has lately been settled as used. It may not be on the disk yet, and between two
// measurements settling could take the room that deletes need.
func (d *diskSpace) roomToSettle() replica.Settling {
	r := d.room
	r.free -= min(r.free, d.shared.Settled-d.settled[0])
	return r.settling(d.engine.Reclaiming())
}

// awaitsReclaiming reports whether maintenance must wait for compactions. Collection writes a deletion for each version, with
// its key, so on a cramped disk it goes only a little ahead of them.
func (d *diskSpace) awaitsReclaiming() bool {
	if !d.room.cramped() || !d.engine.Reclaiming() {
		d.reclaimed = d.shared.Collected
	}
	return d.shared.Collected-d.reclaimed > d.room.reserve/32
}

func (s *Store) diskFull() bool { return s.state.Room != pb.Room_AMPLE }

// roomChanged follows a change in the room of this node or a neighbour, which may change who is left behind.
func (l *loop) roomChanged() {
	for r := range l.replicas.all() {
		r.RoomChanged()
	}
}

// offerSmaller now and then offers a snapshot to each member that a leader has left behind. Such a member sees neither
// deletes nor the threshold, so it can shrink only by taking the range again once that has. It refuses until then.
func (s *Store) offerSmaller(r *replica.Replica) {
	if (s.loop.upkeep.looks+r.Range().Id)%reofferEvery == 0 {
		for _, member := range r.Group().LeftBehind() {
			s.sender.offerSnapshot(r, member)
		}
	}
}
