package console

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/ui/view"
)

// This file declares checks and counters. Each is first tried on the data, and then confirmed.

// formTerms is how many terms of a sum the form has room for, beyond those that are given.
const formTerms = 3

type termInputs struct{ Prefix, Amount, Group string }

// Terms returns the rows of the form for a sum, with some empty ones last.
func (v *visit) Terms() (rows []termInputs) {
	at := func(name string, i int) string {
		if values := v.r.Form[name]; i < len(values) {
			return values[i]
		}
		return ""
	}
	for i := range v.r.Form["term"] {
		if row := (termInputs{at("term", i), at("amount", i), at("group", i)}); row != (termInputs{}) {
			rows = append(rows, row)
		}
	}
	return append(rows, make([]termInputs, max(formTerms-len(rows), 1))...)
}

func (v *visit) checkSettings() (s client.CheckSettings, err error) {
	s = client.CheckSettings{Name: strings.TrimSpace(v.Param("name")), FreezeUntagged: v.Param("freezeuntagged") != "", AcceptExisting: v.Param("acceptexisting") != ""}
	if typed := strings.TrimSpace(v.Param("freezeafter")); typed != "" {
		if s.FreezeAfter, err = strconv.ParseUint(typed, 10, 64); err != nil || s.FreezeAfter == 0 {
			return s, mistakef("%q is not a number of breaks; leave it empty for a check that never freezes", typed)
		}
	}
	if err := keys.CheckCheckName(s.Name); err != nil {
		return s, mistakef("%v", err)
	}
	if v.Param("how") != "sum" {
		if s.Require = v.expression("require"); s.Require == "" {
			return s, mistakef("say what every row must pass")
		}
		s.Spans, err = v.chosenSpans()
		return s, err
	}
	for _, row := range v.Terms() {
		prefix, err := unquote("prefix", row.Prefix)
		if row == (termInputs{}) {
			continue
		} else if err != nil || len(prefix) == 0 || strings.TrimSpace(row.Amount) == "" {
			return s, cmp.Or(err, mistakef("give each term a prefix and an amount"))
		}
		s.Terms = append(s.Terms, client.CheckTerm{Prefix: prefix, Amount: row.Amount, Group: strings.TrimSpace(row.Group)})
	}
	if len(s.Terms) == 0 {
		return s, mistakef("give the terms that must add up to zero")
	}
	return s, nil
}

func (v *visit) previewCheck() error {
	if v.Param("how") == "" {
		return v.add("hint", "Say what must hold. A preview tries it on the data, and changes nothing.")
	}
	s, err := v.checkSettings()
	if err == nil {
		err = client.ChecksOf(v.db).Validate(v.ctx, s)
	}
	if err != nil {
		return err
	}
	old, err := namesake(v.ctx, v.db, &s)
	if err != nil {
		return err
	}
	return v.section("checkPreview", "Trying it on the data", func() (any, error) {
		form, spans := v.Here().Without("zone"), s.Spans
		for _, name := range []string{"term", "amount", "group"} { // an empty group must keep its place
			form.query[name] = v.r.Form[name]
		}
		for _, t := range s.Terms {
			spans = append(spans, client.Prefix(t.Prefix))
		}
		tried, err := tryCheck(v.ctx, v.db, s)
		shown := client.Check{CheckSettings: s}
		cautious := s.FreezeAfter > 0 && !s.AcceptExisting
		if old != nil && freezingOf(old) == freezingOf(&shown) && old.Owner == v.User && !old.Withheld { // the rows are not judged again
			cautious = false
		}
		shown.Withheld = cautious && tried.failing
		preview := map[string]any{
			"Name": s.Name, "Rule": view.CheckRule(shown), "Freezes": view.CheckFreezing(shown), "Tried": tried.sentences, "Form": form.With("was", freezingOf(old)),
			"Failing": tried.failing, "Withheld": shown.Withheld, "Unsure": cautious && tried.unsure && !tried.failing, "Allowed": s.FreezeAfter == 0 || v.mayRewind(spans),
		}
		if old != nil {
			preview["Was"] = view.CheckFreezing(*old)
		}
		return preview, err
	})
}

