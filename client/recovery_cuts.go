package client

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/feed"
	"github.com/ebbkv/ebb/internal/kv/route"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// mostCutKeys bounds CutTransaction.Keys.
const mostCutKeys = 100

// CutTransaction is a transaction that a recovery has left without some of its writes.
type CutTransaction struct {
	// ID is zero for a stranded transaction that was aborted. None of its writes in Aborted is there, though it may have been acknowledged.
	ID TransactionID
	// At is when it committed, or else when it took a lock.
	At        Timestamp
	Tag, User string
	// Kept of its Total writes remain, the first 100 of them to Keys.
	Kept, Total uint64
	Keys        [][]byte
	// Aborted encloses the writes that it had prepared in sound ranges, and that may have been dropped with their locks.
	Aborted []Span
	// MayBeErased says that keys have been erased since the gap began. The writes that it lacks may be to those, and not lost.
	MayBeErased bool
	// Unconfirmed says that the recovery kept it on the word of one replica. Its caller may have been told that it failed.
	Unconfirmed bool
}

// CutOptions adjusts CutTransactions.
type CutOptions struct {
	// From, if set, leaves out the transactions that committed up to then. It is for a gap that starts before the retention window.
	From Timestamp
	// Unconfirmed also lists the whole transactions that are unconfirmed.
	Unconfirmed bool
	// Progress, if set, is told up to when the search has got.
	Progress func(Timestamp)
}

type sender struct{ client, sequence uint64 }

func strandedIn(r *pb.Recovery) map[sender][]Span {
	spans := map[sender][]Span{}
	for _, t := range r.Stranded {
		by := sender{t.Client, t.Sequence}
		spans[by] = append(spans[by], spanOf(t.Span))
	}
	return spans
}

// Exact returns the timestamp up to which the recovery has lost no user's write.
func (r Recovery) Exact() Timestamp {
	exact := r.At
	for _, rg := range r.Ranges {
		exact = min(exact, rg.Exact)
	}
	return exact
}

// CutTransactions lists the transactions that have fewer writes than they made, in timestamp order, and then the stranded ones that were aborted.
// A transaction that lay wholly in the lost ranges has left no trace, and is not listed.
//
// It reads every write that the cluster took during the recovery's gaps, and fails with ErrTooOld if those have left the retention window.
func (c *Client) CutTransactions(ctx context.Context, r Recovery, opts CutOptions) iter.Seq2[CutTransaction, error] {
	return func(yield func(CutTransaction, error) bool) {
		if len(r.Ranges) == 0 {
			return
		}
		ctx, erased := WatchErased(ctx)
		stranded := strandedIn(r.record)
		cuts, err := c.rescue().findCuts(ctx, r, opts, stranded)
		if err == nil {
			err = c.rescue().dropRetried(ctx, r, stranded)
		}
		if err != nil {
			yield(CutTransaction{}, failure(ctx, err))
			return
		}
		unsure := len(erased()) > 0
		for _, t := range cuts {
			cut := t.Kept < t.Total
			if t.MayBeErased = unsure && cut; (cut || opts.Unconfirmed && t.Unconfirmed) && !yield(*t, nil) {
				return
			}
		}
		for _, l := range r.record.Stranded {
			by := sender{l.Client, l.Sequence}
			if stranded[by] != nil && !yield(CutTransaction{At: Timestamp(l.Stamp), Tag: l.Tag, User: l.User, Aborted: stranded[by], MayBeErased: unsure}, nil) {
				return
			}
			delete(stranded, by)
		}
	}
}

// unconfirmed reports whether a write may be there only because the recovery applied a survivor's whole log.
// That log may also have held the decision for a stranded transaction's writes in other ranges.
func (r Recovery) unconfirmed(v *pb.KeyVersion, stranded bool) bool {
	return slices.ContainsFunc(r.Ranges, func(rg RecoveredRange) bool {
		return rg.UnconfirmedFrom != 0 && rg.UnconfirmedFrom <= Timestamp(v.At) && Timestamp(v.At) <= rg.Until && (stranded || rg.Span.Contains(v.Key))
	})
}

