// Package check judges a record of what clients asked and were told against Ebb's promises.
//
// It imports nothing of Ebb's. It replays the commits in timestamp order on package eager's model
// (replay.go, rewinds.go), compares each answer with the model at the timestamp that the answer
// reports (reads.go), checks refusals (retention.go, numbers.go, freezes.go), and looks for a
// cycle among real time and data dependencies (order.go). Replicas can agree and all be wrong, so
// answers are never compared with each other.
package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/harness/eager"
)

// Record is one run. The cluster starts empty.
type Record struct {
	// Keys lists, in order, every key that anyone may write.
	Keys     []string
	Txns     []*Txn
	Rewinds  []*Rewind
	Reads    []*Read
	Instants []*Instant
	Freezes  []*Freeze
	Pins     []*Pin
	Feeds    []*Feed
	Copies   []*Copy

	// Retention is in microseconds, like timestamps.
	Retention int64
	// restoredAt is the moment that the cluster was restored to, or 0. The record has none of its source's reads.
	restoredAt int64
	// RestoreEnded is when a restored cluster's own history began.
	RestoreEnded int64
	// Purged, if set, is a key that was erased between two storms, and purged during the second.
	Purged string
}

// Span is the model's.
type Span = eager.Span

// Version is the model's.
type Version = eager.Version

// Point returns the span of one key.
func Point(key string) Span { return eager.Point(key) }

// Outcome is how a call ended.
type Outcome int

// A call that has not returned is Unknown.
const (
	Unknown Outcome = iota // it may or may not have had an effect, and may yet
	OK
	Failed   // it had no effect and never will
	TooOld   // failed, naming the retention window
	Frozen   // failed, naming a freeze
	Invalid  // failed, for what it asked of the keys as they were
	NotFound // failed, since there was nothing to rewind
)

// Call is what all operations share. Invoked and Returned are true times.
type Call struct {
	Name              string
	Invoked, Returned time.Duration
	Outcome           Outcome
	// Err is only for reports.
	Err error
	// Clock is the highest timestamp anywhere in the cluster when the call returned.
	Clock int64
}

// Test is what a condition asks.
type Test int

// The tests.
const (
	WrittenAt      Test = iota // compares when the key was last written, or 0 if it is absent, with At
	ValueIs                    // compares the value with Value; false if the key is absent
	UnchangedSince             // no key in Span has a version after At
	AtLeast                    // the key's number is Number or more
	AtMost
)

// Comparison relates what a key has to what a condition names.
type Comparison int

// The comparisons.
const (
	Equal Comparison = iota
	NotEqual
	Less
	Greater
)

// Condition guards a transaction. Span is a Point unless the test is UnchangedSince.
type Condition struct {
	Test       Test
	Comparison Comparison
	Span       Span
	At         int64
	Value      string
	Number     int64
}

func (c Condition) numeric() bool { return c.Test == AtLeast || c.Test == AtMost }

// Write puts, deletes or adds to one key.
type Write struct {
	Key, Value  string
	Delete, Add bool
	Amount      int64
}

// Branch is what a transaction does. Clear deletes the live keys that Writes does not name.
type Branch struct {
	Writes []Write
	Clear  []Span
}

func (b Branch) empty() bool { return len(b.Writes)+len(b.Clear) == 0 }

func (b Branch) names(key string) bool {
	return slices.ContainsFunc(b.Writes, func(w Write) bool { return w.Key == key })
}

// Txn is a transaction and its result.
type Txn struct {
	Call
	Conditions      []Condition
	Then, Otherwise Branch
	Reads           []Span
	Tag, User       string
	// Alone makes it a batch.
	Alone bool

	Succeeded  bool
	At, ReadAt int64
	Sums       []int64

	// Logged lists the timestamps at which the replicated logs say that it committed. It settles an
	// Unknown outcome. It need not be trusted: either outcome is allowed, and the one chosen must
	// then explain every answer in the record.
	Logged []int64
	// Decided is the true time at which that entry of a log was first sent.
	Decided time.Duration
}

// Query is the kind of a read.
type Query int

// The queries.
const (
	Get          Query = iota // Rows has one for each span, which is a Point
	Scan                      // Rows has the live keys
	Count                     // Count counts them
	History                   // Rows has the versions of one key, newest first
	Diff                      // Changes has the keys that differ from what they held at Since
	Plan                      // Report has what the rewind Of would do, or did
	Activity                  // Writes counts the versions after Since, by tag
	Transactions              // Report.Txns has those after Since that Filter chooses
)

func (q Query) String() string {
	return [...]string{"get", "scan", "count", "history", "diff", "plan", "activity", "transactions"}[q]
}

// Row is a key and one of its versions.
type Row struct {
	Key string
	Version
}

// Change is one key of a diff.
type Change struct {
	Key           string
	Before, After Version
}

// Read is a query and its answer.
type Read struct {
	Call
	Query Query
	Spans []Span
	// AsOf is the timestamp asked for, or 0 for a current read.
	AsOf    int64
	Since   int64
	Of      *Rewind
	Filter  eager.Filter
	Limit   int
	Reverse bool
	// Pin is a pin that the reader believes to cover the read.
	Pin *Pin
	// Expired says that every node has had time to learn that AsOf has left the window, and that no pin is left.
	Expired bool

	At      int64
	Rows    []Row
	Count   int
	Changes []Change
	Writes  map[string]int
	Report  eager.Report
}

// Instant is a request for "now": a timestamp at or above every write acknowledged in Spans.
type Instant struct {
	Call
	Spans []Span
	At    int64
}

// Pin is a request to keep Spans readable from At onward.
type Pin struct {
	Call
	Spans       []Span
	At, Expires int64
	// Dropped is when someone first asked to drop it, or 0.
	Dropped time.Duration
}

// Violation is a broken promise.
type Violation struct {
	Rule   string
	Detail string
}

func (v *Violation) Error() string { return v.Rule + ": " + v.Detail }

func violation(rule, format string, args ...any) error {
	return &Violation{Rule: rule, Detail: fmt.Sprintf(format, args...)}
}

func (c *Call) String() string { return fmt.Sprintf("%s [%v, %v]", c.Name, c.Invoked, c.Returned) }

func (c *Call) acknowledgedBefore(other *Call) bool {
	return c.Outcome == OK && c.Returned < other.Invoked
}

// Check returns the first Violation in the record, or nil.
func (r *Record) Check() error {
	j := &judge{Record: r, model: model{}, store: eager.New(r.Keys), taken: map[*Txn]Branch{}, jobs: map[*Rewind]*eager.Job{}, previews: map[*Read]*eager.Job{}}
	for _, step := range []func() error{j.replay, j.checkReads, j.checkInstants, j.checkRetention, j.checkUnrestored, j.checkOrder, j.checkLogs, j.checkNumbers, j.checkFreezes, j.checkFeeds, j.checkCopies} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// judge is the state of one Check.
type judge struct {
	*Record
	// store is the model. Its versions are copied to model, with their writers.
	store *eager.Store
	model model
	jobs  map[*Rewind]*eager.Job
	// previews has what the model made of each that has been checked.
	previews map[*Read]*eager.Job
	// taken holds the branch of each transaction that committed.
	taken map[*Txn]Branch
	// serial holds the operations that must be strictly serializable.
	serial []*operation
}

// keysIn returns the keys in any of spans, in order.
func (r *Record) keysIn(spans ...Span) []string {
	var keys []string
	for _, key := range r.Keys {
		if eager.Covers(spans, key) {
			keys = append(keys, key)
		}
	}
	return keys
}
