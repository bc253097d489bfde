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

// deletions is a replica's part in that.
type deletions struct {
	r       *Replica
	deleted deleted
	// doomed has those that it has accepted in this term as leader. Some may have ended.
	doomed []doomed
}

// unlist takes the keys that were found in deleted spans out of a lock, if they are many, and reports whether it did.
// If one branch lacks its own already, the other loses them too. Only a listed deletion keeps a counter's number, so such a lock keeps its keys.
func (ds *deletions) unlist(l *pb.Lock, lacking bool) (bool, error) {
	size, counter := 0, []byte(nil)
	withoutFound := func(branch []*pb.Write) (kept []*pb.Write) {
		spans := deletedSpans(branch)
		if len(spans) == 0 {
			return branch
		}
		for _, w := range branch {
			if !wasFound(w, spans) {
				kept = append(kept, w)
			} else if size += len(w.Key) + writeOverhead; keys.Remembers(false, w.Value) {
				counter = w.Key
			}
		}
		return kept
	}
	then, otherwise := withoutFound(l.Txn.Then), withoutFound(l.Txn.Otherwise)
	if lacking && counter != nil {
		return false, eval.ErrUnlistedCounter(counter)
	} else if lacking = lacking || size > ds.r.env.ListedBytes && counter == nil; lacking {
		l.Txn.Then, l.Txn.Otherwise = then, otherwise
	}
	return lacking, nil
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
func (ds *deletions) deleteUnlisted(q *Request, l *lock, outcome *pb.Outcome) (ok, answered bool) {
	if l == nil || !intentOf(l).unlisted || !l.CommitsBy(outcome) {
		return true, false
	}
	d := &intentOf(l).deleting
	if d.lead != ds.r.lead {
		d.lead, d.left = ds.r.lead, deletedSpans(keys.Branch(l.Txn, outcome.Succeeded))
	}
	if len(d.left) == 0 {
		return true, false
	}
	if !d.busy && ds.r.env.deletions.steps.Load() < maxDeletions && ds.r.mayLog() && !ds.r.storingBulk() && ds.hasRoomToDelete(l) && !ds.startDeletion(q, l, outcome) {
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
func (ds *deletions) hasRoomToDelete(l *lock) bool {
	if ds.r.group.Room() == pb.Room_SPENT || ds.holdsBack(l) {
		return false
	}
	d := &ds.r.env.deletions
	d.mu.Lock()
	defer d.mu.Unlock()
	if ds.r.env.Settling.short() && d.goesOn && d.deleter.l != l {
		return false
	}
	d.deleter, d.goesOn = deleter{ds.r, l}, true
	return true
}

// holdsBack reports whether a deletion must wait for earlier ones to give their room back. A small one takes no more than it could without
// a lock. One that a rewind waits for would wait for ever, since the rewind's pin keeps that room from coming back.
// So would one whose own lock does that, since it or another large one has begun in the range.
func (ds *deletions) holdsBack(l *lock) bool {
	d := &intentOf(l).deleting
	return d.large && ds.r.now() >= d.awaitedUntil && ds.deleted.largeAt < l.Stamp && !ds.mayBeginDeleting()
}

// isLarge reports whether a transaction deletes more in all its ranges than a home may list, if its keys are like some of them.
func (ds *deletions) isLarge(outcome *pb.Outcome, some [][]byte) bool {
	return len(some) > 0 && outcome.Count*(sizeOfKeys(some)/uint64(len(some))) > uint64(ds.r.env.FoundBytes)
}

func sizeOfKeys(all [][]byte) (bytes uint64) {
	for _, key := range all {
		bytes += uint64(len(key))
	}
	return bytes
}

// mayBeginDeleting keeps a deletion from taking the room that earlier ones need for their collection and compactions.
// The meta range is spared, since making room takes its records.
func (ds *deletions) mayBeginDeleting() bool {
	return !ds.r.env.Cramped || ds.r.desc.Id == pb.MetaRange || ds.r.env.deletions.uncollected < ds.r.env.MostUncollected
}

func (d deleter) goesOn() bool {
	r, progress := d.r, &intentOf(d.l).deleting
	return !d.l.Dropped() && !r.stopped && r.lead != nil && progress.lead == r.lead && len(progress.left) > 0 && r.mayLog() &&
		r.group.Room() != pb.Room_SPENT && !r.deletions.holdsBack(d.l)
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

func (ds *deletions) uncollected() bool {
	return !ds.r.stopped && ds.deleted.at > ds.r.applied.Collected
}

func (ds *deletions) noteDeleted(bytes uint64, at int64) {
	if all := &ds.r.env.deletions; !ds.uncollected() {
		ds.r.env.Host.Defer(func() {
			all.in = append(slices.DeleteFunc(all.in, func(other *Replica) bool { return other == ds.r || !other.deletions.uncollected() }), ds.r)
		})
		ds.deleted = deleted{}
	}
	d := &ds.deleted
	if d.forget(ds.r.applied.Collected); d.earlier.at == 0 && at > d.at {
		d.earlier = d.tally
	}
	if d.bytes, d.at, d.stepped = d.bytes+bytes, max(d.at, at), ds.r.now(); ds.r.env.Cramped {
		d.cramped += bytes
	}
}

// uncollectedBytes returns what deletions have yet to give back. It leaves out the ranges where one has stalled,
// or two leaders that each missed the beginning of their own would wait for each other.
// What was deleted while there was room took none from compactions, and counts only once its collection is due.
func (s *Shared) uncollectedBytes() (sum uint64) {
	for _, r := range s.deletions.in {
		r.deletions.deleted.forget(r.applied.Collected)
		stalled := r.now()-r.deletions.deleted.stepped > stalledAfter && r.lockTable().Contains(func(l *lock) bool { return intentOf(l).unlisted })
		switch {
		case !r.deletions.uncollected() || stalled:
		case r.deletions.deleted.at <= r.applied.Threshold:
			sum += r.deletions.deleted.bytes
		default:
			sum += r.deletions.deleted.cramped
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
func (ds *deletions) claimRoomToDelete(id *pb.LockID, then, otherwise eval.Effect) error {
	bytes := max(then.UnlistedBytes, otherwise.UnlistedBytes)
	if bytes == 0 {
		return nil
	}
	ds.doomed = slices.DeleteFunc(ds.doomed, func(d doomed) bool { return ds.r.lockTable().Find(d.lock) == nil && !ds.r.lead.logging(d.lock) })
	all := bytes
	for _, d := range ds.doomed {
		all += d.bytes
	}
	if most := ds.r.env.MostDeleted; most > 0 && all > most {
		return pb.Errorf(pb.Code_DISK_FULL, "the disk of node %d is too full to delete %s of keys in one range: delete at most %s at a time, and shorten the retention",
			ds.r.env.Node, text.Bytes(all), text.Bytes(most))
	}
	ds.doomed = append(ds.doomed, doomed{id, bytes})
	return nil
}

// startDeletion finds a lock's next keys off the loop, and logs their deletion. If not ok, it has refused the request.
// The step counts until it has applied, so the pace is that of the range's replicas.
func (ds *deletions) startDeletion(q *Request, l *lock, outcome *pb.Outcome) (ok bool) {
	d, lead, left, most := &intentOf(l).deleting, ds.r.lead, intentOf(l).deleting.left, ds.r.env.DeletionBytes
	end := func(*pb.Response) {
		d.busy = false
		ds.r.env.deletions.steps.Add(-1)
	}
	started := ds.r.lead.lookups.lookUp(q, true, func(reader *mvcc.Reader, found *lookup) func() {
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
				d.judged, d.large = true, ds.isLarge(outcome, live)
			}
			// A split replaces a lock with its parts.
			if ds.r.noticeTerm(); found.err != nil || ds.r.lead != lead || l.Dropped() || !ds.r.mayLog() || ds.holdsBack(l) {
				end(nil)
			} else if d.left = rest; len(live) == 0 {
				end(nil)
			} else {
				ds.r.env.Clock.Forward(outcome.At)
				step := &pb.Deletion{Id: l.Id, Outcome: outcome, Keys: live}
				ds.r.log(&pb.Command{Stamp: ds.r.env.Clock.Stamp(), Deletion: step}, NewRequest(q.Request, 0, end), nil)
			}
		}
	})
	if started != nil {
		d.busy = true
		ds.r.env.deletions.steps.Add(1)
	}
	return started != nil
}

// applyDeletion writes versions that nobody can read yet, since the lock stands.
func (ds *deletions) applyDeletion(d *pb.Deletion) {
	l := ds.r.lockTable().Find(d.Id)
	if l == nil {
		return
	}
	s := writeSetOfPart(l.Txn, d.Outcome)
	s.writes = make([]*pb.Write, len(d.Keys))
	for i, key := range d.Keys {
		s.writes[i] = &pb.Write{Kind: pb.Write_DELETE, Key: key}
	}
	if ds.noteDeleted(sizeOfKeys(d.Keys), d.Outcome.At); ds.isLarge(d.Outcome, d.Keys) {
		ds.deleted.largeAt = max(ds.deleted.largeAt, d.Outcome.At)
	}
	ds.r.write(s)
}