// findCuts returns the commits that lack writes or are unconfirmed, and removes from stranded every transaction that has committed.
//
// It adds up the commits of one transaction. A survivor that was a deposed leader may have a part of one try, and the sound ranges the rest of the next.
func (c rescuer) findCuts(ctx context.Context, r Recovery, opts CutOptions, stranded map[sender][]Span) (cuts []*CutTransaction, _ error) {
	t, bySender, fixed := new(CutTransaction), map[sender]*CutTransaction{}, partsOfFixes{}
	for event, err := range c.survivingCommits(ctx, r, opts.From) {
		if err != nil {
			return nil, err
		}
		for _, v := range event.Writes[:min(len(event.Writes), mostCutKeys-len(t.Keys))] {
			t.Keys = append(t.Keys, v.Key)
		}
		for _, v := range event.Writes {
			t.Unconfirmed = t.Unconfirmed || r.unconfirmed(v, stranded[sender{v.Client, v.Sequence}] != nil)
			if fixed.note(v); v.Alone {
				notePartOfBatch(stranded, v)
			}
		}
		if t.Kept += uint64(len(event.Writes)); len(event.Writes) == 0 && opts.Progress != nil {
			opts.Progress(Timestamp(event.At))
		}
		if len(event.Writes) == 0 || event.InsideCommit() {
			continue
		}
		v := event.Writes[0]
		by := sender{v.Client, v.Sequence}
		switch earlier := bySender[by]; {
		case v.RewoundTo != 0 || t.Kept >= v.Count && !t.Unconfirmed:
		case earlier != nil && t.Kept < v.Count:
			earlier.Kept, earlier.Unconfirmed = earlier.Kept+t.Kept, earlier.Unconfirmed || t.Unconfirmed
			earlier.Keys = append(earlier.Keys, each(t.Keys[:min(len(t.Keys), mostCutKeys-len(earlier.Keys))], bytes.Clone)...)
		default:
			t.ID, t.At, t.Tag, t.User = transactionID(v.At, chain.TxnOf(v.At, v.Client, v.Sequence)), Timestamp(v.At), strings.Clone(v.Tag), strings.Clone(v.User)
			t.Total, t.Keys = max(v.Count, t.Kept), each(t.Keys, bytes.Clone) // a key would keep its whole page in memory
			if cuts = append(cuts, t); t.Kept < t.Total {
				t.Aborted, bySender[by] = stranded[by], t
			}
		}
		if !v.Alone {
			delete(stranded, by)
		}
		t = new(CutTransaction)
	}
	cuts = slices.AppendSeq(cuts, maps.Values(fixed))
	slices.SortStableFunc(cuts, func(a, b *CutTransaction) int {
		if order := cmp.Compare(a.At, b.At); order != 0 || pb.FixOfTag(a.Tag) == 0 {
			return order
		}
		return bytes.Compare(a.Keys[0], b.Keys[0])
	})
	return cuts, nil
}

// partsOfFixes has the transactions of fixes that lack writes so far. All of a fix's share one commit, so only their links tell them apart.
type partsOfFixes map[TransactionID]*CutTransaction

func (p partsOfFixes) note(v *pb.KeyVersion) {
	for rest := v.Links; len(rest) > 0; {
		var l chain.Link
		if l, rest = chain.CutLink(rest); l.Count <= 1 {
			continue
		}
		id := transactionID(v.At, chain.TxnOf(v.At, v.Client, l.Unit))
		t := p[id]
		if t == nil {
			t = &CutTransaction{ID: id, At: Timestamp(v.At), Tag: strings.Clone(v.Tag), User: strings.Clone(v.User), Total: uint64(l.Count)}
			p[id] = t
		}
		if t.Kept++; t.Kept == t.Total {
			delete(p, id)
		} else if len(t.Keys) < mostCutKeys {
			t.Keys = append(t.Keys, bytes.Clone(v.Key))
		}
	}
}

// notePartOfBatch removes from stranded only the part that has a write. A batch's versions do not count each other, so they cannot show that it is whole.
func notePartOfBatch(stranded map[sender][]Span, v *pb.KeyVersion) {
	by := sender{v.Client, v.Sequence}
	if rest := slices.DeleteFunc(stranded[by], func(s Span) bool { return s.Contains(v.Key) }); len(rest) > 0 {
		stranded[by] = rest
	} else {
		delete(stranded, by)
	}
}

// dropRetried removes from stranded the transactions that their clients have sent again since the recovery, with success.
func (c rescuer) dropRetried(ctx context.Context, r Recovery, stranded map[sender][]Span) error {
	if len(stranded) == 0 {
		return nil
	}
	locked := keys.Normalize(each(r.record.Stranded, func(l *pb.LockedTransaction) *pb.Span { return l.Span.CloneVT() }))
	now, err := c.Now(ctx)
	if err != nil {
		return err
	}
	for page, err := range (acrossGaps{c.router}).Versions(ctx, locked, int64(now), &pb.VersionsQuery{From: int64(r.At)}) {
		if err != nil {
			return err
		}
		for _, v := range page.GetKeyVersions().GetVersions() {
			delete(stranded, sender{v.Client, v.Sequence})
		}
	}
	return nil
}

// survivingCommits is a feed of all keys through a recovery's gaps. A stranded transaction may have committed before those, but not before its lock.
func (c rescuer) survivingCommits(ctx context.Context, r Recovery, from Timestamp) iter.Seq2[feed.Event, error] {
	start := int64(r.Exact())
	for _, l := range r.record.Stranded {
		start = min(start, l.Stamp)
	}
	for _, rg := range r.Ranges {
		if rg.UnconfirmedFrom != 0 {
			start = min(start, int64(rg.UnconfirmedFrom)-1)
		}
	}
	return feed.Events(ctx, feed.Config{
		Runtime: c.rt, Router: acrossGaps{c.router}, Limits: feed.UsualLimits,
		Spans: []*pb.Span{keys.All()}, Start: feed.Watermark(min(max(start, int64(from), 1), int64(r.At))), Until: int64(r.At),
	})
}

// acrossGaps has a feed read what has survived in gaps, without the values.
type acrossGaps struct{ *route.Router }

func surviving(q *pb.VersionsQuery) *pb.VersionsQuery {
	q.AcrossGaps, q.NoValues, q.Previous = true, true, false
	return q
}

func (r acrossGaps) PollVersions(ctx context.Context, p route.VersionPoll) error {
	query := p.Query
	p.Query = func() (int64, *pb.VersionsQuery) {
		at, q := query()
		return at, surviving(q)
	}
	return r.Router.PollVersions(ctx, p)
}

func (r acrossGaps) Versions(ctx context.Context, spans []*pb.Span, at int64, q *pb.VersionsQuery, opts ...route.ReadOptions) iter.Seq2[*pb.PageResult, error] {
	return r.Router.Versions(ctx, spans, at, surviving(q), opts...)
}
