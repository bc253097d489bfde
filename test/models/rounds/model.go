// Package rounds models how a selective repair follows live traffic and commits: see journal/rounds-that-converge.md.
//
// Model checks what commits, and Pace checks that something does. Without options each is the protocol of
// internal/cluster/rewind. The options are proposed rules, which the product does not have.
package rounds

// Model has two ranges, the job's record, a coordinator and its successor. Keys A and B are in the first range, and C in the second.
//
// What commits must be what a fresh plan would do as of the commit's timestamp, in every range. A timestamp is a length of
// the history, so the model takes for granted that a transaction is atomic and that a read misses nothing below its timestamp.
type Model struct {
	// Damage has the keys of each bad transaction that precedes the job.
	Damage []uint8
	// Events bounds the later transactions and erasures. With Damage it is at most mostEvents.
	Events uint8
	// Faults bounds the failed calls, timeouts, lost holds and takeovers. It is at most mostFaults.
	Faults uint8

	// Keeps makes a setback cost only its own part. The plan outlives failed reads and erasures, and its pieces outlive attempts.
	Keeps bool
	// Local has each range decide the transactions that wrote nowhere else. The coordinator knows only of the others.
	Local bool

	Mistake Mistake
}

// Mistake is a wrong variant of the protocol.
type Mistake uint8

// The mistakes that today's protocol could make.
const (
	// NoLastReading goes by the last round before the fence.
	NoLastReading Mistake = iota + 1
	// OnlyEarlyReading does not read a range that a later sweep has fenced.
	OnlyEarlyReading
	// NoLastStaging decides before the ranges have the last exceptions.
	NoLastStaging
	// ConfirmsBlindly lets a spared range confirm though it has lost its hold.
	ConfirmsBlindly
	// CommitsBelowFence keeps the timestamp of a confirming sweep that logged a fence.
	CommitsBelowFence
	// SparesByPlanAlone spares a range whose first bad write came after the last round.
	SparesByPlanAlone
	// LiftsAlone lets a range lift an overdue fence without aborting the attempt in the record.
	LiftsAlone
	// CommitsUnchecked commits an attempt that the record no longer names.
	CommitsUnchecked
	// NotStagedAgain counts on the pieces of an attempt that has ended.
	NotStagedAgain
	// LostPlanKeepsAttempt stages a new plan on top of the pieces of a lost one.
	LostPlanKeepsAttempt
)

// The mistakes that the proposed rules could make.
const (
	// MarksBeforePages counts a range as read though the reading failed.
	MarksBeforePages Mistake = iota + LostPlanKeepsAttempt + 1
	// OneSince asks every range about writes since the plan's latest reading, though some were read less far.
	OneSince
	// UnansweredIsLost takes a piece that got no answer not to have been logged.
	UnansweredIsLost
	// NeverWithdraws leaves an exception staged when an erasure has taken its reason.
	NeverWithdraws
	// AbortDropsPieces drops a plan's pieces with an attempt's fence.
	AbortDropsPieces
	// SuccessorSharesPieces names pieces by the job, and not by the plan.
	SuccessorSharesPieces
	// ReportsDirectOnly has a range overlook that its own transactions can hold one that crosses ranges.
	ReportsDirectOnly
	// SkipsQuietRange stages nothing in a range for which no crossing transaction has changed sides.
	SkipsQuietRange
)

const (
	ranges     = 2
	allRanges  = 1<<ranges - 1
	mostEvents = 5
	mostFaults = 3
	// mostAttempts allows for the attempts that faults and erasures end.
	mostAttempts = mostFaults + mostEvents + 1
)

// shard is a range.
type shard struct {
	// fence and hold are the attempts that have those here, or 0.
	fence, hold uint8
	// stamp is the fence's timestamp, and claim names the pieces that its marker will read.
	stamp, claim uint8
	// marked says that the fence has become a marker.
	marked bool
	// pieces has the exceptions that have been staged under each name.
	pieces [mostAttempts + 1]set
}

// record is the job's, in the meta range.
type record struct {
	attempt, owner uint8
	committed      bool
	at             uint8
}

// plan is what a coordinator has read and told.
type plan struct {
	// read is how far each range counts as read, and seen is what came from it.
	read [ranges]uint8
	seen [ranges]set
	// wanted is each range's exceptions as of the last solving, and told is what it has been sent.
	wanted, told [ranges]set
}

type phase uint8

const (
	absent phase = iota
	between
	catchingUp
	holding
	confirming
	lastReading
	lastStaging
	// givingUp has lifted its fences, and waits for a late reading.
	givingUp
)

// piece is a change to a range's exceptions.
type piece struct{ added, withdrawn set }

type coordinator struct {
	plan
	phase   phase
	attempt uint8
	// caughtUp says that a round has ended in this attempt.
	caughtUp bool
	// unread, unasked, fenced, written and finished are sets of ranges. The middle three are of the present sweep.
	unread, unasked, fenced, written, finished uint8
	// upTo is the timestamp of each range's reading, and since is the one after which the fence asks it about writes.
	upTo, since [ranges]uint8
	unsent      [ranges]piece
	// began and commit are the timestamps of the holding and the confirming sweep. above says that a fence is above the latter.
	began, commit uint8
	above         bool
	// early says that the reading of the first sweep's ranges has begun.
	early bool
}

// State is one of Model.
type State struct {
	history
	shards       [ranges]shard
	record       record
	coordinators [2]coordinator
	faults       uint8
}

// Initial returns the state in which the job has just been recorded.
func (m Model) Initial() (s State) {
	for _, keys := range m.Damage {
		s.add(event{bad, keys})
	}
	s.record.attempt = 1
	s.coordinators[0] = coordinator{phase: between, attempt: 1}
	return s
}

// Wrong compares what each range takes back with a fresh plan.
func (m Model) Wrong(s *State) string {
	if !s.record.committed {
		return ""
	}
	var all [ranges]set
	for r := range all {
		all[r] = s.in(r, 0, s.record.at)
	}
	kept := s.exceptions(all)
	for r, sh := range s.shards {
		var undone set
		damage := s.damage(r, all[r])
		if sh.fence == s.record.attempt {
			undone = damage &^ sh.pieces[sh.claim]
		}
		if want := damage &^ kept; undone&^want != 0 {
			return "a range takes back a transaction that a fresh plan keeps"
		} else if undone != want {
			return "a range keeps a transaction that a fresh plan takes back"
		}
	}
	return ""
}
