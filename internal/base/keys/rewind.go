package keys

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// MaxSpanBytes bounds the encoding of a rewind's spans. It leaves room for the job's pin in the one transaction that records both.
const MaxSpanBytes = MaxTxnBytes * 3 / 4

// maxLeaveBytes bounds the spans that a rewind leaves, since its record holds them all.
const maxLeaveBytes = 64 << 10

// CheckRewind refuses a rewind that is malformed or past a limit.
func CheckRewind(r *pb.StartRewind) error {
	r = cmp.Or(r, new(pb.StartRewind))
	err := cmp.Or(within("the token", len(r.GetToken()), "bytes", maxToken), checkText("the reason", r.GetReason(), MaxReason), checkNotCounters(r.NotCounters),
		within("the expression", len(r.Narrowing.GetWhere())+len(r.Narrowing.GetWhereAmongNamed()), "bytes", maxLeaveBytes), checkLeave(r.Spans, r.LeaveUnasked))
	if err != nil {
		return err
	}
	if r.Fix != nil {
		return checkStartFix(r)
	}
	rule, filtered := &pb.Rule{Filter: r.GetFilter(), Dependents: r.GetDependents()}, r.GetOnlyTag() != "" || !r.GetFilter().Empty()
	if err := checkList(r, filtered); err != nil {
		return err
	}
	switch {
	case r.Seen != nil && (filtered || r.Undoes != 0 || r.Seen.At < r.To):
		return invalid("only a rewind without a filter can be bounded by a preview, which must be from after the time to go back to")
	case r.GetUndoes() == 0 && !filtered && (r.GetDependents() != pb.Rule_KEEP || r.MaxDiscards != nil):
		return invalid("a rewind without a filter takes back every write in its spans, so it has no dependents to keep, discard or cut")
	case r.GetUndoes() == 0:
		return cmp.Or(CheckSpans(r.Spans), checkPast(r.To, 0), checkText("the tag", r.OnlyTag, MaxTag), checkNewRule(rule, r.OnlyTag), checkLeave(r.Spans, r.Leave),
			within("the list of spans", (&pb.Job{Spans: r.Spans}).SizeVT(), "bytes", MaxSpanBytes))
	case len(r.Spans)+len(r.Leave) > 0 || r.To != 0 || filtered:
		return invalid("an undo takes its spans, time and tag from the rewind that it undoes")
	case r.Dependents == pb.Rule_UNDO:
		return invalid("an undo never discards later writes: it keeps its dependents, or cuts them")
	}
	return checkRule(rule)
}

func checkRule(r *pb.Rule) error {
	if _, known := pb.Rule_Dependents_name[int32(r.GetDependents())]; !known {
		return invalid("unknown choice %d of what to do with dependents", r.GetDependents())
	}
	return cmp.Or(CheckFilter(r.GetFilter()), checkTime(r.GetUndoes()))
}

// checkNewRule refuses a rule that would pass for the undo of a rewind of disk format 1, which keeps no transaction whole,
// and yet choose clients' writes.
func checkNewRule(r *pb.Rule, onlyTag string) error {
	f := r.GetFilter()
	tags := f.GetTags()
	if onlyTag != "" {
		tags = append(slices.Clip(tags), onlyTag)
	}
	if (&pb.Rule{Filter: &pb.Filter{Tags: tags}}).UndoesFormat1() && (len(f.GetTagPrefixes()) > 0 || f.GetUntagged()) {
		return invalid("%q is the tag of a rewind, which is not a write: leave it out of the filter, and undo that rewind by itself", tags[0])
	}
	return checkRule(r)
}

func checkNotCounters(spans []*pb.Span) error {
	if len(spans) == 0 {
		return nil
	}
	return cmp.Or(CheckSpans(spans), within("the list of keys that are not counters", (&pb.Job{NotCounters: spans}).SizeVT(), "bytes", maxLeaveBytes))
}

