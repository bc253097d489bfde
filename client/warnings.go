package client

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/text"
)

const (
	// recentWrite is how lately a tag must have written to be taken as still writing.
	recentWrite = 5 * time.Second
	// named bounds the tags, spans or prefixes that one warning names.
	named = 5
)

// Warning is a reason to think twice before a rewind.
type Warning struct {
	Kind WarningKind
	// Message is one sentence, in which tags are quoted.
	Message string
}

// WarningKind says what a warning is about.
type WarningKind int

const (
	// DiscardsOtherTags is a rewind without a filter that would discard the writes of several tags.
	DiscardsOtherTags WarningKind = iota
	// StillWriting is a tag that would be rewound and wrote in the last few seconds.
	StillWriting
	// CutsTransactions is a rewind that would undo only part of some transaction.
	CutsTransactions
	// EarlierWrites is a To that comes after some of the chosen writes. See Preview.Earlier. Some may be older than the history kept.
	EarlierWrites
	// UnmatchedSpans is a plan with some spans that hold nothing. See Preview.Unmatched and UnmatchedLeave.
	UnmatchedSpans
	// BringsBack is a rewind without a filter that would bring back writes which an earlier one took back.
	BringsBack
	// DoubtfulKeys is a rewind that would leave keys below zero, or existing only through adds. See Account.Negative.
	DoubtfulKeys
	// UnmatchedNames is a filter with some tags or users that choose nothing. See Preview.UnmatchedNames.
	UnmatchedNames
	// RevivesOldKeys is a filtered rewind that would revive keys which release 0.1.0 deleted. That release kept no
	// record of span deletes, so a later one may have been meant for them too.
	RevivesOldKeys
	// EarlierUnchecked is a filter of tags whose spans could not all be searched, in two seconds, for chosen writes from before the history kept,
	// or have values from then whose writers are not known: sums, and what rewinds restored.
	EarlierUnchecked
	// ReachesOldHistory is a rewind that is not refused for Preview.OldHistory, and states the risk.
	ReachesOldHistory
	// LateMatches is a plan from Narrow whose expression also matches transactions that committed after it was judged.
	LateMatches
	// UnjudgedTransactions is a plan from Narrow whose expression could not judge some transactions.
	UnjudgedTransactions
	// OtherCluster is a restore from the backup of another cluster.
	OtherCluster
	// ErasedKeys is a restore of some keys that this cluster or the backup's has erased.
	ErasedKeys
	// RaisesCounters is a restore that first raises some numbers, as Restoration.RaiseCounters lets it.
	RaisesCounters
	// LateWriters is a revert that has subtracted from amounts which a writer began to put after its snapshot. See FixAccount.LaterWriters.
	LateWriters
)

func (k WarningKind) String() string {
	return name(k, "discards_other_tags", "still_writing", "cuts_transactions",
		"earlier_writes", "unmatched_spans", "brings_back", "doubtful_keys", "unmatched_names", "revives_old_keys", "earlier_unchecked",
		"reaches_old_history", "late_matches", "unjudged_transactions", "other_cluster", "erased_keys", "raises_counters", "late_writers")
}

// warn is told if the transactions of a rewind without a filter were too many to count.
func (p *Preview) warn(ctx context.Context, uncounted bool) {
	add := func(kind WarningKind, format string, args ...any) {
		p.Warnings = append(p.Warnings, Warning{kind, fmt.Sprintf(format, args...)})
	}
	discarded := slices.DeleteFunc(slices.Clone(p.Tags), func(t TagCounts) bool { return t.Discarded == 0 })
	slices.SortStableFunc(discarded, func(a, b TagCounts) int { return cmp.Compare(b.Discarded, a.Discarded) })
	if len(discarded) > 1 && !p.meant.selective() {
		add(DiscardsOtherTags, "writes under %d tags would be discarded, good ones among them unless all are bad: %s",
			len(discarded), listTags(discarded, func(t TagCounts) string { return fmt.Sprint(t.Discarded) }))
	}
	writing := slices.DeleteFunc(discarded, func(t TagCounts) bool {
		return t.LastWrite < p.At.Add(-recentWrite) || strings.HasPrefix(t.Tag, pb.RewindTagPrefix)
	})
	if p.meant.selective() {
		if p.Plan.Undo == 0 && p.lastChosen > p.At.Add(-recentWrite) && (p.Filter.Until == 0 || p.Filter.Until > p.At) && !p.client.plans().frozen(ctx, p.Filter, p.meant.switched) {
			add(StillWriting, "the filter chooses a write of %s, and may choose more: writes before the rewind commits are taken back too, and later ones stay", p.ageOf(p.lastChosen))
		}
	} else if len(writing) > 0 {
		ago := func(t TagCounts) string { return p.ageOf(t.LastWrite) }
		add(StillWriting, "%s may still be writing: writes before the rewind commits are discarded too, and later ones stay", listTags(writing, ago))
	}
	switch a := p.Account; {
	case uncounted:
		add(CutsTransactions, "the spans have too many transactions to check whether any also wrote outside them, and would be undone only in part")
	case a.Unchecked > 0 && p.Refusal == nil:
		add(CutsTransactions, "%s may be undone only in part%s: for %d, the history that would tell is gone", text.Count(max(a.Cut, a.Outside), "transaction"), outsideIn(a), a.Unchecked)
	case a.Cut > 0:
		add(CutsTransactions, "%s would be undone only in part%s", text.Count(a.Cut, "transaction"), outsideIn(a))
	case a.Outside > 0 && p.Refusal == nil:
		add(CutsTransactions, "%s after that time also wrote outside the spans, and would be undone only in part%s", text.Count(a.Outside, "transaction"), outsideIn(a))
	}
	p.Warnings = append(p.Warnings, p.slips()...)
	if a, listed := p.Account, uint64(p.Filter.List.Len()); a.Undone+a.Kept+a.Cut < listed {
		add(UnmatchedNames, "%s of the %s would not be touched: taken back already, or not found with a write that the spans and the filter choose",
			text.Number(listed-a.Undone-a.Kept-a.Cut), text.Count(listed, "listed transaction"))
	}
	if p.BroughtBack > 0 {
		var inPart string
		if !p.meant.coversAll() {
			inPart = ", but nothing that the same transactions wrote outside the spans"
		}
		add(BringsBack, "%s that an earlier rewind took back would be brought back%s", text.Count(p.BroughtBack, "write"), inPart)
	}
	p.warnOfOldHistory()
	if p.format1Revivals > 0 {
		add(RevivesOldKeys, "%s that release 0.1.0 deleted would be revived, even if a later span delete of that release was meant for them too",
			text.Count(p.format1Revivals, "key"))
	}
	if a := p.Account; a.Negative > 0 {
		add(DoubtfulKeys, "%s would be left below zero: %s", text.Count(a.Negative, "key"), listKeys(a.NegativeKeys, a.Negative))
	}
	if a := p.Account; a.AddsOnly > 0 {
		add(DoubtfulKeys, "%s would exist only through adds that stay: %s", text.Count(a.AddsOnly, "key"), listKeys(a.AddsOnlyKeys, a.AddsOnly))
	}
}

