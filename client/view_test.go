//go:build integration

package client_test

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/ebbkv/ebb/client"
)

func (s space) save(plan client.RewindPlan) (id string, _ *client.View) {
	id, err := s.preview(plan).Save(ctx)
	s.ok(err)
	view, err := s.View(ctx, id)
	s.ok(err)
	return id, view
}

func (s space) apply(id string, maxChanged *uint64) (client.Rewind, error) {
	saved, err := s.SavedPreview(ctx, id)
	s.ok(err)
	saved.Plan.Audit.MaxChanged = maxChanged
	return s.Rewind(ctx, saved.Plan)
}

func (s space) listed(opts client.ScanOptions) (all []string) {
	rows, err := s.Scan(ctx, s.all(), opts).Collect()
	s.ok(err)
	for _, row := range rows {
		all = append(all, fmt.Sprintf("%s=%s", row.Key[len(s.prefix):], row.Value))
	}
	return all
}

func TestViewIsWhatItsRewindThenGives(t *testing.T) {
	for name, choose := range map[string]func(space, *client.RewindPlan){
		"keep":  func(space, *client.RewindPlan) {},
		"undo":  func(_ space, p *client.RewindPlan) { p.Dependents = client.UndoDependents },
		"cut":   func(_ space, p *client.RewindPlan) { p.Dependents = client.CutTransactions },
		"plain": func(_ space, p *client.RewindPlan) { p.Filter = client.Filter{} },
		"leave": func(s space, p *client.RewindPlan) { p.Leave = []client.Span{client.Key(s.key(0))} },
		"an undo": func(s space, p *client.RewindPlan) {
			*p = client.RewindPlan{Undo: s.rewind(*p).ID}
			s.txn("app", client.Add(s.key(0), 3))
		},
		"where": func(s space, p *client.RewindPlan) {
			var err error
			*p, _, err = s.Narrow(ctx, *p, client.NarrowOptions{Where: "after == null"})
			s.ok(err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSpace(t, c, 2, 4)
			plan := s.repairOf(s.set("app", map[int]string{0: "100", 1: "1", 2: "2", 5: "5"}), "bad")
			plan.NotCounters = s.all()
			s.txn("bad", client.Add(s.key(0), 9000), client.Put(s.key(3), []byte("30")))
			s.txn("bad", client.Add(s.key(0), 70), client.Put(s.key(4), []byte("40")))
			s.txn("bad", client.Delete(s.key(1)), client.Put(s.key(2), []byte("20")))
			s.txn("app", client.Put(s.key(4), []byte("41")), client.Put(s.key(5), []byte("51")))
			for range 300 { // a chain too long for a marker's reader to replay
				s.txn("app", client.Add(s.key(0), -1))
			}
			choose(s, &plan)
			before := s.listed(client.ScanOptions{})
			id, view := s.save(plan)
			seen := s.listed(client.ScanOptions{AfterRewind: view})
			reversed := s.listed(client.ScanOptions{AfterRewind: view, Reverse: true, Limit: 2, Where: "value != 5"})
			sum, err := s.Aggregate(ctx, s.all(), 0, client.Aggregate{Sum: "value", AfterRewind: view})
			s.ok(err)
			count, err := s.Aggregate(ctx, s.all(), 0, client.Aggregate{AfterRewind: view})
			s.ok(err)
			diff, err := s.Diff(ctx, s.all(), client.DiffOptions{AfterRewind: view}).Collect()
			s.ok(err)
			got, err := view.Get(ctx, s.key(3), s.key(0))
			s.ok(err)
			s.same(s.listed(client.ScanOptions{}), before)

			r, err := s.apply(id, new(uint64))
			s.ok(err)
			s.same([]any{r.Audit.Preview, r.Drift.Total()}, []any{id, 0})
			s.same(seen, s.listed(client.ScanOptions{}))
			s.same(reversed, s.listed(client.ScanOptions{Reverse: true, Limit: 2, Where: "value != 5"}))
			real, err := s.Aggregate(ctx, s.all(), 0, client.Aggregate{Sum: "value"})
			s.ok(err)
			s.same([]any{sum.Groups, count.Groups[0].Count}, []any{real.Groups, len(seen)})
			changes, err := s.Diff(ctx, s.all(), client.DiffOptions{From: view.At()}).Collect()
			s.ok(err)
			s.same([]any{len(diff), len(diff) > 0}, []any{len(changes), true})
			for i, change := range changes {
				s.same([]any{diff[i].Key, diff[i].Before, diff[i].After.Value, diff[i].After.Tag}, []any{change.Key, change.Before, change.After.Value, client.PreviewTag})
			}
			now, _, err := s.GetMany(ctx, [][]byte{s.key(3), s.key(0)}, client.Current)
			s.ok(err)
			s.same([]any{got[0].Exists, got[0].Value, got[1].Value}, []any{now[0].Exists, now[0].Value, now[1].Value})

			s.set("app", map[int]string{1: "later"})
			s.same(s.listed(client.ScanOptions{AfterRewind: view}), seen)
		})
	}
}

