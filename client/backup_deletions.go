package client

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// DeletionsBy returns every transaction in the backups with which a tag and a user deleted keys of some spans in some time, oldest first.
// The error is ErrLimit if they cannot all be listed.
func (h *BackupHistory) DeletionsBy(ctx context.Context, spans []Span, tag, user string, in Interval) ([]Deletion, error) {
	w, err := h.walkOfScript(ctx, spans)
	if err != nil {
		return nil, err
	}
	w.after, w.upTo = int64(in.After), int64(in.UpTo)
	byID := deletions{}
	for found, err := range w.search(ctx, &pb.SearchBackup{Query: &pb.SearchBackup_Deletions{Deletions: &pb.DeletionsQuery{Tag: tag, User: user}}}) {
		if byID.add(found); err != nil {
			return nil, err
		} else if found.GetPage().GetMore() || len(byID) > keys.MaxListedDeletions {
			return nil, errorf(ErrLimit, "they are over %d transactions, or a repair's", keys.MaxListedDeletions)
		}
	}
	return slices.SortedFunc(maps.Values(byID), func(x, y Deletion) int {
		return cmp.Or(cmp.Compare(x.At, y.At), cmp.Compare(x.Transaction.name, y.Transaction.name))
	}), nil
}

// OthersBetween counts what else was written to some spans, from the first of some transactions to the last.
// A restore of those spans over that time takes back those writes too.
func (h *BackupHistory) OthersBetween(ctx context.Context, spans []Span, ids ...TransactionID) (others uint64, _ error) {
	w, err := h.walkOfScript(ctx, spans)
	if err != nil {
		return 0, err
	}
	for found, err := range w.search(ctx, &pb.SearchBackup{Query: &pb.SearchBackup_Others{Others: w.over(ids)}}) {
		if err != nil {
			return 0, err
		}
		others += found.GetPage().GetCount()
	}
	return others, nil
}

func (h *BackupHistory) walkOfScript(ctx context.Context, spans []Span) (*backupWalk, error) {
	if open, err := h.c.reached(ctx, pb.GateScriptSearch); !open {
		return nil, cmp.Or[error](err, errorf(ErrUnavailable, "that takes every node to run this release"))
	}
	set, err := wireSpans(spans)
	return &backupWalk{BackupHistory: h, spans: set}, err
}

// over gives the walk the time of some transactions, and returns the query that names them.
func (w *backupWalk) over(ids []TransactionID) *pb.FootprintQuery {
	q := new(pb.FootprintQuery)
	for _, id := range ids {
		q.Transactions, w.after, w.upTo = append(q.Transactions, id.name), min(cmp.Or(w.after, int64(id.at-1)), int64(id.at-1)), max(w.upTo, int64(id.at))
	}
	return q
}

// deletions adds up the nodes' answers.
type deletions map[TransactionID]Deletion

func (all deletions) add(found *pb.BackupFindings) {
	for _, d := range found.GetDeletions() {
		by := versionOf(d.By.CloneVT())
		all[by.Transaction] = Deletion{by, all[by.Transaction].Keys + d.Keys}
	}
}
