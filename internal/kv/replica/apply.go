package replica

import (
	"fmt"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/replication/consensus"
)

// Apply takes a committed entry. Every replica must reach the same state from it.
func (o owner) Apply(index, term uint64, data []byte) {
	r := o.Replica
	own := r.lead != nil && r.lead.term == term
	if own && len(data) == 0 {
		// Raft refuses a change of members by logging an empty entry in its place, and reports no error.
		panic(fmt.Sprintf("replica: Raft refused the change of members at entry %d of range %d", index, r.desc.Id))
	}
	var commands []pb.DecodedCommand
	if !own {
		var err error
		defer r.env.scratch.decoder.Release()
		if commands, err = r.env.scratch.decoder.Decode(data); err != nil {
			r.refuseEntry(index, err)
			return
		}
	}
	r.applied.Index, r.applied.Term, r.unsaved = index, term, true
	if len(data) == 0 {
		return
	}
	r.conflicts.Changed()
	if own {
		landed := r.lead.land(r.env.scratch.landed)
		for i := range landed {
			p := &landed[i]
			if p.takes != nil && p.request.listed {
				intentOf(p.takes).unlisted = false
			}
			r.applyCommand(pb.DecodedCommand{Command: p.command}, p.takes)
			p.answer()
		}
		r.env.scratch.landed = emptied(landed)
		return
	}
	for _, c := range commands {
		r.applyCommand(c, nil)
	}
}

// refuseEntry stops the node at an entry that it does not wholly understand. The replica's data stays as
// of the entry before, so a build that understands it can go on from there.
func (r *Replica) refuseEntry(index uint64, err error) {
	r.save()
	r.env.Host.Fatal(fmt.Errorf("cannot apply entry %d of range %d: %w", index, r.desc.Id, err))
	r.Stop()
}

// applyCommand keeps none of a command's writes, resolve or ids, which may be the decoder's. takes is set if this leader has logged a lock.
func (r *Replica) applyCommand(decoded pb.DecodedCommand, takes *lock) {
	c := decoded.Command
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
	case c.Decision.GetClient() != 0 && c.Decision.Id.High == c.Decision.Client:
		keepReceipt(r, c.Decision, keys.WritesKey(c.Writes, c.Decision.Anchor))
	case c.Decision != nil:
		r.decisions.add(r.records(), c.Decision.CloneVT())
	case takes != nil:
		r.locks.add(r.records(), takes, true)
	case c.Lock != nil && decoded.Reused:
		r.locks.add(r.records(), newLock(cloneOfGroupLock(c.Lock)), true)
	case c.Lock != nil: // which may be too large to copy
		r.locks.add(r.records(), newLock(c.Lock), true)
	case c.Resolve != nil:
		r.applyResolve(c.Resolve)
	case c.Deletion != nil:
		r.deletions.applyDeletion(c.Deletion)
	case c.Stage.GetFix() != nil:
		fixing{r}.applyPiece(c.Stage)
	case c.Stage != nil:
		r.staged.add(r.records(), c.Stage.CloneVT()) // it points into its entry
	case c.Mend != nil:
		r.applyMend(c.Mend)
	case c.Freeze != nil:
		r.freezes.apply(r.records(), c.Freeze, r.applied.Stamp)
	case c.Erasures != nil:
		r.Eraser.applyErasures(c.Erasures)
	case c.Counters != nil:
		r.counters.take(r.records(), c.Counters)
	case c.ForwardKeys:
		r.applied.ForwardsKeys = true
	case c.Threshold != 0:
		r.applyThresholds(c)
	case c.Right != nil:
		r.applySplit(c)
	case c.Range != nil:
		r.applyMembers(c.Range)
	}
}

func (r *Replica) applyResolve(res *pb.Resolve) {
	if r.abandons(res) {
		r.staged.drop(r.records(), stagedBy(res.Id))
	}
	l := r.lockTable().Find(res.Id)
	if l == nil {
		return
	}
	if r.locks.drop(r.records(), l); !l.CommitsBy(res.Outcome) {
		return
	}
	if r.lead != nil && l.Fence == nil {
		r.conflicts.NoteCommitted(l)
	}
	if l.Fence != nil {
		r.commitFence(l, res.Outcome.At)
		return
	}
	for _, s := range intentOf(l).writeSets(l.Lock, res.Outcome) {
		r.write(s)
		r.slowing.noteLocked(s.writes, r.now())
	}
	r.leaveReceipts(l, res.Outcome)
}

func (r *Replica) applyMembers(desc *pb.Range) {
	desc = desc.CloneVT()
	if consensus.Excludes(desc, r.group.ID()) {
		r.Remove(desc)
		return
	}
	r.setRange(r.env.Batch, desc)
	r.group.ApplyChange(desc)
	r.changed()
}

// changed follows a new descriptor.
func (r *Replica) changed() {
	r.LastCopy = false
	if r.lead != nil {
		r.lead.changing, r.lead.splitting = false, nil
	}
	r.group.Announce()
}
