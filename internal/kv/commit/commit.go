// Package commit is a range's side of the commit protocol. Package txn is the coordinator's. It has no clock, task or I/O of its own.
//
//	Prepare  locks a range's part of a transaction, and says what it would come to.
//	Commit   runs the anchor's part. One command holds its writes and the decision, which is the transaction's record.
//	Resolve  gives a lock its outcome.
//	Decide   returns an attempt's outcome to whoever has met its lock, and aborts it if it has none.
//	Forget   lets a decision go once its locks have been resolved.
//
// A transaction within one range is a Commit with nothing prepared. group.go has the same steps for several transactions at once,
// and sweep.go finishes what dead coordinators have left.
//
// A method that is given a request answers it or logs its effect, or else reports that it must wait and be tried again.
// All need the replica to lead, under a lease that is good up to the timestamp safe.
package commit

import (
	"time"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/concurrency"
	"github.com/ebbkv/ebb/internal/kv/eval"
)

// Replica is what a Participant needs of its replica.
type Replica interface {
	Requests
	Log
	Data
	Checks
	Range() *pb.Range
	Now() time.Duration
	// Later runs f on the loop. Any task may call it.
	Later(f func())
	// WatchLocks has Sweep called if WatchesLocks is true.
	WatchLocks()
}

// Requests is how requests end, or are put off.
type Requests interface {
	// Admit is concurrency.Manager.Sequence. If not ok, the request waits or has been answered.
	Admit(q *concurrency.Guard, a concurrency.Access) (ok, answered bool)
	Reply(q *concurrency.Guard, response *pb.Response) (answered bool)
	Wait(q *concurrency.Guard, why string) (answered bool)
	// PassOn gives a transaction within the range to a coordinator, since it needs a lock after all.
	PassOn(q *concurrency.Guard, safe int64) (answered bool)
	// RepairAwaits reports whether a freeze, or the arming of a rewind, waits for a lock to end.
	RepairAwaits(l *concurrency.Lock) bool
}

// Log is the leader's commands from stamping to applying. Within a term they apply in order, or not at all.
type Log interface {
	// Log queues a stamped command. The request, if any, gets the response once that has applied.
	Log(c *pb.Command, q *concurrency.Guard, response *pb.Response)
	// LogCommit is Log for a transaction's commit. A group's member has no request, and commits with the next command that is no member's.
	LogCommit(c *pb.Command, t *pb.Txn, q *concurrency.Guard, response *pb.Response)
	// ReadTime returns the timestamp as of which an answer without effect holds. If inLog, it rests on writes
	// in flight, and must follow them by LogInert.
	ReadTime(q *concurrency.Guard, safe int64) (at int64, inLog bool)
	LogInert(at int64, q *concurrency.Guard, response *pb.Response)
	// Logging reports whether an attempt's lock or its decision is in flight.
	Logging(id *pb.LockID) bool
	// MayLog reports whether the leader may log a command of its own accord.
	MayLog() bool
}

// Data is the range's contents. Keys are as of the end of the log, and locks and decisions as of what has applied.
type Data interface {
	Locks() *concurrency.LockTable
	Decisions() *Decisions
	// Evaluate returns the verdict on a transaction's part. If not ok, the request waits or has been answered.
	Evaluate(q *concurrency.Guard, t *pb.Txn) (v eval.Verdict, ok, answered bool)
	// Newest returns a key's version, if that is in memory. Fetch brings some keys there, once for each request.
	Newest(key []byte) (*pb.Version, error)
	Fetch(q *concurrency.Guard, missing [][]byte) (ok, answered bool)
	Counters(t *pb.Txn) keys.Counters

	// FitLock takes the keys that it has found in deleted spans out of a lock, if they are many. It fails if the disk has no room for their deletion.
	FitLock(q *concurrency.Guard, l *pb.Lock, v eval.Verdict) error
	// Unlisted reports whether a lock may lack such keys.
	Unlisted(l *concurrency.Lock) bool
	// BeforeResolve logs what must come before a resolve, such as their deletion. If not ok, the request waits or has been answered.
	BeforeResolve(q *concurrency.Guard, res *pb.Resolve) (ok, answered bool)
	// Abandons reports whether a resolve has work to do even where there is no lock.
	Abandons(res *pb.Resolve) bool
}

