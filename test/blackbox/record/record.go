// Package record holds what the black-box test's clients sent and got back. It is all that the
// checkers see, and what a failed run leaves behind.
package record

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/ebbkv/ebb/internal/harness/eager"
)

// Key numbers one of the test's keys, in key order.
type Key int

// GroupSize is how many consecutive keys make a group. A group lies in several ranges, and a
// transaction stays within one group, so that groups can be searched for a serial order one by one.
const GroupSize = 8

// Group returns the number of the key's group.
func (k Key) Group() int { return int(k) / GroupSize }

// ReceiptPrefix starts the names of receipts.
const ReceiptPrefix = "r/"

// Name returns the key as it is under the run's prefix.
func (k Key) Name() string { return fmt.Sprintf("k/%05d", k) }

// KeyNamed is the inverse of Name. It returns -1 for any other text.
func KeyNamed(name string) Key {
	if n, err := strconv.Atoi(strings.TrimPrefix(name, "k/")); err == nil && Key(n).Name() == name {
		return Key(n)
	}
	return -1
}

// Span is the keys from From up to but excluding To.
type Span struct{ From, To Key }

// One returns the span of one key.
func One(k Key) Span { return Span{k, k + 1} }

// GroupSpan returns the span of a group.
func GroupSpan(group int) Span { return Span{Key(group * GroupSize), Key((group + 1) * GroupSize)} }

// Has reports whether k is in s.
func (s Span) Has(k Key) bool { return s.From <= k && k < s.To }

// Named returns the span of the keys' names.
func (s Span) Named() eager.Span {
	if s == One(s.From) {
		return eager.Point(s.From.Name())
	}
	return eager.Span{Start: s.From.Name(), End: s.To.Name()}
}

// Timestamp is an instant on the cluster's clock.
type Timestamp int64

// The values of Op.AsOf that name no instant.
const (
	Current Timestamp = 0
	AsOfNow Timestamp = -1
)

// Interval is a stretch of the test's own monotonic clock, which starts with the run.
type Interval struct{ Call, Return time.Duration }

// Version is what a key held from At on.
type Version struct {
	Exists bool      `json:",omitzero"`
	Value  string    `json:",omitzero"`
	At     Timestamp `json:",omitzero"`
	Tag    string    `json:",omitzero"`
	// Scans and the etcd protocol report none of these.
	User   string `json:",omitzero"`
	Added  bool   `json:",omitzero"`
	Amount int64  `json:",omitzero"`
}

// VersionOf converts one of the model's versions.
func VersionOf(v eager.Version) Version {
	return Version{Exists: v.Exists, Value: v.Value, At: Timestamp(v.At), Tag: v.Tag, User: v.User, Added: v.Added, Amount: v.Amount}
}

// Number returns the number that adds and conditions see.
func (v Version) Number() (n int64, ok bool) {
	return eager.Version{Exists: v.Exists, Value: v.Value}.Number()
}

// Row is a version of a key.
type Row struct {
	Key Key
	Version
}

// Change is one key of a diff.
type Change struct {
	Key           Key
	Before, After Version
}

// Tally is one tag's versions in a stretch of time.
type Tally struct {
	Count       int
	First, Last Timestamp
}

// Test is what a condition asks.
type Test string

// The tests. Unchanged is of a span, and the others are of its first key.
const (
	Exists    Test = "exists"
	Absent    Test = "absent"
	ValueIs   Test = "value-is"
	WrittenAt Test = "written-at"
	Unchanged Test = "unchanged"
	AtLeast   Test = "at-least"
	AtMost    Test = "at-most"
)

// Condition is something that a transaction requires.
type Condition struct {
	Test   Test
	Span   Span
	Value  string    `json:",omitzero"`
	At     Timestamp `json:",omitzero"`
	Number int64     `json:",omitzero"`
}

// Action is what a write does.
type Action string

// The actions. DeleteSpan is of a span, and the others are of its first key.
const (
	Put        Action = "put"
	Delete     Action = "delete"
	DeleteSpan Action = "delete-span"
	Add        Action = "add"
)

