package view

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
)

// Tag shows a tag, or that there is none.
func Tag(tag string) string {
	if tag == "" {
		return "(no tag)"
	}
	return text.Value(tag)
}

// Writer shows the tag of a write, and its user if there are logins.
func Writer(tag, user string) string {
	if user == "" {
		return Tag(tag)
	}
	return Tag(tag) + " by " + text.Value(user)
}

// Phase says how far a rewind has got, and what holds it up.
func Phase(r client.Rewind) string {
	s := r.Phase.String()
	if r.Progress.Step != "" {
		s += " (" + r.Progress.String() + ")"
	}
	if r.WaitingForRange != 0 && !r.Ended() && !strings.HasPrefix(r.Detail, "waiting for range") {
		s += fmt.Sprintf(", waiting for range %d", r.WaitingForRange)
	}
	if strings.HasPrefix(r.Detail, s+" by ") {
		return text.Message(r.Detail)
	} else if r.Detail != "" {
		s += ": " + text.Message(r.Detail)
	}
	return s
}

// Setback says what went wrong in one attempt at a rewind.
func Setback(s client.Setback) string {
	return fmt.Sprintf("attempt %d, while %s: %s", s.Attempt, s.Phase, text.Message(s.Why))
}

// Estimated is said of a summary that is.
const Estimated = "The counts of keys are an ESTIMATE: only a sample of the keys that were written has been compared. Counts of writes are exact."

// Effect says in a few words what a rewind does.
func Effect(c client.Counts) string {
	return fmt.Sprintf("%s (%s restored, %s deleted, %s revived)",
		text.Count(c.Keys(), "key"), text.Number(c.Changed), text.Number(c.Deleted), text.Number(c.Created))
}

// Style says whether changes are shown as a diff's or as a rewind's.
type Style struct{ Rewind bool }

// Kind names what happens to a key.
func (s Style) Kind(c client.Change) string {
	switch kind := c.Kind(); {
	case s.Rewind && kind == client.Changed:
		return "restored"
	case s.Rewind && kind == client.Created:
		return "revived"
	default:
		return kind.String()
	}
}

// Tag returns the tag of the newest write, which a diff ends with and a rewind starts from.
func (s Style) Tag(c client.Change) string {
	if s.Rewind {
		return c.Before.Tag
	}
	return c.After.Tag
}

// Count is one figure of a summary.
type Count struct {
	Name string
	N    uint64
}

// Counts returns the figures that apply, in the order that they are shown.
func (s Style) Counts(c client.Counts) []Count {
	if s.Rewind {
		return []Count{{"restored", c.Changed}, {"deleted", c.Deleted}, {"revived", c.Created}, {"unchanged", c.Unchanged}, {"conflicts", c.Conflicts}, {"discarded", c.Discarded}}
	}
	return []Count{{"changed", c.Changed}, {"created", c.Created}, {"deleted", c.Deleted}}
}

// Heaviest returns the n tags that a summary has most to say about.
func Heaviest(tags []client.TagCounts, n int) []client.TagCounts {
	weight := func(c client.TagCounts) uint64 { return c.Keys() + c.Conflicts + c.Discarded }
	tags = slices.SortedStableFunc(slices.Values(tags), func(x, y client.TagCounts) int { return cmp.Compare(weight(y), weight(x)) })
	return tags[:min(len(tags), n)]
}

// Op names a write as a step of ebb txn does.
func Op(w client.TransactionWrite) string {
	switch {
	case w.Span != nil:
		return "del-range"
	case w.Version.Added:
		return "add"
	case w.Version.Exists:
		return "put"
	default:
		return "del"
	}
}
