package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/kv/route"
)

// MaxDoubtful is the most transactions that Doubts lists.
const MaxDoubtful = 100_000

// Doubts are the good transactions that stay, even in part, after a filtered rewind or an undo, though their conditions would not have
// held without what it takes back. An Update's reads are conditions too. Their ids can be given to another rewind.
type Doubts struct {
	// Transactions are in commit order, and each has its Failed.
	Transactions []Transaction
	// More says that the search ended at MaxDoubtful.
	More bool
	// Searched is empty if all keys were. Otherwise the user may not read the others' history, or that is gone.
	Searched []Span
	// Since is 0 if all the time after the switched writes was. Otherwise the history up to it is gone.
	Since Timestamp
	// Overwrote has transactions that put or deleted a key which the rewind changes, and of which some rewind has taken back only
	// a part, with that write. No condition on such a key is kept, so they may be doubtful too.
	Overwrote []TransactionID
	// Unchecked counts the transactions with more conditions than were recorded or could be listed.
	Unchecked uint64
}

// Short reports whether the search passed over transactions whose conditions were recorded.
func (d Doubts) Short() bool {
	return d.More || len(d.Searched) > 0 || d.Since != 0 || d.Unchecked > 0 || len(d.Overwrote) > 0
}

// Unseen says in sentences what the search could not see.
func (d Doubts) Unseen() []string {
	unseen := []string{"Only the conditions of a transaction's first branch are known, from cluster version 4 on, and none on a key that it put or deleted. " +
		"What a program learnt from a get or a scan is not."}
	if len(d.Searched) > 0 {
		unseen = append(unseen, fmt.Sprintf("Only %s could be searched, so transactions that also wrote elsewhere may be missing.", listFew(d.Searched, describeSpan)))
	}
	if d.Since != 0 {
		unseen = append(unseen, fmt.Sprintf("Only the time after %s could be searched, so earlier transactions may be missing.", hlc.Format(int64(d.Since))))
	}
	if d.Unchecked > 0 {
		unseen = append(unseen, fmt.Sprintf("%s had more conditions than could be checked.", text.Count(d.Unchecked, "transaction")))
	}
	if len(d.Overwrote) > 0 {
		unseen = append(unseen, fmt.Sprintf("%s that a rewind cut had overwritten what this one changes, under conditions that are not known: %s.",
			text.Count(len(d.Overwrote), "transaction"), listFew(d.Overwrote, TransactionID.String)))
	}
	if d.More {
		unseen = append(unseen, fmt.Sprintf("The search ended at %s.", text.Count(MaxDoubtful, "transaction")))
	}
	return unseen
}

// FailedCondition is a condition that would not have held.
type FailedCondition struct {
	Key []byte
	// Why says in a clause what was required of the key, and what it would have held.
	Why string
}

func failedConditionOf(p *pb.Premise) FailedCondition {
	c, required, found := p.Condition, "as it was then", "absent"
	comparison := map[pb.Condition_Comparison]string{
		pb.Condition_NOT_EQUAL: "other than ", pb.Condition_LESS: "below ", pb.Condition_GREATER: "above ", pb.Condition_AT_LEAST: "at least ", pb.Condition_AT_MOST: "at most ",
	}[c.Comparison]
	switch {
	case c.Target == pb.Condition_NUMBER:
		required = fmt.Sprint(comparison, c.Number)
	case c.Target == pb.Condition_VALUE:
		required = comparison + text.Value(c.Value)
	case c.Target == pb.Condition_WRITTEN_AT && p.Found.GetExists():
		required = "absent"
	case c.Target == pb.Condition_WRITTEN_AT:
		required = "there"
	}
	if p.Found.GetExists() {
		found = text.Short(p.Found.Value, 80)
	}
	return FailedCondition{p.Key, fmt.Sprintf("%s had to be %s, and would have been %s", text.Value(p.Key), required, found)}
}

// Doubts finds the transactions whose conditions the previewed rewind would take the ground from.
func (p *Preview) Doubts(ctx context.Context) (Doubts, error) {
	return p.client.plans().previewDoubts(ctx, p.meant, p.At, p.id)
}

