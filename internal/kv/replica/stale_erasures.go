package replica

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// An erasure returns only once every node has it, so a member that keeps running never misses one, even if it is cut off.
// One that starts may have a disk from before an erasure, and nothing on that disk would show it. The same goes for one whose
// memory has gone back. So in each incarnation of its node, a replica answers no read of the past until one of these has happened:
//
//   - The meta range's leader has answered a report of this incarnation. The node's list is then complete.
//   - The replica leads, or has applied all that its leader had after hearing from this incarnation. Its own record is then complete.
//   - An operator has attested that the disk is the latest, and that the range's other nodes have stopped.
//
// Time never ends the doubt, and nor does silence.
//
// A node that is cut off may have been given up, or replaced by a clone, and no erasure then waits for it. So a replica also
// stops giving the past once it has heard from neither the meta range nor a quorum of its own for HistoryLease.

// HistoryLease outlasts a failover. An erasure waits it out after a loss or a restart, so no release may raise it.
const HistoryLease = 5 * time.Second

// StaleErasures says whether a node's list of erasures may lack some. It is safe for concurrent use. The zero value has no doubt.
type StaleErasures struct {
	raised, settled atomic.Uint64
	// asked is when the node asked for the last list that it has had, in monotonic time.
	asked atomic.Int64
}

// Renew says that the node has had a list which it asked for at that time.
func (d *StaleErasures) Renew(asked time.Duration) { d.asked.Store(int64(asked)) }

// Raise begins a doubt, and voids the numbers of earlier ones.
func (d *StaleErasures) Raise() { d.raised.Add(1) }

// Number identifies the latest doubt. It must be read before the list is asked for.
func (d *StaleErasures) Number() uint64 { return d.raised.Load() }

// Settle ends a doubt, unless another has been raised since.
func (d *StaleErasures) Settle(number uint64) { d.settled.Store(number) }

// Stands reports whether the latest doubt has yet to be settled.
func (d *StaleErasures) Stands() bool { return d.settled.Load() != d.raised.Load() }

func (er *Eraser) mayLackErasures() bool {
	caughtUp := er.r.lead != nil || er.leaderApplied != 0 && er.r.applied.Index >= er.leaderApplied
	return (!caughtUp && er.r.env.StaleErasures.Stands() || er.mayBeStray()) && er.r.desc.Id != pb.MetaRange && !er.servesOnTrust()
}

// servesOnTrust is false once the node has been in touch with the meta range again, which could then give it up.
func (er *Eraser) servesOnTrust() bool {
	return er.r.group.TrustedAlone() && time.Duration(er.r.env.StaleErasures.asked.Load()) < er.r.env.TrustedAt
}

func (er *Eraser) mayBeStray() bool {
	since := er.r.now() - HistoryLease
	return time.Duration(er.r.env.StaleErasures.asked.Load()) < since && !er.r.group.HeardQuorumSince(since)
}

// HearApplied takes an index that a leader had applied after it heard from this incarnation of the node.
func (er *Eraser) HearApplied(index uint64) { er.leaderApplied = cmp.Or(er.leaderApplied, index) }

// Reverted has the replica catch up again, as it does after a restart.
func (er *Eraser) Reverted() { er.leaderApplied = 0 }
