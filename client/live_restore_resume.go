package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// A restore's record is not written together with its parts. So it still has the parts that a rewind has taken back or a recovery
// has lost, and it lacks one whose client died just after the commit. The data settles the first, and the history the second.

// restoreID holds a timestamp from before all of the restore's writes, and a random number.
const restoreID = "r%014x%06x"

// startOfRestore returns that timestamp, or 0 for an id of release 0.4.0, which has none.
func startOfRestore(id string) Timestamp {
	var started, random int64
	if _, err := fmt.Sscanf(id, restoreID, &started, &random); err != nil {
		return 0
	}
	return Timestamp(started)
}

// checkFinishedParts compares with the backup again those finished keys that a rewind or a recovery has reached since the restore began.
// Elsewhere a key can differ only by a later write, which is meant to stay.
func (r *liveRestore) checkFinishedParts(ctx context.Context) error {
	started := startOfRestore(r.result.ID)
	doubted, recovery, err := r.disturbedSince(ctx, keys.Subtract(r.spans, r.backup.spans), started)
	again := &liveRestore{Client: r.Client, plan: RestorePlan{InParts: true}, preview: true, partOps: r.partLimits().ops}
	again.backup = backupReader{client: r.Client, backupSource: r.backup.backupSource, spans: doubted, unread: doubted}
	again.inspect = func(d difference) (err error) {
		for _, w := range d.patch {
			blamed := recovery
			if blamed == "" {
				blamed, err = r.rewindBehind(ctx, w.key, started)
			}
			if err != nil && !errors.Is(err, ErrErased) {
				return err
			} else if blamed != "" {
				return r.notResumable(fmt.Sprintf("%s has reached parts that it had finished, and %.80q is no longer as in the backup", blamed, w.key))
			}
		}
		return nil
	}
	for err == nil && len(again.backup.spans) > 0 {
		err = again.restorePart(ctx)
	}
	return err
}

// rewindBehind names the rewind after a timestamp that a key has its value from, if any. An add builds on the version before it.
func (c *Client) rewindBehind(ctx context.Context, key []byte, since Timestamp) (string, error) {
	for v, err := range c.History(ctx, key, HistoryOptions{}).All() {
		if id, rewound := strings.CutPrefix(v.Tag, pb.RewindTagPrefix); rewound && v.At > since {
			return "rewind " + id, nil
		} else if err != nil || !v.Added {
			return "", err
		}
	}
	if _, _, err := c.GetMany(ctx, [][]byte{key}, max(since, 1)); !errors.Is(err, ErrTooOld) {
		return "", err
	}
	return "a rewind whose history is gone", nil
}

// disturbedSince returns the keys of some spans that a rewind or a recovery may have changed after a timestamp.
// It names the recovery, if there was one. Unlike a rewind, that leaves no trace in the keys that it changes.
func (c *Client) disturbedSince(ctx context.Context, spans []*pb.Span, since Timestamp) (disturbed []*pb.Span, recovery string, _ error) {
	for rewind, err := range c.Rewinds(ctx) {
		if err != nil {
			return nil, "", err
		} else if (rewind.Committed() || rewind.Ended()) && rewind.At <= since {
			continue
		}
		if rewind.SpanCount > len(rewind.Spans) {
			rewind, err = c.GetRewind(ctx, rewind.ID)
		}
		own, malformed := wireSpans(rewind.Spans)
		if err = cmp.Or(err, malformed); err != nil {
			return nil, "", err
		}
		disturbed = keys.Union(disturbed, keys.Common(spans, own))
	}
	recoveries, err := c.Recoveries(ctx)
	// It can also abort a transaction in a sound range, or forget a rewind.
	if n := len(recoveries); n > 0 && recoveries[n-1].At > since {
		return spans, fmt.Sprint("recovery ", recoveries[n-1].ID), nil
	}
	return disturbed, "", err
}

// countOtherCalls adds to a finished part's counts what other calls of the restore had changed there, which this one found unchanged.
func (r *liveRestore) countOtherCalls(ctx context.Context, p part, d *difference) error {
	query := TransactionQuery{From: startOfRestore(r.result.ID), To: d.At, Filter: Filter{Tags: []string{r.result.Tag()}}}
	for t, err := range r.findTransactions(ctx, spansOf(p.spans), query, &pb.TransactionSearch{IdsOnly: true}).All() {
		var diff Summary
		if err == nil && t.At != r.wroteAt {
			diff, err = r.DiffSummary(ctx, spansOf(p.spans), t.At-1, t.At) // a replacement writes more keys than it changes
		}
		if errors.Is(err, ErrTooOld) {
			return r.notResumable("the history of what it has written is gone: " + err.Error())
		} else if err != nil && !errors.Is(err, ErrErased) {
			return err
		}
		for _, by := range diff.Tags {
			if by.Tag == r.result.Tag() {
				d.Changed, d.Revived, d.Deleted = d.Changed+by.Changed, d.Revived+by.Created, d.Deleted+by.Deleted
				d.Unchanged -= min(d.Unchanged, by.Changed+by.Created)
			}
		}
	}
	return nil
}

func (r *liveRestore) notResumable(why string) error {
	kind := ErrConflict
	if r.wroteAt != 0 {
		kind = ErrUnknownOutcome
	}
	return errorf(errors.Join(kind, ErrNotResumable), "restore %s cannot be finished, since %s; start a new restore", r.result.ID, why)
}