func checkLeave(spans, leave []*pb.Span) error {
	if len(leave) == 0 {
		return nil
	}
	if err := cmp.Or(CheckSpans(leave), within("the list of keys to leave", (&pb.Job{Leave: leave}).SizeVT(), "bytes", maxLeaveBytes)); err != nil {
		return err
	}
	if len(Subtract(spans, leave)) == 0 {
		return invalid("the rewind would leave all of its spans")
	}
	return nil
}

// CheckPreview refuses a preview that is malformed or past a limit.
func CheckPreview(p *pb.PreviewRewind) error {
	if p.GetAt() <= 0 {
		return invalid("a preview needs a timestamp")
	} else if p.Rule.GetSuspects() != nil {
		return invalid("only a planner may name suspects")
	}
	if err := cmp.Or(CheckSpans(p.Spans), checkPast(p.To, p.At), checkSearch(p), checkRule(p.Rule), checkNotCounters(p.NotCounters), checkFixPreview(p)); err != nil {
		return err
	}
	if left := p.GetLowered().GetSpans(); len(left) > 0 {
		return cmp.Or(checkLeave(p.Spans, p.Leave), CheckSpans(left))
	}
	if changes := p.GetChanges(); changes != nil {
		return cmp.Or(checkLeave(p.Spans, p.Leave), CheckSpans(changes.Spans))
	}
	return checkLeave(p.Spans, p.Leave)
}

// NothingToRewind returns the error for a rewind that finds nothing in its spans.
func NothingToRewind(f *pb.Filter) error {
	switch tags := f.GetTags(); {
	case f.Empty():
		return pb.Errorf(pb.Code_NOT_FOUND, "the spans had no key at that time, and have had no write since")
	case len(tags) == 1 && strings.HasPrefix(tags[0], pb.RewindTagPrefix):
		return pb.Errorf(pb.Code_NOT_FOUND, "%q is the tag of a rewind, which is not a write: undo that rewind instead", tags[0])
	}
	return pb.Errorf(pb.Code_NOT_FOUND, "the spans have had no write %s since that time", FormatFilter(f))
}

// FormatFilter shows in a message which writes a filter chooses.
func FormatFilter(f *pb.Filter) string {
	quoted := func(lead string, names []string) (phrases []string) {
		for _, name := range names[:min(len(names), 3)] {
			phrases = append(phrases, fmt.Sprintf("%s %q", lead, name))
		}
		if len(names) > len(phrases) {
			phrases = append(phrases, fmt.Sprintf("%d more", len(names)-len(phrases)))
		}
		return phrases
	}
	tags := slices.Concat(quoted("tagged", f.GetTags()), quoted("with a tag that starts with", f.GetTagPrefixes()))
	if f.GetUntagged() {
		tags = append(tags, "without a tag")
	}
	tests := []string{strings.Join(tags, " or "), strings.Join(quoted("by", f.GetUsers()), " or ")}
	if f.GetList() != nil {
		tests = append(tests, "of a listed transaction")
	} else if f.GetUntil() != 0 {
		tests = append(tests, "up to "+hlc.Format(f.Until))
	}
	return strings.Join(slices.DeleteFunc(tests, func(test string) bool { return test == "" }), ", ")
}

// Oldest returns the time that a page looks back to, or 0 if it reads only as of its own.
func Oldest(p *pb.Page) int64 {
	if p.GetChains().GetRemains() {
		return 0
	}
	if after := AfterRewindOf(p); after != nil {
		return min(OldestOfFix(after.Fix, after.To), cmp.Or(p.GetDiff().GetFrom(), after.To))
	}
	if q := p.GetFix(); q != nil {
		return OldestOfFix(q.Fix, q.To)
	}
	return max(p.GetDiff().GetFrom(), p.GetPlan().GetTo(), p.GetActivity().GetFrom(), p.GetChosen().GetFrom(), p.GetVacant().GetFrom(), p.GetWritesIn().GetAfter(), p.GetChains().GetTo(),
		p.GetVersions().GetFrom())
}
