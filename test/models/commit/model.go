// Package commit is a model of a commit across ranges whose first round of the timekeepers runs beside its prepares,
// and whose resolve waits to share a log entry. journal/shorter-commit.md has the rule in words.
//
// A transfer takes 1 from a payer who has at least that, and adds it to a payee. The payer's range is prepared, and
// starts with 1. The payee's range is the home. Every clock starts behind a write that has been acknowledged elsewhere.
//
// Any step may never come, so a coordinator may be lost at any point, and any request may be late. A node of release
// 0.5.0 hears its round before it prepares, and logs a resolve at once. Both are among the orders that are tried.
// A range's leader keeps its clock through a failover, as the lease's bound sees to. Nothing splits, and no deadline passes.
package commit

// Mistake is a wrong variant of the rule.
type Mistake uint8

// The mistakes.
const (
	CommitBeforeRound Mistake = iota + 1
	HomeAwaitsRound
	OneRoundOnly
	RoundsClockOnly
	PreparedBeforeDurable
	LateCommit
	NoticeAcknowledged
	ReaderPassesNotice
	WriterPassesNotice
	FencePassesNotice
	RetryPassesNotice
	ResolveLeavesClock
	FirstTryOutlivesLeader
	EveryMemberInPlace
	VerdictUngated
	GetPassesAnyLock
	GetNamesTheClock
	// AnyGet is no mistake. It objects to a get that has passed the lock of a committed transfer, and so shows that one can.
	AnyGet
	// AnyCommit is no mistake. It objects to a transfer that has gone all the way, and so shows that one can.
	AnyCommit
)

// Model is the rule, unless it has a Mistake. The other fields say what else may happen.
type Model struct {
	Failovers uint8
	// Group puts two transfers in the attempt. Retry has the client of a lone one send it again.
	Group, Retry bool
	// PayerAnchors has retries look in the prepared range, and not in the home.
	PayerAnchors bool
	// Read is one read of both ranges as of some time, Withdrawal a write to the payer alone, and Rewind one of both ranges.
	Read, Withdrawal, Rewind bool
	// Get is one current read of the payer, which may pass a lock that came after its first try.
	Get bool
	// OldHome has a node of 0.5.0 lead the home.
	OldHome bool
	Mistake Mistake
}

// The ranges.
const (
	payer = iota
	home
)

const (
	// acknowledged is the timestamp of the earlier write, and latestRead the last time that the read may name.
	acknowledged = 2
	latestRead   = 6
)

// outcome has each member's timestamp, or 0 if it wrote nothing.
type outcome struct {
	known bool
	at    [2]uint8
}

// lock is held by an attempt, which is numbered from 1.
type lock struct{ attempt, stamp, balance uint8 }

// records is what a range's log has built.
type records struct {
	// balance and lock are the payer's, and decisions the home's.
	balance   uint8
	lock      lock
	decisions [2]outcome
	// written has the timestamp of each transfer's version here, which is also its receipt. latest is that of any version.
	written       [2]uint8
	latest, fence uint8
}

// replica is a range.
type replica struct {
	// logged is durable with the leader's commands in flight.
	durable, logged records
	clock, term     uint8
	// The rest is the leader's memory. notice is the outcome of the lock, which has yet to be logged.
	notice  outcome
	retried bool
}

func (r *replica) stamp() uint8 {
	r.clock++
	return r.clock
}

func (r *replica) settled() bool { return r.durable == r.logged }

type stage uint8

const (
	unsent stage = iota
	preparing
	locking
	prepared
	committing
	decided
	finished
)

// attempt is the coordinator's memory, and its requests on their way.
type attempt struct {
	stage stage
	// anchorTerm is the anchor's when the try was sent, and term that in which its last request was logged.
	clock, anchorTerm, term uint8
	heard, answered         bool
	// found is the payer's balance. With inPlace the payer's range has judged the first member, and reports only that verdict.
	found   uint8
	inPlace bool
	outcome outcome
}

// get is a current read of the payer.
type get struct {
	begun, tried bool
	// owed has the transfers that had committed when it began, which anyone may have seen at the home.
	owed [2]uint8
	// metAt is the stamp of the lock that it found as it was first tried in the term metIn, or 0.
	metIn, metAt uint8
	// It has seen saw, and says that this was the state as of at.
	at  uint8
	saw outcome
}

type answer uint8

const (
	made answer = iota + 1
	refused
)

// State is the whole world.
type State struct {
	ranges   [2]replica
	attempts [2]attempt
	keepers  uint8
	// committed has the timestamp of each transfer whose decision is durable, and told what its client has heard.
	committed [2]uint8
	told      [2]answer
	// saw is what the read found of the transfers in each range that it has been to.
	readAt uint8
	saw    [2]outcome
	get    get
	// rewoundAt is the rewind's timestamp, once it is decided.
	rewoundAt, failovers uint8
	withdrawn            bool
	wrong                fault
}

type fault uint8