// Write is one change that a transaction makes.
type Write struct {
	Action Action
	Span   Span
	Value  string `json:",omitzero"`
	Amount int64  `json:",omitzero"`
}

// Kind is a kind of operation.
type Kind string

// The kinds.
const (
	Get     Kind = "get"
	Scan    Kind = "scan"
	Count   Kind = "count"
	Txn     Kind = "txn"
	History Kind = "history"
	Diff    Kind = "diff"
	Now     Kind = "now"
	Rewind  Kind = "rewind"
	// Activity counts the versions after Since.
	Activity Kind = "activity"
	// Feed follows the changes after Since.
	Feed Kind = "feed"
	// Plan is a preview of a rewind that would commit just after At, or the account of Job.
	Plan Kind = "plan"
	// Freeze holds from At until Expires or its Release. ReadAt, unless it is 0, was read before the release was sent.
	Freeze Kind = "freeze"
	// An administrator adds or removes one of Items, or lists those that start with Tag.
	AddItem    Kind = "add-item"
	RemoveItem Kind = "remove-item"
	ListItems  Kind = "list-items"
	// Expired reads a key that no other call touches or pins, at a time that may have left the window.
	Expired Kind = "expired"
)

// Outcome is how an operation ended, as its client was told.
type Outcome string

// The outcomes. A transaction whose conditions failed is OK, with Succeeded unset.
const (
	OK Outcome = "ok"
	// These six promise that nothing was written.
	Failed   Outcome = "failed"
	TooOld   Outcome = "too-old"
	Denied   Outcome = "denied"
	Frozen   Outcome = "frozen"
	NotFound Outcome = "not-found"
	Invalid  Outcome = "invalid"

	Unknown Outcome = "unknown"
	// Unexpected is an error that no fault excuses.
	Unexpected Outcome = "unexpected"
)

// Op is one call. Its fields are those that its kind needs.
type Op struct {
	ID     int64
	Worker int
	Kind   Kind
	// Etcd is set if it went through the etcd protocol, which reports no tags.
	Etcd bool `json:",omitzero"`
	// Replayed is set if its answer came from the receipt of its idempotency key.
	Replayed bool `json:",omitzero"`
	// User is empty for the administrator. Forbidden is set if the user has no right to the call.
	User      string `json:",omitzero"`
	Forbidden bool   `json:",omitzero"`
	Interval

	// Spans are what it reads or rewinds.
	Spans []Span    `json:",omitzero"`
	AsOf  Timestamp `json:",omitzero"`
	// Since is where a diff starts, or what a rewind goes back to.
	Since   Timestamp `json:",omitzero"`
	Limit   int       `json:",omitzero"`
	Reverse bool      `json:",omitzero"`
	Replica int       `json:",omitzero"`
	// Tag labels a transaction's writes.
	Tag        string      `json:",omitzero"`
	If         []Condition `json:",omitzero"`
	Then, Else []Write     `json:",omitzero"`
	// Receipt is set if each branch that writes also writes the transaction's receipt.
	Receipt bool `json:",omitzero"`
	Batch   bool `json:",omitzero"`
	// These are as in a rewind's plan. A freeze has a Filter too.
	Filter      eager.Filter     `json:",omitzero"`
	Leave       []string         `json:",omitzero"`
	Dependents  eager.Dependents `json:",omitzero"`
	MaxDiscards *int             `json:",omitzero"`
	Undoes      uint64           `json:",omitzero"`
	Items       []string         `json:",omitzero"`
	// Listed is set if a rewind's keys went as a list, among many that are never written. Count is then its length.
	Listed bool `json:",omitzero"`
	// Cancel is set if the client tried to cancel its rewind.
	Cancel bool `json:",omitzero"`
	// Unlisted is set if its outcome was unknown, and a listing then lacked it.
	Unlisted bool `json:",omitzero"`

	// Born is when the oldest timestamp that it names was the present, if that is known.
	Born Interval `json:",omitzero"`
	// Pinned is set if one of the test's pins holds all that it reads.
	Pinned bool `json:",omitzero"`

	Outcome Outcome
	Error   string `json:",omitzero"`
	// Earliest is the earliest readable time that a refusal named.
	Earliest Timestamp `json:",omitzero"`
	// At is the timestamp that it committed or read at, or 0 if it was not told.
	At        Timestamp        `json:",omitzero"`
	ReadAt    Timestamp        `json:",omitzero"`
	Succeeded bool             `json:",omitzero"`
	Rows      []Row            `json:",omitzero"`
	Count     int              `json:",omitzero"`
	Changes   []Change         `json:",omitzero"`
	Tags      map[string]Tally `json:",omitzero"`
	Job       uint64           `json:",omitzero"`
	Sums      []int64          `json:",omitzero"`
	Report    eager.Report     `json:",omitzero"`
	Feed      *eager.Feed      `json:",omitzero"`
	Expires   Timestamp        `json:",omitzero"`
	// Release has no Return unless it was acknowledged.
	Release Interval `json:",omitzero"`
	// Runs counts the runs of an update's function. Pending is set if the last saw a write in flight.
	Runs    int  `json:",omitzero"`
	Pending bool `json:",omitzero"`
}

