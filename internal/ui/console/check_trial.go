package console

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"slices"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/ui/view"
)

// This file tries a check on the data, and on the checks that are there, before it is declared.

// trial is what a check makes of the data now.
type trial struct {
	sentences []string
	// failing says that the data breaks it. unsure says that it has too many groups to tell.
	failing, unsure bool
}

func tryCheck(ctx context.Context, db *client.Client, s client.CheckSettings) (trial, error) {
	if len(s.Terms) > 0 {
		return trySum(ctx, db, s.Terms)
	}
	all, err := db.Aggregate(ctx, s.Spans, client.AsOfNow, client.Aggregate{})
	if err != nil {
		return trial{}, err
	}
	passed, err := db.Aggregate(ctx, s.Spans, all.At, client.Aggregate{Where: s.Require})
	if err != nil {
		return trial{}, err
	}
	n, good := all.Groups[0].Count, passed.Groups[0].Count
	return trial{sentences: []string{"Of " + text.Count(n, "row") + " now, " + text.Number(n-good) + " would fail."}, failing: good < n}, nil
}

func trySum(ctx context.Context, db *client.Client, terms []client.CheckTerm) (t trial, _ error) {
	at, whole, sums := client.AsOfNow, new(big.Rat), map[string]*big.Rat{}
	for _, term := range terms {
		spans, sum := []client.Span{client.Prefix(term.Prefix)}, client.Aggregate{Sum: term.Amount, SkipUnjudged: true}
		totals, err := db.Aggregate(ctx, spans, at, sum)
		if err != nil {
			return t, err
		}
		total := totals.Groups[0]
		at, t.sentences = totals.At, append(t.sentences, fmt.Sprintf("%s adds up to %s now, in %s.", text.Value(term.Prefix), total.Sum, text.Count(total.Count, "row")))
		whole.Add(whole, total.Sum.Rat())
		if sum.GroupBy = term.Group; term.Group != "" {
			switch grouped, err := db.Aggregate(ctx, spans, at, sum); {
			case errors.Is(err, client.ErrLimit):
				t.unsure = true
			case err != nil:
				return t, err
			default:
				totals = grouped
			}
		}
		for _, g := range totals.Groups {
			if sums[string(g.Name)] == nil {
				sums[string(g.Name)] = new(big.Rat)
			}
			sums[string(g.Name)].Add(sums[string(g.Name)], g.Sum.Rat())
		}
		if totals.Unjudged.Count > 0 {
			t.sentences, t.failing = append(t.sentences, totals.Unjudged.Describe("row")+"."), true
		}
	}
	maps.DeleteFunc(sums, func(_ string, sum *big.Rat) bool { return sum.Sign() == 0 })
	if whole.Sign() != 0 {
		t.sentences, t.failing = append(t.sentences, "Those do not add up to zero."), true
	} else if len(sums) > 0 && !t.unsure {
		t.sentences, t.failing = append(t.sentences, "The sum is not zero in "+text.Count(len(sums), "group")+"."), true
	}
	return t, nil
}

// namesake returns the check that has the settings' name, or nil. It refuses settings that cannot replace that one's.
// The form has no field for how long a freeze lasts, so the settings get that check's.
func namesake(ctx context.Context, db *client.Client, s *client.CheckSettings) (*client.Check, error) {
	c, err := client.ChecksOf(db).Get(ctx, s.Name)
	if s.FreezeAfter > 0 {
		if s.FreezeFor = c.FreezeFor; s.FreezeFor == 0 {
			s.FreezeFor = client.DefaultCheckFreeze
		}
	}
	sameTerm := func(a, b client.CheckTerm) bool {
		return string(a.Prefix) == string(b.Prefix) && a.Amount == b.Amount && a.Group == b.Group
	}
	switch {
	case errors.Is(err, client.ErrNotFound):
		return nil, nil //nolint:nilnil // no check has that name
	case err != nil:
		return nil, err
	case c.Require != s.Require || !slices.EqualFunc(c.Terms, s.Terms, sameTerm) || len(s.Terms) == 0 && !view.SameKeys(c.Spans, s.Spans):
		return nil, &client.Error{Kind: client.ErrConflict, Message: fmt.Sprintf("there is a check %q with other keys or another rule; use another name, or remove that one first", s.Name)}
	}
	return &c, nil
}

// freezingOf encodes the settings that declaring a check again can change. It is empty for no check.
func freezingOf(c *client.Check) string {
	if c == nil {
		return ""
	}
	return fmt.Sprint(c.FreezeAfter, c.FreezeFor, c.FreezeUntagged, c.AcceptExisting)
}
