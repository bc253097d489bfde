package client

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// BackupHistory reads what was written before the retention window, from the backups at one URL. The nodes read the files,
// and only their blocks that hold the keys. It needs the admin right over all keys, and leaves out the keys that either
// this cluster or the backups' has erased. A context from WithProgress hears how far a call has got.
// It is not safe for concurrent use.
type BackupHistory struct {
	// The backups reach from From to To.
	From, To Timestamp
	// OtherCluster says that they are not this cluster's. Its own history is then not added to theirs.
	OtherCluster bool
	// Gaps are the times that the calls so far have crossed, and that neither the backups nor the cluster hold.
	Gaps []Interval
	// Damage says what is wrong with the backups that were passed over as they were listed. Their time may be before From, and so in no gap.
	Damage []string
	// Erased are the spans that they have left out.
	Erased []Span

	c            *Client
	url          string
	chains       []*pb.BackupChain
	nodes, seeds []string
}

// Interval is the time after After, up to and including UpTo.
type Interval struct{ After, UpTo Timestamp }

// OpenBackupHistory lists the backups at a URL. The error is ErrNotFound if there are none.
func OpenBackupHistory(ctx context.Context, c *Client, url string) (*BackupHistory, error) {
	if open, err := c.reached(ctx, pb.GateBackupHistory); !open {
		return nil, cmp.Or[error](err, errorf(ErrUnavailable, "backups can be searched only once every node runs this release"))
	}
	found, err := c.rescue().listChains(ctx, pb.BackupURL(url))
	if err != nil {
		return nil, err
	}
	h := &BackupHistory{c: c, url: pb.BackupURL(url), OtherCluster: found.Cluster != c.router.Directory().Cluster(), seeds: c.router.Expand(ctx, c.endpoints)}
	if h.Damage, h.nodes = backupsOf(found).Damage, found.Nodes; len(h.nodes) == 0 {
		h.nodes = h.seeds
	}
	for _, chain := range found.Chains {
		if chain.Newest.GetAt() != 0 {
			h.chains, h.From, h.To = append(h.chains, chain), min(cmp.Or(h.From, Timestamp(chain.From)), Timestamp(chain.From)), max(h.To, Timestamp(chain.Newest.At))
		}
	}
	if len(h.chains) == 0 {
		return nil, errorf(ErrConflict, "%s", h.Damage[0])
	} else if !h.OtherCluster {
		policy, _ := c.Policy(ctx) // without it, a chart may start with a blank
		h.From = min(max(h.From, policy.Began), h.To)
	}
	return h, nil
}

// History is Client.History, and goes on into the backups where the cluster's own history ends.
func (h *BackupHistory) History(ctx context.Context, key []byte, opts HistoryOptions) iter.Seq2[Version, error] {
	return func(yield func(Version, error) bool) {
		n, upTo := 0, cmp.Or(Timestamp(opts.At.wire()), math.MaxInt64)
		for page, err := range h.historyPages(ctx, key, opts, &upTo) {
			if err != nil {
				yield(Version{}, err)
				return
			}
			for _, v := range page.Versions {
				if n, upTo = n+1, Timestamp(v.At-1); !yield(versionOf(v), nil) || n == opts.Limit {
					return
				}
			}
		}
	}
}

// historyPages goes on from *upTo, which its caller keeps below the versions that it has been given.
func (h *BackupHistory) historyPages(ctx context.Context, key []byte, opts HistoryOptions, upTo *Timestamp) iter.Seq2[*pb.PageResult, error] {
	return func(yield func(*pb.PageResult, error) bool) {
		if h.OtherCluster {
			*upTo = min(*upTo, h.To)
		} else {
			for page, err := range h.c.History(ctx, key, opts).pages {
				if errors.Is(err, ErrTooOld) {
					break
				} else if !yield(page, err) || err != nil {
					return
				}
				*upTo = min(*upTo, cmp.Or(Timestamp(page.Earliest), h.To))
			}
		}
		w := &backupWalk{BackupHistory: h, spans: []*pb.Span{keys.Point(key)}, after: int64(h.From), upTo: int64(*upTo), withBase: true}
		for stretch, err := range w.stretches(ctx) {
			var found *pb.BackupFindings
			if err == nil {
				found, err = w.ask(ctx, 0, &pb.SearchBackup{Parts: stretch.Parts, Query: &pb.SearchBackup_History{History: new(pb.HistoryQuery)}})
			}
			if h.noteErased(found); err == nil && len(found.GetPage().GetErased()) > 0 {
				err = errorf(ErrErased, "%.200q has been erased", key)
			}
			if !yield(found.GetPage(), err) || err != nil {
				return
			}
			// A full backup has the version that was in force at its start, so nothing was written between that and then.
			if w.upTo = min(w.upTo, int64(*upTo)); found.GetPage().GetMore() {
				w.upTo = int64(*upTo)
			}
		}
	}
}

