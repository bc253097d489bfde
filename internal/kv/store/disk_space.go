package store

import (
	"errors"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/replica"
	"github.com/ebbkv/ebb/internal/storage/ballast"
)

// reofferEvery is the number of looks over the replicas between offers to a member that is left behind.
const reofferEvery = 5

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
	d.engine.SetRoom(r.floor(compactions), r.short())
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
	if !s.diskFull() {
		s.shared.DroppedFix.Store(false)
	}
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
