package client

import (
	"cmp"
	"context"
	"errors"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/text"
)

// CounterChange changes what a cluster has declared about its counters.
type CounterChange struct {
	// Add and Remove are prefixes. Every key that starts with one of Policy.Counters is a counter.
	Add, Remove [][]byte
	// None declares that there are none. It is ErrConflict if any would remain.
	None bool
}

// DeclareCounters changes Policy.Counters, and needs the admin right. A counter is a whole number that only rises: every repair leaves it,
// and any write but an add or a put that raises it is ErrInvalid, unless it is forced. The error is also ErrInvalid if a key
// under a new prefix holds something else. Until a cluster has declared its counters, or none, each repair must answer for itself.
// While a range of new counters has not logged them, the error is ErrUnknownOutcome and names it: repairs leave them, but a write may lower them.
func (c *Client) DeclareCounters(ctx context.Context, change CounterChange) (Policy, error) {
	if _, err := keys.ChangePrefixes(nil, change.Add, nil, keys.CounterPrefixes); err != nil {
		return Policy{}, failure(ctx, err)
	}
	if open, err := c.reached(ctx, pb.GateCounters); !open {
		return Policy{}, cmp.Or[error](err, errorf(ErrUnavailable, "counters can be declared only once every node runs this release; until then each repair answers with --leave and --no-counters"))
	}
	if err := change.CheckValues(ctx, c); err != nil {
		return Policy{}, err
	}
	configure := &pb.Configure{Counters: change.Add, StopCounting: change.Remove, NoCounters: change.None}
	resp, err := c.ask(ctx, &pb.Request{Op: &pb.Request_Configure{Configure: configure}})
	return policyOf(resp.GetPolicy()), err
}

