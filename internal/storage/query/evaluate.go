package query

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/cockroachdb/apd/v3"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
	"github.com/ebbkv/ebb/internal/storage/expr"
)

// exprStepsPerWork is how many steps of its expressions a page may take for each unit of Limits.Work.
const exprStepsPerWork = 32

// evaluation applies a query's filter, and its aggregate if it has one, to the rows of a page.
type evaluation struct {
	page *page
	row  expr.Row

	where, sum, min, max, groupBy *expr.Expr

	// groups is nil without an aggregate. numbers and name are memory for the present row.
	groups  *rows.Groups
	numbers [3]apd.Decimal
	name    []byte
	// err fails the page.
	err error
}

// evaluate returns nil if there is nothing to evaluate.
func (p *page) evaluate(scope expr.Scope, where string, aggregate *pb.Aggregate) (*evaluation, error) {
	if where == "" && aggregate == nil {
		return nil, nil
	}
	e := &evaluation{page: p, row: expr.Row{Yield: p.reader.Yield}}
	compile := func(source string, result expr.Result) *expr.Expr {
		compiled, err := expr.Compile(source, scope, result)
		e.err = cmp.Or(e.err, err)
		return compiled
	}
	if e.where = compile(where, expr.Condition); aggregate != nil {
		e.sum, e.min, e.max = compile(aggregate.Sum, expr.Number), compile(aggregate.Min, expr.Number), compile(aggregate.Max, expr.Number)
		e.groupBy, e.groups = compile(aggregate.GroupBy, expr.Anything), new(rows.Groups)
	}
	return e, e.err
}

func (e *evaluation) failed() bool { return e != nil && e.err != nil }

// exhausted reports whether the page must end, even if no row has matched.
func (e *evaluation) exhausted() bool {
	return e != nil && (e.err != nil || e.row.Spent()/exprStepsPerWork > e.page.Work)
}

// lists judges the present row, adds it to the aggregate if it matches, and reports whether the page should list it.
func (e *evaluation) lists(key []byte) bool {
	matches, err := e.row.Test(e.where)
	if matches && e.groups != nil {
		matches, err = false, e.addToGroup()
	}
	if err != nil {
		e.noteUnjudged(key, err)
	}
	return matches
}

// addToGroup adds the present row to all of the aggregate's totals, or to none.
func (e *evaluation) addToGroup() error {
	var m rows.Measures
	var errs [4]error
	m.Sum, errs[0] = e.row.Number(e.sum, &e.numbers[0])
	m.Min, errs[1] = e.row.Number(e.min, &e.numbers[1])
	m.Max, errs[2] = e.row.Number(e.max, &e.numbers[2])
	e.name, errs[3] = e.row.AppendGroup(e.name[:0], e.groupBy)
	err := cmp.Or(errs[:]...)
	if err == nil {
		e.groups.Add(e.name, 1, m)
		e.page.size = e.groups.Bytes
	}
	return err
}

func (e *evaluation) noteUnjudged(key []byte, err error) {
	if errors.Is(err, expr.ErrTooCostly) {
		e.err = err
		return
	}
	u := e.page.result.Unjudged
	if u == nil || bytes.Compare(key, u.Key) < 0 {
		u = &pb.Unjudged{Count: u.GetCount(), Key: bytes.Clone(key), Reason: e.row.Explain(err)}
	}
	u.Count++
	e.page.result.Unjudged = u
}

// finish completes the page, given the error of its pass over the keys.
func (e *evaluation) finish(err error) error {
	if e == nil {
		return err
	}
	if e.groups != nil {
		e.page.result.Groups = e.groups.Totals()
	}
	return cmp.Or(err, e.err)
}