func TestAppliedPreviewReportsAndBoundsWhatChangedSides(t *testing.T) {
	for dependents, want := range map[client.Dependents]string{client.KeepDependents: "[1 0 1]", client.CutTransactions: "[1 0 1]", client.UndoDependents: "[0 0 4]"} {
		t.Run(dependents.String(), func(t *testing.T) {
			s := newSpace(t, c, 2)
			plan := s.repairOf(s.set("app", map[int]string{0: "good"}), "bad")
			plan.Dependents, plan.MaxDiscards = dependents, new(uint64(10))
			paid := s.set("bad", map[int]string{1: "bad", 2: "bad"})
			s.set("bad", map[int]string{3: "bad"})
			id, _ := s.save(plan)
			s.set("app", map[int]string{2: "paid"})
			s.set("bad", map[int]string{4: "bad"})
			s.set("bad", map[int]string{5: "bad"})
			s.set("app", map[int]string{5: "paid"})
			_, err := s.apply(id, new(uint64(1)))
			s.fails(err, client.ErrRefused)
			r, err := s.apply(id, nil)
			s.ok(err)
			s.same([]uint64{r.Drift.Stay, r.Drift.Go, r.Drift.Later}, want)
			for _, changed := range r.Drift.First {
				s.same([]any{plan.Only(changed.ID).Filter.Until, changed.Stays}, []any{paid, true})
			}
			s.same(len(r.Drift.First), r.Drift.Stay)
			_, err = s.apply(id, nil) // the audit says nothing of what the first has left
			s.fails(err, client.ErrRefused)
		})
	}
}

func TestPreviewLimitsDiscardsToTwiceItsOwn(t *testing.T) {
	s := newSpace(t, c)
	plan := s.repairOf(s.set("app", map[int]string{0: "good"}), "bad")
	plan.Dependents = client.UndoDependents
	s.set("bad", map[int]string{0: "bad"})
	pay := func(times int) {
		for range times {
			s.set("app", map[int]string{0: "paid"})
		}
	}
	pay(3)
	previewed := s.preview(plan).Plan
	s.same(previewed.MaxDiscards != nil && *previewed.MaxDiscards == 6, true)
	pay(4)
	_, err := s.Rewind(ctx, previewed)
	s.fails(err, client.ErrRefused)
	plan.MaxDiscards = new(uint64(7))
	s.same(*s.preview(plan).Plan.MaxDiscards, 7)
}

func TestAppliedPlainPreviewCountsLaterWrites(t *testing.T) {
	s := newSpace(t, c)
	to := s.set("app", map[int]string{0: "good"})
	for i := range 5 {
		s.set("bad", map[int]string{0: strconv.Itoa(i)})
	}
	id, _ := s.save(client.RewindPlan{Spans: s.all(), To: to})
	s.set("app", map[int]string{1: "a", 2: "b"})
	_, err := s.apply(id, new(uint64(1)))
	s.fails(err, client.ErrRefused)
	r, err := s.apply(id, nil)
	s.ok(err)
	s.same(r.Drift.Later, 2)
}

func TestOnlyTheSavedPlanCanBeApplied(t *testing.T) {
	s := newSpace(t, c)
	plan := s.repairOf(s.set("app", map[int]string{0: "good"}), "bad")
	s.set("bad", map[int]string{0: "bad"})
	id, view := s.save(plan)
	saved, err := s.SavedPreview(ctx, id)
	s.ok(err)
	saved.Plan.Dependents = client.UndoDependents
	_, err = s.Rewind(ctx, saved.Plan)
	s.fails(err, client.ErrConflict)
	_, err = s.Scan(ctx, s.all(), client.ScanOptions{AfterRewind: view, At: plan.To}).Collect()
	s.fails(err, client.ErrInvalid)
	_, err = s.View(ctx, "p000000000000")
	s.fails(err, client.ErrNotFound)
	_, err = s.View(ctx, "7")
	s.fails(err, client.ErrInvalid)
}

func TestAppliedPlainPreviewCountsASpanDeleteThatFoundNoKey(t *testing.T) {
	s := newSpace(t, c, 2)
	plan := client.RewindPlan{Spans: s.all(), To: s.set("app", map[int]string{1: "card"})}
	deleted := s.txn("bad", client.Delete(s.key(1)))
	id, _ := s.save(plan)
	s.txn("close", client.DeleteSpan(client.Span{Start: s.key(0), End: s.key(4)}))
	_, err := s.apply(id, new(uint64(0)))
	s.fails(err, client.ErrRefused)

	second, _ := s.save(plan)
	repair := s.rewind(s.repairOf(deleted, "close"))
	_, err = s.apply(second, new(uint64(100)))
	s.fails(err, client.ErrRefused)
	s.same(s.rows(repair.At), "[]")

	id, _ = s.save(plan)
	s.txn("close", client.DeleteSpan(client.Span{Start: s.key(0), End: s.key(4)}))
	r, err := s.apply(id, new(uint64(1)))
	s.ok(err)
	s.same(r.Drift.Later, 1)
}
