// Package shop keeps books under two checks, for the simulator and the black-box test. Good and bad deploys write them, an
// operator repairs them, and oracle.go then works out from a plain change feed what the checks must have found.
package shop

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/ebbkv/ebb/client"
)

const (
	customers = 5
	// FreezeAfter is how many breaks a deploy is allowed.
	FreezeAfter = 3
	// deploys is how many bad tags there are of each kind. A user may have only so many freezes.
	deploys = 4
)

// Shop is one set of books. Only one call may be under way at a time, unless tasks take turns as in the simulator.
type Shop struct {
	// Prefix starts every key, and the checks' names.
	Prefix string
	Rand   *rand.Rand
	// Start is a time before the checks were declared, at which the books were empty.
	Start client.Timestamp

	serial  int
	rewinds []uint64
	// frozen counts the tags of each kind that have been refused.
	frozen map[string]int
}

// The kinds of row. The simulator's first ranges divide them.
const (
	invoices = "b/"
	payments = "f/"
	balances = "k/"
)

// document is an invoice or a payment.
type document struct {
	Customer int `json:"customer"`
	Net      int `json:"net"`
	Tax      int `json:"tax"`
	Total    int `json:"total"`
	Note     int `json:"note"`
}

func (s *Shop) key(kind string, n int) []byte { return fmt.Appendf(nil, "%s%s%d", s.Prefix, kind, n) }

func (s *Shop) span(kind string) client.Span { return client.Prefix([]byte(s.Prefix + kind)) }

// Spans returns all the shop's keys.
func (s *Shop) Spans() []client.Span {
	return []client.Span{s.span(invoices), s.span(payments), s.span(balances)}
}

// AnyKey draws a key that may exist.
func (s *Shop) AnyKey() []byte {
	return s.key([]string{invoices, payments}[s.Rand.IntN(2)], s.Rand.IntN(s.serial+1))
}

// Checks returns the check of each invoice's tax, and that of each customer's sum. That is in tenths, so it has fractions.
func (s *Shop) Checks() []client.CheckSettings {
	return []client.CheckSettings{
		{Name: s.Prefix + "tax", Spans: []client.Span{s.span(invoices)}, Require: "value.tax * 5 == value.net", FreezeAfter: FreezeAfter},
		{Name: s.Prefix + "books", FreezeAfter: FreezeAfter, Terms: []client.CheckTerm{
			{Prefix: []byte(s.Prefix + invoices), Amount: "value.total * 0.1", Group: "value.customer"},
			{Prefix: []byte(s.Prefix + payments), Amount: "-value.total * 0.1", Group: "value.customer"},
			{Prefix: []byte(s.Prefix + balances), Amount: "-value * 0.1", Group: fmt.Sprintf("int(key.substring(%d))", len(s.Prefix+balances))},
		}},
	}
}

func put(key []byte, d document) client.Write {
	value, _ := json.Marshal(d) // it cannot fail
	return client.Put(key, value)
}

// issue returns the writes of a new invoice or payment, with an error in its tax and one in what is posted.
func (s *Shop) issue(kind string, taxError, postingError int) []client.Write {
	s.serial++
	d := document{Customer: s.Rand.IntN(customers), Net: 5 * (1 + s.Rand.IntN(4))}
	d.Tax = d.Net/5 + taxError
	d.Total = d.Net + d.Tax
	posted := d.Total + postingError
	if kind == payments {
		posted = -posted
	}
	return []client.Write{put(s.key(kind, s.serial), d), client.Add(s.key(balances, d.Customer), int64(posted))}
}

// WriteWell makes one transaction of a good deploy. It may rewrite a row that is broken, or put a balance right.
func (s *Shop) WriteWell(ctx context.Context, c *client.Client) (err error) {
	switch n := s.Rand.IntN(10); {
	case n < 4:
		_, err = c.Txn(ctx, client.Txn{Tag: "good/issue", Then: s.issue([]string{invoices, invoices, payments}[s.Rand.IntN(3)], 0, 0)})
	case n < 9:
		err = s.edit(ctx, c.WithTag("good/edit"))
	default:
		err = s.recompute(ctx, c.WithTag("good/recompute"))
	}
	return err
}

