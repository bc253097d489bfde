// Package fix plans fixes, and stages their writes: corrections that commit as new history, all at one timestamp.
//
// A plan follows from the question and from history as of one timestamp. For a revert, or a fix that sets fields, it is made where the data is:
//
//	coordinator                 the node that leads a range                         the range
//	deal each range's keys ---> read a page --------------------------------------> each key's chosen writes,
//	                            solve the transactions that lie within it           and the value without them
//	                            stage those that go ------------------------------> log them, for no read to see
//	solve the others <--------- the other keys, without values
//	deal their components --------> read and stage each component's puts
//	stage the adds
//
// A preview does the same, and stages nothing. A fix then follows the traffic, in rounds (staging.go). Each lists as many of the
// keys that have changed as it can hold, and stages again what they concern. The last are inside the fence, so what commits is the plan as of just before.
//
// A draft is transactions that somebody else has planned: see draft.go. A restore takes its values from a backup: see restore.go.
//
// The job, with its fence and its decision, belongs to package rewind. journal/drafts.md has the designs that lost.
package fix

import (
	"context"
	"sync/atomic"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/meta"
	"github.com/ebbkv/ebb/internal/kv/route"
	"github.com/ebbkv/ebb/internal/storage/query"
)

// Env is what a node's fixes share. It is safe for concurrent use.
type Env struct {
	Runtime sched.Runtime
	Router  *route.Router
	Meta    *meta.DB
	// Erased returns the erased keys that the node has heard of.
	Erased  func() []*pb.Span
	Backups func() Backups
	// Policy returns the latest that the node has heard, or nil.
	Policy func() *pb.Policy
	// Memory is what the node's plans may take. Charge adds to what they have taken, and reports whether that fits.
	Memory int64
	Charge func(bytes int64) (fits bool)
	// Spawn starts a task that ends with the node.
	Spawn  func(task func(context.Context))
	Limits Limits

	working atomic.Int32
	drafts  draftCache
	pages   pageCache
}

// Limits size the pieces of the work.
type Limits struct {
	// BatchWrites and BatchBytes bound a staged piece.
	BatchWrites, BatchBytes int
	// CarriedKeys is the most open keys that a node keeps for its next page, and DealtKeys is about the most that one request for components has.
	CarriedKeys, DealtKeys int
	// Pages is the most that one request reads.
	Pages int
	// ComponentWrites is the most that one component may have.
	ComponentWrites int
	// RoundBytes is the most that a coordinator holds of the keys that have changed, if it has eight times that memory.
	RoundBytes int64
}

// NodeLimits are a real node's. With SmallLimits, little data takes every path.
var (
	NodeLimits  = Limits{BatchWrites: 256, BatchBytes: 128 << 10, CarriedKeys: 4096, DealtKeys: 1024, Pages: 8, ComponentWrites: keys.MaxTxnOps, RoundBytes: 256 << 20}
	SmallLimits = Limits{BatchWrites: 3, BatchBytes: 1 << 10, CarriedKeys: 4, DealtKeys: 6, Pages: 2, ComponentWrites: keys.MaxTxnOps, RoundBytes: 4 << 10}
)

// Spec is a fix to plan.
type Spec struct {
	// Spans are without the keys of Leave.
	Spans, Leave []*pb.Span
	To           int64
	Rule         *pb.Rule
	Fix          *pb.Fix
}

// Check refuses a fix whose expressions are not valid.
func Check(f *pb.Fix) error {
	if set := f.GetSet(); set.GetWhere() == pb.ErasedExpression {
		return errErasedExpression
	} else if set != nil && f.Job == 0 { // one that has been recorded was accepted then
		return query.CheckSet(set)
	}
	return nil
}

// named returns the keys on which the plan may depend. Only a draft can name one that is left, and no fix writes one.
func (s Spec) named() []*pb.Span {
	if s.Fix.GetDraft() != nil {
		return keys.Union(s.Spans, s.Leave)
	}
	return s.Spans
}

func (s Spec) query() *pb.FixQuery { return &pb.FixQuery{Fix: s.Fix, To: s.To, Rule: s.Rule} }

// readAt returns the timestamp as of which to read for a plan. A restore that has committed did just what differed before that.
func (s Spec) readAt(at int64) int64 {
	if s.Fix.GetRestore() != nil && s.Fix.Job != 0 {
		return at - 1
	}
	return at
}

// ByKey reports whether each key is decided by its own history, so that a listing needs no plan.
func (s Spec) ByKey() bool {
	return s.Fix.GetSet() != nil || s.Fix.GetRevert() != nil && s.Rule.Dependents == pb.Rule_CUT
}

// needsWhole reports whether a transaction stays unless the fix sees all its writes. One that names fields takes only a part in any case.
func (s Spec) needsWhole() bool { return !s.ByKey() && len(s.Fix.GetRevert().GetFields()) == 0 }

// page reads the first page of some spans, which may be in any ranges. It changes p.
func (e *Env) page(ctx context.Context, p *pb.Page) (*pb.PageResult, error) {
	for spans := p.Spans; ; {
		found, err := e.Router.Locate(ctx, spans[0].Start)
		if err != nil {
			return nil, err
		}
		bounds := e.Router.Directory().Bounds(spans[0].Start)
		if bounds == nil {
			bounds = found.Range.Span
		}
		p.Spans = keys.Clip(spans, bounds)
		resp, err := e.Router.Do(ctx, &pb.Request{Pinned: true, Op: &pb.Request_Page{Page: p}})
		if pb.Is(err, pb.Code_WRONG_RANGE) && sched.Sleep(ctx, e.Runtime, firstPause) {
			continue
		} else if err != nil {
			return nil, err
		}
		page := resp.GetPage()
		if page == nil {
			return nil, pb.Errorf(pb.Code_INTERNAL, "a range answered without a page")
		}
		if page.Erased = resp.Erased; !page.More && len(bounds.End) > 0 && len(keys.Clip(spans, &pb.Span{Start: bounds.End})) > 0 {
			page.More, page.Resume = true, bounds.End
		}
		return page, nil
	}
}