// CheckValues returns ErrInvalid if a key under a prefix of Add holds no whole number, or a prefix seems to be a pattern, as DeclareCounters would.
func (change CounterChange) CheckValues(ctx context.Context, c *Client) error {
	if len(change.Add) == 0 {
		return nil
	} else if err := refusePatterns(ctx, c, change.Add); err != nil {
		return err
	}
	for row, err := range c.Scan(ctx, each(change.Add, Prefix), ScanOptions{At: AsOfNow}).All() {
		if err == nil {
			_, err = counterValue(row)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func counterValue(row Row) (int64, error) {
	n, ok := keys.Number(true, row.Value)
	if !ok {
		return 0, errorf(ErrInvalid, "%.200q holds no whole number, so it cannot be a counter; repairs can leave such keys with `ebb settings --always-leave`", row.Key)
	}
	return n, nil
}

// CounterSpans returns the keys that are counters.
func (p Policy) CounterSpans() []Span { return spansOf(keys.CountersOf(p.leaving()).Spans()) }

// CountersAnswered reports whether the cluster has declared its counters, or that it has none.
func (p Policy) CountersAnswered() bool { return keys.CountersAnswered(p.leaving()) }

// leaving returns the settings that say what repairs leave.
func (p Policy) leaving() *pb.Settings {
	return &pb.Settings{AlwaysLeave: p.AlwaysLeave, CountersNamed: p.CountersNamed, Counters: p.Counters, NoCounters: p.NoCounters}
}

// LostDraws is a prefix of counters from which a recovery or a whole restore may have lost draws.
type LostDraws struct {
	Prefix []byte
	// Held says that a draw is ErrFrozen unless it is forced, until AdvanceCounters or ConfirmCounters.
	Held bool
	// Floor is how far they have been moved ahead. A counter without a key may have been lost, so it counts as deleted at that number.
	Floor int64
}

// AdvanceCounters adds n to every counter, and returns how many that is. A deleted one comes back as a key. Do so after a whole restore
// or a recovery, which may have lost draws whose numbers are in use elsewhere. It releases the prefixes of Policy.LostDraws, and raises the floor
// of every prefix. That needs the admin right and cluster version 7. Without those it moves only the counters that it finds, if Policy.LostDraws is empty.
// If the user has no right in some prefix, the error is ErrDenied and nothing has moved.
// If a key holds no whole number, the error is ErrInvalid and names it. All else has then been done.
// It takes several transactions. After an error, run it again: that only skips more numbers.
func (c *Client) AdvanceCounters(ctx context.Context, n int64) (advanced int, err error) {
	if n <= 0 {
		return 0, errorf(ErrInvalid, "counters can only be moved ahead, by a number above zero")
	}
	resp, err := c.ask(ctx, &pb.Request{Op: &pb.Request_GetPolicy{GetPolicy: &pb.GetPolicy{}}})
	switch policy := resp.GetPolicy(); {
	case err != nil:
		return 0, err
	case policy.GetReach().GetOtherCounters():
		return 0, errorf(ErrDenied, "the cluster has counters that the user has no right over, so none was moved; an administrator can move them all")
	case policy.GetStale():
		return 0, errorf(ErrUnavailable, "the meta range does not say which counters there are, so none was moved")
	}
	settings := resp.GetPolicy().GetSettings()
	mayHaveLost := len(settings.GetLostDraws()) > 0
	advanced, texts, err := addToAll(ctx, c, policyOf(resp.GetPolicy()).CounterSpans(), n, mayHaveLost)
	if err == nil && settings.LogsCounters() && len(settings.Counters) > 0 {
		_, err = c.ask(ctx, &pb.Request{Op: &pb.Request_Configure{Configure: &pb.Configure{Advanced: &pb.Advanced{By: n, Revision: settings.CountersRevision}}}})
		if errors.Is(err, ErrDenied) && !mayHaveLost {
			err = nil
		}
	}
	if err == nil && texts.count > 0 {
		err = errorf(ErrInvalid, "the counters have been moved ahead, but for %s with no whole number, such as %.200q: "+
			"give each a number past the last that it issued with `ebb put --force`, or take its prefix back with `ebb settings --stop-counting`", text.Count(texts.count, "key"), texts.first)
	}
	return advanced, err
}

// nonNumbers counts the keys under a prefix of counters that hold something else, as one may at a restored moment from before its declaration.
type nonNumbers struct {
	count int
	first string
}

// ConfirmCounters says that no number which a recovery or a whole restore has lost is in use, or that the counters have been
// moved past those. It empties Policy.LostDraws, so counters take draws again, and new ones start at 0. It needs the admin right.
func (c *Client) ConfirmCounters(ctx context.Context) error {
	_, err := c.ask(ctx, &pb.Request{Op: &pb.Request_Configure{Configure: &pb.Configure{ConfirmCounters: true}}})
	return err
}

// addToAll adds n to the counters in some spans, with those that are deleted.
func addToAll(ctx context.Context, c *Client, spans []Span, n int64, force bool) (added int, skipped nonNumbers, _ error) {
	if len(spans) == 0 {
		return 0, skipped, nil
	}
	const batch = 64 // few enough to hold up no draw for long
	var adds []Write
	flush := func() error {
		if len(adds) > 0 {
			wire, err := Txn{Then: adds, Tag: c.tag, Force: force}.wire()
			if err != nil {
				return err
			}
			wire.Alone = true // as in Batch
			if _, err := c.commit(ctx, wire); err != nil {
				return err
			}
		}
		added, adds = added+len(adds), nil
		return nil
	}
	withDeleted := &pb.Page{Query: &pb.Page_Rows{Rows: &pb.RowsQuery{DeletedCounters: true}}}
	counters := Listing[Row]{unpack: unpackRows, pages: c.pages(ctx, query{spans: spans, at: AsOfNow, kind: withDeleted})}
	for row, err := range counters.All() {
		if _, isNumber := keys.Number(true, row.Value); err == nil && !isNumber {
			skipped = nonNumbers{skipped.count + 1, cmp.Or(skipped.first, string(row.Key))}
		} else if adds = append(adds, Add(row.Key, n)); err == nil && len(adds) == batch {
			err = flush()
		}
		if err != nil {
			return added, skipped, err
		}
	}
	err := flush()
	return added, skipped, err
}
