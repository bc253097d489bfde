// Package query answers a page of a scan, history, diff, plan or activity from one replica, and reads for a rewind's planner.
//
// Every query sees logical versions, so its answer is the same before and after a rewind has been
// settled. Where a page ends may differ between replicas; what the pages add up to does not.
package query

import (
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// Limits say where a page ends. It always gets past at least one key, or for a query of versions, one version.
type Limits struct {
	// Bytes is the size at which a page takes no more items.
	Bytes int
	// Work is in steps from one stored version to the next, each a few tenths of a microsecond.
	Work int
	// LongChain is the number of writes past which a rewind's planner works out a key's new value, so that no reader has to.
	// It is at most chain.Short.
	LongChain int
	// Audit has each page for a planner checked against the versions. It makes plans many times slower, so only the simulator and tests set it.
	Audit bool
	// Erased is the set of keys that a page of chains keeps out of its summary, which users see.
	Erased []*pb.Span
	// BesideOlderNodes says that other ranges may be read by a node from before pb.GateExpressions.
	BesideOlderNodes bool
	// Digests, if set, spares a fix's later pages the histories that its earlier ones have read.
	Digests *Digests
}

// NodeLimits are a real node's. The simulator has lower ones, so that little data still makes many pages.
var NodeLimits = Limits{Bytes: 1 << 20, Work: 60_000, LongChain: chain.Short}

// page is a query in progress.
type page struct {
	Limits
	reader  *mvcc.Reader
	request *pb.Page
	result  *pb.PageResult
	size    int // of result, roughly
	// end, if set, is the key that the page must end before, since it lacks the span deletes from there on.
	end []byte
}

// Run answers a page whose timestamp is set.
func Run(r *mvcc.Reader, request *pb.Page, l Limits) (*pb.PageResult, error) {
	r.Confine(request.Spans)
	if err := r.Readable(request.At); err != nil {
		return nil, err
	}
	for _, list := range keys.TransactionListsOf(request) {
		if len(list.Ids) == 0 { // it would pass for an empty one
			return nil, pb.Errorf(pb.Code_INVALID, "the page's list of transactions has not been loaded")
		}
	}
	r.BoundChains()
	if l.Audit {
		if err := audit(r, request); err != nil {
			return nil, err
		}
	}
	r.AbridgeAfter(l.LongChain)
	p := &page{Limits: l, reader: r, request: request, result: &pb.PageResult{At: request.At}}
	if q := request.Check(); q != nil {
		return p.check(q)
	}
	var err error
	switch q := request.Query.(type) {
	case *pb.Page_Rows:
		if q.Rows.GetLookup() != nil {
			err = p.lookUp(q.Rows)
		} else {
			err = p.rows(q.Rows)
		}
	case *pb.Page_History:
		err = p.history(q.History)
	case *pb.Page_Diff:
		err = p.diff(q.Diff)
	case *pb.Page_Plan:
		err = p.plan(q.Plan)
	case *pb.Page_Activity:
		err = p.activity(q.Activity)
	case *pb.Page_Chosen:
		err = p.chosen(q.Chosen)
	case *pb.Page_WritesIn:
		err = p.writesIn(q.WritesIn)
	case *pb.Page_Vacant:
		err = p.vacant(q.Vacant)
	case *pb.Page_Chains:
		err = p.chains(q.Chains)
	case *pb.Page_Fix:
		err = p.fix(q.Fix)
	case *pb.Page_Versions:
		err = p.versions(q.Versions)
	default:
		err = pb.Errorf(pb.Code_INVALID, "the page has no query")
	}
	if err != nil {
		return nil, err
	}
	return p.result, nil
}

// full reports whether the page can take no more items. Queries ask only once they have found
// another, so that a page that ends exactly at the limit does not claim that there are more.
func (p *page) full() bool {
	return p.size >= p.Bytes || p.request.Limit > 0 && p.result.Count >= p.request.Limit
}

// each visits the keys of a pass over the page's spans, until visit declines one.
func (p *page) each(w mvcc.Walk, visit func(*mvcc.Cursor) bool) (err error) {
	w.Spans, w.UpTo, w.Budget, w.Awaited = p.spans(), p.request.At, p.Work, true
	resume, err := p.reader.Each(w, visit)
	p.endAt(resume)
	return err
}

// spans returns those of the request that the page may cover.
func (p *page) spans() []*pb.Span {
	if p.end == nil {
		return p.request.Spans
	}
	return keys.Clip(p.request.Spans, &pb.Span{End: p.end})
}

// endAt ends the page where a pass over spans has stopped, which is nil if it got through them.
func (p *page) endAt(resume []byte) {
	if resume == nil {
		resume = p.end
	}
	p.result.Resume, p.result.More = resume, resume != nil
}

// eachWritten visits the keys that have a version after the given time, or at least those that only names.
func (p *page) eachWritten(after int64, visit func(*mvcc.Cursor) bool, only ...mvcc.Selection) error {
	if err := p.reader.Readable(after); err != nil {
		return err
	}
	return p.each(mvcc.Walk{After: after, Only: only}, visit)
}
