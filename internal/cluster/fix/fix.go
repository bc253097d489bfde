// Package fix plans and commits fixes: corrections that are written as new history, by ordinary transactions.
//
// A revert, or a fix that sets fields, runs where the data is:
//
//	coordinator                 the node that leads a range                         the range
//	deal each range's keys ---> read a page --------------------------------------> each key's chosen writes,
//	                            solve the transactions that lie within it           and the value without them
//	                            commit those that go, in batches -----------------> unless a key has changed
//	solve the others <--------- the other keys, without values
//	deal their groups --------> read, solve and commit each group
//
// A preview does the same as of one timestamp, and commits nothing. So a plan is never stored: it follows from the
// question and from history. A commit plans from the present values, and plans a group again if one of its keys changes
// before it is written.
//
// Every group puts or deletes some key, and that version has the fix's tag. It shows that the group is done, so any
// part of the work may be repeated by any node, and a coordinator that takes over simply starts again.
//
// A draft is transactions that somebody else has planned. See draft.go.
//
// The job that a fix runs as belongs to package rewind. journal/fixes-on-the-nodes.md has the designs that lost.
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
	Erased func() []*pb.Span
	// Memory is what the node's plans may take. Charge adds to what they have taken, and reports whether that fits.
	Memory int64
	Charge func(bytes int64) (fits bool)
	// Spawn starts a task that ends with the node.
	Spawn  func(task func(context.Context))
	Limits Limits

	working atomic.Int32
	drafts  draftCache
}

// Limits size the pieces of the work.
type Limits struct {
	// BatchWrites and BatchBytes bound a transaction of unrelated writes.
	BatchWrites, BatchBytes int
	// CarriedKeys is the most open keys that a node keeps for its next page, and DealtKeys is about the most that one request for groups has.
	CarriedKeys, DealtKeys int
	// Pages is the most that one request reads.
	Pages int
	// GroupWrites is the most that one group may have.
	GroupWrites int
}

// NodeLimits are a real node's. With SmallLimits, little data takes every path.
var (
	NodeLimits  = Limits{BatchWrites: 256, BatchBytes: 128 << 10, CarriedKeys: 4096, DealtKeys: 1024, Pages: 8, GroupWrites: keys.MaxTxnOps}
	SmallLimits = Limits{BatchWrites: 3, BatchBytes: 1 << 10, CarriedKeys: 4, DealtKeys: 6, Pages: 2, GroupWrites: keys.MaxTxnOps}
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
	} else if set != nil {
		return query.CheckSet(set)
	}
	return nil
}

func (s Spec) query() *pb.FixQuery { return &pb.FixQuery{Fix: s.Fix, To: s.To, Rule: s.Rule} }

// ByKey reports whether each key is decided by itself, so that a fix has no exceptions.
func (s Spec) ByKey() bool {
	return s.Fix.GetSet() != nil || s.Fix.GetRevert() != nil && s.Rule.Dependents == pb.Rule_CUT
}

// needsWhole reports whether a transaction stays unless the fix sees all its writes. One that names fields takes only a part in any case.
func (s Spec) needsWhole() bool { return !s.ByKey() && len(s.Fix.GetRevert().GetFields()) == 0 }

// Writer is what committing a fix needs from its job.
type Writer struct {
	User string
	// Expires returns the latest date for a try that is sent on the job's behalf.
	Expires func() int64
	// Stop ends when no more is to be begun. What is under way is still waited for, and counted.
	Stop context.Context
}

// Commit runs a fix. If it returns nil, every transaction has been committed or counted as one that stays. Otherwise it may be called again.
func (e *Env) Commit(ctx context.Context, s Spec, w Writer, t *Tally) error {
	if s.Fix.GetDraft() != nil {
		return e.commitDraft(ctx, s, w, t)
	}
	return (&pass{Env: e, Spec: s, writer: w, tally: t, stop: w.Stop}).run(ctx)
}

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
		if !page.More && len(bounds.End) > 0 && len(keys.Clip(spans, &pb.Span{Start: bounds.End})) > 0 {
			page.More, page.Resume = true, bounds.End
		}
		return page, nil
	}
}