// ageOf says how long before the preview something was. A saved preview may be a day old.
func (p *Preview) ageOf(at Timestamp) string {
	age := micros(int64(p.At - at)).Round(time.Millisecond).String()
	if p.Plan.Audit != nil {
		return age + " before the preview"
	}
	return age + " ago"
}

// frozen reports whether one freeze is known to refuse every write that a filter chooses in a set of spans.
func (c planner) frozen(ctx context.Context, filter Filter, set []*pb.Span) bool {
	freezes, _ := c.Freezes(ctx) // without them, the warning stands
	return slices.ContainsFunc(freezes, func(f Freeze) bool {
		spans, _ := wireSpans(f.Spans)
		return f.At != 0 && !f.Releasing && f.Filter.includes(filter) && len(keys.Subtract(set, spans)) == 0
	})
}

// includes reports whether f chooses every write that g does, at whatever time.
func (f Filter) includes(g Filter) bool {
	every := func(names []string, ok func(string) bool) bool {
		return !slices.ContainsFunc(names, func(name string) bool { return !ok(name) })
	}
	byTag, byPrefix := Filter{Tags: f.Tags, TagPrefixes: f.TagPrefixes, Untagged: f.Untagged}, Filter{TagPrefixes: f.TagPrefixes}
	users := len(f.Users) == 0 || len(g.Users) > 0 && every(g.Users, func(user string) bool { return slices.Contains(f.Users, user) })
	return users && (byTag.Empty() || g.message().ByTag() && (f.Untagged || !g.Untagged) &&
		every(g.Tags, func(tag string) bool { return byTag.Matches(tag, "", 0) }) &&
		every(g.TagPrefixes, func(prefix string) bool { return !byPrefix.Empty() && byPrefix.Matches(prefix, "", 0) }))
}

// refusal adds to a node's reason where the transactions wrote outside the spans, as far as the user may know.
func refusal(why string, a Account) error { return errorf(ErrRefused, "%s%s", why, outsideIn(a)) }

func outsideIn(a Account) string {
	if len(a.OutsidePrefixes) == 0 {
		return ""
	}
	return " (outside the spans, they wrote in " + listPrefixes(a.OutsidePrefixes) + ")"
}

func describeSpan(s Span) string {
	if keys.IsPoint(&pb.Span{Start: s.Start, End: s.End}) {
		return fmt.Sprintf("%q", s.Start)
	}
	if bytes.Equal(Prefix(s.Start).End, s.End) && !s.IsAll() {
		return fmt.Sprintf("the prefix %q", s.Start)
	}
	return s.String()
}

// listKeys names the first few of n keys.
func listKeys(first [][]byte, n uint64) string {
	first = first[:min(len(first), named)]
	list := listFew(first, func(key []byte) string { return fmt.Sprintf("%.80q", key) })
	if more := n - uint64(len(first)); more > 0 {
		list += fmt.Sprintf(", and %d more", more)
	}
	return list
}

func listPrefixes(prefixes []PrefixCount) string {
	return listFew(prefixes, func(p PrefixCount) string { return fmt.Sprintf("%.80q", p.Prefix) })
}

// listTags names the first few tags, each with a detail.
func listTags(tags []TagCounts, detail func(TagCounts) string) string {
	return listFew(tags, func(t TagCounts) string {
		if t.Tag == "" {
			return fmt.Sprintf("untagged clients (%s)", detail(t))
		}
		return fmt.Sprintf("%q (%s)", t.Tag, detail(t))
	})
}

func listFew[T any](items []T, name func(T) string) string {
	names := each(items[:min(len(items), named)], name)
	if more := len(items) - named; more > 0 {
		names = append(names, fmt.Sprintf("and %d more", more))
	}
	return strings.Join(names, ", ")
}