// edit notes something on an invoice, gives it to another customer, or voids it.
func (s *Shop) edit(ctx context.Context, c *client.Client) error {
	key, how, other := s.key(invoices, max(s.serial-s.Rand.IntN(8), 0)), s.Rand.IntN(4), s.Rand.IntN(customers)
	_, err := c.Update(ctx, [][]byte{key}, func(read []client.Version) ([]client.Write, error) {
		var d document
		if !read[0].Exists {
			return nil, nil
		} else if json.Unmarshal(read[0].Value, &d) != nil {
			return []client.Write{client.Put(key, append(read[0].Value, '!'))}, nil
		}
		unpost := client.Add(s.key(balances, d.Customer), int64(-d.Total))
		switch {
		case how == 0:
			return []client.Write{client.Delete(key), unpost}, nil
		case how == 1 && other != d.Customer:
			d.Customer = other
			return []client.Write{put(key, d), unpost, client.Add(s.key(balances, other), int64(d.Total))}, nil
		}
		d.Note++
		return []client.Write{put(key, d)}, nil
	})
	return err
}

// recompute sets a balance to what the documents add up to.
func (s *Shop) recompute(ctx context.Context, c *client.Client) error {
	customer, documents := s.Rand.IntN(customers), s.Spans()[:2]
	listing := c.Scan(ctx, documents, client.ScanOptions{})
	rows, err := listing.Collect()
	if err != nil {
		return err
	}
	state := books{}
	for _, row := range rows {
		state[string(row.Key)] = row.Value
	}
	_, err = c.Txn(ctx, client.Txn{
		If:   []client.Condition{client.Unchanged(documents[0], listing.At()), client.Unchanged(documents[1], listing.At())},
		Then: []client.Write{client.Put(s.key(balances, customer), fmt.Append(nil, s.sums(state)[customer]))},
	})
	if errors.Is(err, client.ErrConditionFailed) {
		return nil
	}
	return err
}

// WriteBadly makes one transaction of a bad deploy. Once that is frozen, another takes its place.
func (s *Shop) WriteBadly(ctx context.Context, c *client.Client) error {
	var writes []client.Write
	kind := "bad/posting"
	switch n := s.Rand.IntN(12); {
	case n < 4:
		kind, writes = "bad/tax", s.issue(invoices, 1, 0)
	case n < 9:
		writes = s.issue(invoices, 0, []int{-2, -1, 1, 3}[s.Rand.IntN(4)])
	case n < 11:
		kind, writes = "bad/garbage", []client.Write{client.Put(s.key(invoices, max(s.serial-s.Rand.IntN(8), 0)), []byte("garbage"))}
	default:
		kind, writes = "bad/delete", []client.Write{client.DeleteSpan(s.span(payments))}
	}
	tag := fmt.Sprint(kind, min(s.frozen[kind], deploys-1))
	if s.Rand.IntN(10) == 0 {
		tag = ""
	}
	_, err := c.Txn(ctx, client.Txn{Tag: tag, Then: writes})
	if !errors.Is(err, client.ErrFrozen) || tag == "" {
		return err
	}
	if s.frozen == nil {
		s.frozen = map[string]int{}
	}
	s.frozen[kind]++
	return nil
}

func isBad(tag string) bool { return strings.HasPrefix(tag, "bad/") }

// Operate does one of the things that an operator might. It does not wait for a rewind to end.
func (s *Shop) Operate(ctx context.Context, c *client.Client, reason string) error {
	plan := client.RewindPlan{Spans: s.Spans(), To: s.Start, Filter: client.Filter{TagPrefixes: []string{"bad/"}}}
	switch n := s.Rand.IntN(8); {
	case n < 2:
		return c.Split(ctx, s.AnyKey())
	case n < 3:
		_, err := client.ChecksOf(c).Add(ctx, s.Checks()[s.Rand.IntN(2)])
		return err
	case n < 4 && len(s.rewinds) > 0:
		plan = client.RewindPlan{Undo: s.rewinds[s.Rand.IntN(len(s.rewinds))]}
	case n < 5:
		plan = client.RewindPlan{Spans: []client.Span{s.Spans()[s.Rand.IntN(3)]}, To: s.Start}
	}
	plan.Reason = reason
	job, err := c.StartRewind(ctx, plan)
	if err == nil {
		s.rewinds = append(s.rewinds, job.ID)
	}
	return err
}
