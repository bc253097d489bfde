//go:build integration

package client_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/client"
)

var invoices = map[int]string{
	0: `{"tenant":"a","currency":"EUR","total":0.1}`,
	1: `{"tenant":"b","currency":"EUR","total":9007199254740993}`,
	2: `{"tenant":"a","currency":"USD","total":5}`,
	3: `{"tenant":"a","currency":"EUR","total":0.20}`,
	4: `{"tenant":"b","currency":"EUR","total":-0.01}`,
}

func (s space) groups(totals client.Totals, err error) (shown []string) {
	s.ok(err)
	for _, g := range totals.Groups {
		shown = append(shown, strings.TrimSpace(fmt.Sprintf("%s %d %s %s %s", g.Name, g.Count, g.Sum, g.Min, g.Max)))
	}
	return shown
}

func TestAggregatesAreExactAndOfOneTimestamp(t *testing.T) {
	s := newSpace(t, c, 1, 3)
	then := s.set("", invoices)
	s.set("", map[int]string{3: `{"tenant":"a","currency":"EUR","total":20}`, 5: `{"tenant":"c","currency":"EUR","total":1}`})
	euros := client.Aggregate{Where: `value.currency == "EUR"`, Sum: "value.total", Min: "value.total", Max: "value.total", GroupBy: "value.tenant"}
	s.same(s.groups(s.Aggregate(ctx, s.all(), then, euros)), []string{`"a" 2 0.3 0.1 0.2`, `"b" 2 9007199254740992.99 -0.01 9007199254740993`})
	s.same(s.groups(s.Aggregate(ctx, s.all(), client.Current, client.Aggregate{Where: "value.total >= 1 && value.total < 100", GroupBy: "value.total"})), []string{"1 1", "5 1", "20 1"})
	s.same(s.groups(s.Aggregate(ctx, s.all(), client.AsOfNow, client.Aggregate{Where: "false", Sum: "1", Min: "1"})), []string{"null 0 0"})
	s.same(s.groups(s.AggregateDiff(ctx, s.all(), then, 0, client.Aggregate{Sum: "after.total - before.?total.orValue(0)"})), []string{"null 2 20.8"})
}

func TestRowsThatCannotBeJudgedAreReported(t *testing.T) {
	s := newSpace(t, c, 3, 6)
	then := s.set("", invoices)
	s.set("", map[int]string{5: "paid", 6: `{"total":"3"}`, 7: `{}`})
	totals, err := s.Aggregate(ctx, s.all(), 0, client.Aggregate{Sum: "value.total"})
	s.fails(err, client.ErrInvalid)
	s.same(len(totals.Groups), 0)
	s.same(totals.Unjudged, client.Unjudged{Count: 3, Key: s.key(5), Reason: "the value is not JSON"})
	s.same(s.groups(s.Aggregate(ctx, s.all(), 0, client.Aggregate{Sum: "decimal(value.total)", SkipUnjudged: true})), []string{"null 6 9007199254741001.29"})

	rows := s.Scan(ctx, s.all(), client.ScanOptions{Where: "value.total < 1", KeysOnly: true, Reverse: true})
	s.same(s.show(rows), []string{"4=", "3=", "0="})
	s.same(rows.Unjudged(), totals.Unjudged)
	s.same(s.show(s.Scan(ctx, s.all(), client.ScanOptions{Where: "value.total < 1", KeysOnly: true, Limit: 2})), []string{"0=", "3="})

	summary, err := s.DiffSummaryWhere(ctx, s.all(), then, 0, `before == null && after.total == "3"`)
	s.ok(err)
	s.same([]uint64{summary.Total.Keys(), summary.Unjudged.Count}, []uint64{1, 2})
}

func TestQueriesPastALimitAreRefused(t *testing.T) {
	s := newSpace(t, c)
	s.fill(client.MaxGroups+1, func(int) string { return "1" })
	ten := "[0,1,2,3,4,5,6,7,8,9]"
	for _, a := range []client.Aggregate{
		{GroupBy: "key"},
		{Where: strings.Repeat(ten+".all(x, ", 9) + "true" + strings.Repeat(")", 9)},
		{Where: "true" + strings.Repeat(" ", client.MaxExpression)},
	} {
		_, err := s.Aggregate(ctx, s.all(), client.AsOfNow, a)
		s.fails(err, client.ErrLimit)
	}
	_, err := s.Scan(ctx, []client.Span{client.Key([]byte("no such key"))}, client.ScanOptions{Where: "value ="}).Collect()
	s.fails(err, client.ErrInvalid)
}

func (s space) fill(n int, value func(i int) string) {
	var batch []client.Write
	for i := range n {
		if batch = append(batch, client.Put(fmt.Appendf(nil, "%s%08d", s.prefix, i), []byte(value(i)))); len(batch) == 5000 || i == n-1 {
			_, err := s.Batch(ctx, batch)
			s.ok(err)
			batch = nil
		}
	}
}
