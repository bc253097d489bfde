package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/route"
)

const (
	// recentWrite is how lately a tag must have written to be taken as still writing.
	recentWrite = 5 * time.Second
	// namedTags bounds the tags that one warning names.
	namedTags = 5
)

// Preview is what a rewind would do if it committed at Summary.At. It pins the history that the
// rewind needs until it is closed, so a person can take their time.
type Preview struct {
	// Plan is the plan that was given, ready for Client.Rewind. It has its To, and with UndoDependents a
	// MaxDiscards: if none was given, twice what the preview discards and 100 more.
	Plan RewindPlan
	// Spans, To, Filter and OnlyTag are as the rewind's record would have them.
	Spans   []Span
	To      Timestamp
	Filter  Filter
	OnlyTag string
	Summary
	Account Account
	// Refusal, if not nil, is the ErrRefused that the rewind would end in.
	Refusal error
	// Earlier counts the writes in the retention window that the filter chooses, but that lie at or before
	// To and so would stay. FirstEarlier is the time of the first.
	Earlier      uint64
	FirstEarlier Timestamp
	// Unmatched are those of the plan's spans that had no key at To, and no write since.
	Unmatched []Span
	Warnings  []Warning

	client *Client
	pin    *route.Pin
}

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
	// EarlierWrites is a To that comes after some of the chosen writes. See Preview.Earlier.
	EarlierWrites
	// UnmatchedSpans is a plan with some spans that hold nothing. See Preview.Unmatched.
	UnmatchedSpans
	// BringsBack is a rewind without a filter that would bring back writes which an earlier one took back.
	BringsBack
	// LowersCounters is a rewind that would lower numbers which only ever rose. See Summary.Lowered.
	LowersCounters
	// DoubtfulKeys is a rewind that would leave keys below zero, or existing only through adds. See Account.Negative.
	DoubtfulKeys
)

func (k WarningKind) String() string {
	return name(k, "discards_other_tags", "still_writing", "cuts_transactions",
		"earlier_writes", "unmatched_spans", "brings_back", "lowers_counters", "doubtful_keys")
}

// ChangeOptions selects among a rewind's changes.
type ChangeOptions struct {
	ConflictsOnly bool
	// DoubtfulOnly selects the keys that are Negative or AddsOnly.
	DoubtfulOnly bool
	// Discarded fills in Change.Discarded.
	Discarded bool
	// Limit, Start and Unordered are as in ScanOptions.
	Limit     int
	Start     []byte
	Unordered bool
}

// planQuery asks what a rewind that commits just after at changes.
func planQuery(plan RewindPlan, at Timestamp, opts ChangeOptions, summary bool) query {
	return query{
		spans: plan.Spans, at: at, limit: opts.Limit, start: opts.Start, opts: route.ReadOptions{Unordered: opts.Unordered},
		kind: &pb.Page{Query: &pb.Page_Plan{Plan: &pb.PlanQuery{
			To: int64(plan.To), OnlyTag: plan.OnlyTag, Summary: summary, ConflictsOnly: opts.ConflictsOnly, Discarded: opts.Discarded,
		}}},
	}
}

// Preview works out, on the nodes, what a rewind would change. It changes nothing. Close the preview
// once the rewind has started, or has been decided against.
func (c *Client) Preview(ctx context.Context, plan RewindPlan) (*Preview, error) {
	start, err := plan.wire()
	if err == nil {
		err = keys.Check(start)
	}
	if err != nil {
		return nil, failure(ctx, err)
	}
	meant, err := c.meaning(ctx, plan)
	if err != nil {
		return nil, err
	}
	p := &Preview{Plan: plan, Spans: meant.Spans, To: meant.To, OnlyTag: meant.OnlyTag, client: c}
	if err := p.compute(ctx); err != nil {
		p.Close()
		return nil, err
	}
	return p, nil
}

// meaning returns a plan, or for an undo the spans, time and tag that it stands for.
func (c *Client) meaning(ctx context.Context, plan RewindPlan) (RewindPlan, error) {
	if plan.Undo == 0 {
		plan.OnlyTag = plan.filter().onlyTag()
		return plan, nil
	}
	r, err := c.committedRewind(ctx, plan.Undo)
	return RewindPlan{Spans: r.Spans, To: r.At - 1, OnlyTag: r.Tag()}, err
}

