package replica

import (
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// What has been applied waits in a batch, which another task gives to the engine. To open a reader of all that, the
// loop must do the work itself, for every range. A get or a list needs only its own keys, which the batch seldom has.
// So a leader notes the keys that the engine may lack, and a read of other keys leaves the batch alone.

// unseenBytes bounds the keys that are noted for one batch. With more, or on a follower, every key counts as written.
const unseenBytes = 2 << 10

// unseen has a replica's writes in the last two batches that had any. The later is second.
type unseen [2]unseenWrites

type unseenWrites struct {
	batch mvcc.Mark
	// keys are fields, as in package rows. They mean nothing if all is set.
	keys []byte
	all  bool
}

// note must be called for every version that goes in the batch.
func (u *unseen) note(batch mvcc.Mark, key []byte, listed bool) {
	w := &u[1]
	if w.batch != batch {
		// A stripe has two batches and commits them in order, so the first of these has been committed.
		u[0], *w = *w, unseenWrites{batch: batch, keys: u[0].keys[:0]}
	}
	if w.all = w.all || !listed || len(w.keys)+len(key) > unseenBytes; !w.all {
		w.keys = rows.AppendField(w.keys, key)
	}
}

// has reports whether the engine may lack a version of a key that is wanted.
func (u *unseen) has(wanted func(key []byte) bool) bool {
	for i := range u {
		w := &u[i]
		if w.batch.Committed() {
			continue
		}
		for in := (rows.Fields{Rest: w.keys}); w.all || len(in.Rest) > 0; {
			if w.all || wanted(in.Bytes()) {
				return true
			}
		}
	}
	return false
}

// readerOf is Reader for a read that looks only at the versions of the keys wanted. With nil, it is Reader.
func (r *Replica) readerOf(wanted func(key []byte) bool) (*mvcc.Reader, error) {
	// A read beneath a rewind may go by the index, whose latest part could be in the batch.
	if wanted == nil || len(r.markers) > 0 || r.unseen.has(wanted) {
		return r.Reader()
	}
	view := r.view()
	view.ChangeIndex = mvcc.ChangeIndex{}
	return r.env.Host.ReaderWithoutWrites(view)
}

// keysRead returns what readerOf needs to know of a request that is read off the loop.
func (q *Request) keysRead() func(key []byte) bool {
	switch p := q.GetPage(); {
	case q.GetGet() != nil:
		return q.Has
	case p.GetRows() != nil && p.GetRows().AfterRewind == nil:
		return within(p.Spans)
	}
	return nil
}

func within(set []*pb.Span) func(key []byte) bool {
	return func(key []byte) bool { return keys.Has(set, key) }
}
