//go:build integration

package client_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/ebbkv/ebb/client"
)

// guardedRepairOf says nothing of counters.
func (s space) guardedRepairOf(to client.Timestamp, tag string) client.RewindPlan {
	return client.RewindPlan{Spans: s.all(), To: to, Filter: client.Filter{Tags: []string{tag}}}
}

func TestPreviewTellsCountersFromData(t *testing.T) {
	s := newSpace(t, c)
	key := func(name string) []byte { return []byte(s.prefix + name) }
	names := func(counts []client.PrefixCount) (all []string) {
		for _, c := range counts {
			all = append(all, string(c.Prefix[len(s.prefix):]))
		}
		return slices.Sorted(slices.Values(all))
	}
	to := s.txn("app", client.Put(key("json/a"), []byte(`{"owed":0}`)), client.Add(key("once/a"), 41))
	for i, tag := range []string{"bad", "bad", "app"} {
		s.txn(tag, client.Add(key("batch/a"), int64(max(i, 1))), client.Add(key("block/a"), 100), client.Add(key("charged/a"), []int64{9000, 9000, 15}[i]))
		s.txn(tag, client.Put(key("json/a"), fmt.Appendf(nil, `{"owed":%d}`, i)))
	}
	s.txn("bad", client.Add(key("once/a"), 1), client.Put(key("outbox/a"), []byte("mail")), client.Put(key("flag/a"), []byte("1")))
	p := s.preview(s.guardedRepairOf(to, "bad"))
	s.same([]any{names(p.Lowered), names(p.Data)}, "[[batch/ block/ charged/ once/] [charged/ json/ once/]]")
	p = s.preview(client.RewindPlan{Spans: s.all(), To: to})
	s.same(names(p.Lowered), "[batch/ block/ charged/ once/]")
	s.same(slices.ContainsFunc(p.Warnings, func(w client.Warning) bool { return w.Kind == client.LowersCounters }), true)
}

func TestNodeRefusesToLowerWhatMayBeACounter(t *testing.T) {
	type write struct {
		tag, key string
		add      int64
		put      string
	}
	for name, story := range map[string]struct {
		writes     [][]write // each is a transaction
		dependents client.Dependents
		refused    string
	}{
		"one number":                     {writes: [][]write{{{"bad", "n/a", 1, ""}}}, refused: "n/"},
		"uneven blocks":                  {writes: [][]write{{{"bad", "n/a", 10, ""}}, {{"app", "n/a", 25, ""}}}, refused: "n/"},
		"created at zero":                {writes: [][]write{{{"app", "n/a", 0, "0"}}, {{"bad", "n/a", 0, "1"}}}, refused: "n/"},
		"among balances":                 {writes: [][]write{{{"bad", "n/ada", -5, ""}, {"bad", "n/next", 1, ""}}, {{"app", "n/next", 1, ""}}}, refused: "n/next"},
		"cut":                            {writes: [][]write{{{"bad", "n/a", 1, ""}, {"bad", "x", 0, "bad"}}, {{"app", "x", 0, "good"}}}, dependents: client.CutTransactions, refused: "n/"},
		"by a discarded one":             {writes: [][]write{{{"bad", "x", 0, "bad"}}, {{"app", "x", 0, "good"}, {"app", "n/a", 1, ""}}}, dependents: client.UndoDependents, refused: "n/"},
		"kept":                           {writes: [][]write{{{"bad", "n/a", 1, ""}, {"bad", "x", 0, "bad"}}, {{"app", "x", 0, "good"}}}},
		"unrelated":                      {writes: [][]write{{{"bad", "x", 0, "bad"}}, {{"app", "n/a", 1, ""}}}, dependents: client.UndoDependents},
		"only charged":                   {writes: [][]write{{{"bad", "n/a", 50, ""}, {"bad", "x", 0, "due"}}, {{"app", "n/a", 20, ""}, {"app", "y", 0, "due"}}}},
		"balances":                       {writes: [][]write{{{"bad", "n/ada", 50, ""}, {"bad", "n/bob", 50, ""}}, {{"app", "n/ada", -20, ""}, {"app", "n/bob", 70, ""}}}},
		"equal charges beside a balance": {writes: [][]write{{{"bad", "n/ada", 50, ""}, {"bad", "n/bob", 50, ""}}, {{"app", "n/ada", -20, ""}, {"app", "n/bob", 50, ""}}}, refused: "n/bob"},
		"in text":                        {writes: [][]write{{{"app", "n/a", 0, "INV-9"}}, {{"app", "n/a", 0, "INV-8"}}, {{"bad", "n/a", 0, "INV-7"}}}, refused: "n/"},
		"among invoices":                 {writes: [][]write{{{"bad", "n/1", 0, "due"}, {"bad", "n/next", 1, ""}}}, refused: "n/next"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSpace(t, c)
			s.ok(c.Split(ctx, []byte(s.prefix+"n/b")))
			plan := s.guardedRepairOf(s.set("app", map[int]string{0: "good"}), "bad")
			plan.Dependents = story.dependents
			s.set("bad", map[int]string{0: "bad"})
			s.ok(s.preview(plan).Refusal) // the rewind goes on from this preview's plan
			for _, txn := range story.writes {
				var writes []client.Write
				for _, w := range txn {
					if key := []byte(s.prefix + w.key); w.put != "" {
						writes = append(writes, client.Put(key, []byte(w.put)))
					} else {
						writes = append(writes, client.Add(key, w.add))
					}
				}
				s.txn(txn[0].tag, writes...)
			}
			if story.refused != "" {
				_, err := s.Rewind(ctx, plan)
				s.fails(err, client.ErrRefused)
				s.same(s.preview(plan).Counters, []client.PrefixCount{{Prefix: []byte(s.prefix + story.refused), Count: 1}})
				plan.NotCounters = []client.Span{client.Prefix([]byte(s.prefix + story.refused))}
			}
			s.same(s.rewind(plan).NotCounters, plan.NotCounters)
		})
	}
}