// Branch returns the writes that a transaction makes if its conditions hold, or if they do not.
func (op *Op) Branch(succeeded bool) []Write {
	if succeeded {
		return op.Then
	}
	return op.Else
}

// Counted returns the keys that a transaction needs a number in.
func (op *Op) Counted() (keys []Key) {
	for _, c := range op.If {
		if c.Test == AtLeast || c.Test == AtMost {
			keys = append(keys, c.Span.From)
		}
	}
	for _, w := range slices.Concat(op.Then, op.Else) {
		if w.Action == Add {
			keys = append(keys, w.Span.From)
		}
	}
	return keys
}

// Mark returns the text by which a branch of operation id is recognised. It is the value that the
// branch puts, or else the end of its tag, after a slash, and it is a rewind's reason. It is a number, and so can be added to.
func Mark(id int64, succeeded bool) string {
	if succeeded {
		return strconv.FormatInt(2*id+1, 10)
	}
	return strconv.FormatInt(2*id, 10)
}

// ParseMark is the inverse of Mark.
func ParseMark(text string) (id int64, succeeded, ok bool) {
	n, err := strconv.ParseInt(text[strings.LastIndex(text, "/")+1:], 10, 64)
	return n / 2, n%2 == 1, err == nil
}

// RewindTag returns the tag of the versions that a rewind makes.
func RewindTag(job uint64) string { return fmt.Sprintf("rewind:%d", job) }

// Job is the cluster's record of a rewind that has ended. At is 0 unless it committed.
type Job struct {
	ID     uint64
	Reason string
	At     Timestamp
	Failed bool
	Counts *eager.Counts
}

// Fault is something that was done to the cluster.
type Fault struct {
	Kind  string
	Nodes []int
	Interval
	// Served is how long every range took to serve, if that was demanded while it lasted.
	Served time.Duration `json:",omitzero"`
}

// Pulse is a moment at which the meta range was seen to answer, and the cluster's time just before it.
type Pulse struct {
	When time.Duration
	Now  Timestamp
}

// Round is a stretch of traffic, and the evidence gathered after it. It accounts for every commit
// after Start, up to and including End.
type Round struct {
	Number     int
	Start, End Timestamp
	Retention  time.Duration
	// Admin is the administrator's name, if there are logins.
	Admin string
	// Epoch is what the nodes' wall clocks said when the test's own clock said 0, if they are known to be right.
	Epoch  Timestamp
	Ops    []*Op
	Faults []Fault
	Pulses []Pulse

	// The evidence shows what became of each write, whatever its client was told. A write either
	// leaves a receipt, which nothing overwrites, or is to keys whose history is pinned from Start.
	// Receipts and Histories hold the versions of those that were written in the round.
	Receipts  []Version
	Histories []Row
	// AllReceipts counts the receipts in the cluster at End, from every round.
	AllReceipts int
	Jobs        []Job
}
