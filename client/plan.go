package client

import (
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// RewindPlan says what to rewind. Everything that a rewind changes becomes visible together, at one new
// timestamp, and history below that does not change.
//
// Without a filter, each key in Spans that was written after To gets a new version, holding what it held at To.
//
// With one, the rewind takes back the transactions that committed after To and that the filter chooses.
// Each key that they wrote gets a new version, holding the replay of its other writes, so good adds
// stay when a bad one beneath them goes. Transactions are kept whole: see Dependents.
type RewindPlan struct {
	Spans []Span
	// To may be 0 if the filter names tags. It then means just before their first write in the retention window.
	To     Timestamp
	Filter Filter
	// OnlyTag adds a tag to Filter.Tags, unless it is empty. Prefer those: an empty tag there is an error,
	// where here it leaves the rewind without a filter.
	OnlyTag string
	// Leave holds keys that the rewind never changes, such as counters and outboxes. Writes there build on
	// nothing, and a transaction may be taken back though it also wrote there.
	Leave      []Span
	Dependents Dependents
	// MaxDiscards, if set, refuses a rewind that would discard more transactions when it commits.
	MaxDiscards *uint64
	// Undo is the id of a rewind whose changes to put back. Of the fields above, it goes only with Dependents.
	Undo uint64
	// Reason is kept in the rewind's record.
	Reason string
	// Token, if set, makes starting the plan again harmless: a user who has used the token before gets the
	// rewind that it started, or ErrConflict if the plans differ in more than Reason. It may have up to 64 bytes.
	Token string
}

// filter returns Filter with OnlyTag.
func (p RewindPlan) filter() Filter {
	f := p.Filter
	if p.OnlyTag != "" && !slices.Contains(f.Tags, p.OnlyTag) {
		f.Tags = append(slices.Clip(f.Tags), p.OnlyTag)
	}
	return f
}

// onlyTag returns a filter's tag if it tests nothing else.
func (f Filter) onlyTag() string {
	if rest := (Filter{TagPrefixes: f.TagPrefixes, Untagged: f.Untagged, Users: f.Users, Until: f.Until}); len(f.Tags) == 1 && rest.Empty() {
		return f.Tags[0]
	}
	return ""
}

func (p RewindPlan) wire() (*pb.Request, error) {
	set, err := wireSpans(p.Spans)
	if err == nil {
		err = failure(nil, keys.CheckFilter(p.filter().message())) //nolint:staticcheck // no context has ended
	}
	if f := p.filter(); err == nil && (!f.Empty() && f.onlyTag() == "" || len(p.Leave) > 0 || p.Dependents == UndoDependents) {
		err = errorf(ErrInvalid, "a rewind cannot yet take more than one tag")
	}
	start := &pb.StartRewind{Spans: set, To: int64(p.To), OnlyTag: p.filter().onlyTag(), Undoes: p.Undo, Reason: p.Reason, Token: []byte(p.Token)}
	return &pb.Request{Op: &pb.Request_StartRewind{StartRewind: start}}, err
}
