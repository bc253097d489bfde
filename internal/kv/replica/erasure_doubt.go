package replica

import (
	"cmp"
	"sync/atomic"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// An erasure returns only once every node has it, so a node that keeps running never misses one, even if it is cut off.
// One that starts may have a disk from before an erasure, and nothing on that disk would show it. The same goes for one whose
// memory has gone back. So in each life of its node, a replica answers no read of the past until one of these has happened:
//
//   - The meta range's leader has answered a report of this life. The node's list is then complete.
//   - The replica leads, or has applied all that its leader had after hearing from this life. Its own record is then complete.
//   - An operator has attested that the disk is the latest, and that the range's other nodes have stopped.
//
// Time never ends the doubt, and nor does silence.

// ErasureDoubt says whether a node's list of erasures may lack some. It is safe for concurrent use. The zero value has no doubt.
type ErasureDoubt struct{ raised, settled atomic.Uint64 }

// Raise begins a doubt, and voids the numbers of earlier ones.
func (d *ErasureDoubt) Raise() { d.raised.Add(1) }

// Number identifies the latest doubt. It must be read before the list is asked for.
func (d *ErasureDoubt) Number() uint64 { return d.raised.Load() }

// Settle ends a doubt, unless another has been raised since.
func (d *ErasureDoubt) Settle(number uint64) { d.settled.Store(number) }

// Stands reports whether the latest doubt has yet to be settled.
func (d *ErasureDoubt) Stands() bool { return d.settled.Load() != d.raised.Load() }

func (r *Replica) mayLackErasures() bool {
	if !r.env.ErasureDoubt.Stands() || r.desc.Id == pb.MetaRange {
		return false
	}
	caughtUp := r.lead != nil || r.leaderApplied != 0 && r.applied.Index >= r.leaderApplied
	return !caughtUp && !r.group.TrustedAlone()
}

// HearApplied takes an index that a leader had applied after it heard from this life of the node.
func (r *Replica) HearApplied(index uint64) { r.leaderApplied = cmp.Or(r.leaderApplied, index) }

// Reverted has the replica catch up again, as it does after a restart.
func (r *Replica) Reverted() { r.leaderApplied = 0 }
