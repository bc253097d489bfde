// Package crosscheck compares the filters and aggregates that nodes compute with the same computed from a plain scan or diff.
//
// The simulator and the black-box test call it under faults, with the answer to a plain read that their own checkers judge.
// It shares no code with the nodes: each expression has a twin in Go, and sums are in math/big.
package crosscheck

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strconv"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/eager"
)

// ErrMismatch is for a wrong answer. Any other error is that of a call.
var ErrMismatch = errors.New("a filter or an aggregate disagrees with a plain read")

// Row is a change of a plain diff or, without Before, a row of a plain scan.
type Row struct {
	Key           string
	Before, After eager.Version
}

// Read is a plain read without a limit, and its answer in key order. From is 0 for a scan.
type Read struct {
	Spans    []client.Span
	From, At client.Timestamp
	Rows     []Row
	// AfterRewind, if set, is what a scan has read.
	AfterRewind *client.View
}

// amount is the expression that every question is about: a hundredth of the value, or of how much it has changed.
func (r Read) amount() string {
	if r.From == 0 {
		return "(value * 0.01)"
	}
	return "((after - (before == null ? 0 : before)) * 0.01)"
}

// amountOf is its twin. It returns nil for a row that cannot be judged.
func (r Read) amountOf(row Row) *big.Rat {
	before, after := new(big.Rat), number(row.After.Value)
	if r.From != 0 && row.Before.Exists {
		before = number(row.Before.Value)
	}
	if before == nil || after == nil {
		return nil
	}
	return after.Sub(after, before).Mul(after, big.NewRat(1, 100))
}

func number(value string) *big.Rat {
	if !json.Valid([]byte(value)) {
		return nil
	}
	n, _ := new(big.Rat).SetString(value)
	return n
}

// answers are what the nodes must say: the keys that match, a line for each group, and how many rows cannot be judged.
type answers struct {
	Keys, Groups []string
	Unjudged     [2]uint64
}

func (r Read) expect(above *big.Rat) (want answers) {
	groups := map[bool][]*big.Rat{}
	for _, row := range r.Rows {
		if amount := r.amountOf(row); amount == nil {
			want.Unjudged[0]++
		} else if amount.Cmp(above) > 0 {
			large := amount.Cmp(big.NewRat(1, 1)) >= 0
			want.Keys, groups[large] = append(want.Keys, row.Key), append(groups[large], amount)
		}
	}
	for _, large := range []bool{false, true} {
		if amounts, sum := groups[large], new(big.Rat); len(amounts) > 0 {
			for _, amount := range amounts {
				sum.Add(sum, amount)
			}
			want.Groups = append(want.Groups, fmt.Sprintln(large, len(amounts), sum, slices.MinFunc(amounts, (*big.Rat).Cmp), slices.MaxFunc(amounts, (*big.Rat).Cmp)))
		}
	}
	want.Unjudged[1] = want.Unjudged[0]
	return want
}

// Check has the nodes filter and total what a plain read has listed. The filter wants an amount above so many hundredths.
func Check(ctx context.Context, c *client.Client, r Read, above int) error {
	a := client.Aggregate{
		Where: r.amount() + " > " + strconv.Itoa(above) + "e-2", GroupBy: r.amount() + " >= 1",
		Sum: r.amount(), Min: r.amount(), Max: r.amount(), SkipUnjudged: true, AfterRewind: r.AfterRewind,
	}
	var got answers
	var totals client.Totals
	var err error
	if r.From == 0 {
		if err = collect(&got, c.Scan(ctx, r.Spans, client.ScanOptions{At: r.At, AfterRewind: r.AfterRewind, Where: a.Where}), func(row client.Row) []byte { return row.Key }); err == nil {
			totals, err = c.Aggregate(ctx, r.Spans, r.At, a)
		}
	} else if err = collect(&got, c.Diff(ctx, r.Spans, client.DiffOptions{From: r.From, To: r.At, Where: a.Where}), func(c client.Change) []byte { return c.Key }); err == nil {
		totals, err = c.AggregateDiff(ctx, r.Spans, r.From, r.At, a)
	}
	if err != nil {
		return err
	}
	got.Unjudged[1] = totals.Unjudged.Count
	for _, g := range totals.Groups {
		got.Groups = append(got.Groups, fmt.Sprintln(string(g.Name), g.Count, g.Sum.Rat(), g.Min.Rat(), g.Max.Rat()))
	}
	if want := r.expect(big.NewRat(int64(above), 100)); !slices.Equal(got.Keys, want.Keys) || !slices.Equal(got.Groups, want.Groups) || got.Unjudged != want.Unjudged {
		return fmt.Errorf("%w: where %s, in %v from %d to %d: got %+v, want %+v", ErrMismatch, a.Where, r.Spans, r.From, r.At, got, want)
	}
	return nil
}

func collect[T any](got *answers, listing *client.Listing[T], key func(T) []byte) error {
	items, err := listing.Collect()
	for _, item := range items {
		got.Keys = append(got.Keys, string(key(item)))
	}
	got.Unjudged[0] = listing.Unjudged().Count
	return err
}
