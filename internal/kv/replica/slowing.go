package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/timeline"
)

// A repair must read what is written to its keys while it runs, so it ends only if it reads faster than that. Its coordinator
// therefore asks each leader again and again how fast those keys are written, and may set a limit. A limit is only in the
// leader's memory, and lapses unless it is renewed. No answer depends on it: to the protocol, a write that waits is a slow message.
//
// Writes are of three streams, each with the whole limit, so that a small one never waits for a batch to be paid off.
// Small ones and batches wait at their anchor, before they take any lock or turn. The parts of transactions that are anchored
// elsewhere may hold locks already. So they are turned back, and their coordinator lets go of all and tries again.

const (
	// A stream that has been quiet may send this much of its rate at once.
	burstTime = 100 * time.Millisecond
	// A batch has at least so many writes to the repair's keys.
	batchWrites = 16
	// A write that would wait for longer than longestSlowing, or behind more than slowedBytes, waits with its sender.
	longestSlowing = 2 * time.Second
	slowedBytes    = 1 << 20
	// A transaction that has been turned back may add to a debt of so many times its age. So a crowd that meets in one range runs
	// up a debt, and not a long wait. The debt is still at most longestSlowing of the rate.
	debtPerWait = 3
	// Likewise, a small write that has waited for longWait may add to a debt of up to crowdDebt of the rate.
	longWait, crowdDebt = 400 * time.Millisecond, time.Second
)

// slowing has the limits of a leader, in the order of their jobs.
type slowing struct{ limits []*writeLimit }

// writeLimit is one job's.
type writeLimit struct {
	job   uint64
	spans []*pb.Span
	// rate is for each stream, in writes a second. With 0 they are only counted.
	rate float64
	// In monotonic time, it was last asked about at asked, its debts are as of paidAt, and it lapses at until.
	asked, paidAt, until time.Duration

	small, batches, parts stream
}

// stream lets a write through when its debt allows, and then owes the whole of it.
type stream struct {
	// debt is in writes, and negative for a credit.
	debt float64
	// passed counts the writes since the coordinator last asked, and owed is what debt was above 0 then.
	passed, owed float64

	waiting []slowedWrite
	// The totals of those.
	waitingWrites, waitingBytes int
}

type slowedWrite struct {
	*Request
	writes, bytes int
	since         time.Duration
}

// mayOwe returns how much of the rate may be owed as the write passes.
func (w slowedWrite) mayOwe(now time.Duration) time.Duration {
	if w.writes < batchWrites && now-w.since >= longWait {
		return crowdDebt
	}
	return 0
}

func (l *writeLimit) streams() [3]*stream { return [...]*stream{&l.small, &l.batches, &l.parts} }

// pay takes off the debts what the rate has allowed.
func (l *writeLimit) pay(now time.Duration) {
	for _, s := range l.streams() {
		if s.debt = max(s.debt-l.rate*(now-l.paidAt).Seconds(), -l.rate*burstTime.Seconds()); l.rate == 0 {
			s.debt = 0
		}
	}
	l.paidAt = now
}

func (l *writeLimit) pass(s *stream, writes int) {
	if s.passed += float64(writes); l.rate > 0 {
		s.debt += float64(writes)
	}
}

// count returns how many of some writes are to the job's keys.
func (l *writeLimit) count(writes []*pb.Write) (n int) {
	for _, w := range writes {
		if keys.Has(l.spans, w.Key) || keys.DeletesSpan(w) && keys.Meet(l.spans, []*pb.Span{keys.OfWrite(w)}) {
			n++
		}
	}
	return n
}

func (l *writeLimit) countTxn(t *pb.Txn) int {
	return max(l.count(t.GetThen()), l.count(t.GetOtherwise()))
}

// set renews a job's limit on this range's part of its keys, and says how they have been written since the last time.
func (s *slowing) set(r *Replica, spans []*pb.Span, asked *pb.WriteLimit) *pb.Response {
	now, response := r.now(), new(pb.Response)
	i, found := slices.BinarySearchFunc(s.limits, asked.Job, func(l *writeLimit, job uint64) int { return cmp.Compare(l.job, job) })
	if !found {
		s.limits = slices.Insert(s.limits, i, &writeLimit{job: asked.Job, asked: now, paidAt: now})
	}
	l := s.limits[i]
	l.pay(now)
	if elapsed := (now - l.asked).Seconds(); elapsed > 0 {
		var rates pb.WriteRates
		for _, s := range l.streams() {
			paid := max(s.passed+s.owed-max(s.debt, 0), 0) / elapsed
			paid = min(paid, cmp.Or(l.rate, paid)) // a credit is soon spent
			rates.Passed, rates.Paid, rates.Busiest = rates.Passed+s.passed/elapsed, rates.Paid+paid, max(rates.Busiest, paid)
			s.passed, s.owed = 0, max(s.debt, 0)
		}
		if rates.Passed+rates.Paid > 0 {
			response.Result = &pb.Response_WriteRates{WriteRates: rates.CloneVT()}
		}
	}
	l.spans = (&pb.Probe{Spans: spans}).CloneVT().Spans // they point into the request
	l.rate, l.asked, l.until = asked.Rate, now, now+time.Duration(asked.LifeMs)*time.Millisecond
	r.env.Host.Wake(r)
	return response
}