func (h *BackupHistory) noteErased(found *pb.BackupFindings) {
	if erased := found.GetPage().GetErased(); len(erased) > 0 {
		known, _ := wireSpans(h.Erased)
		h.Erased = spansOf(keys.Union(known, erased))
	}
}

// Deletion is a transaction that deleted keys.
type Deletion struct {
	// Version has its time, writer and id.
	Version
	// Keys counts those in the spans. It may fall short if the transaction's keys are scattered among very many other deletions.
	Keys uint64
}

// mostDeletions is how many of the largest an activity gives.
const mostDeletions = 100

// Activity is Client.Activity, with the backups for the time that they hold. It needs all of From, To and Width, and ignores MaxTags.
// It also returns the backups' 100 transactions that deleted most keys, the largest first.
func (h *BackupHistory) Activity(ctx context.Context, spans []Span, opts ActivityOptions) (Activity, []Deletion, error) {
	set, err := wireSpans(spans)
	q := &pb.ActivityQuery{From: int64(opts.From), Width: opts.Width.Microseconds()}
	if err != nil || q.From <= 0 || q.Width <= 0 || opts.To <= opts.From || int64(opts.To-opts.From)/q.Width > mostBuckets {
		return Activity{}, nil, cmp.Or[error](err, errorf(ErrInvalid, "a chart of the backups must start before it ends, and have at most %d buckets", mostBuckets))
	}
	a := Activity{From: opts.From, To: opts.To, Width: opts.Width, Buckets: int((int64(opts.To-opts.From) + q.Width - 1) / q.Width)}
	byID := deletions{}
	a, err = chart(func(yield func(*pb.PageResult, error) bool) {
		upTo := opts.To
		if !h.OtherCluster && upTo > h.To { // first, since the window moves on
			if upTo = h.countLive(ctx, spans, q, upTo, yield); upTo == 0 {
				return
			}
		}
		w := &backupWalk{BackupHistory: h, spans: set, after: q.From, upTo: int64(upTo)}
		for found, err := range w.search(ctx, &pb.SearchBackup{Query: &pb.SearchBackup_Activity{Activity: q}}) {
			if byID.add(found); !yield(found.GetPage(), err) {
				return
			}
		}
	}, a, opts.Tags, nil)
	largest := slices.SortedFunc(maps.Values(byID), func(x, y Deletion) int {
		return cmp.Or(cmp.Compare(y.Keys, x.Keys), cmp.Compare(y.At, x.At), cmp.Compare(x.Transaction.name, y.Transaction.name))
	})
	return a, largest[:min(len(largest), mostDeletions)], err
}

const mostBuckets = 100_000

// countLive yields the cluster's own counts of the time since the latest backup, or of as much of it as can be read.
// It returns the time from which it has counted, or 0 if it is to go no further.
func (h *BackupHistory) countLive(ctx context.Context, spans []Span, q *pb.ActivityQuery, upTo Timestamp, yield func(*pb.PageResult, error) bool) Timestamp {
	for floor := max(h.To, Timestamp(q.From)); upTo > floor; {
		// The first bucket may be partly the backups', and is then counted by itself.
		first := (int64(floor) - q.From + q.Width - 1) / q.Width
		from := Timestamp(q.From + first*q.Width)
		if from >= upTo {
			first, from = first-1, floor
		}
		var pages []*pb.PageResult
		var failed error
		for page, err := range h.c.pages(ctx, query{spans: spans, at: upTo, kind: &pb.Page{Query: &pb.Page_Activity{Activity: &pb.ActivityQuery{From: int64(from), Width: q.Width}}}}) {
			pages, failed = append(pages, page.CloneVT()), err
		}
		if e, _ := errors.AsType[*Error](failed); e != nil && e.Earliest > 0 {
			floor = max(from, e.Earliest).Add(time.Second) // the window's edge moves on
			continue
		}
		for _, page := range pages {
			for _, b := range page.GetBuckets() {
				b.Index += uint32(first)
			}
			if !yield(page, failed) {
				return 0
			}
		}
		upTo = from
	}
	return upTo
}

// Written returns the keys and spans that some transactions wrote. It reads the backups of their time for all keys.
// The error is ErrLimit if they wrote too many to list.
func (h *BackupHistory) Written(ctx context.Context, ids ...TransactionID) ([]Span, error) {
	w := &backupWalk{BackupHistory: h, spans: []*pb.Span{keys.All()}}
	var written []*pb.Span
	for found, err := range w.search(ctx, &pb.SearchBackup{Query: &pb.SearchBackup_Footprint{Footprint: w.over(ids)}}) {
		if err != nil {
			return nil, err
		} else if found.GetPage().GetMore() {
			return nil, errorf(ErrLimit, "those transactions wrote too many keys to list")
		}
		written = keys.Union(written, found.Written)
	}
	return spansOf(written), nil
}
