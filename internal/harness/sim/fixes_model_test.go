package sim

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/ebbkv/ebb/client"
)

// The model of fixes knows what each transaction meant, and nothing of how a fix works.
//
// In the ledger, each transaction adds a bit of its own to some amounts. So the data shows which transactions are in effect, and
// after every commit it must be just what those meant, in order. One that was applied twice, or in part, leaves no such set.
//
// Memos are fixed key by key, so each is judged by its own history.

var (
	lasting    = []string{"c0", "c1", "c2", "c3", "f0", "f1", "f2", "f3", "k0", "k1"} // documents that always exist
	passing    = []string{"g0", "g1", "g2", "g3"}                                     // documents that come and go
	balances   = []string{"a0", "a1", "h0", "h1"}                                     // numbers that are added to
	memos      = []string{"n0", "n1", "n2", "n3", "n4", "n5", "n6", "n7", "p0", "p1", "p2", "p3"}
	ledgerKeys = slices.Concat(lasting, passing, balances)
)

// sheet is every document, and with only Owed, a balance.
type sheet struct{ F, G, Owed int64 }

// intent is one thing that a transaction meant to do.
type intent struct {
	verb, key string // set F, set G, create, delete, clear or charge
	number    int64
}

func (i intent) on(books map[string]sheet) {
	s, exists := books[i.key]
	switch {
	case i.verb == "create":
		books[i.key] = sheet{F: i.number, G: i.number}
	case i.verb == "delete":
		delete(books, i.key)
	case i.verb == "clear":
		maps.DeleteFunc(books, func(key string, _ sheet) bool { return slices.Contains(passing, key) })
	case !exists:
	case i.verb == "set F":
		books[i.key] = sheet{i.number, s.G, s.Owed}
	case i.verb == "set G":
		books[i.key] = sheet{s.F, i.number, s.Owed}
	default:
		books[i.key] = sheet{s.F, s.G, s.Owed + i.number}
	}
}

// meant is a transaction that may have committed. Its last intent is a charge.
type meant struct {
	intents []intent
	// saw has the documents that it read, and nil for those that were absent.
	saw map[string]*sheet
	// The rest is learned from the history.
	at       client.Timestamp
	tag      string
	inEffect bool
}

func (m *meant) String() string { return fmt.Sprintf("%s at %d %v", m.tag, m.at, m.intents) }

func (m *meant) shownIn(books map[string]sheet) bool {
	charge := m.intents[len(m.intents)-1]
	return books[charge.key].Owed&charge.number != 0
}

func sheetOf(value []byte) (s sheet, err error) {
	if !strings.HasPrefix(string(value), "{") {
		s.Owed, err = strconv.ParseInt(string(value), 10, 64)
		return s, err
	}
	return s, json.Unmarshal(value, &s)
}

// keyVersion is a link of some key's history.
type keyVersion struct {
	key string
	client.Version
}

// fixModel judges a run.
type fixModel struct {
	meant []*meant
	jobs  map[string]client.Rewind // by tag
	// erased is a passing document, or empty.
	erased string

	books     map[string]sheet
	committed []*meant
	// writes and flips count what has been done under each tag.
	writes, flips map[string]uint64
	lastFixed     map[string]client.Timestamp
}

// checkLedger takes the versions of the ledger's keys, which began as zeroes.
func (m *fixModel) checkLedger(history []keyVersion) error {
	m.books, m.writes, m.flips, m.lastFixed = m.replay(), map[string]uint64{}, map[string]uint64{}, map[string]client.Timestamp{}
	slices.SortStableFunc(history, func(a, b keyVersion) int { return cmp.Compare(a.At, b.At) })
	for len(history) > 0 {
		n := 1
		for n < len(history) && history[n].At == history[0].At {
			n++
		}
		if err := m.commit(history[:n]); err != nil {
			return fmt.Errorf("at %d, after %s wrote %s: %w", history[0].At, history[0].Tag, history[0].key, err)
		}
		history = history[n:]
	}
	return nil
}

