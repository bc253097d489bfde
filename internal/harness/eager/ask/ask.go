// Package ask puts the model's plans to a cluster, and its answers in the model's terms.
package ask

import (
	"context"
	"errors"
	"iter"
	"slices"
	"strings"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/eager"
)

// Client is a client of a cluster in which the model's keys lie under Prefix.
type Client struct {
	*client.Client
	Prefix string
}

// Version converts a version.
func Version(v client.Version) eager.Version {
	return eager.Version{At: int64(v.At), Exists: v.Exists, Value: string(v.Value), Tag: v.Tag, User: v.User, Added: v.Added, Amount: v.Amount}
}

// Filter converts a filter.
func Filter(f eager.Filter) client.Filter {
	return client.Filter{Tags: f.Tags, TagPrefixes: f.TagPrefixes, Untagged: f.Untagged, Users: f.Users, Until: client.Timestamp(f.Until)}
}

// Counts converts an account.
func Counts(a client.Account) *eager.Counts {
	return &eager.Counts{
		Undone: int(a.Undone), Kept: int(a.Kept), Cut: int(a.Cut), Discarded: int(a.Discarded),
		Outside: int(a.Outside), Negative: int(a.Negative), Unchecked: int(a.Unchecked),
	}
}

// Spans converts spans. With a Prefix, each needs an End.
func (c Client) Spans(spans ...eager.Span) (list []client.Span) {
	for _, s := range spans {
		if s == (eager.Span{}) {
			list = append(list, client.All())
		} else {
			list = append(list, client.Span{Start: []byte(c.Prefix + s.Start), End: []byte(c.Prefix + s.End)})
		}
	}
	return list
}

// Plan converts a plan. If undoes is not 0, it is the id of the rewind to undo.
func (c Client) Plan(p eager.Plan, undoes uint64, reason string) client.RewindPlan {
	plan := client.RewindPlan{Undo: undoes, Reason: reason,
		Dependents: [...]client.Dependents{eager.Keep: client.KeepDependents, eager.Undo: client.UndoDependents, eager.Cut: client.CutTransactions}[p.Dependents]}
	if undoes != 0 {
		return plan
	}
	plan.Spans, plan.To, plan.Filter = c.Spans(p.Spans...), client.Timestamp(p.To), Filter(p.Filter)
	for _, prefix := range p.Leave {
		plan.Leave = append(plan.Leave, client.Prefix([]byte(c.Prefix+prefix)))
	}
	plan.NotCounters = []client.Span{client.All()} // an upgraded cluster has not declared any
	if p.MaxDiscards != nil {
		plan.MaxDiscards = new(uint64(*p.MaxDiscards))
	}
	return plan
}

// Previewed returns all that a preview says, and the timestamp of the state that it is of.
func (c Client) Previewed(ctx context.Context, plan client.RewindPlan) (r eager.Report, at int64, err error) {
	return c.previewed(ctx, plan, func(*client.Preview, *eager.Report) error { return nil })
}

func (c Client) previewed(ctx context.Context, plan client.RewindPlan, more func(*client.Preview, *eager.Report) error) (r eager.Report, at int64, err error) {
	p, err := c.Preview(ctx, plan)
	if err != nil {
		return r, 0, err
	}
	defer p.Close()
	r = eager.Report{Preview: true, Refused: p.Refusal != nil, Counts: Counts(p.Account), Totals: &eager.Totals{
		Changed: int(p.Total.Changed), Created: int(p.Total.Created), Deleted: int(p.Total.Deleted), Unchanged: int(p.Total.Unchanged),
		Conflicts: int(p.Total.Conflicts), Discarded: int(p.Total.Discarded),
	}}
	if len(plan.Spans) > client.MaxRewindSpans && slices.ContainsFunc(p.Warnings, func(w client.Warning) bool { return w.Kind == client.CutsTransactions }) {
		r.Counts = nil // the preview of a list warns that it has not counted what was written outside
	}
	if r.Keys, err = c.keys(p.Changes(ctx, client.ChangeOptions{})); err == nil && (plan.Undo != 0 || !plan.Filter.Empty()) {
		r.Txns, err = c.txns(p.Transactions(ctx, client.TransactionOptions{}))
	}
	if err == nil && p.Refusal != nil && !errors.Is(p.Refusal, client.ErrRefused) {
		err = p.Refusal
	}
	if err == nil {
		err = more(p, &r)
	}
	return r, int64(p.At), err
}

// Accounted returns the keys of a committed rewind, and its transactions unless it is plain.
func (c Client) Accounted(ctx context.Context, id uint64, plain bool) (r eager.Report, err error) {
	r.Stamped = true
	if r.Keys, err = c.keys(c.RewindChanges(ctx, id, client.ChangeOptions{})); err == nil && !plain {
		r.Txns, err = c.txns(c.RewindTransactions(ctx, id, client.TransactionOptions{}))
	}
	return r, err
}

func (c Client) key(key []byte) string { return strings.TrimPrefix(string(key), c.Prefix) }

func (c Client) keys(listing *client.Listing[client.Change]) ([]eager.KeyReport, error) {
	changes, err := listing.Collect()
	keys := []eager.KeyReport{}
	for _, k := range changes {
		keys = append(keys, eager.KeyReport{Key: c.key(k.Key), Rewound: k.Rewound, Conflict: k.Conflict, Negative: k.Negative, OnlyAdds: k.AddsOnly,
			Before: Version(k.Before), After: Version(k.After), Undamaged: Version(k.Undamaged)})
	}
	return keys, err
}

func (c Client) txns(listing iter.Seq2[client.Transaction, error]) ([]eager.TxnReport, error) {
	txns := []eager.TxnReport{}
	for t, err := range listing {
		if err != nil {
			return nil, err
		}
		txns = append(txns, c.Report(t))
	}
	return txns, nil
}

// Report converts a transaction.
func (c Client) Report(t client.Transaction) eager.TxnReport {
	txn := eager.TxnReport{At: int64(t.At), Tag: t.Tag, User: t.User, Fate: eager.Fate(t.Fate.String())}
	for _, w := range t.Writes {
		if w.Span == nil {
			txn.Writes = append(txn.Writes, eager.WriteReport{Key: c.key(w.Key), Version: Version(w.Version), InForce: w.InForce, Cause: int64(w.Cause.At)})
		}
	}
	return txn
}
