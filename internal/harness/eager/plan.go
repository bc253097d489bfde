package eager

import (
	"errors"
	"slices"
	"strings"
)

// The reasons for which a rewind is refused.
var (
	ErrOutside  = errors.New("a transaction to be taken back also wrote outside the spans")
	ErrDiscards = errors.New("too many good transactions would be discarded")
	// ErrNothing means that no write after To, on or off, matches the filter in the spans. Without
	// a filter, it means that the spans had no key at To and have had no version since, and that no span delete is switched.
	ErrNothing = errors.New("nothing matches")
)

// Filter chooses transactions. Tags, TagPrefixes and Untagged are alternatives. A part that is not given does not narrow.
type Filter struct {
	Tags, TagPrefixes []string
	Untagged          bool
	Users             []string
	Until             int64
	// Only, if not nil, names the transactions that may be chosen. Until is then set too. Chooses does not test it.
	Only []Named `json:",omitzero"`
}

func (f Filter) byTag() bool { return len(f.Tags)+len(f.TagPrefixes) > 0 || f.Untagged }

// Given reports whether any part of the filter is.
func (f Filter) Given() bool { return f.byTag() || len(f.Users) > 0 || f.Until != 0 }

// Chooses reports whether a transaction passes the filter.
func (f Filter) Chooses(t *Txn) bool {
	tagged := slices.Contains(f.Tags, t.Tag) || f.Untagged && t.Tag == "" ||
		slices.ContainsFunc(f.TagPrefixes, func(prefix string) bool { return strings.HasPrefix(t.Tag, prefix) })
	return (tagged || !f.byTag()) && (len(f.Users) == 0 || slices.Contains(f.Users, t.User)) && (f.Until == 0 || t.At <= f.Until)
}

// Dependents says what becomes of a transaction that builds on a bad one.
type Dependents int

// The choices.
const (
	Keep Dependents = iota // it stays, and so does the bad one
	Undo                   // both are taken back
	Cut                    // as Keep, with every write standing alone
)

// Plan is a request for a rewind.
type Plan struct {
	Spans []Span
	To    int64
	Filter
	// Leave holds prefixes whose writes are never switched.
	Leave      []string
	Dependents Dependents
	// MaxDiscards, if set, limits Account.Discarded.
	MaxDiscards *int
	// Undoes, if set, replaces everything but Dependents, which is Keep or Cut.
	Undoes *Job
}

func (p Plan) plain() bool { return p.Undoes == nil && !p.Given() }

func (p Plan) goesBackTo() int64 {
	if p.Undoes != nil {
		return p.Undoes.At - 1
	}
	return p.To
}

// Leaves reports whether a key is under a left prefix.
func (p Plan) Leaves(key string) bool {
	return slices.ContainsFunc(p.Leave, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}

func (p Plan) reaches(key string) bool { return Covers(p.Spans, key) && !p.Leaves(key) }
func (p Plan) outside(key string) bool { return !Covers(p.Spans, key) && !p.Leaves(key) }

// first returns the plan that says which keys a rewind reaches and leaves. For an undo, that is the first in its line.
func (p Plan) first() Plan {
	for p.Undoes != nil {
		p = p.Undoes.Plan
	}
	return p
}

// Reach returns the keys on which a rewind's outcome depends.
func (s *Store) Reach(p Plan) []string {
	p = p.first()
	return slices.DeleteFunc(s.keysIn(p.Spans), p.Leaves)
}

// Job is what a rewind does, or would do.
type Job struct {
	Plan
	Account
	// At is its commit timestamp, once it has been applied.
	At int64
	// Refusal is the error that Preview returned.
	Refusal error
	store   *Store
	// floor is below every write that it switches, or is asked to.
	floor int64
	// off and on are the writes that it switches.
	off, on set
	// rivals are the rewinds that an undo must not reverse.
	rivals []rival
	// overruled says that an undo has found a write which another job holds as it is.
	overruled bool
}

// Preview works out a rewind that would commit next, and changes nothing. Beside a refusal it
// returns the job that was refused.
func (s *Store) Preview(p Plan) (*Job, error) {
	j, found := &Job{Plan: p, store: s, floor: p.To}, true
	switch {
	case p.Undoes != nil:
		s.planUndo(j)
	case p.Given():
		found = s.planFiltered(j)
	default:
		found = s.planPlain(j)
	}
	s.listChanges(j)
	switch {
	case !found:
		j.Refusal = ErrNothing
	case p.Given() && p.Dependents != Cut && len(j.Outside) > 0:
		j.Refusal = ErrOutside
	case p.MaxDiscards != nil && len(j.Discarded) > *p.MaxDiscards:
		j.Refusal = ErrDiscards
	}
	return j, j.Refusal
}

// Apply commits a job that has just been previewed. Its versions get a tag and a user of their own.
func (s *Store) Apply(j *Job, at int64, tag, user string) {
	j.At, s.rewinds, s.jobs = at, append(s.rewinds, at), append(s.jobs, j)
	for _, writes := range []set{j.off, j.on} {
		for w := range writes {
			w.flip(at, j.goesBackTo())
		}
	}
	for _, c := range j.Changes {
		s.versions[c.Key] = append(s.versions[c.Key], Version{At: at, Exists: c.After.Exists, Value: c.After.Value, Tag: tag, User: user})
	}
}

// Rewind previews a rewind, and applies it unless it is refused.
func (s *Store) Rewind(p Plan, at int64, tag string) (*Job, error) {
	j, err := s.Preview(p)
	if err == nil {
		s.Apply(j, at, tag, "")
	}
	return j, err
}
