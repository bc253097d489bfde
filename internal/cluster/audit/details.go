package audit

import (
	"cmp"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/base/text"
)

// An entry's details are a list of phrases. Each function here returns "" if it has nothing to say.

func join(phrases ...string) string {
	return strings.Join(slices.DeleteFunc(phrases, func(p string) bool { return p == "" }), ", ")
}

func when(holds bool, phrase string) string {
	if holds {
		return phrase
	}
	return ""
}

func quote[T string | []byte](name T) string { return fmt.Sprintf("%q", name) }

func named[M interface{ GetName() string }](action string) func(M) change {
	return func(m M) change { return inRecords(action, quote(m.GetName())) }
}

// list shows the items that fit in half of the details, and counts the rest.
func list[T any](label string, items []T, show func(T) string) string {
	words, size := []string{label}, 0
	for i, item := range items {
		if size > maxDetails/2 {
			words = append(words, fmt.Sprintf("and %d more", len(items)-i))
			break
		}
		word := show(item)
		words, size = append(words, word), size+len(word)+1
	}
	return when(len(items) > 0, strings.Join(words, " "))
}

func spans(label string, all []*pb.Span) string {
	return list(label, all, func(s *pb.Span) string {
		return cmp.Or(when(len(s.GetStart())+len(s.GetEnd()) == 0, "(all)"), keys.Format(s))
	})
}

func nodes(label string, ids ...uint32) string {
	return list(label, ids, func(id uint32) string { return fmt.Sprint(id) })
}

func grants(label string, all []*pb.Grant) string {
	return list(label, all, func(g *pb.Grant) string {
		var rights []string
		for _, r := range g.GetRights() {
			rights = append(rights, lower(r))
		}
		return strings.Join(rights, "+") + ":" + quote(g.GetPrefix())
	})
}

func moment(label string, at int64) string { return when(at != 0, label+" "+hlc.Format(at)) }

func period(label string, micros int64) string {
	return when(micros != 0, fmt.Sprint(label, " ", time.Duration(min(micros, sched.Forever.Microseconds()))*time.Microsecond))
}

func filter(f *pb.Filter) string {
	if f.Empty() {
		return ""
	}
	return "only " + keys.FormatFilter(f)
}

// place leaves out the parts of a URL in which someone might put a password.
func place(address string) string {
	u, err := url.Parse(address)
	if err != nil {
		return "a malformed URL"
	}
	return (&url.URL{Scheme: u.Scheme, Host: u.Host, Path: u.Path}).String()
}

func settings(s *pb.Settings) string {
	return join(period("retention", s.GetRetention()), period("repair after", s.GetRepairAfter()), when(s.GetSingleNode(), "single node"),
		when(s.GetRangeBytes() != 0, "range size "+text.Bytes(s.GetRangeBytes())), when(s.GetCopyRate() != 0, "copy rate "+text.Bytes(s.GetCopyRate())),
		list("counters", s.GetCounters(), quote), when(s.GetNoCounters(), "no counters"))
}

func describeUserChange(c *pb.ChangeUser) change {
	return inRecords(cmp.Or(when(c.GetAdd(), "user add"), "user change"), quote(c.GetName()), when(len(c.GetTokenHash()) > 0, "new token"),
		when(c != nil && c.Rate != nil, fmt.Sprint("rate ", c.GetRate())), grants("grant", c.GetGrant()), grants("revoke", c.GetRevoke()))
}

// describeRewind leaves out the expression of --where, which may quote a value.
func describeRewind(r *pb.StartRewind) change {
	c := inRecords("rewind started", when(r.GetUndoes() != 0, fmt.Sprint("undoes rewind ", r.GetUndoes())), moment("to", r.GetTo()),
		when(r.GetOnlyTag() != "", "only tag "+quote(r.GetOnlyTag())), filter(r.GetFilter()), when(r.GetDependents() != 0, "dependents "+lower(r.GetDependents())),
		when(r.GetIgnoreAlwaysLeave(), "ignore always-leave"), when(r.GetAcceptOldHistory(), "accept old history"),
		spans(cmp.Or(when(r.GetList() != nil, "listed keys within"), "keys"), r.GetSpans()), spans("leave", r.GetLeave()))
	if c.reason = r.GetReason(); r.GetFix() != nil {
		c.action, c.details = "fix started", join(describeFix(r.Fix), c.details)
	}
	return c
}

// describeFix leaves out the expressions, which may quote values that are erased later.
func describeFix(f *pb.Fix) string {
	switch source := f.Source.(type) {
	case *pb.Fix_Revert:
		return join("revert", list("fields", source.Revert.GetFields(), quote), list("additive", source.Revert.GetAdditive(), quote))
	case *pb.Fix_Restore:
		return join("restore from "+place(source.Restore.GetUrl()), moment("at", source.Restore.GetAt()), moment("until", source.Restore.GetUntil()))
	case *pb.Fix_Set:
		return join(fmt.Sprint("set ", len(source.Set.GetAssignments()), " fields"), moment("old", source.Set.GetOld()))
	}
	return fmt.Sprintf("draft %x", f.GetDraft().GetDigest())
}
