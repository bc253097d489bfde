package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
	"github.com/ebbkv/ebb/internal/base/text"
)

// A list that Narrow makes has the matches of one stretch of time. Those on either side of it stay, and must not do so unnoticed.

const (
	// The search for them ends at mostMissed, or after missedTime.
	mostMissed = 1000
	missedTime = 10 * time.Second
)

// missed counts the matches that are in force and outside a narrowed list.
type missed struct {
	count, unjudged uint64
	first           Timestamp
}

func (m missed) String() string {
	if m.count == mostMissed {
		return "at least " + text.Count(m.count, "transaction")
	}
	return text.Count(m.count, "transaction")
}

// findMissed judges the transactions after from and up to a timestamp, as the narrowing would have.
func (c planner) findMissed(ctx context.Context, job *pb.Job, from, upTo Timestamp) (m missed, _ error) {
	filter := filterOf(job.Rule.GetFilter())
	if filter.List, filter.Until = nil, Timestamp(rows.Earlier(job.Narrowing.Until, int64(upTo))); filter.Until <= from {
		return m, nil
	}
	if job.Narrowing.Where == pb.ErasedExpression {
		return m, errorf(ErrErased, "an erasure has removed the expression")
	}
	ctx, cancel := c.rt.WithTimeout(ctx, missedTime)
	defer cancel()
	listing := c.Transactions(ctx, spansOf(keys.Subtract(job.Spans, job.Leave)), TransactionQuery{From: from, Filter: filter, Where: job.Narrowing.Where})
	for t, err := range listing.All() {
		if err != nil {
			return m, err
		} else if t.Fate == Undone {
			continue
		}
		if m.count++; m.count == 1 {
			m.first = t.At
		} else if m.count == mostMissed {
			break
		}
	}
	m.unjudged = listing.Unjudged().Count
	return m, nil
}

// warnOfEarlierMatches looks before the time that a narrowed plan goes back to.
func (c planner) warnOfEarlierMatches(ctx context.Context, job *pb.Job) []Warning {
	if job.Narrowing.GetFrom() == 0 {
		return nil
	}
	switch m, err := c.findMissed(ctx, job, 0, Timestamp(job.Narrowing.From)); {
	case m.count > 0:
		return []Warning{{EarlierWrites, fmt.Sprintf("%v that the expression matches came at or before the time to go back to, the first at %s, and would stay", m, hlc.Format(int64(m.first)))}}
	case err != nil:
		return []Warning{{EarlierUnchecked, fmt.Sprintf("the search for matches of the expression before the time to go back to did not finish: %v", err)}}
	}
	return nil
}

// warnOfUnlisted tells of the transactions after a narrowed plan's To that its list may wrongly lack.
func (c planner) warnOfUnlisted(ctx context.Context, job *pb.Job, upTo Timestamp) (warnings []Warning) {
	if n := job.Narrowing.GetUnjudged(); n > 0 {
		warnings = []Warning{{UnjudgedTransactions, fmt.Sprintf("%s could not be judged by the expression, and will stay", text.Count(n, "transaction"))}}
	}
	return append(warnings, c.warnOfLateMatches(ctx, job, upTo)...)
}

// warnOfLateMatches looks between the narrowing and a preview or a commit.
func (c planner) warnOfLateMatches(ctx context.Context, job *pb.Job, upTo Timestamp) []Warning {
	if job.Narrowing == nil {
		return nil
	}
	const late = "committed after the expression was judged"
	switch m, err := c.findMissed(ctx, job, Timestamp(job.Narrowing.At), upTo); {
	case m.count > 0:
		return []Warning{{LateMatches, fmt.Sprintf("%v that the expression matches %s, and will stay: stop the writer, and rewind with the expression again", m, late)}}
	case m.unjudged > 0:
		return []Warning{{LateMatches, fmt.Sprintf("%s that the expression cannot judge %s, and will stay", text.Count(m.unjudged, "transaction"), late)}}
	case err != nil && (job.At == 0 || !errors.Is(err, ErrTooOld)): // an old record is past repair
		return []Warning{{LateMatches, fmt.Sprintf("the search for matches that %s did not finish: %v", late, err)}}
	}
	return nil
}

// withWarnings completes the record of a rewind that has committed.
func (c planner) withWarnings(ctx context.Context, r Rewind) Rewind {
	if r.Where == "" || !r.Committed() || r.Fix != nil {
		return r
	}
	if whole, err := c.whole(ctx, r.ID); err != nil {
		r.Warnings = []Warning{{LateMatches, fmt.Sprintf("matches that committed after the expression was judged were not looked for: %v", err)}}
	} else {
		r.Warnings = c.warnOfUnlisted(ctx, whole.Job, r.At)
	}
	return r
}
