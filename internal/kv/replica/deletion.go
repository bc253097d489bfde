package replica

import (
	"bytes"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/kv/eval"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// A transaction's locks all stand at once, in every replica's memory, and one that deletes a span may find 100,000 keys in
// each of hundreds of ranges. So a lock does not list the keys when they are many. It keeps them as they are, and
// once the transaction has committed the leader finds them again, and deletes them in small steps before it logs the resolve.
//
// A transaction's home takes no lock, and logs its keys in one command. If they are too many for that, it does without
// a home: all its keys are locked, and the anchor's range logs only the decision.

const (
	// writeOverhead is about the memory that a write takes besides its key.
	writeOverhead = 128
	// maxDeletions bounds the steps that a node's leaders have under way.
	maxDeletions = 4
	// stalledAfter is how long a lock's deletion may take no step and still keep other ranges from beginning.
	stalledAfter = time.Minute
)

// unlist takes the keys that were found in deleted spans out of a lock, if they are many, and reports whether it did.
// If one branch lacks its own already, the other loses them too.
func (r *Replica) unlist(l *pb.Lock, lacking bool) bool {
	size := 0
	withoutFound := func(branch []*pb.Write) (kept []*pb.Write) {
		spans := deletedSpans(branch)
		if len(spans) == 0 {
			return branch
		}
		for _, w := range branch {
			if wasFound(w, spans) {
				size += len(w.Key) + writeOverhead
			} else {
				kept = append(kept, w)
			}
		}
		return kept
	}
	then, otherwise := withoutFound(l.Txn.Then), withoutFound(l.Txn.Otherwise)
	if lacking = lacking || size > r.env.ListedBytes; lacking {
		l.Txn.Then, l.Txn.Otherwise = then, otherwise
	}
	return lacking
}

func wasFound(w *pb.Write, deleted []*pb.Span) bool {
	return !keys.DeletesSpan(w) && keys.Has(deleted, w.Key)
}

// listsNone reports whether a lock's part deletes spans, and has none of their keys. A lock lists all or none,
// so either they have been left out or the spans are empty, and then looking again does no harm.
func listsNone(t *pb.Txn) (none bool) {
	for _, branch := range [...][]*pb.Write{t.GetThen(), t.GetOtherwise()} {
		if spans := deletedSpans(branch); len(spans) > 0 {
			if slices.ContainsFunc(branch, func(w *pb.Write) bool { return wasFound(w, spans) }) {
				return false
			}
			none = true
		}
	}
	return none
}

// deletedSpans returns those of a branch that has been evaluated. They are a set, without the keys that it names.
func deletedSpans(branch []*pb.Write) (spans []*pb.Span) {
	for _, w := range branch {
		if keys.DeletesSpan(w) {
			spans = append(spans, keys.OfWrite(w))
		}
	}
	return spans
}

// deleting is a leader's progress through the spans that a lock deletes.
type deleting struct {
	lead *leadership
	// left has the keys that no logged step has covered.
	left []*pb.Span
	busy bool
	// large is judged by the first keys found, so that a deletion does not stop half way for a few long ones.
	judged, large bool
	// awaitedUntil is how long a rewind will wait for the lock.
	awaitedUntil time.Duration
}

// deleteUnlisted reports whether a lock may be resolved. If not, the request waits or has been answered.
func (r *Replica) deleteUnlisted(q *Request, l *lock, outcome *pb.Outcome) (ok, answered bool) {
	if l == nil || !intentOf(l).unlisted || !l.CommitsBy(outcome) {
		return true, false
	}
	d := &intentOf(l).deleting
	if d.lead != r.lead {
		d.lead, d.left = r.lead, deletedSpans(keys.Branch(l.Txn, outcome.Succeeded))
	}
	if len(d.left) == 0 {
		return true, false
	}
	if !d.busy && r.env.deletions.steps.Load() < maxDeletions && r.mayLog() && !r.storingBulk() && r.hasRoomToDelete(l) && !r.startDeletion(q, l, outcome) {
		return false, true
	}
	return false, q.wait("a transaction's keys to be deleted")
}

// nodeDeletions is what a node's replicas know of each other's deletions. They may be running at once, so none looks at another.
// ReviewDeletions does that for them before each turn.
type nodeDeletions struct {
	// steps counts those under way.
	steps atomic.Int32
	// in has every replica whose deletions await collection, and some whose no longer do. On a cramped disk, uncollected is their size.
	in          []*Replica
	uncollected uint64

	mu sync.Mutex
	// deleter is the one lock that may take steps while the disk is short, for as long as it goes on.
	deleter deleter
	goesOn  bool
}

// ReviewDeletions must be called in each turn, before the stripes run.
func (s *Shared) ReviewDeletions() {
	d := &s.deletions
	if s.Cramped {
		d.uncollected = s.uncollectedBytes()
	}
	if d.deleter.l != nil && d.deleter.l.Dropped() {
		d.deleter = deleter{}
	}
	d.goesOn = d.deleter.l != nil && d.deleter.goesOn()
}

type deleter struct {
	r *Replica
	l *lock
}

// hasRoomToDelete reports whether a lock may take a step. A deletion takes room until it is collected, which its range's lock
// holds up. So a disk that is short finishes one range at a time, and one that is spent waits for those to be collected.
func (r *Replica) hasRoomToDelete(l *lock) bool {
	if r.group.Room() == pb.Room_SPENT || r.holdsBack(l) {
		return false
	}
	d := &r.env.deletions
	d.mu.Lock()
	defer d.mu.Unlock()
	if r.env.Settling.short() && d.goesOn && d.deleter.l != l {
		return false
	}
	d.deleter, d.goesOn = deleter{r, l}, true
	return true
}

// holdsBack reports whether a deletion must wait for earlier ones to give their room back. A small one takes no more than it could without
// a lock. One that a rewind waits for would wait for ever, since the rewind's pin keeps that room from coming back.
// So would one whose own lock does that, since it or another large one has begun in the range.
func (r *Replica) holdsBack(l *lock) bool {
	d := &intentOf(l).deleting
	return d.large && r.now() >= d.awaitedUntil && r.deleted.largeAt < l.Stamp && !r.mayBeginDeleting()
}

// isLarge reports whether a transaction deletes more in all its ranges than a home may list, if its keys are like some of them.
func (r *Replica) isLarge(outcome *pb.Outcome, some [][]byte) bool {
	return len(some) > 0 && outcome.Count*(sizeOfKeys(some)/uint64(len(some))) > uint64(r.env.FoundBytes)
}

func sizeOfKeys(all [][]byte) (bytes uint64) {
	for _, key := range all {
		bytes += uint64(len(key))
	}
	return bytes
}

// mayBeginDeleting keeps a deletion from taking the room that earlier ones need for their collection and compactions.
// The meta range is spared, since making room takes its records.
func (r *Replica) mayBeginDeleting() bool {
	return !r.env.Cramped || r.desc.Id == pb.MetaRange || r.env.deletions.uncollected < r.env.MostUncollected
}

func (d deleter) goesOn() bool {
	r, progress := d.r, &intentOf(d.l).deleting
	return !d.l.Dropped() && !r.stopped && r.lead != nil && progress.lead == r.lead && len(progress.left) > 0 && r.mayLog() &&
		r.group.Room() != pb.Room_SPENT && !r.holdsBack(d.l)
}

// deleted is what the steps of deletions have written in a replica. A restart forgets it.
type deleted struct {
	tally
	// earlier is the part that came up to some timestamp. It is taken off once that is collected, so that later deletions do not keep it counted.
	earlier tally
	// largeAt is the highest timestamp of the large ones, and stepped is when the last step was applied.
	largeAt int64
	stepped time.Duration
}

type tally struct {
	// cramped is the part of bytes that came while the disk was so.
	bytes, cramped uint64
	// at is the highest timestamp.
	at int64
}

func (d *deleted) forget(collected int64) {
	if d.earlier.at <= collected {
		d.bytes, d.cramped, d.earlier = d.bytes-d.earlier.bytes, d.cramped-d.earlier.cramped, tally{}
	}
}

func (r *Replica) uncollected() bool { return !r.stopped && r.deleted.at > r.applied.Collected }

func (r *Replica) noteDeleted(bytes uint64, at int64) {
	if all := &r.env.deletions; !r.uncollected() {
		r.env.Host.Defer(func() {
			all.in = append(slices.DeleteFunc(all.in, func(other *Replica) bool { return other == r || !other.uncollected() }), r)
		})
		r.deleted = deleted{}
	}
	d := &r.deleted
	if d.forget(r.applied.Collected); d.earlier.at == 0 && at > d.at {
		d.earlier = d.tally
	}
	if d.bytes, d.at, d.stepped = d.bytes+bytes, max(d.at, at), r.now(); r.env.Cramped {
		d.cramped += bytes
	}
}

// uncollectedBytes returns what deletions have yet to give back. It leaves out the ranges where one has stalled,
// or two leaders that each missed the beginning of their own would wait for each other.
// What was deleted while there was room took none from compactions, and counts only once its collection is due.
func (s *Shared) uncollectedBytes() (sum uint64) {
	for _, r := range s.deletions.in {
		r.deleted.forget(r.applied.Collected)
		stalled := r.now()-r.deleted.stepped > stalledAfter && r.lockTable().Contains(func(l *lock) bool { return intentOf(l).unlisted })
		switch {
		case !r.uncollected() || stalled:
		case r.deleted.at <= r.applied.Threshold:
			sum += r.deleted.bytes
		default:
			sum += r.deleted.cramped
		}
	}
	return sum
}

// doomed is the size of the keys that a lock deletes without listing them.
type doomed struct {
	lock  *pb.LockID
	bytes uint64
}

// claimRoomToDelete refuses a deletion that could spend the disk before it has finished with this range.
// The range's other deletions count too, since none is collected until all have finished.
func (r *Replica) claimRoomToDelete(id *pb.LockID, then, otherwise eval.Effect) error {
	bytes, lead := max(then.UnlistedBytes, otherwise.UnlistedBytes), r.lead
	if bytes == 0 {
		return nil
	}
	lead.doomed = slices.DeleteFunc(lead.doomed, func(d doomed) bool { return r.lockTable().Find(d.lock) == nil && !r.lead.locking(d.lock) })
	all := bytes
	for _, d := range lead.doomed {
		all += d.bytes
	}
	if most := r.env.MostDeleted; most > 0 && all > most {
		return pb.Errorf(pb.Code_DISK_FULL, "the disk of node %d is too full to delete %s of keys in one range: delete at most %s at a time, and shorten the retention",
			r.env.Node, text.Bytes(all), text.Bytes(most))
	}
	lead.doomed = append(lead.doomed, doomed{id, bytes})
	return nil
}

// startDeletion finds a lock's next keys off the loop, and logs their deletion. If not ok, it has refused the request.
// The step counts until it has applied, so the pace is that of the range's replicas.
func (r *Replica) startDeletion(q *Request, l *lock, outcome *pb.Outcome) (ok bool) {
	d, lead, left, most := &intentOf(l).deleting, r.lead, intentOf(l).deleting.left, r.env.DeletionBytes
	end := func(*pb.Response) {
		d.busy = false
		r.env.deletions.steps.Add(-1)
	}
	started := r.lookUp(q, true, func(reader *mvcc.Reader, found *lookup) func() {
		var live [][]byte
		size := 0
		_, found.err = reader.Each(mvcc.Walk{Spans: left, UpTo: math.MaxInt64, Live: true, Budget: math.MaxInt}, func(c *mvcc.Cursor) bool {
			live, size = append(live, bytes.Clone(c.Key())), size+len(c.Key())+writeOverhead
			return size <= most
		})
		var rest []*pb.Span
		if size > most {
			rest = keys.Clip(left, &pb.Span{Start: keys.Next(live[len(live)-1])})
		}
		return func() {
			if !d.judged && found.err == nil {
				d.judged, d.large = true, r.isLarge(outcome, live)
			}
			// A split replaces a lock with its parts.
			if r.noticeTerm(); found.err != nil || r.lead != lead || l.Dropped() || !r.mayLog() || r.holdsBack(l) {
				end(nil)
			} else if d.left = rest; len(live) == 0 {
				end(nil)
			} else {
				r.env.Clock.Forward(outcome.At)
				step := &pb.Deletion{Id: l.Id, Outcome: outcome, Keys: live}
				r.log(&pb.Command{Stamp: r.env.Clock.Stamp(), Deletion: step}, NewRequest(q.Request, 0, end), nil)
			}
		}
	})
	if started != nil {
		d.busy = true
		r.env.deletions.steps.Add(1)
	}
	return started != nil
}

// applyDeletion writes versions that nobody can read yet, since the lock stands.
func (r *Replica) applyDeletion(d *pb.Deletion) {
	l := r.lockTable().Find(d.Id)
	if l == nil {
		return
	}
	s := writeSetOfPart(l.Txn, d.Outcome)
	s.writes = make([]*pb.Write, len(d.Keys))
	for i, key := range d.Keys {
		s.writes[i] = &pb.Write{Kind: pb.Write_DELETE, Key: key}
	}
	if r.noteDeleted(sizeOfKeys(d.Keys), d.Outcome.At); r.isLarge(d.Outcome, d.Keys) {
		r.deleted.largeAt = max(r.deleted.largeAt, d.Outcome.At)
	}
	r.write(s)
}
