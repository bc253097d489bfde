package console

import (
	"cmp"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/ui/view"
)

// This file turns parameters into a plan, and a plan into parameters.

// linkedSpans is the most spans that a link to a plan is made for.
const linkedSpans = 500

// chosenSpans is for pages that change something, and so cover every key only if told to.
func (v *visit) chosenSpans() ([]client.Span, error) {
	spans, err := v.namedSpans()
	switch all := v.Param("all") != ""; {
	case err != nil:
		return nil, err
	case all && len(spans) > 0:
		return nil, mistakef("either name prefixes and keys, or tick “Every key”, not both")
	case all:
		return []client.Span{client.All()}, nil
	case len(spans) == 0:
		return nil, mistakef("say which keys: type a prefix, or tick “Every key”")
	}
	return spans, nil
}

// writers returns the filter without its time.
func (v *visit) writers() (client.Filter, error) {
	f := client.Filter{Untagged: v.Param("untagged") != ""}
	for _, list := range []struct {
		param, noun string
		names       *[]string
	}{{"tag", "tag", &f.Tags}, {"tagprefix", "start of a tag", &f.TagPrefixes}, {"user", "user", &f.Users}} {
		for _, typed := range v.Params(list.param) {
			name, err := unquote(list.noun, typed)
			if err != nil {
				return f, err
			}
			if len(name) == 0 {
				return f, mistakef("the %s is empty; for the writes without a tag, tick “No tag”", list.noun)
			}
			*list.names = append(*list.names, string(name))
		}
	}
	return f, nil
}

// exact reads a time that must be a timestamp by now, so that it is the one previewed. It is 0 if it is not given.
func (v *visit) exact(name string) (at client.Timestamp, _ error) {
	if typed := v.Param(name); typed != "" && (at.UnmarshalText([]byte(typed)) != nil || at <= 0) {
		return 0, errNoTime
	}
	return at, nil
}

var errNoTime = mistakef("say what time to go back to, or pick it on the timeline")

func (v *visit) dependents() (client.Dependents, error) {
	for _, d := range []client.Dependents{client.KeepDependents, client.UndoDependents, client.CutTransactions} {
		if typed := v.Param("dependents"); typed == "" || typed == d.String() {
			return d, nil
		}
	}
	return 0, mistakef("%q is not one of keep, undo and cut", v.Param("dependents"))
}

func (v *visit) plan() (plan client.RewindPlan, err error) {
	if v.Param("preview") != "" {
		return v.savedPlan()
	}
	dependents, err := v.dependents()
	if err != nil {
		return plan, err
	} else if v.Param("undo") != "" {
		plan.Undo, err = rewindID(v.Param("undo"))
	} else {
		plan, err = v.choice()
	}
	plan.Dependents, plan.AcceptOldHistory = dependents, v.Param("acceptold") == "1"
	switch f := plan.Filter; {
	case err != nil || plan.Undo != 0:
		return plan, err
	case v.expression("where") != "" && v.Page.Name != "plan": // only that page applies it
		return plan, mistakef("start a rewind from its preview")
	case f.List != nil || v.expression("where") != "":
	case plan.To == 0 && !f.NamesTags():
		return plan, errNoTime
	case f.Until != 0 && f.Until <= plan.To:
		return plan, mistakef("“Up to” must be after the time to go back to")
	case f.Empty() && plan.Dependents != client.KeepDependents:
		return plan, mistakef("without a tag, a user or an end, every write since that time is discarded, so there are no dependents to choose for")
	}
	plan.MaxDiscards, err = v.limit("most")
	return plan, err
}

// choice returns the keys, the times and the filter, which a fix has too.
func (v *visit) choice() (plan client.RewindPlan, _ error) {
	var errs [7]error
	var prefixes, ranges []client.Span
	plan.Spans, errs[0] = v.chosenSpans()
	plan.Filter, errs[1] = v.writers()
	plan.To, errs[2] = v.exact("at")
	plan.Filter.Until, errs[3] = v.exact("upto")
	prefixes, errs[4] = v.spansOf("leave", "prefix")
	ranges, errs[5] = v.spansOf("leaverange", "range")
	if v.Param("nocounters") != "" {
		plan.NotCounters = []client.Span{client.All()}
	}
	plan.Filter.List, errs[6] = v.list()
	plan.Leave, plan.IgnoreAlwaysLeave = slices.Concat(prefixes, ranges), v.Param("ignorealwaysleave") != ""
	if typed := strings.TrimSpace(v.Param("transaction")); typed != "" {
		var id client.TransactionID
		if err := id.UnmarshalText([]byte(typed)); err != nil {
			return plan, err
		}
		plan = plan.Only(id)
	}
	return plan, cmp.Or(errs[:]...)
}

// planLink returns the address of a plan's preview.
func planLink(plan client.RewindPlan) link {
	query := url.Values{}
	if plan.Undo != 0 {
		query.Add("undo", strconv.FormatUint(plan.Undo, 10))
	}
	for _, span := range plan.Spans {
		kind, arg := view.SpanWords(span)
		query.Add(kind, cmp.Or(arg, "1"))
	}
	for _, span := range plan.Leave {
		if kind, arg := view.SpanWords(span); kind == "prefix" {
			query.Add("leave", arg)
		} else {
			query.Add("leaverange", view.Range(span))
		}
	}
	if view.SaysNoCounters(plan) {
		query.Add("nocounters", "1")
	}
	for name, at := range map[string]client.Timestamp{"at": plan.To, "upto": plan.Filter.Until} {
		if at != 0 {
			query.Add(name, at.String())
		}
	}
	for param, names := range map[string][]string{"tag": plan.Filter.Tags, "tagprefix": plan.Filter.TagPrefixes, "user": plan.Filter.Users} {
		for _, name := range names {
			query.Add(param, text.Value(name))
		}
	}
	if id := plan.Filter.Transaction; id.Given() {
		query.Add("transaction", id.String())
		query.Del("upto")
		query.Del("at")
	}
	if list := plan.Filter.List; list != nil {
		query.Add("list", list.String())
	}
	if plan.IgnoreAlwaysLeave {
		query.Add("ignorealwaysleave", "1")
	}
	if plan.Filter.Untagged {
		query.Add("untagged", "1")
	}
	if plan.AcceptOldHistory {
		query.Add("acceptold", "1")
	}
	if plan.Dependents != client.KeepDependents {
		query.Add("dependents", plan.Dependents.String())
	}
	return link{"rewind", query}
}

// alternative is a view.Alternative with the address of its preview.
type alternative struct {
	Why  string
	Link link
}

func alternatives(all []view.Alternative) (linked []alternative) {
	for _, a := range all {
		if len(a.Plan.Spans) <= linkedSpans {
			linked = append(linked, alternative{a.Why, planLink(a.Plan)})
		}
	}
	return linked
}
