package replica

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/concurrency"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// A survivor is a replica whose range has lost its majority for good. A recovery never forces a membership on it.
// It gives its data to new ranges, which start as the half of a split does. See package recovery.

// tail returns the entries that the replica has logged up to an index and not applied, and their commands.
// They may have been acknowledged, since word of a commit comes later than the entry.
//
// Changes of members are left out. The tail ends before a split, because what follows is meant for half of the keys.
func (r *Replica) tail(last uint64) (tail []*pb.LogEntry, commands []*pb.Command, _ error) {
	entries, err := r.group.Log().Entries(r.applied.Index+1, last+1, math.MaxUint64)
	for _, e := range entries {
		if raftpb.EntryType(e.Type) != raftpb.EntryNormal {
			continue
		}
		var decoded pb.Commands
		if err := pb.DecodeStored(&decoded, e.Data); err != nil {
			return nil, nil, err
		}
		if split := slices.IndexFunc(decoded.Commands, func(c *pb.Command) bool { return c.Right != nil }); split >= 0 {
			decoded.Commands = decoded.Commands[:split]
			return append(tail, &pb.LogEntry{Term: e.Term, Index: e.Index, Data: encode(&decoded)}), append(commands, decoded.Commands...), nil
		}
		tail, commands = append(tail, e), append(commands, decoded.Commands...)
	}
	return tail, commands, err
}

// lastKept returns the index up to which a survivor applies its log.
func (r *Replica) lastKept() uint64 {
	log := r.group.Log()
	if last, _ := log.LastIndex(); r.group.TailIsShared() {
		return last
	}
	return max(r.applied.Index, log.HardState().Commit)
}

// Describe returns what a recovery needs to know of the replica. It fails with OVERLOADED if that is about to change for a survivor.
func (r *Replica) Describe() (*pb.ReplicaState, error) {
	s := &pb.ReplicaState{Range: r.desc, Term: r.group.Term(), Exact: r.Closing.closedTime(), Reach: r.applied.Stamp, Bytes: r.applied.Bytes, Commits: r.commits, Gaps: r.gaps}
	s.LastCopy = r.LastCopy
	if s.Freezes = slices.Clone(r.freezes); len(r.commits) == keptCommits {
		s.ForgotUntil = r.commits[keptCommits-1].At // rewinds of other keys need not be logged in the order of their timestamps
	}
	for _, l := range r.lockTable().All() {
		s.Exact = min(s.Exact, l.Stamp)
		describeLock(s, l.Lock)
	}
	switch {
	case r.stopped:
		return s, nil
	case !r.group.Led() && r.applied.Index < r.group.Log().HardState().Commit:
		return nil, pb.Errorf(pb.Code_OVERLOADED, "node %d is still applying the log of range %d", r.env.Node, r.desc.Id)
	}
	return s, r.describeTail(s)
}

// describeLock does nothing for a nil lock.
func describeLock(s *pb.ReplicaState, l *pb.Lock) {
	if f := l.GetFence(); f != nil {
		s.Fences = append(s.Fences, commitOf(f, 0))
	}
	for _, t := range transactions(l) {
		if written := keys.Written(t); len(written) > 0 {
			part := &pb.LockedTransaction{Client: t.Client, Sequence: t.Sequence, Tag: t.Tag, User: t.User, Stamp: l.Stamp, Anchor: l.Anchor, Span: keys.Hull(written)}
			s.Locked = append(s.Locked, part.CloneVT())
		}
	}
}

// describeTail adds what applying the tail would do. That may commit a rewind which no other range has heard the outcome of.
// In a sound range that has just lost its leader, it may take a lock whose transaction has been acknowledged.
func (r *Replica) describeTail(s *pb.ReplicaState) error {
	_, kept, err := r.tail(r.lastKept())
	if err != nil {
		return err
	} else if len(kept) > 0 {
		s.Reach = kept[len(kept)-1].Stamp
	}
	_, confirmed, err := r.tail(max(r.applied.Index, r.group.Log().HardState().Commit))
	if err != nil {
		return err
	}
	s.UnconfirmedFrom = earliestWrite(kept[min(len(confirmed), len(kept)):])
	last, _ := r.group.Log().LastIndex()
	_, commands, err := r.tail(last)
	for _, c := range commands {
		if describeLock(s, c.Lock); c.Freeze != nil {
			s.Freezes = append(s.Freezes, c.Freeze)
		}
		for _, f := range s.Fences {
			if at := c.Resolve.GetOutcome().GetAt(); at != 0 && concurrency.IDOf(c.Resolve.Id) == concurrency.IDOf(pb.FenceID(f.Job, f.Attempt)) {
				s.Commits = append(slices.Clip(s.Commits), &pb.RewindCommit{Job: f.Job, Attempt: f.Attempt, At: at, To: f.To, Fix: f.Fix})
			}
		}
	}
	return err
}

