package fix

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/route"
)

// A preview reads so many of a draft's keys in one request, and has so many requests in flight.
const keysAtOnce, readsAtOnce = 256, 8

var pinned = route.ReadOptions{Pinned: true}

// previewDraft finds the transactions whose conditions do not hold as of the plan's timestamp. For a job, it has those that did not.
func (p *Plan) previewDraft(ctx context.Context, t *Tally) error {
	d, release, err := p.env.holdDraftOf(ctx, p.spec)
	if err != nil {
		return err
	}
	defer release()
	p.whys = make([]*pb.FixConflict, len(d.txns))
	if p.spec.Fix.Job != 0 {
		err = p.readOutcome(ctx)
	} else if err = p.checkConditions(ctx, d, t); err == nil {
		err = p.checkReceipts(ctx, d)
	}
	if err != nil {
		return err
	}
	account, erased := new(pb.FixAccount), p.env.Erased()
	for i := range d.txns {
		txn := &d.txns[i]
		if p.spec.Fix.Job == 0 {
			p.whys[i] = cmp.Or(txn.obstacle(p.spec.Leave, erased, p.stays), p.whys[i])
		}
		why := p.whys[i]
		if why == nil {
			countWritten(account, 1, txn.Writes, 0)
			continue
		}
		if p.Exceptions = p.Exceptions.Append(uint64(i), 0); why.Reason == pb.FixReason_ERASED_KEY {
			countKept(account, why.Reason, 1)
		} else if len(why.Key) > 0 {
			keep(account, why.Key, why, 1)
		} else {
			keep(account, txn.Writes[0].Key, why, 1)
		}
	}
	t.add(account)
	return nil
}

func (p *Plan) stays(txn int) bool { return p.whys[txn] != nil }

func (p *Plan) readOutcome(ctx context.Context) error {
	reasons, err := loadOutcome(ctx, p.env.Meta, p.spec.Fix)
	for i, reason := range reasons[:min(len(reasons), len(p.whys))] {
		if reason != 0 {
			p.whys[i] = &pb.FixConflict{Reason: pb.FixReason(reason)}
		}
	}
	return err
}

// checkConditions reads which keys have been written since their transactions' snapshots. It takes the transactions in stretches.
func (p *Plan) checkConditions(ctx context.Context, d *draft, t *Tally) error {
	var starts []int
	for i, size := 0, keysAtOnce; i < len(d.txns); i++ {
		if size >= keysAtOnce {
			starts, size = append(starts, i), 0
		}
		size += len(d.txns[i].snapshot)
	}
	starts = append(starts, len(d.txns))
	t.begin(pb.Progress_FIXING_ACROSS, len(d.txns))
	return each(p.env.Runtime, len(starts)-1, readsAtOnce, func(n int) error {
		txns := d.txns[starts[n]:starts[n+1]]
		var spans []*pb.Span
		q := &pb.VersionsQuery{From: p.at, NoValues: true}
		for _, txn := range txns {
			spans, q.From = append(spans, txn.snapshot...), min(q.From, txn.since)
		}
		defer t.advance(len(txns))
		if len(spans) == 0 || q.From == p.at {
			return nil
		}
		for page, err := range p.env.Router.Versions(ctx, keys.Normalize(spans), p.at, q, pinned) {
			if err != nil {
				return err
			}
			for _, v := range page.KeyVersions.GetVersions() {
				for i, txn := range txns {
					if why := &p.whys[starts[n]+i]; *why == nil && v.At > txn.since && keys.Has(txn.snapshot, v.Key) {
						*why = &pb.FixConflict{Reason: pb.FixReason_OVERWRITTEN, Key: v.Key, ByAt: v.At, ByTag: v.Tag, ByUser: v.User}
					}
				}
			}
		}
		return nil
	})
}

// checkReceipts finds the transactions that have been committed already, among those whose conditions would not show it.
func (p *Plan) checkReceipts(ctx context.Context, d *draft) error {
	return each(p.env.Runtime, len(d.txns), runsAtOnce, func(i int) error {
		if p.stays(i) || !d.txns[i].needsReceipt() {
			return nil
		}
		at, err := p.env.committedAt(ctx, i, &d.txns[i])
		if at != 0 && at <= p.at {
			p.whys[i] = &pb.FixConflict{Reason: pb.FixReason_EARLIER_FIX}
		}
		return err
	})
}

// draftChanges lists the keys that a draft writes. A job's are shown as its preview would have shown them.
func (p *Plan) draftChanges(ctx context.Context, spans []*pb.Span, listing *pb.Page) (*pb.PageResult, error) {
	d, release, err := p.env.holdDraftOf(ctx, p.spec)
	if err != nil {
		return nil, err
	}
	defer release()
	page, limit := &pb.PageResult{At: p.at}, min(cmp.Or(listing.Limit, keysAtOnce), keysAtOnce)
	var names [][]byte
	var effects []*pb.Write
	size := 0
	for k := range d.each(keys.Subtract(spans, p.env.Erased())) {
		change, effect := p.changeOf(k), k.effect(p.stays)
		if change.Rewound = effect != nil; !change.Conflict && listing.GetPlan().GetConflictsOnly() {
			continue
		}
		if page.Count == limit || size >= keys.MaxValue {
			page.More, page.Resume = true, k.key
			break
		}
		page.Count, page.Changes, names, effects = page.Count+1, append(page.Changes, change), append(names, k.key), append(effects, effect)
		size += len(effect.GetValue())
	}
	if len(names) == 0 {
		return page, nil
	}
	found, err := p.env.Router.Get(ctx, names, p.spec.Fix.At, pinned)
	if err != nil {
		return nil, err
	}
	for i, change := range page.Changes {
		if change.Before, change.After = found.Versions[i], found.Versions[i]; effects[i] != nil {
			change.After = &pb.Version{At: p.at, Tag: pb.PreviewTag}
			change.After.Value, change.After.Exists = keys.After(change.Before.Exists, change.Before.Value, effects[i])
			change.Unchanged = change.Before.Exists == change.After.Exists && bytes.Equal(change.Before.Value, change.After.Value)
		}
	}
	return page, nil
}

func (p *Plan) changeOf(k *draftKey) *pb.Change {
	change := &pb.Change{Key: k.key}
	for _, w := range k.writers {
		why := p.whys[w.txn]
		if why == nil {
			continue
		}
		if !change.Conflict {
			change.Conflict, change.Why = true, why.CloneVT()
		}
		if why.Reason != pb.FixReason_EARLIER_FIX {
			change.Why.DraftTxns = append(change.Why.DraftTxns, uint32(w.txn))
		}
	}
	return change
}

// each yields the written keys of a set of spans.
func (d *draft) each(spans []*pb.Span) func(yield func(*draftKey) bool) {
	return func(yield func(*draftKey) bool) {
		for _, span := range spans {
			if slices.ContainsFunc(d.within(span), func(k *draftKey) bool { return !yield(k) }) {
				return
			}
		}
	}
}

// Drafted returns what a draft does to the keys of some spans, for pb.AfterRewind.
func (e *Env) Drafted(ctx context.Context, name *pb.Draft, exceptions keys.TransactionSet, spans []*pb.Span) (writes []*pb.Write, _ error) {
	d, release, err := e.holdDraft(ctx, name)
	if err != nil {
		return nil, err
	}
	defer release()
	for k := range d.each(spans) {
		if w := k.effect(func(txn int) bool { return exceptions.Has(uint64(txn), 0) }); w != nil {
			writes = append(writes, w)
		}
	}
	return writes, nil
}
