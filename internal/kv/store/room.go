package store

import (
	"fmt"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/replica"
)

// A node keeps a reserve of free space, for the work that frees more. Each class of writing must leave a floor of
// free space. So as the disk fills the classes stop in turn, and none can take what a more needed one would use.
// Flushes have no floor. Once they fail, the log and the manifest go on into the ballast.
//
// Half of the reserve is held in files, so another program alone can make the disk FULL but not SPENT.

// writeClass is a class of writing. They are in the order in which they stop.
type writeClass int

const (
	// optionalSettling is settling that nothing waits for, which could take what a day of traffic needs.
	optionalSettling writeClass = iota
	// deferrableWork is the backlog, rebuilding indexes, and settling that neither collection nor a rewind waits for.
	deferrableWork
	// newData is users' puts and new replicas. Below its floor the disk is FULL.
	newData
	// bulkWork is all other settling, snapshots that do not halve a replica, and further large deletions while earlier ones await collection.
	bulkWork
	// deletes are users'. Below their floor the disk is SPENT, and the log gives up all that it can.
	deletes
	compactions
)

const (
	// The reserve grows with the data, as its compactions do, and is at most a quarter of the disk.
	leastReserve, mostReserve = 512 << 20, 8 << 30
	dataPerReserve            = 50
	dataPerHeadroom           = 4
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

// floor returns the free space that a class must leave.
func (r room) floor(class writeClass) uint64 {
	return [...]uint64{
		optionalSettling: max(r.data/dataPerHeadroom, 2*r.reserve),
		deferrableWork:   2 * r.reserve,
		newData:          r.reserve,
		bulkWork:         r.reserve / 2,
		deletes:          r.reserve / 4,
		compactions:      r.reserve / 8,
	}[class]
}

// allows reports whether a class may write so many more bytes.
func (r room) allows(class writeClass, bytes uint64) bool { return r.floor(class)+bytes <= r.free }

// short reports whether work that can wait should.
func (r room) short() bool { return !r.allows(deferrableWork, 0) }

// cramped reports whether a compaction may not fit.
func (r room) cramped() bool { return r.starved || !r.allows(bulkWork, 0) }

// whyFull is for the operator of a node that takes no more data.
func (r room) whyFull() string {
	if r.stuck != nil {
		return fmt.Sprintf("the disk takes no more tables (%v; check its inodes and quota, and the limit on open files)", r.stuck)
	}
	return "the disk is full"
}

// level returns what the node can take. It takes a little more room to leave a level than to enter it.
func (r room) level(was pb.Room) pb.Room {
	below := func(level pb.Room, class writeClass) bool {
		return !r.allows(class, 0) || was >= level && !r.allows(class, r.floor(class)/8)
	}
	switch {
	case below(pb.Room_SPENT, deletes):
		return pb.Room_SPENT
	case below(pb.Room_FULL, newData):
		return pb.Room_FULL
	}
	return pb.Room_AMPLE
}

// settling returns which markers there is room to settle, given whether space is on its way back.
func (r room) settling(reclaiming bool) replica.Settling {
	switch {
	case !r.short() && !r.allows(optionalSettling, 0):
		return replica.SettleNeeded
	case !r.short():
		return replica.SettleAll
	case !r.allows(bulkWork, 0):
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
	return max((r.free-min(r.free, r.floor(deletes)))/4, 1)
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
	case !r.allows(bulkWork, snapshot+others):
		return false
	}
	return snapshot < replica-replica/8 || r.allows(newData, snapshot-min(replica, snapshot)+others)
}