// PlanDoubts is Preview.Doubts for a preview that has been closed, given its Plan and its At.
func (c *Client) PlanDoubts(ctx context.Context, plan RewindPlan, at Timestamp) (Doubts, error) {
	meant, at, err := c.plans().reopen(ctx, plan, at)
	if err != nil {
		return Doubts{}, err
	}
	return c.plans().previewDoubts(ctx, meant, at, "")
}

var errNoDoubts = errorf(ErrInvalid, "a rewind without a filter discards every write, and leaves no transaction to doubt")

func (c planner) previewDoubts(ctx context.Context, r rewinding, at Timestamp, id string) (Doubts, error) {
	if !r.selective() {
		return Doubts{}, errNoDoubts
	}
	view, err := c.view(ctx, r.question(at), id)
	if err != nil {
		return Doubts{}, err
	}
	return c.doubts(ctx, r, at, &pb.PlanQuery{To: r.To, AfterRewind: view.rewind})
}

// RewindDoubts finds the transactions whose conditions a committed rewind has taken the ground from, as of its commit.
func (c *Client) RewindDoubts(ctx context.Context, id uint64) (Doubts, error) {
	r, err := c.plans().committed(ctx, id)
	if err != nil {
		return Doubts{}, err
	} else if !r.selective() {
		return Doubts{}, errNoDoubts
	}
	return c.plans().doubts(ctx, r, Timestamp(r.At), &pb.PlanQuery{To: r.To, Rule: r.Rule, Committed: true})
}

// doubts searches all keys if it can, since a transaction need not have written any of the rewind's.
func (c planner) doubts(ctx context.Context, r rewinding, at Timestamp, q *pb.PlanQuery) (Doubts, error) {
	oldest, err := c.beforeSwitched(ctx, r)
	if err != nil {
		return Doubts{}, err
	}
	s, starts := doubtSearch{c: c.Client, at: at, query: q, rewinding: r}, []int64{oldest, r.To}
	var d Doubts
	for _, q.To = range slices.Compact(starts) {
		d, err = s.run(ctx, []Span{All()})
		if errors.Is(err, ErrDenied) || errors.Is(err, ErrTooOld) {
			d, err = s.run(ctx, spansOf(r.switched))
			d.Searched = spansOf(r.switched)
		}
		if q.To != oldest {
			d.Since = Timestamp(q.To)
		}
		if !errors.Is(err, ErrTooOld) {
			break
		}
	}
	return d, err
}

// beforeSwitched returns a time before every write that a rewind switches. An undo switches those of the first rewind in its line.
// If that has no filter, it may have reversed any other that committed after its To.
func (c planner) beforeSwitched(ctx context.Context, r rewinding) (_ int64, err error) {
	for r.Undoes != 0 {
		if r, err = c.undoable(ctx, r.Undoes); err != nil {
			return 0, err
		}
	}
	if r.Fix != nil { // the writes are the fix's own
		return r.At - 1, nil
	} else if r.selective() {
		return r.To, nil
	}
	var earlier []Rewind
	for other, err := range c.Rewinds(ctx) {
		if err != nil {
			return 0, err
		}
		if spans, _ := wireSpans(other.Spans); other.At < Timestamp(r.At) && (other.SpanCount > len(spans) || keys.Meet(spans, r.switched)) {
			earlier = append(earlier, other)
		}
	}
	slices.SortFunc(earlier, func(a, b Rewind) int { return cmp.Compare(b.At, a.At) })
	oldest := Timestamp(r.To)
	for _, other := range earlier {
		if other.At > oldest {
			oldest = min(oldest, other.To)
		}
	}
	return int64(oldest), nil
}

// doubtSearch carries premises from the ranges that keep them to those that can judge them.
type doubtSearch struct {
	c     *Client
	at    Timestamp
	query *pb.PlanQuery
	rewinding
	// suspects are the transactions with a failed premise that have yet to be fetched.
	suspects map[TransactionID]suspect
}

type suspect struct {
	failed []FailedCondition
	// chosen is as in pb.Premise.
	chosen bool
}