func (v *visit) addCheck() error {
	s, err := v.checkSettings()
	if err = cmp.Or(err, v.confirmed(s.Name)); err != nil {
		return err
	}
	old, err := namesake(v.ctx, v.db, &s)
	if err != nil {
		return err
	} else if is := freezingOf(old); old != nil && is != v.Param("was") && is != freezingOf(&client.Check{CheckSettings: s}) {
		return &client.Error{Kind: client.ErrConflict, Message: "a check of that name has been declared or changed since the preview, so nothing was changed; preview it again"}
	}
	if _, err = client.ChecksOf(v.db).Add(v.ctx, s); err == nil {
		v.redirect(v.Link("checks").With("name", text.Value(s.Name)))
	}
	return err
}

func (v *visit) removeCheck() error {
	name, err := v.bytes("name")
	if err = cmp.Or(err, v.confirmed(v.Param("name"))); err == nil {
		err = client.ChecksOf(v.db).Remove(v.ctx, string(name))
	}
	if err == nil {
		v.redirect(v.Link("checks"))
	}
	return err
}

// counterChange returns what the form declares, and what must be typed to confirm that. The phrase is empty if it declares nothing.
func (v *visit) counterChange() (change client.CounterChange, phrase string, _ error) {
	spans, err := v.spansOf("counter", "prefix")
	for _, s := range spans {
		change.Add = append(change.Add, s.Start)
	}
	switch change.None = v.Param("none") != ""; {
	case err != nil || len(spans) == 0 && !change.None:
		return change, "", err
	case len(spans) == 0:
		return change, "none", nil
	case change.None:
		return change, "", mistakef("either type the counters' prefixes, or tick “There are none”, not both")
	}
	return change, text.Value(change.Add[0]), nil
}

// counters shows what is declared, and the keys that the form would add to that.
func (v *visit) counters() error {
	change, phrase, err := v.counterChange()
	if err != nil {
		return err
	}
	return v.section("counterList", "Reading the counters", func() (any, error) {
		policy, err := v.db.Policy(v.ctx)
		if err != nil {
			return nil, err
		}
		spans := policy.CounterSpans()
		shown := map[string]any{"Declared": spans, "Answered": policy.CountersAnswered(), "Phrase": phrase, "Form": v.Link("", "counter", "none"), "Allowed": view.Covers(v.Administers, []client.Span{client.All()})}
		if phrase == "" {
			return shown, nil
		}
		if err := change.CheckValues(v.ctx, v.db); err != nil {
			return nil, err
		}
		spans = nil
		for _, prefix := range change.Add {
			spans = append(spans, client.Prefix(prefix))
		}
		if shown["Added"] = spans; len(spans) > 0 {
			rows, err := v.db.Scan(v.ctx, spans, client.ScanOptions{At: client.AsOfNow, Limit: shownSamples + 1}).Collect()
			shown["More"], rows = len(rows) > shownSamples, slices.Clip(rows[:min(len(rows), shownSamples)])
			var examples []dataRow
			for _, row := range rows {
				examples = append(examples, dataRow{Key: text.Short(row.Key, previewBytes), Value: text.Short(row.Value, previewBytes)})
			}
			shown["Examples"] = examples
			return shown, err
		}
		return shown, nil
	})
}

func (v *visit) declareCounters() error {
	change, phrase, err := v.counterChange()
	if err == nil && phrase == "" {
		err = mistakef("type the counters' prefixes, or tick “There are none”")
	}
	if err = cmp.Or(err, v.confirmed(phrase)); err == nil {
		_, err = v.db.DeclareCounters(v.ctx, change)
	}
	if err == nil {
		v.redirect(v.Carry("counters"))
	}
	return err
}