// holds reports whether a limit has made a request wait, or has refused it. One that waits is submitted again.
func (s *slowing) holds(r *Replica, q *Request) bool {
	for _, l := range s.limits {
		if l.job <= q.pastLimit || r.now() >= l.until {
			continue
		}
		q.pastLimit = l.job
		if l.pay(r.now()); l.holdsWrite(r, q) || l.turnsBack(r, q) {
			return true
		}
	}
	return false
}

// holdsWrite is for users' requests. An update that takes turns waits as it first claims one, and not while others wait for it.
func (l *writeLimit) holdsWrite(r *Replica, q *Request) bool {
	t, get := q.GetTxn(), q.GetGet()
	writes := l.countTxn(t)
	claims := get.GetClaim() != nil && !get.Claim.Holding && slices.ContainsFunc(get.Keys, func(key []byte) bool { return keys.Has(l.spans, key) })
	if writes == 0 && !claims || t.GetAtReceiptKey() {
		return false
	}
	s := &l.small
	if writes >= batchWrites {
		s = &l.batches
	}
	if t.GetClaim() != 0 || s.debt <= 0 && len(s.waiting) == 0 {
		l.pass(s, writes)
		return false
	}
	if s.waitingBytes > slowedBytes || l.rate > 0 && s.debt+float64(s.waitingWrites) > l.rate*longestSlowing.Seconds() {
		r.env.Refused++
		return q.fail(l.refusal(pb.Code_OVERLOADED))
	}
	q.Timeline.Enter(timeline.Admission, r.now())
	w := slowedWrite{q, writes, q.SizeVT(), r.now()}
	s.waiting, s.waitingWrites, s.waitingBytes = append(s.waiting, w), s.waitingWrites+w.writes, s.waitingBytes+w.bytes
	r.env.Host.Wake(r)
	return true
}

// turnsBack is for the steps of transactions across ranges. A lock is charged only if it commits: see noteLocked.
func (l *writeLimit) turnsBack(r *Replica, q *Request) bool {
	if q.GetPrepare() == nil && q.GetCommit() == nil {
		return false
	}
	members, writes, waited := q.Group().GetMembers(), 0, time.Duration(0)
	if q.Group() == nil {
		members = []*pb.Txn{q.Txn()}
	}
	for _, t := range members {
		if n := l.countTxn(t); n > 0 && (t.AtReceiptKey || !keys.Contains(r.desc.Span, keys.Anchor(t))) { // or it has waited here
			writes, waited = writes+n, max(waited, time.Duration(r.env.Clock.Now()-keys.Age(t))*time.Microsecond)
		}
	}
	// The longer one has been tried for, the more debt it may add to. So the oldest goes first, in every range that it needs.
	if writes > 0 && l.parts.debt > l.rate*min(debtPerWait*waited, longestSlowing).Seconds() {
		return q.fail(l.refusal(pb.Code_CONFLICT))
	} else if q.GetCommit() != nil {
		l.pass(&l.parts, writes)
	}
	return false
}

func (l *writeLimit) refusal(code pb.Code) error {
	return pb.Errorf(code, "writes to these keys are slowed until rewind %d has caught up with them", l.job)
}

// noteLocked charges the writes of a lock that has committed.
func (s *slowing) noteLocked(writes []*pb.Write, now time.Duration) {
	for _, l := range s.limits {
		l.pay(now)
		l.pass(&l.parts, l.count(writes))
	}
}

// release submits the writes whose turn has come, and refuses those whose time is up. It reports whether any limit is left.
// The end of the term ends them all.
func (s *slowing) release(r *Replica) bool {
	now := r.now()
	lapsed := func(l *writeLimit) bool { return now >= l.until || r.lead == nil }
	var due []*Request
	for _, l := range s.limits {
		if lapsed(l) {
			l.rate = 0
		}
		l.pay(now)
		for _, s := range l.streams() {
			s.waiting = slices.DeleteFunc(s.waiting, func(w slowedWrite) bool {
				switch {
				case r.lead == nil:
					w.fail(r.NotLeader())
				case now >= w.Deadline:
					w.fail(l.refusal(pb.Code_OVERLOADED))
				case s.debt > l.rate*w.mayOwe(now).Seconds():
					return false
				default:
					l.pass(s, w.writes)
					due = append(due, w.Request)
				}
				s.waitingWrites, s.waitingBytes = s.waitingWrites-w.writes, s.waitingBytes-w.bytes
				return true
			})
		}
	}
	s.limits = slices.DeleteFunc(s.limits, lapsed)
	for _, q := range due {
		r.Submit(q)
	}
	return len(s.limits) > 0
}

// eachWaiting visits the writes that wait.
func (s *slowing) eachWaiting(visit func(*Request)) {
	for _, l := range s.limits {
		for _, w := range slices.Concat(l.small.waiting, l.batches.waiting) {
			visit(w.Request)
		}
	}
}
