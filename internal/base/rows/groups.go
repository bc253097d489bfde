package rows

import (
	"bytes"
	"cmp"

	"github.com/cockroachdb/apd/v3"

	"github.com/ebbkv/ebb/internal/base/decimal"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// An aggregate may have MaxGroups groups, each named in at most MaxGroupBytes of JSON.
const (
	MaxGroups     = 100_000
	MaxGroupBytes = 1 << 10
)

// ErrTooManyGroups ends an aggregate as soon as it has over MaxGroups.
var ErrTooManyGroups = pb.Errorf(pb.Code_LIMIT, "there are too many groups; the limit is %d: group by something coarser, or filter the rows", MaxGroups)

// AggregateOf returns a query's aggregate, or nil.
func AggregateOf(q *pb.Page) *pb.Aggregate {
	return cmp.Or(q.GetRows().GetAggregate(), q.GetDiff().GetAggregate())
}

// Evaluates reports whether a scan or a diff runs expressions on its rows.
func Evaluates(q *pb.Page) bool {
	return q.GetRows().GetWhere() != "" || q.GetDiff().GetWhere() != "" || AggregateOf(q) != nil || q.GetRows().GetCheck() != nil ||
		q.GetRows().GetLookup() != nil
}

// Measures are the numbers of a row, or of a group of rows. One that was not asked for is nil.
type Measures struct{ Sum, Min, Max *apd.Decimal }

// Groups is an aggregate in progress. Ranges add rows to one, and nodes and clients add the ranges' totals.
type Groups struct {
	// Bytes is about their size in a page.
	Bytes  int
	all    []*group
	byName map[string]*group
}

type group struct {
	name  string
	count uint64
	Measures
}

// Len returns the number of groups.
func (g *Groups) Len() int { return len(g.all) }

// Add adds count rows to the named group. It keeps none of its arguments.
func (g *Groups) Add(name []byte, count uint64, m Measures) {
	const totalBytes = 32
	into := g.byName[string(name)]
	if into == nil {
		if into = (&group{name: string(name)}); g.byName == nil {
			g.byName = map[string]*group{}
		}
		g.all, g.byName[into.name], g.Bytes = append(g.all, into), into, g.Bytes+totalBytes+len(name)
	}
	into.count += count
	if m.Sum != nil && !setFirst(&into.Sum, m.Sum) {
		decimal.Add(into.Sum, m.Sum)
	}
	if m.Min != nil && !setFirst(&into.Min, m.Min) && m.Min.Cmp(into.Min) < 0 {
		into.Min.Set(m.Min)
	}
	if m.Max != nil && !setFirst(&into.Max, m.Max) && m.Max.Cmp(into.Max) > 0 {
		into.Max.Set(m.Max)
	}
}

// setFirst gives a measure a copy of x if it has no number yet, and reports whether it did.
func setFirst(measure **apd.Decimal, x *apd.Decimal) bool {
	if *measure != nil {
		return false
	}
	*measure = new(apd.Decimal).Set(x)
	return true
}

// AddTotals adds the groups of a page.
func (g *Groups) AddTotals(totals []*pb.GroupTotal) {
	read := func(text string) *apd.Decimal {
		if text == "" {
			return nil
		}
		d, _, err := apd.NewFromString(text)
		if err != nil { // Totals wrote it. Should that ever be wrong, the result must not look like a number.
			return &apd.Decimal{Form: apd.NaN}
		}
		return d
	}
	for _, t := range totals {
		g.Add([]byte(t.GetGroup()), t.GetCount(), Measures{read(t.GetSum()), read(t.GetMin()), read(t.GetMax())})
	}
}

// Totals returns the groups, in the order in which they were first added to.
func (g *Groups) Totals() (totals []*pb.GroupTotal) {
	write := func(d *apd.Decimal) string {
		if d == nil {
			return ""
		}
		return decimal.Format(d)
	}
	for _, t := range g.all {
		totals = append(totals, &pb.GroupTotal{Group: t.name, Count: t.count, Sum: write(t.Sum), Min: write(t.Min), Max: write(t.Max)})
	}
	return totals
}

// AddUnjudged returns the sum of two counts, either of which may be nil. It modifies neither.
func AddUnjudged(a, b *pb.Unjudged) *pb.Unjudged {
	if a == nil || b == nil {
		return cmp.Or(a, b)
	}
	if bytes.Compare(b.Key, a.Key) < 0 {
		a, b = b, a
	}
	return &pb.Unjudged{Count: a.Count + b.Count, Key: a.Key, Reason: a.Reason}
}
