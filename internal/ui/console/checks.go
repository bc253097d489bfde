package console

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"strconv"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/ui/view"
)

// A check's page lists so many of its breaks, and about so many repairs.
const shownBreaks, shownRepairs = 50, 6

type checkCard struct {
	Name, State, Rule, Freezes, Existing string
	Checked                              *moment
	Problems                             []string
	Writers                              []breaker
	Breaks                               link
	// Clear is nil unless there is something to clear, and the user may rewind the check's keys.
	Clear *link
	// Repairs and Remove are set on a check's own page.
	Repairs []alternative
	Remove  *link
}

// breaker is one writer of one check.
type breaker struct {
	client.CheckWriter
	Check              string
	Page, Repair       link
	Since, Until, Held *moment
	// X is the place of its first break on a chart.
	X float64
}

func (v *visit) breaker(c client.Check, w client.CheckWriter) breaker {
	b := breaker{CheckWriter: w, Check: c.Name, Page: v.Link("checks").With("name", text.Value(c.Name)), Since: v.moment(w.First), Until: v.moment(w.Last), Held: v.moment(w.FrozenAt)}
	if b.Repair = b.Page; view.RepairOfWriter(w) != 0 { // any other repair is worked out on the check's page
		b.Repair = v.Link(fmt.Sprint("rewinds/", view.RepairOfWriter(w)))
	}
	return b
}

// checks shows every check, or the one that is named together with its breaks.
func (v *visit) checks() error {
	name, err := v.bytes("name")
	if err != nil {
		return err
	}
	all := make([]client.Check, 1)
	if len(name) == 0 {
		all, err = client.ChecksOf(v.db).List(v.ctx)
	} else {
		all[0], err = client.ChecksOf(v.db).Get(v.ctx, string(name))
	}
	if err != nil {
		return err
	}
	cards := make([]checkCard, len(all))
	for i, c := range all {
		cards[i] = v.checkCard(c)
	}
	if len(name) > 0 {
		if cards[0].Repairs = v.repairsOf(all[0], &cards[0]); all[0].Owner == v.User || view.Covers(v.Administers, all[0].Spans) {
			cards[0].Remove = new(cards[0].Breaks)
		}
	}
	if err := v.add("checkList", cards); err != nil || len(name) == 0 || len(all[0].Writers) == 0 {
		return err
	}
	return v.section("breakList", "Listing the breaks", func() (any, error) { return v.listBreaks(all[0]) })
}

func (v *visit) checkCard(c client.Check) checkCard {
	card := checkCard{
		Name: c.Name, State: view.CheckState(c), Rule: view.CheckRule(c), Freezes: view.CheckFreezing(c), Existing: view.CheckExisting(c),
		Checked: v.moment(c.Checked), Problems: view.CheckProblems(c, v.show), Breaks: v.Link("checks").With("name", text.Value(c.Name)),
	}
	for _, w := range c.Writers {
		card.Writers = append(card.Writers, v.breaker(c, w))
	}
	if (len(c.Writers) > 0 || c.SkippedUntil != 0) && v.mayRewind(c.Spans) {
		card.Clear = new(card.Breaks.To("checks/clear").With("until", c.Checked.String()))
	}
	return card
}

// repairsOf returns the repairs for a few of the writers that broke a check, and has their buttons lead to the likeliest.
func (v *visit) repairsOf(c client.Check, card *checkCard) (all []alternative) {
	from, _ := strconv.Atoi(v.Param("writer")) // without one, it starts with the first
	for i, w := range c.Writers {
		if w.Breaks == 0 || view.RepairOfWriter(w) != 0 {
			continue
		} else if i < from || len(all) >= shownRepairs {
			card.Writers[i].Repair = card.Breaks.With("writer", strconv.Itoa(i))
			continue
		}
		first := len(all)
		for _, repair := range view.RepairsOfBreaks(v.ctx, v.db, c, w) {
			offer := alternative{repair.Why, card.Breaks}
			if !repair.Withheld {
				offer.Link = repairLink(c, repair)
			}
			all = append(all, offer)
		}
		card.Writers[i].Repair = all[first].Link
	}
	return all
}

func repairLink(c client.Check, repair view.CheckRepair) link {
	preview := fixLink(repair.Plan)
	if repair.Rewind {
		preview = planLink(repair.Plan.Choice())
	}
	if repair.OnlyBreaks {
		return preview.To("checks/repair").With("name", text.Value(c.Name))
	}
	return preview
}

// chooseBreaks leads to the preview of a repair of just the transactions with which some writers broke a check.
func (v *visit) chooseBreaks() error {
	name, badName := v.bytes("name")
	plan, err := v.choice()
	if err = cmp.Or(badName, err); err == nil {
		plan, err = client.ChecksOf(v.db).Narrow(v.ctx, string(name), plan)
	}
	if err == nil {
		err = v.db.StoreTransactionList(v.ctx, plan.Filter.List, plan.Spans)
	}
	if err != nil {
		return err
	}
	preview := planLink(plan)
	if v.Param("how") != "" {
		preview = preview.To("fix").With("how", "revert")
	}
	v.redirect(preview)
	return nil
}

type breakRow struct {
	client.Break
	When *moment
	What string
	// History leads to its key, if it has one, and Listed to its transaction.
	History *link
	Listed  link
}

func (v *visit) listBreaks(c client.Check) (any, error) {
	opts := client.BreakOptions{Until: c.Checked, Limit: shownBreaks + 1}
	if start := v.Param("start"); start != "" {
		var err error
		if opts.After, err = base64.RawURLEncoding.DecodeString(start); err != nil {
			return nil, mistakef("the address is damaged: %v", err)
		}
	}
	transactions := planLink(client.RewindPlan{Spans: c.Spans}).To("transactions")
	rows, more, err := paginate(client.ChecksOf(v.db).Breaks(v.ctx, c.Name, opts), shownBreaks, func(b client.Break) breakRow {
		row := breakRow{Break: b, When: v.moment(b.At), What: view.BreakWords(b), Listed: transactions.With("at", (b.At-1).String()).With("upto", b.At.String())}
		if len(b.Key) > 0 {
			row.History = new(v.keyLink(b.Key, b.At))
		}
		return row
	})
	next := ""
	if more != nil {
		next = base64.RawURLEncoding.EncodeToString(rows[len(rows)-1].Cursor())
	}
	return map[string]any{"Rows": rows, "Pager": v.pagerOf("start", next)}, err
}

func (v *visit) clearCheck() error {
	name, badName := v.bytes("name")
	seen, err := v.exact("until")
	if err = cmp.Or(badName, err); err == nil {
		err = client.ChecksOf(v.db).ClearUntil(v.ctx, string(name), seen)
	}
	if err == nil {
		v.redirect(v.Link("checks"))
	}
	return err
}

// markBreaks marks the writers that broke a check of the chart's keys in its time.
func (v *visit) markBreaks(c *chart, spans []client.Span) error {
	checks, err := client.ChecksOf(v.db).List(v.ctx)
	for _, check := range checks {
		for _, w := range view.Breakers(check) {
			if w.Last > c.From.At && w.First <= c.To.At && view.Meet(check.Spans, spans) && len(c.Breakers) < shownMarks {
				b := v.breaker(check, w)
				b.X = c.place(max(w.First, c.From.At))
				c.Breakers = append(c.Breakers, b)
			}
		}
	}
	return err
}
