package httpapi

import (
	"context"
	"iter"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/ui/result"
	"github.com/ebbkv/ebb/internal/ui/view"
)

// A rewind and a preview have the same lists.

func init() {
	registerList("changes", "Changes", "each key changed, with the versions discarded", func(p *pager, s *rewindLists) (*Page[result.Change], error) {
		return p.changes(s, client.ChangeOptions{Discarded: true})
	})
	registerList("doubtful", "Doubtful", "the keys left below zero, or in existence only through adds", func(p *pager, s *rewindLists) (*Page[result.Change], error) {
		if !s.selective {
			return nil, errNoSuchList
		}
		return p.changes(s, client.ChangeOptions{DoubtfulOnly: true})
	})
	registerList("conflicts", "Conflicts", "the keys in which a chosen write stays", (*pager).conflicts)
	registerList("transactions", "Transactions", "the transactions kept, discarded or cut", func(p *pager, s *rewindLists) (*Page[result.Transaction], error) {
		return p.transactions(s, client.TransactionOptions{})
	})
	registerList("taken_back", "TakenBack", "the transactions of which anything is taken back", func(p *pager, s *rewindLists) (*Page[result.Transaction], error) {
		return p.transactions(s, client.TransactionOptions{TakenBack: true})
	})
}

// An empty list would pass for one that says that nothing is discarded.
var errNoSuchList = invalid("a rewind without a filter discards every write, and has no such list; its changes list those writes")

var errNotPreviewed = invalid("give the plan and the as_of from the answer of POST /v1/previews")

// rewindLists is where the lists of one rewind or preview come from.
type rewindLists struct {
	selective    bool
	changes      func(context.Context, client.ChangeOptions) *client.Listing[client.Change]
	conflicts    func(iter.Seq2[client.Change, error]) iter.Seq2[view.Conflict, error]
	transactions func(client.TransactionOptions) iter.Seq2[client.Transaction, error]
}

type rewindListParams struct {
	RewindID
	Partial bool `json:"partial,omitzero" doc:"Accept a list that leaves out the keys which the caller may not see."`
	Paging
}

// PreviewListRequest asks for one of a preview's lists.
type PreviewListRequest struct {
	Plan RewindPlan       `json:"plan" doc:"The plan in the preview's answer."`
	AsOf client.Timestamp `json:"as_of" doc:"The as_of in the preview's answer."`
	Paging
}

func registerList[T any](path, id, what string, list func(*pager, *rewindLists) (*Page[T], error)) {
	register(operation{pattern: "GET /v1/rewinds/{id}/" + path, id: "rewind" + id, summary: "Of a rewind, list " + what},
		func(c *call, in *rewindListParams) (*Page[T], error) { return listOf(c, in, list) })
	register(operation{pattern: "POST /v1/previews/" + path, id: "preview" + id, summary: "Of a preview, list " + what},
		func(c *call, in *PreviewListRequest) (*Page[T], error) { return listOf(c, in, list) })
}

type listInput interface {
	paging() *Paging
	lists(*call) (*rewindLists, error)
}

func listOf[T any](c *call, in listInput, list func(*pager, *rewindLists) (*Page[T], error)) (*Page[T], error) {
	p, err := c.pager(in)
	if err != nil {
		return nil, err
	}
	lists, err := in.lists(c)
	if err != nil {
		return nil, err
	}
	return list(p, lists)
}

func (in *rewindListParams) lists(c *call) (*rewindLists, error) {
	job, err := c.DB.GetRewind(c.ctx, in.ID)
	if job.Partial && !in.Partial {
		err = problemf(codeDenied, "rewind %d also covers keys that you may not see; for the rest of the list, add partial=true", in.ID)
	}
	return &rewindLists{
		selective: job.Undoes != 0 || !job.Filter.Empty(),
		changes: func(ctx context.Context, opts client.ChangeOptions) *client.Listing[client.Change] {
			return c.DB.RewindChanges(ctx, in.ID, opts)
		},
		conflicts: func(listed iter.Seq2[client.Change, error]) iter.Seq2[view.Conflict, error] {
			return view.Conflicts(c.ctx, c.DB, job, listed)
		},
		transactions: func(opts client.TransactionOptions) iter.Seq2[client.Transaction, error] {
			return c.DB.RewindTransactions(c.ctx, in.ID, opts)
		},
	}, err
}

func (in *PreviewListRequest) lists(c *call) (*rewindLists, error) {
	if in.AsOf <= 0 || in.Plan.To.moves() || in.Plan.Until.moves() {
		return nil, errNotPreviewed
	}
	plan, err := c.plan(&in.Plan)
	return &rewindLists{
		selective: plan.Undo != 0 || !plan.Filter.Empty(),
		changes: func(ctx context.Context, opts client.ChangeOptions) *client.Listing[client.Change] {
			return c.DB.PlanChanges(ctx, plan, in.AsOf, opts)
		},
		conflicts: func(listed iter.Seq2[client.Change, error]) iter.Seq2[view.Conflict, error] {
			return view.PlanConflicts(c.ctx, c.DB, plan, in.AsOf, listed)
		},
		transactions: func(opts client.TransactionOptions) iter.Seq2[client.Transaction, error] {
			return c.DB.PlanTransactions(c.ctx, plan, in.AsOf, opts)
		},
	}, err
}

func (p *pager) changes(s *rewindLists, opts client.ChangeOptions) (*Page[result.Change], error) {
	opts.Start, opts.Limit = p.Key, p.wanted()
	return fill[result.Change](p, s.changes(p.ctx, opts).All(), func(dst []byte, c client.Change) []byte {
		if c, listed := view.Rewound(c); listed {
			return result.AppendRewindChange(dst, c)
		}
		return dst
	}, func(next client.Change) { p.Key = next.Key })
}

func (p *pager) conflicts(s *rewindLists) (*Page[result.Conflict], error) {
	all := s.conflicts(s.changes(p.ctx, client.ChangeOptions{ConflictsOnly: true, Start: p.Key, Limit: p.wanted()}).All())
	return fill[result.Conflict](p, all, func(dst []byte, c view.Conflict) []byte {
		if c.Settled {
			return dst
		}
		return result.AppendConflict(dst, c)
	}, func(next view.Conflict) { p.Key = next.Key })
}

func (p *pager) transactions(s *rewindLists, opts client.TransactionOptions) (*Page[result.Transaction], error) {
	if !s.selective && !opts.TakenBack {
		return nil, errNoSuchList
	}
	p.preferLong() // since each makes the rewind's plan again
	opts.Skip, opts.Limit = int(p.Next), p.wanted()
	all := s.transactions(opts)
	return fill[result.Transaction](p, all, func(dst []byte, t client.Transaction) []byte {
		p.Next++
		return result.AppendTransaction(dst, t)
	}, func(client.Transaction) {})
}
