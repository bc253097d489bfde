package replica

import (
	"cmp"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// gapSet has the intervals in which recoveries may have lost writes to the range's keys. It is stored as one record.
type gapSet []*pb.Gap

// checkRead refuses a read as of a time in a gap, since the lost replicas may have given another answer.
// That goes for a read that compares with the state at such a time too.
// It also refuses a feed that would pass over one, whose consumer may have seen writes that are gone.
func (s *gapSet) checkRead(q *Request, at int64) error {
	if len(*s) == 0 {
		return nil
	}
	for _, gap := range *s {
		from := at
		switch v := q.GetPage().GetVersions(); {
		case v.GetAcrossGaps(), q.GetPage().GetChains().GetTally(): // these ask only which writes have survived
			return nil
		case v != nil && !v.Copy:
			from = v.From
		case q.GetPage().GetFix().GetChanges() != nil:
			from = q.GetPage().GetFix().To
		case q.GetPage().GetPlan().GetWholeSince() != 0:
			from = q.GetPage().GetPlan().WholeSince
		}
		if from < gap.Until && at > gap.After && len(keys.Overlapping(q.Keys(), gap.Span)) > 0 {
			return keys.InGap(gap)
		}
	}
	return cmp.Or(s.checkState(q.Keys(), q.GetPage().GetDiff().GetFrom()), s.checkState(q.Keys(), restoredBy(q.GetPage())))
}

// restoredBy returns the time whose state a page's rewind would bring back, or 0.
func restoredBy(p *pb.Page) int64 {
	switch after, plan, chains := keys.AfterRewindOf(p), p.GetPlan(), p.GetChains(); {
	case p.GetFix() != nil || after.GetFix() != nil:
		return cmp.Or(p.GetFix().GetFix(), after.GetFix()).GetSet().GetOld()
	case restoresState(after.GetRule()):
		return after.To
	case restoresState(plan.GetRule()) && !plan.Committed:
		return plan.To
	case restoresState(chains.GetRule()) && !chains.Tally:
		return chains.To
	}
	return 0
}

// restoresState reports whether a rewind promises the state at its time. Any other takes back chosen writes, and its time only bounds the search for them.
func restoresState(rule *pb.Rule) bool { return rule != nil && !rule.Selective() }

// checkState refuses whatever needs to know what some keys held at a time in a gap.
func (s *gapSet) checkState(spans []*pb.Span, at int64) error {
	for _, gap := range *s {
		if gap.After < at && at < gap.Until && len(keys.Overlapping(spans, gap.Span)) > 0 {
			return keys.InGap(gap)
		}
	}
	return nil
}

// checkConditions refuses to say that keys are unchanged since a time in a gap. What was read then may be lost.
func (s *gapSet) checkConditions(t *pb.Txn) error {
	for _, c := range t.GetConditions() {
		if len(*s) > 0 && c.Target == pb.Condition_UNCHANGED_SINCE {
			if err := s.checkState([]*pb.Span{keys.OfCondition(c)}, c.At); err != nil {
				return err
			}
		}
	}
	return nil
}

// mayHaveLost reports whether an earlier try of a transaction may have committed in a gap. Its writes in other ranges would still be there.
func (s *gapSet) mayHaveLost(t *pb.Txn) bool {
	return slices.ContainsFunc(*s, func(gap *pb.Gap) bool { return t.Start < gap.Until && keys.Contains(gap.Span, keys.Anchor(t)) })
}

// set keeps the parts of gaps that are within the writer's range.
func (s *gapSet) set(w recordWriter, gaps []*pb.Gap) {
	had := len(*s) > 0
	*s = nil
	for _, gap := range gaps {
		if keys.Overlap(gap.Span, w.desc.Span) {
			*s = append(*s, &pb.Gap{Span: keys.Intersect(gap.Span, w.desc.Span), After: gap.After, Until: gap.Until})
		}
	}
	if len(*s) > 0 {
		w.set(gapsKey, &pb.Gaps{Gaps: *s})
	} else if had {
		w.delete(gapsKey)
	}
}

func (s *gapSet) load(value []byte) error {
	stored := new(pb.Gaps)
	err := pb.DecodeStored(stored, value)
	*s = stored.Gaps
	return err
}

func (s *gapSet) split(right *gapSet, toLeft, toRight recordWriter) {
	right.set(toRight, *s)
	s.set(toLeft, *s)
}
