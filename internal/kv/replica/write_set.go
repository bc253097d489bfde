package replica

import (
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/eval"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// writeSet is what a committed transaction writes in one range.
type writeSet struct {
	writes []*pb.Write
	at     int64
	// by has the fields that all its versions share.
	by mvcc.Stored
	// trace is nil unless it has an idempotency key.
	trace []byte
}

func writeSetOf(c *pb.Command) writeSet {
	return writeSet{c.Writes, c.Stamp, mvcc.Stored{
		Tag: c.Tag, User: c.User, Client: c.Client, Sequence: c.Sequence, Count: c.Count, SpanSum: c.SpanSum, Alone: c.Alone,
	}, c.Trace}
}

// writeSetOfPart is for a transaction's part in a lock, and an outcome by which it commits.
func writeSetOfPart(t *pb.Txn, outcome *pb.Outcome) writeSet {
	return writeSet{keys.Branch(t, outcome.Succeeded), outcome.At, mvcc.Stored{
		Tag: t.Tag, User: t.User, Client: t.Client, Sequence: t.Sequence, Count: outcome.Count, SpanSum: outcome.SpanSum, Alone: t.Alone,
	}, t.Idempotency.GetTrace()}
}

// stored returns the version that one of the set's writes of a single key leaves.
func (s *writeSet) stored(w *pb.Write) mvcc.Stored {
	v := s.by
	v.Exists, v.Value, v.Added, v.Amount = w.Kind != pb.Write_DELETE, w.Value, eval.Adds(w), w.Amount
	v.Premises = w.Premises
	// A log entry or a decision without a count was stored in format 1.
	v.Format1 = v.Count == 0
	if v.Alone {
		v.Count = 1
	}
	return v
}

// versionOverhead is about the most that a version takes in a batch, beside its key, value, tag and user.
const versionOverhead = 64

func (r *Replica) write(s writeSet) {
	if len(s.writes) == 0 {
		return
	}
	space, bytes, keyBytes := Space(r.desc.Id), 0, 0
	overhead := versionOverhead + len(s.by.Tag) + len(s.by.User)
	for _, w := range s.writes {
		bytes, keyBytes = bytes+len(w.Key)+len(w.Value)+overhead, keyBytes+len(w.Key)
	}
	if keyBytes > maxIndexedBytes && r.Changes.indexed() {
		r.Changes.Skip(max(r.applied.LastWrite, s.at))
		r.Changes.unsealable = 0
	}
	r.env.Batch.Grow(bytes)
	for _, w := range s.writes {
		if len(s.trace) > 0 {
			r.storeReceipt(&pb.KeyReceipt{Anchor: w.Key, Id: s.trace, At: s.at})
		}
		if keys.DeletesSpan(w) {
			r.env.Batch.NoteSpanDelete(r.desc.Id, keys.OfWrite(w), s.at, s.by)
			r.Changes.writers.noteUnattributed(s.at)
			continue
		}
		stored := s.stored(w)
		r.unseen.note(r.env.Batch.Mark(), w.Key, r.lead != nil)
		if r.env.Batch.Write(space, w.Key, s.at, stored); r.Changes.indexed() {
			r.Changes.Add(w.Key, s.at, &stored)
		}
		if !stored.Exists {
			r.Maintenance.noteDeletion(w.Key)
		}
		if r.lead != nil {
			r.env.Cache.Put(r.lead.cacheEpoch, w.Key, stored.Version(s.at))
		}
		r.applied.Bytes += mvcc.Size(w.Key, stored)
	}
	r.noteWrite(s.at)
	r.Changes.writers.note(s.by.Tag, s.by.User, s.at)
}
