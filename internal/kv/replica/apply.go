package replica

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/replication/consensus"
)

// Apply takes a committed entry. Every replica must reach the same state from it.
func (o owner) Apply(index, term uint64, data []byte, change *raftpb.ConfChangeV2) {
	r := o.Replica
	own := r.lead != nil && r.lead.term == term
	if own && len(data) == 0 {
		// Raft refuses a change of members by logging an empty entry in its place, and reports no error.
		panic(fmt.Sprintf("replica: Raft refused the change of members at entry %d of range %d", index, r.desc.Id))
	}
	var entry pb.Commands
	if !own && !r.decodeEntry(&entry, index, data) {
		return
	}
	r.applied.Index, r.applied.Term, r.unsaved = index, term, true
	if len(data) == 0 {
		return
	}
	r.queue.needsRetry = true
	if own {
		for _, p := range r.lead.land() {
			r.applyCommand(p.command, change)
			if p.takes != nil && p.request.listed {
				r.locks.find(p.takes.Id).unlisted = false
			}
			p.answer()
		}
		return
	}
	for _, c := range entry.Commands {
		r.applyCommand(c, change)
	}
}

// decodeEntry stops the node at an entry that it does not wholly understand. The replica's data stays as
// of the entry before, so a build that understands it can go on from there.
func (r *Replica) decodeEntry(entry *pb.Commands, index uint64, data []byte) bool {
	err := pb.CheckKnown(entry, data)
	if err == nil {
		err = entry.UnmarshalVTUnsafe(data)
	}
	if err != nil {
		r.save()
		r.env.Host.Fatal(fmt.Errorf("cannot apply entry %d of range %d: %w", index, r.desc.Id, err))
		r.Stop()
	}
	return err == nil
}

func (r *Replica) applyCommand(c *pb.Command, change *raftpb.ConfChangeV2) {
	if c.Stamp <= r.applied.Stamp {
		panic(fmt.Sprintf("replica: range %d entry %d is stamped %d, after %d", r.desc.Id, r.applied.Index, c.Stamp, r.applied.Stamp))
	}
	r.applied.Stamp = c.Stamp
	r.env.Clock.Forward(c.Stamp)

	r.expireStaged()
	r.write(writeSetOf(c))
	r.storeReceipt(c.KeyReceipt)
	if len(c.Forget) > 0 {
		r.decisions.drop(r.records(), c.Forget)
	}
	switch {
	case c.Decision != nil:
		r.decisions.add(r.records(), c.Decision.CloneVT())
	case c.Lock != nil:
		r.locks.add(r.records(), c.Lock)
	case c.Resolve != nil:
		r.applyResolve(c.Resolve)
	case c.Deletion != nil:
		r.applyDeletion(c.Deletion)
	case c.Stage != nil:
		r.staged.add(r.records(), c.Stage.CloneVT()) // it points into its entry
	case c.Mend != nil:
		r.applyMend(c.Mend)
	case c.Freeze != nil:
		r.freezes.apply(r.records(), c.Freeze, r.applied.Stamp)
	case c.Threshold != 0:
		r.applyThresholds(c)
	case c.Right != nil:
		r.applySplit(c)
	case c.Range != nil:
		r.applyMembers(c.Range, change)
	}
}

// commitsBy is false for an abort, and for a late copy of a prepare whose first lock has been resolved.
func (l *lock) commitsBy(outcome *pb.Outcome) bool { return outcome.GetAt() > l.Stamp }

func (r *Replica) applyResolve(res *pb.Resolve) {
	if r.abandons(res) {
		r.staged.drop(r.records(), stagedBy(res.Id))
	}
	l := r.locks.find(res.Id)
	if l == nil {
		return
	}
	r.locks.drop(r.records(), l)
	if !l.commitsBy(res.Outcome) {
		return
	}
	if l.Fence != nil {
		r.commitFence(l, res.Outcome.At)
		return
	}
	for _, s := range l.writeSets(res.Outcome) {
		r.write(s)
	}
	r.leaveReceipts(l, res.Outcome)
}

func (r *Replica) applyMembers(desc *pb.Range, change *raftpb.ConfChangeV2) {
	desc = desc.CloneVT()
	if consensus.Excludes(desc, r.group.ID()) {
		r.Remove(desc)
		return
	}
	r.setRange(r.env.Batch, desc)
	r.group.ApplyChange(change, desc)
	r.changed()
}

// changed follows a new descriptor.
func (r *Replica) changed() {
	if r.lead != nil {
		r.lead.changing, r.lead.splitting = false, nil
	}
	r.group.Announce()
}
