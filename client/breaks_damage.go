package client

import (
	"bytes"
	"context"
	"encoding/json"
	"maps"
	"math/big"
	"regexp"
	"slices"
	"strings"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/text"
)

// A break is damage only until its row passes again, or its group's sum is zero. Taking it back is known to help only if nothing
// has built on it since. This file finds the breaks that are still damage, and refuses where it cannot know.

// rowsInScan is how many rows are judged at once.
const rowsInScan = 500

// damageIn returns, in their order, those of some breaks that are still damage.
func (cs Checks) damageIn(ctx context.Context, c Check, breaks []Break) (damage []Break, err error) {
	find := cs.brokenRows
	if c.Require == "" {
		find = cs.openSteps
	}
	open, err := find(ctx, c, breaks)
	if err != nil {
		return nil, err
	}
	settled := map[TransactionID]bool{}
	for i, b := range breaks {
		if open[i] {
			damage = append(damage, b)
		} else if b.Transaction.Given() {
			settled[b.Transaction] = true
		}
	}
	for _, b := range damage {
		if settled[b.Transaction] {
			return nil, errorf(ErrConflict, "only part of transaction %s is still damage, so taking it back could break what is right", b.Transaction)
		}
	}
	return damage, nil
}

// brokenRows returns the places of the breaks whose rows still fail as they left them.
func (cs Checks) brokenRows(ctx context.Context, c Check, breaks []Break) (map[int]bool, error) {
	last, open := map[string]int{}, map[int]bool{} // a row that broke again had been mended
	for i, b := range breaks {
		last[string(b.Key)] = i
	}
	now, err := cs.c.Now(ctx)
	if err != nil {
		return nil, err
	}
	fields := fieldsOfRule(c.Require)
	for some := range slices.Chunk(slices.Sorted(maps.Keys(last)), rowsInScan) {
		rows, err := cs.failing(ctx, c, some, ScanOptions{At: now})
		if err != nil {
			return nil, err
		}
		for _, row := range rows {
			i := last[string(row.Key)]
			if open[i] = true; row.At == breaks[i].At {
				continue
			}
			then, _, err := cs.c.GetMany(ctx, [][]byte{row.Key}, breaks[i].At)
			if err != nil {
				return nil, err
			} else if !agreeIn(fields, then[0].Value, row.Value) {
				return nil, errorf(ErrConflict, "what the check reads of %s has changed again since its break, so taking that back may not mend it", text.Value(row.Key))
			}
		}
	}
	return open, nil
}

// failing returns those of some rows that exist and do not pass.
func (cs Checks) failing(ctx context.Context, c Check, rows []string, opts ScanOptions) (failing []Row, _ error) {
	spans, passes, judged := each(rows, func(key string) Span { return Key([]byte(key)) }), map[string]bool{}, opts
	judged.Where, judged.KeysOnly = c.Require, true
	for row, err := range cs.c.Scan(ctx, spans, judged).All() {
		if passes[string(row.Key)] = true; err != nil {
			return nil, err
		}
	}
	for row, err := range cs.c.Scan(ctx, spans, opts).All() {
		if err != nil {
			return nil, err
		} else if !passes[string(row.Key)] {
			row.Key, row.Value = bytes.Clone(row.Key), bytes.Clone(row.Value)
			failing = append(failing, row)
		}
	}
	return failing, nil
}

var useOfValue = regexp.MustCompile(`\bvalue\b(?:\.(\w+)(\s*\()?)?`)

// fieldsOfRule returns at least the top-level fields that a rule reads, or nil if it may read the value in another way.
func fieldsOfRule(rule string) (fields []string) {
	for _, use := range useOfValue.FindAllStringSubmatch(rule, -1) {
		if use[1] == "" || use[2] != "" {
			return nil
		}
		fields = append(fields, use[1])
	}
	return fields
}

// agreeIn reports whether two values are surely the same in some fields, or without any as a whole.
func agreeIn(fields []string, one, other []byte) bool {
	var x, y map[string]json.RawMessage
	if fields == nil || json.Unmarshal(one, &x) != nil || json.Unmarshal(other, &y) != nil {
		return bytes.Equal(one, other)
	}
	return !slices.ContainsFunc(fields, func(name string) bool { return !bytes.Equal(x[name], y[name]) })
}

// openSteps returns the places of the steps that have unbalanced a group since its sum was last zero, with their own writer's mends of that.
func (cs Checks) openSteps(ctx context.Context, c Check, chosen []Break) (map[int]bool, error) {
	places, steps, open := map[string]int{}, map[string][]Break{}, map[int]bool{}
	for i, b := range chosen {
		places[string(b.Cursor())], steps[b.Group] = i, nil
	}
	for b, err := range cs.Breaks(ctx, c.Name, BreakOptions{From: chosen[0].At - 1, Until: c.Checked}) {
		if err != nil {
			return nil, err
		} else if earlier, wanted := steps[b.Group]; wanted {
			steps[b.Group] = append(earlier, b)
		}
	}
	groups := slices.Sorted(maps.Keys(steps))
	sums, err := cs.sumsOf(ctx, c, groups)
	if err != nil {
		return nil, err
	}
	for _, group := range groups {
		sum := sums[group]
		for _, b := range steps[group] {
			sum.Sub(sum, Decimal(b.Amount).Rat())
		}
		var since []int
		var doubt string
		for _, b := range steps[group] {
			i, isChosen := places[string(b.Cursor())]
			amount, before := Decimal(b.Amount).Rat(), sum.Sign()
			switch sum.Add(sum, amount); {
			case sum.Sign() == 0:
				since, doubt = nil, ""
			case isChosen && (since != nil || sum.Sign() == amount.Sign()):
				if since = append(since, i); b.Reason != "" {
					doubt = b.Reason
				}
			case since != nil && before != amount.Sign():
				doubt = "another writer has moved it back since"
			}
		}
		if doubt != "" {
			return nil, errorf(ErrConflict, "the group %s may be partly mended: %s", group, doubt)
		}
		for _, i := range since {
			open[i] = true
		}
	}
	return open, nil
}