// earliestWrite returns a timestamp at or below all that some commands write or decide, or 0 if there are none.
func earliestWrite(commands []*pb.Command) (at int64) {
	for _, c := range commands {
		for _, stamp := range []int64{c.Stamp, c.Decision.GetOutcome().GetAt(), c.Resolve.GetOutcome().GetAt(), c.Deletion.GetOutcome().GetAt()} {
			if stamp != 0 && (at == 0 || stamp < at) {
				at = stamp
			}
		}
	}
	return at
}

// ApplyTail stops a survivor for good, and applies as much of its tail as it keeps.
func (r *Replica) ApplyTail() error {
	tail, _, err := r.tail(r.lastKept())
	if err != nil {
		return err
	}
	r.Stop()
	r.env.FinishDivision(r.desc.Id)
	for _, e := range tail {
		owner{r}.Apply(e.Index, e.Term, e.Data)
	}
	r.save()
	return nil
}

// Epitaph returns the descriptor for a survivor's tombstone. It excludes no other replica, since a recovery may still need those.
func (r *Replica) Epitaph() *pb.Range {
	return &pb.Range{Id: r.desc.Id, Span: r.desc.Span, Generation: r.desc.Generation, Members: without(r.desc.Members, r.env.Node)}
}

// Drop destroys a survivor that is not needed.
func (r *Replica) Drop() { r.env.Registry.Remove(r, r.Epitaph()) }

// Bequeath follows ApplyTail. It turns the survivor's stored records into those of new ranges within its span, and a tombstone.
// It deletes the data that none of them takes. All that is in one batch.
func (r *Replica) Bequeath(records []mvcc.Record, heirs []*pb.Rebuild_Part, with *pb.Rebuild) error {
	b, unclaimed := r.env.Batch, []*pb.Span{r.desc.Span}
	records, _ = cutChangeIndexRecord(records)
	for _, part := range heirs {
		whole, err := decodeState(records) // dividing uses it up
		if err != nil {
			return err
		}
		whole.freezes = nil // it may have missed their release
		heir, a := newState(part.Range), whole.applied.CloneVT()
		a.Index, a.Term = heir.applied.Index, heir.applied.Term
		heir.applied = a
		heir.setRange(b, part.Range)
		r.splitRecords(&whole, &heir)
		heir.dropSelectiveFences(b)
		heir.inherit(b, with.Freezes, with.Counters, []*pb.Gap{part.From.Gap})
		b.CopySpanDeletes(r.desc.Id, part.Range)
		unclaimed = keys.Subtract(unclaimed, []*pb.Span{part.Range.Span})
	}
	for _, span := range unclaimed {
		b.Clear(r.desc.Id, mvcc.User, span)
	}
	b.ClearRecords(r.desc.Id)
	if !r.LastCopy { // or else its node stays a member, and is sent a snapshot
		b.SetRecord(r.desc.Id, tombstoneKey, encode(r.Epitaph()))
	}
	return nil
}

// dropSelectiveFences leaves an heir without the rewinds and fixes whose last pieces its survivor may have missed. With only some of
// those, one would take back parts of the transactions that it kept. The recovery lists it, since the gap begins before its fence.
func (s *state) dropSelectiveFences(b *mvcc.Batch) {
	for _, l := range slices.Clone(s.lockTable().All()) {
		if l.Fence.GetRule().Selective() || l.Fence.GetPlan() != 0 {
			s.locks.drop(s.writer(b), l)
		}
	}
}

// Latest returns what the keys under some prefixes hold after everything that has been applied.
func (r *Replica) Latest(prefixes []string) (found []*pb.MetaRecord, err error) {
	reader, err := r.Reader()
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	for _, prefix := range prefixes {
		err = cmp.Or(err, reader.EachLive(keys.Prefix([]byte(prefix)), math.MaxInt, func(key []byte) {
			found = append(found, &pb.MetaRecord{Key: bytes.Clone(key)})
		}))
	}
	for _, record := range found {
		v, err := reader.Get(record.Key, math.MaxInt64)
		if err != nil {
			return nil, err
		}
		record.Value = bytes.Clone(v.Value)
	}
	return found, err
}

// RebuildMeta makes the records of a meta range with new members, and its first writes. It keeps its id, which everything
// knows it by. survivor is nil, or has been through ApplyTail.
func RebuildMeta(env *Env, survivor *Replica, desc *pb.Range, term uint64, writes []*pb.Write) {
	s := newState(desc)
	if survivor != nil {
		s.applied = survivor.applied.CloneVT()
	}
	a := s.applied
	a.Index, a.Term, a.Stamp = a.Index+1, term, env.Clock.Stamp()
	a.FirstWrite, a.LastWrite = cmp.Or(a.FirstWrite, a.Stamp), a.Stamp
	env.Batch.ClearRecords(desc.Id)
	for _, w := range writes {
		env.Batch.Write(mvcc.Meta, w.Key, a.Stamp, mvcc.Stored{Exists: w.Kind != pb.Write_DELETE, Value: w.Value, Count: uint64(len(writes))})
	}
	s.setRange(env.Batch, desc)
	s.saveApplied(env.Batch)
}