// replay returns what the transactions that are in effect meant.
func (m *fixModel) replay() map[string]sheet {
	books := map[string]sheet{}
	for _, key := range slices.Concat(lasting, balances) {
		books[key] = sheet{}
	}
	for _, t := range m.committed {
		for _, i := range t.intents {
			if t.inEffect {
				i.on(books)
			}
		}
	}
	delete(books, m.erased)
	return books
}

// commit takes the versions of one timestamp.
func (m *fixModel) commit(versions []keyVersion) (err error) {
	before, tags := maps.Clone(m.books), map[string]string{}
	for _, v := range versions {
		if delete(m.books, v.key); v.Exists {
			if m.books[v.key], err = sheetOf(v.Value); err != nil {
				return err
			}
		}
		if tags[v.key] = v.Tag; strings.HasPrefix(v.Tag, "fix:") {
			m.lastFixed[v.key] = v.At
		}
		if err := m.noteWrite(v); err != nil {
			return err
		}
	}
	for _, t := range m.meant {
		if t.shownIn(m.books) != t.inEffect {
			if err := m.flip(t, tags[t.intents[len(t.intents)-1].key], versions[0].At, before); err != nil {
				return err
			}
			for _, i := range t.intents { // a draft's transactions commit together, in order
				i.on(before)
			}
		}
	}
	if wanted := m.replay(); !maps.Equal(m.books, wanted) {
		return fmt.Errorf("the ledger holds %v, but its transactions meant %v", m.books, wanted)
	}
	return nil
}

func (m *fixModel) noteWrite(v keyVersion) error {
	job, known := m.jobs[v.Tag]
	if m.writes[v.Tag]++; strings.HasPrefix(v.Tag, "fix:") && (!known || v.At != job.At) {
		return fmt.Errorf("%s wrote %s at %d, and its record has it commit at %d", v.Tag, v.key, v.At, job.At)
	}
	return nil
}

// flip notes that a transaction has come into effect, or gone out of it.
func (m *fixModel) flip(t *meant, tag string, at client.Timestamp, before map[string]sheet) error {
	job := m.jobs[tag]
	t.inEffect = !t.inEffect
	m.flips[tag]++
	switch {
	case t.at == 0:
		t.at, t.tag, m.committed = at, tag, append(m.committed, t)
		for key, saw := range t.saw {
			if held, exists := before[key]; key != m.erased && (exists != (saw != nil) || exists && held != *saw) {
				return fmt.Errorf("%v committed although %s had changed from %v to %v", t, key, saw, held)
			}
		}
	case job.ID != 0 && job.Fix == nil: // rewinds have their own model
	case job.Fix == nil || job.Fix.Plan.Revert == nil:
		return fmt.Errorf("%v was applied twice, or overwritten", t)
	case strings.HasPrefix(job.Filter.Tags[0], "fix:"): // it reverts a fix, which may have reverted anything
	case t.inEffect || t.tag != job.Filter.Tags[0] || t.at > job.Fix.Plan.At:
		return fmt.Errorf("%v is not one that the fix chose", t)
	}
	return nil
}

// missed returns a transaction with a tag that is in effect, and that nothing excuses a revert from taking back.
func (m *fixModel) missed(tag string) *meant {
	for i, t := range m.committed {
		if t.inEffect && t.tag == tag && !m.excused(t, m.committed[i+1:]) {
			return t
		}
	}
	return nil
}