// Checks are the rules of other features that may refuse a transaction.
type Checks interface {
	// CheckTry refuses a part that names an erased key, or that a rewind has overtaken. If it has the anchor, or decides, a later try counts too.
	CheckTry(part *pb.Txn, anchor []byte, decides bool) error
	CheckFrozen(t *pb.Txn, branch []*pb.Write) error
	// CheckWrite refuses a transaction that may not be logged now, given the one or two branches that it may take.
	CheckWrite(t *pb.Txn, branch, other []*pb.Write) error
}

// Recoverer is how a leader finishes a coordinator's work. No method blocks, and each may call back from any task.
type Recoverer interface {
	// Push learns an overdue lock's outcome and resolves it.
	// If patient, it leaves an attempt alone whose coordinator has asked for time.
	Push(lock *pb.Lock, patient bool, done func())
	// FenceDeadline returns when a fence is overdue. A Push may learn that it has more time than it was logged with.
	FenceDeadline(fence *pb.Lock) int64
	// Finish resolves the locks of a decision whose coordinator has not.
	Finish(d *pb.Decision, done func())
}

// Stripe is what the participants share that one core works on at a time.
type Stripe struct {
	Clock     *hlc.Clock
	Recoverer Recoverer

	heat  heat
	group groupScratch
}

// Participant is one replica's part in the protocol.
type Participant struct {
	stripe    *Stripe
	replica   Replica
	conflicts *concurrency.Manager
	term      *term
}

// term is what a leader keeps for one leadership.
type term struct{ nextSweep time.Duration }

// NewParticipant returns that of a replica that does not lead.
func (s *Stripe) NewParticipant(replica Replica, conflicts *concurrency.Manager) Participant {
	return Participant{stripe: s, replica: replica, conflicts: conflicts}
}

// BeginTerm is called as the replica begins to lead.
func (p *Participant) BeginTerm() { p.term = &term{} }

// EndTerm is called as it ceases to.
func (p *Participant) EndTerm() { p.term = nil }

// Arrive is concurrency.Manager.Arrive, for a request of any kind, in or out of a term. It counts the keys that the request writes.
func (p *Participant) Arrive(q *concurrency.Guard) {
	g, span := q.Group(), p.replica.Range().Span
	if g != nil {
		q.Part = keysOf(g)
	}
	if p.conflicts.Arrive(q); g != nil {
		p.stripe.heat.countGroup(g, q.Arrived)
	} else if !q.Crosses(span) { // or its parts will be counted
		p.stripe.heat.count(q.Txn(), span, q.Arrived)
	}
}

// CheckWanted refuses a lock or a hold for an attempt that has ended.
func (p *Participant) CheckWanted(id *pb.LockID) error {
	if !p.conflicts.Wanted(id) {
		return pb.Errorf(pb.Code_CONFLICT, "the attempt ended before range %d could serve it", p.replica.Range().Id)
	}
	return nil
}

// Conclude answers a request that has been evaluated and has no effect. respond is given the timestamp as of which the answer holds.
func (p *Participant) Conclude(q *concurrency.Guard, safe int64, respond func(at int64) *pb.Response) (answered bool) {
	at, inLog := p.replica.ReadTime(q, safe)
	if !inLog {
		return p.replica.Reply(q, respond(at))
	}
	p.replica.LogInert(at, q, respond(at))
	return true
}

func (p *Participant) fail(q *concurrency.Guard, err error) (answered bool) {
	return p.replica.Reply(q, pb.Failure(err))
}
