package replica

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/concurrency"
	"github.com/ebbkv/ebb/internal/kv/eval"
)

const (
	// maxEntriesInFlight makes batches: while this many are replicating, commands gather for the next.
	// An urgent command waits only for maxUrgentInFlight.
	maxEntriesInFlight = 1
	maxUrgentInFlight  = 3
	// keptProposals is the most room for commands that an idle leader keeps.
	keptProposals = 16
	// entryBytes is the size at which an entry takes no more commands, and goes without waiting its turn.
	entryBytes = 256 << 10
	// maxBytesInFlight is how much may be stamped and unapplied before writes are refused.
	maxBytesInFlight = 32 << 20
	// A write of bulkBytes waits while bulkInFlight is replicating. Heartbeats and small writes queue
	// behind those bytes, and each is copied several times on its way.
	bulkBytes    = 1 << 20
	bulkInFlight = 4 << 20
	// maxCommandBytes keeps every entry within a packet (transport.MaxRequest). One that no packet
	// could carry would never commit, and nor would any after it.
	maxCommandBytes = 52 << 20
)

// pipeline is a leader's commands from stamping to applying. Within a term they apply in this
// order or not at all, so each may rely on those before it.
type pipeline struct {
	inflight []proposal
	// entries has the number of commands in each proposed entry. Those after them are still gathering.
	entries  []int
	proposed int
	// bytes counts all of inflight; gathered, the part not yet proposed.
	bytes, gathered int
	// preparing counts the commands that take a lock.
	preparing int
	// urgent says that others are likely to be queueing behind a gathered command.
	urgent bool
}

type proposal struct {
	command *pb.Command
	bytes   int
	request *Request // nil for the leader's own housekeeping, and for a member of a group
	// member is the transaction in that last case. The command then writes only single keys.
	member   *pb.Txn
	response *pb.Response
	// changed sketches the keys that the command writes or locks, or more. Every read looks through it.
	changed concurrency.Sketch
	// takes is the lock that the command takes, and frees the transaction's lock that it resolves.
	takes, frees *lock
	// inert says that the command has no effect. It only marks the place of an answer in the log.
	inert bool
	// bound says that the command must commit with the next or not at all, and so shares its entry.
	bound bool
}

// txn returns the transaction that the command carries out, or this range's part of it, or nil.
func (p *proposal) txn() *pb.Txn {
	if p.request == nil || p.request.Group() != nil {
		return p.member
	}
	return p.request.Txn()
}

// changes reports whether a command in flight writes any of a request's keys, or locks one in order to.
func (p *proposal) changes(q *concurrency.Guard) bool {
	if !p.changed.MayMeet(q.Sketched()) {
		return false
	}
	if writes := p.command.Writes; p.member != nil || q.GetGet() != nil && len(writes) == 1 && !keys.DeletesSpan(writes[0]) {
		return slices.ContainsFunc(writes, func(w *pb.Write) bool { return q.Has(w.Key) })
	}
	return q.Meets(p.written())
}

func (p *proposal) written() []*pb.Span {
	if l := cmp.Or(p.takes, p.frees); l != nil {
		return l.Exclusive
	}
	if p.member != nil {
		return keys.Written(&pb.Txn{Then: p.command.Writes})
	}
	return p.request.Written()
}

// logging reports whether an attempt's lock or its decision is in flight.
func (p *pipeline) logging(id *pb.LockID) bool {
	for i := range p.inflight {
		if own := cmp.Or(p.inflight[i].command.Lock.GetId(), p.inflight[i].command.Decision.GetId()); own != nil && concurrency.IDOf(own) == concurrency.IDOf(id) {
			return true
		}
	}
	return false
}

// replicating reports whether an earlier attempt is in flight, where a retry would not find it.
// A retry waits for no other write: after a failover there are hundreds for a hot key.
func (p *pipeline) replicating(t *pb.Txn) bool {
	return slices.ContainsFunc(p.inflight, func(next proposal) bool {
		return next.command.Client == t.Client && next.command.Sequence == t.Sequence || next.takes != nil && next.takes.HoldsTry(t)
	})
}

// changedInFlight reports whether any command in flight changes a request's keys.
func (p *pipeline) changedInFlight(q *concurrency.Guard) bool {
	for i := range p.inflight {
		if p.inflight[i].changes(q) {
			return true
		}
	}
	return false
}

// pending returns the last version that a command in flight gives a key, and that command, or nil.
func (p *pipeline) pending(key []byte) (*pb.Version, *proposal, error) {
	sought := concurrency.SketchOfKey(key)
	for i := len(p.inflight) - 1; i >= 0; i-- {
		next := &p.inflight[i]
		if !next.changed.MayMeet(sought) {
			continue
		}
		sets := []writeSet{writeSetOf(next.command)}
		if l := next.frees; l != nil && l.CommitsBy(next.command.Resolve.Outcome) && keys.Has(l.Exclusive, key) {
			if intentOf(l).unlisted {
				return nil, nil, eval.ErrNotInMemory
			}
			sets = intentOf(l).writeSets(l.Lock, next.command.Resolve.Outcome)
		}
		for j := len(sets) - 1; j >= 0; j-- {
			s := &sets[j]
			if len(s.writes) > fewWrites {
				if keys.Has(next.written(), key) {
					return nil, nil, eval.ErrNotInMemory
				}
				continue
			}
			for _, w := range s.writes {
				if bytes.Equal(w.Key, key) && !keys.DeletesSpan(w) {
					stored := s.stored(w)
					return stored.Version(s.at), next, nil
				}
			}
		}
	}
	return nil, nil, nil
}

