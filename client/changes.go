package client

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
	"github.com/ebbkv/ebb/internal/kv/route"
)

// Change is one key of a diff or of a rewind. In a rewind, Before is what the key holds until then,
// and After is what it gets. A preview has no commit timestamp yet, so there After is the old version that comes back,
// or has an At of 0 if it is a new sum.
type Change struct {
	Key           []byte
	Before, After Version
	// Rewound says that the rewind gives the key a version. If it does not, After is Undamaged.
	Rewound bool
	// Unchanged says that the new version holds the same as Before. The rewind only discards writes that had cancelled out.
	Unchanged bool
	// Conflict marks a key with a chosen write that stays, since something builds on its transaction. Others
	// of its writes may still be taken back. Undamaged is what the key held before the first that stays.
	Conflict  bool
	Undamaged Version
	// Negative and AddsOnly are as in Account.
	Negative, AddsOnly bool
	// Discarded holds the versions that a rewind discards, newest first, if they were asked for.
	// Past 4 MiB of them, the older ones are only counted in Omitted; History has them.
	Discarded []Version
	Omitted   uint64
}

// ChangeKind says what happens to a key.
type ChangeKind int

// The kinds of change. In a rewind, a key that is Changed is restored and one that is Created is revived. Same is for Change.Unchanged.
const (
	Changed ChangeKind = iota
	Created
	Deleted
	Conflicted
	Same
)

func (k ChangeKind) String() string {
	return name(k, "changed", "created", "deleted", "conflict", "unchanged")
}

// name returns the name of one of a few constants that count from 0.
func name[T ~int](constant T, names ...string) string {
	if constant < 0 || int(constant) >= len(names) {
		return "unknown"
	}
	return names[constant]
}

// Kind classifies the change. A Summary counts a conflict that is also Rewound twice: as a conflict, and as a change.
func (c Change) Kind() ChangeKind {
	switch {
	case c.Conflict:
		return Conflicted
	case c.Unchanged:
		return Same
	case c.Before.Exists == c.After.Exists:
		return Changed
	case c.After.Exists:
		return Created
	}
	return Deleted
}

func changeOf(c *pb.Change) Change {
	return Change{
		Key: c.GetKey(), Before: versionOf(c.GetBefore()), After: versionOf(c.GetAfter()), Unchanged: c.GetUnchanged(),
		Rewound: c.GetRewound(), Undamaged: versionOf(c.GetUndamaged()), Negative: c.GetNegative(), AddsOnly: c.GetAddsOnly(),
		Conflict: c.GetConflict(), Discarded: each(c.GetDiscarded(), versionOf), Omitted: c.GetOmitted(),
	}
}

func listChanges(pages iter.Seq2[*pb.PageResult, error]) *Listing[Change] {
	return &Listing[Change]{unpack: unpackList((*pb.PageResult).GetChanges, changeOf), pages: pages}
}

// Counts totals changes by kind.
type Counts struct {
	Changed, Created, Deleted, Conflicts uint64
	// Unchanged counts the keys whose writes a rewind discards, but that hold the same afterwards.
	Unchanged uint64
	// Discarded counts the versions that a rewind discards, which may be several for one key.
	Discarded uint64
	// FirstWrite and LastWrite bound the times of the versions counted. For a filtered rewind or an undo, they
	// also take in the writes that it sets out to switch and has to leave as they are.
	FirstWrite, LastWrite Timestamp
}

// Keys returns the number of keys that change.
func (c Counts) Keys() uint64 { return c.Changed + c.Created + c.Deleted }

func (c *Counts) add(more Counts) {
	c.Changed += more.Changed
	c.Created += more.Created
	c.Deleted += more.Deleted
	c.Conflicts += more.Conflicts
	c.Unchanged += more.Unchanged
	c.Discarded += more.Discarded
	c.FirstWrite = Timestamp(rows.Earlier(int64(c.FirstWrite), int64(more.FirstWrite)))
	c.LastWrite = max(c.LastWrite, more.LastWrite)
}

// TagCounts counts the keys whose newest version has one tag, and that tag's discarded versions.
type TagCounts struct {
	Tag string
	Counts
}

// Summary totals a diff or a rewind.
type Summary struct {
	// At is the timestamp that it was computed at.
	At    Timestamp
	Total Counts
	// Tags is sorted by tag.
	Tags []TagCounts
	// Samples holds the first few changes and conflicts, with long values cut short.
	Samples []Change
	// Data has the prefixes in which a filtered rewind concerns values that have been changed, as is never done in an outbox.
	Data []PrefixCount
	// BroughtBack counts the writes that an earlier rewind took back and this one brings back.
	BroughtBack uint64
	// Estimated says that the counts of keys come from a sample, of which Samples has some. Discarded and BroughtBack are exact.
	// It is set only if an estimate was allowed.
	Estimated bool
	// Unjudged is for a diff with a Where.
	Unjudged Unjudged
}