// sumsOf returns the sums of some groups as of the check's Checked.
func (cs Checks) sumsOf(ctx context.Context, c Check, groups []string) (map[string]*big.Rat, error) {
	sums := map[string]*big.Rat{}
	for len(groups) > 0 {
		n := 0
		for size := 0; n < len(groups) && size < MaxExpression/2; n++ {
			sums[groups[n]], size = new(big.Rat), size+len(groups[n])+1
		}
		for _, term := range c.Terms {
			a := Aggregate{Sum: term.Amount, GroupBy: term.Group, SkipUnjudged: true}
			if term.Group != "" {
				a.Where = "dyn(" + term.Group + "\n) in [" + strings.Join(groups[:n], ",") + "]"
			}
			totals, err := cs.c.Aggregate(ctx, []Span{Prefix(term.Prefix)}, c.Checked, a)
			if err != nil {
				return nil, err
			}
			for _, g := range totals.Groups {
				if name := string(g.Name); slices.Contains(groups[:n], name) {
					sums[name].Add(sums[name], g.Sum.Rat())
				}
			}
		}
		groups = groups[n:]
	}
	return sums, nil
}

// otherRows returns, in order, the rows of a check that some transactions wrote beside their damage. It fails if one of them created a row.
func (cs Checks) otherRows(ctx context.Context, c Check, filter Filter, damage []Break, ids map[TransactionID]bool) ([]string, error) {
	q := TransactionQuery{From: damage[0].At - 1, To: damage[len(damage)-1].At, Filter: filter}
	created := q
	created.Where = "before == null"
	for t, err := range cs.c.Transactions(ctx, c.Spans, created).All() {
		if err != nil {
			return nil, err
		} else if ids[t.ID] {
			return nil, errorf(ErrConflict, "transaction %s created rows, and taking it back would delete them", t.ID)
		}
	}
	rows := map[string]bool{}
	for t, err := range cs.c.Transactions(ctx, c.Spans, q).All() {
		if err != nil {
			return nil, err
		}
		for _, w := range t.Writes {
			if ids[t.ID] && w.Span == nil {
				rows[string(w.Key)] = true
			}
		}
	}
	for _, b := range damage {
		delete(rows, string(b.Key))
	}
	return slices.Sorted(maps.Keys(rows)), nil
}

// refuseNewBreaks fails if taking back what a plan chooses would leave one of some rows failing, which does not fail now.
// The plan may go to a revert or to a rewind. One that keeps its dependents takes back nothing that the revert does not.
func (cs Checks) refuseNewBreaks(ctx context.Context, c Check, plan RewindPlan, rows []string) error {
	revert, err := cs.c.Fixes().prepare(ctx, FixPlan{
		Spans: plan.Spans, To: plan.To, Filter: plan.Filter, Leave: plan.Leave, IgnoreAlwaysLeave: plan.IgnoreAlwaysLeave,
		Revert: &Revert{Cut: plan.Dependents == CutTransactions},
	}, cs.c.router.Hold)
	if err != nil {
		return err
	}
	defer revert.pin.Release()
	if err := cs.refuseBreaksAfter(ctx, c, revert.question(), rows); err != nil || plan.Dependents == KeepDependents {
		return err
	}
	rewind, at, err := cs.c.plans().reopen(ctx, plan, revert.plan.At)
	if err != nil {
		return err
	}
	return cs.refuseBreaksAfter(ctx, c, rewind.question(at), rows)
}

// refuseBreaksAfter does that for one repair.
func (cs Checks) refuseBreaksAfter(ctx context.Context, c Check, repair *pb.PreviewRewind, rows []string) error {
	view, err := cs.c.plans().view(ctx, repair, "")
	if err != nil {
		return err
	}
	for some := range slices.Chunk(rows, rowsInScan) {
		after, err := cs.failing(ctx, c, some, ScanOptions{AfterRewind: view})
		if err != nil {
			return err
		} else if len(after) == 0 {
			continue
		}
		before, err := cs.failing(ctx, c, some, ScanOptions{At: view.At()})
		if err != nil {
			return err
		}
		for _, row := range after {
			if !slices.ContainsFunc(before, func(r Row) bool { return bytes.Equal(r.Key, row.Key) }) {
				return errorf(ErrConflict, "those transactions also wrote %s, and taking them back would break that row", text.Value(row.Key))
			}
		}
	}
	return nil
}