func (p proposal) answer() {
	if p.request != nil {
		p.request.Done(p.response)
	}
}

// log queues a stamped command. response goes to the request when the command has applied.
// A request whose command is too large is refused.
func (r *Replica) log(c *pb.Command, q *Request, response *pb.Response) {
	r.logProposal(proposal{command: c, request: q, response: response})
}

func (r *Replica) logProposal(next proposal) {
	p, c, q, size := &r.lead.pipeline, next.command, next.request, next.command.SizeVT()
	if size > maxCommandBytes && q != nil {
		q.fail(pb.Errorf(pb.Code_LIMIT, "the transaction's keys, with those in the spans that it deletes, are too many bytes for one range"))
		return
	}
	if len(p.inflight) == 0 {
		r.env.Host.Republish(r)
	}
	switch next.bytes = size; {
	case next.member != nil:
		for _, w := range c.Writes {
			next.changed.Add(w.Key)
		}
	case len(c.Writes) > 0:
		next.changed = q.Sketched()
	case c.Lock != nil:
		next.takes = newLock(c.Lock)
		next.changed = next.takes.Sketch
		p.preparing++
	case c.Resolve != nil:
		if next.frees = r.free(c.Resolve.Id); next.frees != nil {
			next.changed = next.frees.Sketch
		}
	}
	r.lead.lookups.outdate(&next)
	p.inflight = append(p.inflight, next)
	r.env.Stamped += int64(size)
	if q != nil && !q.Meta && (q.GetTxn() != nil || q.GetCommit() != nil) {
		r.env.Order.WantQuorumAck(c.Stamp)
	}
	p.bytes += size
	p.gathered += size
	if p.urgent = p.urgent || q != nil && r.isUrgent(c, q); p.urgent {
		r.env.Order.Hurry()
	}
	r.env.Host.Wake(r)
}

// isUrgent reports whether more than its own request is likely to be waiting for a command.
// The meta range has too few writes to gain by gathering them, and one of them decides a rewind.
func (r *Replica) isUrgent(c *pb.Command, q *Request) bool {
	if c.Resolve != nil {
		l := r.lockTable().Find(c.Resolve.Id)
		return r.conflicts.Waiting() > 0 || l != nil && l.Fence != nil
	}
	// Two waits for a batch take longer than a round trip. Skipping them costs a ninth more CPU, so it is only for zones that are far apart.
	if (c.Lock != nil || q.GetCommit() != nil) && r.group.Distant(1500*time.Microsecond) {
		return true
	}
	return q.HasClaim() || q.Group().GetUrgent() || q.IsFence() || c.Stage != nil && (c.Stage.Fix == nil || c.Stage.Fix.Fenced) || q.Meta
}

// propose passes gathered commands to Raft if it is their turn, and reports whether it did.
func (r *Replica) propose() (did bool) {
	if r.lead == nil {
		return false
	}
	p := &r.lead.pipeline
	for p.proposed < len(p.inflight) && (len(p.entries) < maxEntriesInFlight || p.urgent && len(p.entries) < maxUrgentInFlight || p.gathered >= entryBytes) {
		if r.env.Gather && !p.urgent && p.gathered < entryBytes {
			r.env.Host.Gathering(r)
			break
		}
		r.mustPropose(r.group.Propose(p.nextEntry()))
		did = true
	}
	return did
}

// nextEntry encodes the next entry, a pb.Commands of about entryBytes.
func (p *pipeline) nextEntry() []byte {
	gathered := p.inflight[p.proposed:]
	n, size, heads := 0, 0, 0
	for ; n < len(gathered) && (size < entryBytes || gathered[n-1].bound); n++ {
		size, heads = size+gathered[n].bytes, heads+1+protowire.SizeVarint(uint64(gathered[n].bytes))
	}
	entry := make([]byte, 0, heads+size)
	for i := range gathered[:n] {
		head := protowire.AppendVarint(protowire.AppendTag(entry, 1, protowire.BytesType), uint64(gathered[i].bytes))
		entry = head[:len(head)+gathered[i].bytes]
		encodeInto(entry[len(head):], gathered[i].command)
	}
	p.entries = append(p.entries, n)
	p.proposed += n
	p.gathered -= size
	p.urgent = p.urgent && p.gathered > 0
	return entry
}

// mustPropose stops the node if Raft drops a leader's entry, since later ones rely on it.
func (r *Replica) mustPropose(err error) {
	if err != nil {
		panic("replica: Raft dropped the leader's proposal: " + err.Error())
	}
}

// land removes the commands of the oldest entry, and appends them to room.
func (p *pipeline) land(room []proposal) []proposal {
	n := p.entries[0]
	room = append(room, p.inflight[:n]...)
	p.inflight, p.entries, p.proposed = slices.Delete(p.inflight, 0, n), slices.Delete(p.entries, 0, 1), p.proposed-n
	if len(p.inflight) == 0 && cap(p.inflight) > keptProposals {
		p.inflight = nil
	}
	for _, l := range room {
		p.bytes -= l.bytes
		if l.command.Lock != nil {
			p.preparing--
		}
	}
	return room
}

// abandon answers everything in flight when the leadership ends. What Raft has may yet commit.
func (p *pipeline) abandon(notLeader *pb.Error) {
	for i, next := range p.inflight {
		err := &pb.Error{Code: notLeader.Code, Message: notLeader.Message, Routes: notLeader.Routes}
		if i < p.proposed && !next.inert {
			err.Code, err.Message = pb.Code_INTERRUPTED, "the leader changed while the write was replicating"
		}
		next.response = &pb.Response{Error: err}
		next.answer()
	}
}