// summarize adds up a query's pages.
func summarize(pages iter.Seq2[*pb.PageResult, error]) (s Summary, err error) {
	var all rows.Sum
	if s.At, err = total(pages, func(page *pb.PageResult) { all.Add(page) }); err != nil {
		return Summary{}, err
	}
	s.Unjudged = unjudgedOf(all.Page().Unjudged)
	// A node corrects a summary for the transactions that stay, which may leave a tag or a prefix with nothing.
	sum, none := all.Summary(), func(prefix *pb.PrefixCount) bool { return int64(prefix.Count) <= 0 }
	s.Tags = slices.Grow(s.Tags, len(sum.Tags))
	for _, t := range sum.Tags {
		if counts := (Counts{t.Changed, t.Created, t.Deleted, t.Conflicts, t.Unchanged, t.Discarded, Timestamp(t.FirstWrite), Timestamp(t.LastWrite)}); counts.Keys()+t.Conflicts+t.Unchanged+t.Discarded > 0 {
			s.Tags = append(s.Tags, TagCounts{t.Tag, counts})
			s.Total.add(counts)
		}
	}
	s.Samples, s.BroughtBack, s.Estimated = each(sum.Samples, changeOf), sum.BroughtBack, sum.Estimated
	s.Data = each(slices.DeleteFunc(sum.Data, none), prefixCountOf)
	return s, nil
}

// deferred returns the pages of a query that takes a request to work out.
func (c planner) deferred(ctx context.Context, prepare func() (query, error)) iter.Seq2[*pb.PageResult, error] {
	return func(yield func(*pb.PageResult, error) bool) {
		if q, err := prepare(); err != nil {
			yield(nil, err)
		} else {
			c.pages(ctx, q)(yield)
		}
	}
}

// DiffOptions says which two states to compare.
type DiffOptions struct {
	// From is required. A To of 0 means AsOfNow.
	From, To Timestamp
	// AfterRewind, if set, is compared in place of To. From may then be 0, for the data just before that rewind.
	AfterRewind *View
	// Where is as in ScanOptions, over key, before and after. Those are null where the key does not exist.
	Where string
	// MayEstimate lets a summary without AfterRewind or Where be Estimated, if an exact one takes over two seconds.
	MayEstimate bool
	// Limit, Start and Unordered are as in ScanOptions.
	Limit     int
	Start     []byte
	Unordered bool
}

// Diff lists the keys in spans whose value or existence differs between two timestamps.
func (c *Client) Diff(ctx context.Context, spans []Span, opts DiffOptions) *Listing[Change] {
	return listChanges(c.plans().diff(ctx, spans, opts, &pb.DiffQuery{Where: opts.Where}))
}

// DiffSummary totals Diff on the nodes.
func (c *Client) DiffSummary(ctx context.Context, spans []Span, from, to Timestamp) (Summary, error) {
	return c.DiffSummaryWhere(ctx, spans, from, to, "")
}

// DiffSummaryWhere is DiffSummary with DiffOptions.Where.
func (c *Client) DiffSummaryWhere(ctx context.Context, spans []Span, from, to Timestamp, where string) (Summary, error) {
	return c.SummarizeDiff(ctx, spans, DiffOptions{From: from, To: to, Where: where})
}

// SummarizeDiff is DiffSummary with all of a diff's options but Limit.
func (c *Client) SummarizeDiff(ctx context.Context, spans []Span, opts DiffOptions) (Summary, error) {
	opts.Limit = 0
	return summarizeSoon(ctx, c, opts.MayEstimate && opts.AfterRewind == nil && opts.Where == "", func(ctx context.Context, estimate bool) (Summary, error) {
		return summarize(c.plans().diff(ctx, spans, opts, &pb.DiffQuery{Summary: true, Where: opts.Where, Estimate: estimate}))
	})
}

func (c planner) diff(ctx context.Context, spans []Span, opts DiffOptions, q *pb.DiffQuery) iter.Seq2[*pb.PageResult, error] {
	if view := opts.AfterRewind; view != nil {
		opts.From, opts.To = cmp.Or(opts.From, view.at), cmp.Or(Timestamp(opts.To.wire()), view.at)
	}
	q.From = int64(opts.From)
	return c.deferred(ctx, func() (query, error) {
		to, err := c.instant(ctx, spans, opts.To, opts.From)
		return query{
			spans: spans, at: to, view: opts.AfterRewind, limit: opts.Limit, start: opts.Start, opts: route.ReadOptions{Unordered: opts.Unordered},
			kind: &pb.Page{Query: &pb.Page_Diff{Diff: q}},
		}, err
	})
}
