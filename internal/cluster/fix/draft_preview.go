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

// keysAtOnce is the most that one page of a draft's changes has.
const keysAtOnce = 256

// previewDraft finds the transactions that stay as of the plan's timestamp. For a fix that has committed, it has those that stayed.
func (p *Plan) previewDraft(ctx context.Context, reading *pass) error {
	d := new(draftPlan)
	defer d.close()
	if _, err := d.judge(ctx, reading); err != nil {
		return err
	}
	for i := range d.txns {
		if p.spec.Fix.Job != 0 && d.own[d.txns[i].id] {
			d.whys[i] = nil
		} else if p.spec.Fix.Job != 0 && !d.stays(i) {
			d.whys[i] = &pb.FixConflict{Reason: pb.FixReason_NOT_WRITTEN}
		}
		if d.stays(i) {
			p.Exceptions = p.Exceptions.Append(uint64(i), 0)
		}
	}
	p.whys, p.Account = d.whys, d.account()
	return nil
}

func (p *Plan) stays(txn int) bool { return p.whys[txn] != nil }

// draftChanges lists the keys that a draft writes.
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
	before := p.at
	if p.spec.Fix.Job != 0 {
		before--
	}
	found, err := p.env.Router.Get(ctx, names, before, route.ReadOptions{Pinned: true})
	if err != nil {
		return nil, err
	}
	for i, change := range page.Changes {
		if change.Before, change.After = found.Versions[i], found.Versions[i]; effects[i] != nil {
			change.After = &pb.Version{At: p.at, Tag: pb.PreviewTag}
			if p.spec.Fix.Job != 0 {
				change.After.Tag = pb.FixTag(p.spec.Fix.Job)
			}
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