func TestCounterIsFoundAmongMorePrefixesThanThePlannerKeeps(t *testing.T) {
	s := newSpace(t, c)
	plan := s.guardedRepairOf(s.set("app", map[int]string{0: "good"}), "bad")
	var refunds []client.Write
	for i := range 26 * 26 * 26 { // a digit would end the prefix
		refunds = append(refunds, client.Add(fmt.Appendf(nil, "%s%c%c%c/owed", s.prefix, 'a'+i/676, 'a'+i/26%26, 'a'+i%26), -5))
	}
	for writes := range slices.Chunk(refunds, 5000) {
		s.txn("bad", writes...)
	}
	s.ok(s.preview(plan).Refusal)
	s.txn("bad", client.Add([]byte(s.prefix+"~/next"), 1))
	_, err := s.Rewind(ctx, plan)
	s.fails(err, client.ErrRefused)
	s.same(s.preview(plan).Counters, []client.PrefixCount{{Prefix: []byte(s.prefix + "~/"), Count: 1}})
}

// A service's first block of numbers and a customer's first deposit are the same write. So are uneven blocks that are drawn
// beside other writes, and charges. Until a third write both are only warned of, and a setting decides.
func TestCounterThatHasABalancesHistoryIsWarnedOf(t *testing.T) {
	for name, writes := range map[string]func(key, other []byte) [][]client.Write{
		"once": func(key, _ []byte) [][]client.Write { return [][]client.Write{{client.Add(key, 500)}} },
		"beside other writes": func(key, other []byte) [][]client.Write {
			return [][]client.Write{{client.Add(key, 500), client.Put(other, nil)}, {client.Add(key, 70), client.Put(other, nil)}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSpace(t, c)
			plan := s.guardedRepairOf(s.set("app", map[int]string{0: "good"}), "bad")
			for _, kind := range []string{"numbers/", "owed/"} {
				for _, txn := range writes([]byte(s.prefix+kind+"a"), []byte(s.prefix+"note/"+kind)) {
					s.txn("bad", txn...)
				}
			}
			p := s.preview(plan)
			s.ok(p.Refusal)
			s.same(p.Lowered, []client.PrefixCount{{Prefix: []byte(s.prefix + "numbers/"), Count: 1}, {Prefix: []byte(s.prefix + "owed/"), Count: 1}})
			s.same(slices.ContainsFunc(p.Warnings, func(w client.Warning) bool { return w.Kind == client.LowersCounters }), true)
		})
	}
}