func (p *Preview) compute(ctx context.Context) error {
	c := p.client
	set, err := wireSpans(p.Spans)
	if err != nil {
		return err
	}
	// If the pin is refused, the ranges decide whether the history can be read.
	p.pin, _ = c.router.Hold(ctx, "preview", set, int64(p.To))
	if p.At, err = c.instant(ctx, p.Spans, AsOfNow, p.To); err != nil {
		return err
	}
	summary, cut, err := summarize(c.pages(ctx, p.query(ChangeOptions{}, true)))
	if err != nil {
		return err
	}
	p.Summary = summary
	p.warn(cut)
	return nil
}

func (p *Preview) query(opts ChangeOptions, summary bool) query {
	q := planQuery(RewindPlan{Spans: p.Spans, To: p.To, OnlyTag: p.OnlyTag}, p.At, opts, summary)
	q.opts.Pinned = p.pin.Held()
	return q
}

// Changes lists the changes that the preview has totalled, and the conflicts.
func (p *Preview) Changes(ctx context.Context, opts ChangeOptions) *Listing[Change] {
	return listChanges(p.client.pages(ctx, p.query(opts, false)))
}

// PlanChanges is Preview.Changes for a preview that has been closed, given its Plan and its At.
// An at of 0 means AsOfNow.
func (c *Client) PlanChanges(ctx context.Context, plan RewindPlan, at Timestamp, opts ChangeOptions) *Listing[Change] {
	return listChanges(c.deferred(ctx, func() (query, error) {
		meant, err := c.meaning(ctx, plan)
		if err != nil {
			return query{}, err
		}
		readAt, err := c.instant(ctx, meant.Spans, at, meant.To)
		return planQuery(meant, readAt, opts, false), err
	}))
}

// Close releases the history that the preview pins.
func (p *Preview) Close() { p.pin.Release() }

func (p *Preview) warn(cut bool) {
	add := func(kind WarningKind, format string, args ...any) {
		p.Warnings = append(p.Warnings, Warning{kind, fmt.Sprintf(format, args...)})
	}
	discarded := slices.DeleteFunc(slices.Clone(p.Tags), func(t TagCounts) bool { return t.Discarded == 0 })
	slices.SortStableFunc(discarded, func(a, b TagCounts) int { return cmp.Compare(b.Discarded, a.Discarded) })
	if len(discarded) > 1 {
		add(DiscardsOtherTags, "writes under %d tags would be discarded, good ones among them unless all are bad: %s",
			len(discarded), listTags(discarded, func(t TagCounts) string { return fmt.Sprint(t.Discarded) }))
	}
	writing := slices.DeleteFunc(discarded, func(t TagCounts) bool {
		return t.LastWrite < p.At.Add(-recentWrite) || strings.HasPrefix(t.Tag, pb.RewindTagPrefix)
	})
	if len(writing) > 0 {
		ago := func(t TagCounts) string {
			return micros(int64(p.At-t.LastWrite)).Round(time.Millisecond).String() + " ago"
		}
		add(StillWriting, "%s may still be writing: writes before the rewind commits are discarded too, and later ones stay", listTags(writing, ago))
	}
	if cut {
		add(CutsTransactions, "some transactions would be undone only in part: their other keys are outside the spans, or are conflicts")
	}
}

// listTags names the first few tags, each with a detail.
func listTags(tags []TagCounts, detail func(TagCounts) string) string {
	var names []string
	for _, t := range tags[:min(len(tags), namedTags)] {
		label := "untagged clients"
		if t.Tag != "" {
			label = fmt.Sprintf("%q", t.Tag)
		}
		names = append(names, fmt.Sprintf("%s (%s)", label, detail(t)))
	}
	if more := len(tags) - namedTags; more > 0 {
		names = append(names, fmt.Sprintf("and %d more", more))
	}
	return strings.Join(names, ", ")
}
