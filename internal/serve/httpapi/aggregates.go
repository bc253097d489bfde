package httpapi

import (
	"cmp"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/ui/result"
)

func init() {
	register(operation{pattern: "GET /v1/aggregate", id: "aggregate", summary: "Count, sum and group the rows in some spans, on the nodes"}, (*call).aggregate)
	register(operation{pattern: "GET /v1/diff/aggregate", id: "aggregateDiff", summary: "Count, sum and group the changes between two times"}, (*call).aggregateDiff)
}

// WhereParams choose rows or changes by their content.
type WhereParams struct {
	Where        string `json:"where,omitzero" doc:"An expression in CEL, over key and value or, in a diff, key, before and after. Values are parsed as JSON."`
	SkipUnjudged bool   `json:"skip_unjudged,omitzero" doc:"Leave out the rows for which an expression has no result. Without this, such a row is an error."`
}

// check refuses an answer that has left rows out, unless the caller has allowed that. A program would not read a warning.
func (in *WhereParams) check(unjudged client.Unjudged) error {
	if unjudged.Count == 0 || in.SkipUnjudged {
		return nil
	}
	return invalid("%s; to leave those out, add skip_unjudged=true", unjudged.Describe("row"))
}

// TotalParams say what to add up. Each is an expression, as where is.
type TotalParams struct {
	Sum     string `json:"sum,omitzero"`
	Min     string `json:"min,omitzero"`
	Max     string `json:"max,omitzero"`
	GroupBy string `json:"group_by,omitzero"`
}

func (in *TotalParams) of(where WhereParams, after *client.View) client.Aggregate {
	return client.Aggregate{Where: where.Where, Sum: in.Sum, Min: in.Min, Max: in.Max, GroupBy: in.GroupBy, SkipUnjudged: true, AfterRewind: after}
}

func groupsOf(totals client.Totals) *Page[result.Group] {
	page := whole(result.GroupsOf(totals), func(g result.Group) result.Group { return g })
	page.AsOf = totals.At
	return page
}

type aggregateParams struct {
	RowParams
	TotalParams
}

func (c *call) aggregate(in *aggregateParams) (*Page[result.Group], error) {
	totals, err := c.totals(in)
	return groupsOf(totals), err
}

func (c *call) totals(in *aggregateParams) (totals client.Totals, _ error) {
	spans, err := in.spans()
	if err != nil {
		return totals, err
	}
	at, err := c.instant("as_of", in.AsOf)
	if err != nil {
		return totals, err
	}
	after, err := c.view(in.AfterRewindParams, in.AsOf)
	if err != nil {
		return totals, err
	}
	totals, err = c.DB.Aggregate(c.loan.coverGroups(c.ctx), spans, in.orPresent(at), in.of(in.WhereParams, after))
	if err == nil && (len(totals.Groups) == 0 || totals.Groups[0].Count == 0) {
		err = c.checkBegun(at)
	}
	return totals, cmp.Or(err, in.check(totals.Unjudged))
}

type aggregateDiffParams struct {
	IntervalParams
	TotalParams
}

func (c *call) aggregateDiff(in *aggregateDiffParams) (*Page[result.Group], error) {
	p := &pager{call: c}
	spans, err := in.fixIn(p)
	if err != nil {
		return nil, err
	}
	totals, err := c.DB.AggregateDiff(c.loan.coverGroups(c.ctx), spans, p.From, p.At, in.of(in.WhereParams, p.after))
	return groupsOf(totals), cmp.Or(err, in.check(totals.Unjudged))
}