func (m *fixModel) excused(t *meant, later []*meant) bool {
	if !slices.ContainsFunc(t.intents, func(i intent) bool { return !slices.Contains(balances, i.key) }) {
		return true // it only added
	}
	whole := func(i intent) bool { return i.verb == "create" || i.verb == "delete" || i.verb == "clear" }
	return slices.ContainsFunc(t.intents, func(i intent) bool {
		// What a span delete found, and what an erased key held, the model does not know.
		if i.verb == "clear" || i.key == m.erased || !slices.Contains(balances, i.key) && m.lastFixed[i.key] > t.at {
			return true
		}
		return slices.ContainsFunc(later, func(l *meant) bool {
			return slices.ContainsFunc(l.intents, func(j intent) bool {
				// A span delete stays on record even once a fix has revived its keys.
				return j.verb == "clear" && slices.Contains(passing, i.key) ||
					l.inEffect && i.key == j.key && (whole(i) || whole(j) || i.verb == j.verb && i.verb != "charge")
			})
		})
	})
}

// checkMemo takes one memo's versions, oldest first. Writers set F or G. A fix reverts F, or adds its id to Owed.
func (m *fixModel) checkMemo(history []keyVersion) error {
	var wanted sheet
	// settings has each change of F since the last fix, with the value beneath it.
	type setting struct {
		keyVersion
		beneath int64
	}
	var settings []setting
	chosen := func(s setting, job client.Rewind) bool { return s.Tag == "blank" && s.At <= job.Fix.Plan.At }
	fixedBy := map[string]bool{}
	for _, v := range history {
		found, err := sheetOf(v.Value)
		if err = cmp.Or(err, m.noteWrite(v)); err != nil {
			return err
		}
		switch job := m.jobs[v.Tag]; {
		case job.Fix == nil:
			if found.F != wanted.F {
				settings = append(settings, setting{v, wanted.F})
			}
			wanted.F, wanted.G = found.F, found.G
		case fixedBy[v.Tag]:
			return fmt.Errorf("%s wrote %s twice", v.Tag, v.key)
		case job.Fix.Plan.Set != nil:
			wanted.Owed, settings = wanted.Owed+1, nil
		case len(settings) == 0 || !chosen(settings[len(settings)-1], job):
			return fmt.Errorf("%s had nothing to revert in %s", v.Tag, v.key)
		default:
			for n := len(settings) - 1; n >= 0 && chosen(settings[n], job); n-- {
				wanted.F = settings[n].beneath
			}
			settings = nil
		}
		if fixedBy[v.Tag] = true; found != wanted {
			return fmt.Errorf("%s gave %s the value %+v at %d, and not %+v", v.Tag, v.key, found, v.At, wanted)
		}
	}
	for _, job := range m.jobs {
		if job.Phase != client.Done || job.Fix == nil || job.Fix.Account.Kept > 0 && job.Fix.Plan.Set != nil || fixedBy[job.Tag()] {
			continue
		}
		if r := job.Fix.Plan.Revert; job.Fix.Plan.Set != nil || r != nil && r.Cut && len(settings) > 0 && chosen(settings[len(settings)-1], job) {
			return fmt.Errorf("%s missed %s", job.Tag(), history[0].key)
		}
	}
	return nil
}

// checkAccounts follows the other checks. A fix has counted just what it did, of which an erasure may have hidden some.
func (m *fixModel) checkAccounts() error {
	for _, tag := range slices.Sorted(maps.Keys(m.jobs)) {
		job := m.jobs[tag]
		if job.Fix == nil || job.Phase != client.Done {
			continue
		}
		a, plan := job.Fix.Account, job.Fix.Plan
		wholeTransactions := plan.Stored.Given() || plan.Revert != nil && !plan.Revert.Cut && !strings.HasPrefix(plan.Filter.Tags[0], "fix:")
		// Writes to one key share a version.
		shared := a.Adds > 0 || plan.Stored.Given()
		if a.Writes() < m.writes[tag] || !shared && m.erased == "" && a.Writes() != m.writes[tag] || wholeTransactions && a.Fixed != m.flips[tag] {
			return fmt.Errorf("%s has the account %+v, but made %d writes for %d transactions", tag, a, m.writes[tag], m.flips[tag])
		}
	}
	return nil
}