const (
	outOfOrder fault = iota + 1
	underFence
	lostUpdate
	overdraft
	twice
	unacked
)

// Initial returns a transfer that has just reached its anchor.
func (Model) Initial() State {
	s := State{keepers: acknowledged}
	s.ranges[payer].durable.balance, s.ranges[payer].logged.balance, s.attempts[0].stage = 1, 1, preparing
	return s
}

// Wrong checks the promises.
func (m Model) Wrong(s *State) string {
	p := &s.ranges[payer].durable
	for i, at := range s.committed {
		switch {
		case at == 0 && (s.told[i] == made || p.written[i] != 0):
			return "a transfer shows that has not committed"
		case at == 0:
		case s.told[i] == refused:
			return "a transfer committed, and its client was told that it had not"
		case at <= acknowledged:
			return "a transfer is stamped before a write that was acknowledged before it began"
		case p.written[i] != at && p.lock.attempt == 0:
			return "a transfer has committed, and the payer's half is lost"
		case at <= s.readAt && (s.saw[payer].misses(i) || s.saw[home].misses(i)):
			return "a read of the past missed a transfer"
		case s.get.owed[i] != 0 && s.get.saw.misses(i):
			return "a get missed a transfer that had committed before it began"
		case s.get.saw.known && s.get.saw.misses(i) == (at <= s.get.at):
			return "a get's answer is not the state as of its timestamp"
		case m.Mistake == AnyGet && s.get.saw.misses(i):
			return "a get passed a transfer that has committed"
		case m.Mistake == AnyCommit && s.told[i] == made && s.attempts[0].stage == finished && s.attempts[0].outcome.known:
			return "a transfer was made, acknowledged and forgotten"
		}
	}
	return [...]string{
		outOfOrder: "a version is stamped below an earlier one",
		underFence: "a write applied inside a rewind's fence",
		lostUpdate: "a resolve overwrote a later write",
		overdraft:  "the payer is overdrawn",
		twice:      "a transfer committed twice",
		unacked:    "a transfer was acknowledged, and a later write could be stamped before it",
	}[s.wrong]
}

func (o outcome) misses(member int) bool { return o.known && o.at[member] == 0 }

func (s *State) condemn(wrong bool, f fault) {
	if wrong && s.wrong == 0 {
		s.wrong = f
	}
}

func (m Model) anchor() int {
	if m.PayerAnchors {
		return payer
	}
	return home
}

// version logs one.
func (s *State) version(r *records, at uint8) {
	s.condemn(at <= r.latest, outOfOrder)
	s.condemn(r.fence != 0, underFence)
	r.latest = at
}

// replicate makes a range's commands durable.
func (s *State) replicate(place int) {
	r := &s.ranges[place]
	for i, at := range r.logged.written {
		if place == home && at != r.durable.written[i] {
			s.condemn(s.committed[i] != 0, twice)
			s.committed[i] = at
		}
	}
	r.durable = r.logged
}

// stale reports whether a range, as the anchor, must refuse an attempt's try.
func (m Model) stale(s *State, place, n int) bool {
	r := &s.ranges[place]
	return place == m.anchor() && (n == 0 && r.retried || r.term != s.attempts[n].anchorTerm && m.Mistake != FirstTryOutlivesLeader)
}

// judge is the home's part. It takes each member in turn, against the balance as the earlier ones leave it.
func (m Model) judge(s *State, n int) {
	a, h := &s.attempts[n], &s.ranges[home]
	h.clock = max(h.clock, a.clock)
	if m.Mistake == HomeAwaitsRound && !m.OldHome {
		h.clock = max(h.clock, s.keepers)
	}
	o, balance := outcome{known: true}, a.found
	for i := range o.at {
		holds := balance >= 1
		if a.inPlace && m.OldHome { // which finds no value, and no verdict that it knows of
			holds = true
		} else if a.inPlace && m.Mistake == EveryMemberInPlace {
			holds = a.found >= 1
		}
		if holds && (i == 0 || m.Group) {
			o.at[i], balance = h.stamp(), balance-1
			s.version(&h.logged, o.at[i])
			h.logged.written[i] = o.at[i]
		}
	}
	h.logged.decisions[n] = o
}

// logResolve logs the outcome that the payer's leader has been told, if any.
func (m Model) logResolve(s *State) {
	r := &s.ranges[payer]
	if !r.notice.known {
		return
	}
	for i, at := range r.notice.at {
		if at == 0 {
			continue
		}
		s.condemn(r.logged.lock.balance != r.logged.balance, lostUpdate)
		s.condemn(r.logged.balance == 0, overdraft)
		s.version(&r.logged, at)
		r.logged.lock.balance--
		if r.logged.balance, r.logged.written[i] = r.logged.lock.balance, at; m.Mistake != ResolveLeavesClock {
			r.clock = max(r.clock, at)
		}
	}
	r.logged.lock, r.notice = lock{}, outcome{}
}