func (s *doubtSearch) run(ctx context.Context, spans []Span) (d Doubts, err error) {
	s.suspects = map[TransactionID]suspect{}
	var open []*pb.Premise
	for page, err := range s.pages(ctx, spans, nil) {
		if err != nil {
			return d, err
		}
		d.Unchecked += page.UncheckedTransactions
		for _, p := range page.Premises {
			if p.Fails {
				s.note(p)
			} else {
				open = append(open, p)
			}
		}
		for ; len(open) >= keys.MaxCheckedPremises; open = open[keys.MaxCheckedPremises:] {
			if err := s.check(ctx, open[:keys.MaxCheckedPremises]); err != nil {
				return d, err
			}
		}
		if len(s.suspects) <= MaxDoubtful {
			continue
		}
		if err := s.sift(ctx, spans, open, &d); err != nil || d.More {
			return d, err
		}
		open = nil
	}
	err = s.sift(ctx, spans, open, &d)
	return d, err
}

// sift has the open premises judged, fetches the suspects, and adds to d those that are doubtful.
func (s *doubtSearch) sift(ctx context.Context, spans []Span, open []*pb.Premise, d *Doubts) error {
	if err := s.check(ctx, open); err != nil || len(s.suspects) == 0 {
		return err
	}
	defer clear(s.suspects)
	list, err := NewTransactionList(slices.Collect(maps.Keys(s.suspects)))
	if err != nil {
		return err
	}
	for t, err := range s.afterwards(ctx, spans, list) {
		if err != nil {
			return err
		}
		suspect := s.suspects[t.ID]
		if !s.stays(t) || suspect.chosen && slices.ContainsFunc(t.Writes, s.reaches) { // its premises may be in a key that the rewind leaves
			continue
		} else if d.More = len(d.Transactions)+len(d.Overwrote) == MaxDoubtful; d.More {
			break
		} else if len(suspect.failed) == 0 {
			d.Overwrote = append(d.Overwrote, t.ID)
			continue
		}
		t.Failed = suspect.failed
		d.Transactions = append(d.Transactions, t)
	}
	slices.SortStableFunc(d.Transactions, func(a, b Transaction) int { return cmp.Compare(a.At, b.At) })
	return nil
}

// reaches reports whether a write is to the rewind's keys.
func (s *doubtSearch) reaches(w TransactionWrite) bool {
	return len(keys.Overlapping(s.switched, w.keys())) > 0
}

func (s *doubtSearch) pages(ctx context.Context, spans []Span, check []*pb.Premise) iter.Seq2[*pb.PageResult, error] {
	q := s.query.CloneVT()
	if q.Premises = (&pb.PremisesQuery{Check: check}); check == nil {
		q.Premises.About, q.Premises.Overwrites = s.switched, true
	}
	return s.c.pages(ctx, query{spans: spans, at: s.at, opts: route.ReadOptions{Unordered: true}, kind: &pb.Page{Query: &pb.Page_Plan{Plan: q}}})
}

// check has some premises judged where their keys are.
func (s *doubtSearch) check(ctx context.Context, premises []*pb.Premise) error {
	if len(premises) == 0 {
		return nil
	}
	slices.SortStableFunc(premises, func(a, b *pb.Premise) int { return bytes.Compare(a.Condition.Key, b.Condition.Key) })
	about := keys.Normalize(each(premises, func(p *pb.Premise) *pb.Span { return keys.OfPremise(p.Condition) }))
	_, err := total(s.pages(ctx, spansOf(keys.Common(about, s.switched)), premises), func(page *pb.PageResult) {
		for _, p := range page.Premises {
			s.note(p)
		}
	})
	return err
}

func (s *doubtSearch) note(p *pb.Premise) {
	id := transactionID(p.At, p.Transaction)
	if failed := s.suspects[id].failed; p.Condition == nil {
		s.suspects[id] = suspect{failed, p.Chosen}
	} else if len(failed) < named {
		failed = append(failed, failedConditionOf(p))
		slices.SortFunc(failed, func(a, b FailedCondition) int { return bytes.Compare(a.Key, b.Key) })
		s.suspects[id] = suspect{failed, p.Chosen}
	}
}
