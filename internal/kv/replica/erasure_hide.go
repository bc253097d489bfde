package replica

import (
	"cmp"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Erased keys keep their versions until those have left the retention window, because a repair must see all of a transaction's
// writes to take it back whole. Until then rewinds and span deletes treat them as any others. But no request may name one,
// and only a node may send a query that sees them.

// hides is all that an ordinary request pays in a cluster without erasures.
func (er *Eraser) hides() bool {
	return len(er.r.env.Erasures.Hidden)+len(er.r.erasures.hidden) > 0 && er.r.desc.Id != pb.MetaRange
}

// erasedSets returns the range's record and, unless that is known to have all of it, the node's list. Either may be ahead.
func (er *Eraser) erasedSets() (own, listed []*pb.Span) {
	if er.seen != er.r.env.Erasures.ErasedKeys {
		listed = er.r.env.Erasures.Hidden
	}
	return er.r.erasures.hidden, listed
}

func (er *Eraser) checkNotErased(key []byte) error {
	if own, listed := er.erasedSets(); keys.Has(own, key) || keys.Has(listed, key) {
		return keys.ErrErased(key)
	}
	return nil
}

// erasedAmong returns the erased keys of a set.
func (er *Eraser) erasedAmong(set []*pb.Span) []*pb.Span {
	if !er.hides() {
		return nil
	}
	own, listed := er.erasedSets()
	return keys.Union(keys.Common(set, own), keys.Common(set, listed))
}

// refuseErased refuses a request that names an erased key. A group's members are checked one by one,
// and a transaction with an idempotency key only once it is known to have no receipt.
func (er *Eraser) refuseErased(q *Request) error {
	if !er.hides() || q.Group() != nil || q.GetTxn().GetIdempotency() != nil {
		return nil
	}
	for _, key := range q.GetGet().GetKeys() {
		if err := er.checkNotErased(key); err != nil {
			return err
		}
	}
	if p := q.GetPage(); p.GetHistory() != nil {
		return er.checkNotErased(p.Spans[0].Start)
	}
	return cmp.Or(er.refuseErasedTxn(q.Txn()), er.refuseErasedAtAnchor(q.GetTxn()))
}

// refuseErasedAtAnchor makes the checks that need the whole transaction. In one range's part, a span may have been cut down to a key.
func (er *Eraser) refuseErasedAtAnchor(t *pb.Txn) error {
	own, all := er.r.erasures.hidden, er.r.env.Erasures.Hidden
	erased := func(key []byte) bool { return keys.Has(own, key) || keys.Has(all, key) }
	for _, span := range t.GetReads() {
		if keys.IsPoint(span) && erased(span.Start) {
			return keys.ErrErased(span.Start)
		}
	}
	// The anchor may be just where a span starts. Purges and restores drop the receipts there, so this could be
	// a second copy. That does no harm only if all that it writes is erased too.
	if t.GetIdempotency() != nil && !t.AtReceiptKey && erased(keys.Anchor(t)) && len(keys.Subtract(keys.Subtract(keys.Written(t), own), all)) > 0 {
		return pb.Errorf(pb.Code_ERASED, "the transaction's lowest key, %.200q, has been erased, so its idempotency key cannot be remembered: begin its spans after the erased keys", keys.Anchor(t))
	}
	return nil
}

func (er *Eraser) refuseErasedTxn(t *pb.Txn) (err error) {
	if !er.hides() {
		return nil
	}
	for _, c := range t.GetConditions() {
		if err == nil && (c.Target != pb.Condition_UNCHANGED_SINCE || keys.IsPoint(keys.OfCondition(c))) {
			err = er.checkNotErased(c.Key)
		}
	}
	for _, branch := range [...][]*pb.Write{t.GetThen(), t.GetOtherwise()} {
		for _, w := range branch {
			if err == nil && !keys.DeletesSpan(w) {
				err = er.checkNotErased(w.Key)
			}
		}
	}
	return err
}

// hideErased takes the erased keys out of a page, which may leave it no spans. It returns those that its answer must name.
func (er *Eraser) hideErased(p *pb.Page) (erased []*pb.Span) {
	if p.GetFix().GetSeesErased() {
		return er.erasedAmong(p.Spans)
	} else if !er.hides() || p.SeesErased() {
		return nil
	}
	if plan := p.GetPlan(); len(plan.GetPremises().GetAbout()) > 0 { // a version keeps the conditions that its transaction had on other keys
		plan = plan.CloneVT()
		plan.Premises.About, p.Query = keys.Subtract(plan.Premises.About, er.r.env.Erasures.Hidden), &pb.Page_Plan{Plan: plan}
	}
	if erased = er.erasedAmong(p.Spans); p.GetVersions().GetReceipts() {
		erased = keys.ErasedReceipts(erased)
	}
	if len(erased) == 0 {
		return nil
	}
	if p.Spans = keys.Subtract(p.Spans, erased); p.GetVersions() != nil {
		return er.erasedSince(erased, p.GetVersions().From)
	}
	return erased
}

// erasedSince returns those of some erased keys that a feed from a timestamp must be told of. It polls all the time, so it is told
// only as it passes the moment at which the range hid them, and that at which the cluster had. Hours may lie between the two.
func (er *Eraser) erasedSince(erased []*pb.Span, from int64) []*pb.Span {
	all := &er.r.env.Erasures
	lately, hiding := all.HiddenSince(from)
	if hiding = keys.Union(hiding, keys.Subtract(erased, all.Hidden)); from > er.r.erasures.hiddenAt {
		hiding = keys.Subtract(hiding, er.r.erasures.hidden)
	}
	return keys.Common(erased, keys.Union(lately, hiding))
}

// falsifies reports whether a condition says that keys are unchanged since before their erasure, which leaves no version to show it.
func (er *Eraser) falsifies(c *pb.Condition) bool {
	return er.hides() && c.Target == pb.Condition_UNCHANGED_SINCE && len(er.erasedSince(er.erasedAmong([]*pb.Span{keys.OfCondition(c)}), c.At)) > 0
}

// pageResponse names the erased keys as far as the page has got.
func pageResponse(p *pb.Page, result *pb.PageResult, erased []*pb.Span) *pb.Response {
	switch {
	case len(erased) == 0 || !result.GetMore():
	case p.GetRows().GetReverse():
		erased = keys.Clip(erased, &pb.Span{Start: result.Resume})
	default:
		erased = keys.Clip(erased, &pb.Span{End: result.Resume})
	}
	return &pb.Response{Erased: erased, Result: &pb.Response_Page{Page: result}}
}
