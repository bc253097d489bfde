//go:build integration

package client_test

import (
	"errors"
	"fmt"
	"sync"
	"testing"

	"github.com/ebbkv/ebb/client"
)

// counting is a space of a cluster of its own, whose keys under n/ are counters. They lie in two ranges, apart from the other keys.
type counting struct{ space }

func newCounting(t *testing.T) counting {
	own, _ := ownCluster(t, nil)
	s := counting{own}
	for _, split := range []string{"n/", "n/m", "o"} {
		s.ok(s.Split(ctx, s.named(split)))
	}
	_, err := s.DeclareCounters(ctx, client.CounterChange{Add: [][]byte{s.named("n/")}})
	s.ok(err)
	return s
}

func (s counting) named(name string) []byte { return []byte(s.prefix + name) }

func (s counting) put(name, value string) client.Write {
	return client.Put(s.named(name), []byte(value))
}

func (s counting) holds(name, want string) {
	s.Helper()
	v, err := s.Get(ctx, s.named(name))
	s.ok(err)
	s.same(string(v.Value), want)
}

func TestACounterTakesOnlyWritesThatRaiseIt(t *testing.T) {
	s := newCounting(t)
	s.txn("app", s.put("n/a", "0"), s.put("n/z", "7"))
	s.txn("app", client.Add(s.named("n/a"), 5), s.put("n/z", "8"), client.Delete(s.named("n/absent")), client.DeleteSpan(client.Prefix(s.named("n/empty/"))))
	for name, w := range map[string]client.Write{
		"a lower put": s.put("n/a", "4"), "the same again": s.put("n/a", "5"), "text": s.put("n/a", "INV-6"), "a start below zero": s.put("n/new", "-1"),
		"an add of zero": client.Add(s.named("n/a"), 0), "a subtraction": client.Add(s.named("n/z"), -1),
		"a delete": client.Delete(s.named("n/a")), "a span": client.DeleteSpan(client.Prefix(s.named("n/"))),
	} {
		for _, txn := range []client.Txn{
			{Then: []client.Write{w}},
			{Then: []client.Write{s.put("invoice", "x"), w}},
			{Then: []client.Write{w, s.put("outbox", "x")}, IdempotencyKey: name},
			{If: []client.Condition{client.Exists(s.named("invoice"))}, Else: []client.Write{s.put("outbox", "x"), w}},
		} {
			if _, err := s.Txn(ctx, txn); !errors.Is(err, client.ErrInvalid) {
				t.Errorf("%s: %v", name, err)
			}
		}
		_, err := s.Txn(ctx, client.Txn{If: []client.Condition{client.Absent(s.named("invoice"))}, Then: []client.Write{s.put("other", "x")}, Else: []client.Write{w}})
		s.ok(err) // the branch is not taken
	}
	s.holds("n/a", "5")
	s.holds("n/z", "8")
	_, err := s.Txn(ctx, client.Txn{Then: []client.Write{s.put("invoice", "x"), s.put("n/a", "1"), client.Delete(s.named("n/z"))}, Force: true})
	s.ok(err)
	s.holds("n/a", "1")
}

// Transactions on a busy key commit in groups, which another range may judge.
func TestOfRacingPutsOfOneNumberOnlyOneCommits(t *testing.T) {
	s := newCounting(t)
	const numbers = 100
	var mu sync.Mutex
	won := map[int]int{}
	var racers sync.WaitGroup
	for racer := range 8 {
		racers.Go(func() {
			for n := 1; n <= numbers; n++ {
				_, err := s.Txn(ctx, client.Txn{Then: []client.Write{s.put(fmt.Sprint("invoice/", racer), "x"), s.put("n/a", fmt.Sprint(n))}})
				mu.Lock()
				if err == nil {
					won[n]++
				} else if !errors.Is(err, client.ErrInvalid) {
					t.Error(err)
				}
				mu.Unlock()
			}
		})
	}
	racers.Wait()
	for n := 1; n <= numbers; n++ {
		s.same(won[n], 1)
	}
}

func TestEveryRewindLeavesTheCounters(t *testing.T) {
	s := newCounting(t)
	for i, filter := range []client.Filter{{}, {Tags: []string{"bad"}}} {
		for j, ignore := range []bool{false, true} {
			to := s.txn("app", s.put("invoice", "good"))
			s.txn("bad", s.put("invoice", "bad"), client.Add(s.named("n/a"), 1))
			plan := client.RewindPlan{Spans: s.all(), To: to, Filter: filter, IgnoreAlwaysLeave: ignore, NotCounters: s.all()}
			s.same(s.preview(plan).Total.Keys(), 1)
			s.rewind(plan)
			s.holds("invoice", "good")
			s.holds("n/a", fmt.Sprint(2*i+j+1))
			plan.Spans = []client.Span{client.Prefix(s.named("n/"))}
			_, err := s.Rewind(ctx, plan)
			s.fails(err, client.ErrInvalid)
		}
	}
}

func TestARewindIsRefusedWhileTheDamageHasLeftANumberTooLow(t *testing.T) {
	s := newCounting(t)
	_, err := s.AlwaysLeave(ctx, [][]byte{s.named("left/")}, nil)
	s.ok(err)
	for i, c := range []struct {
		number string
		damage func(key []byte) client.Write
		now    int64
	}{
		{"left/", client.Delete, 0},
		{"left/", func(key []byte) client.Write { return client.DeleteSpan(client.Prefix(key)) }, 0},
		{"left/", func(key []byte) client.Write { return client.Add(key, -2) }, 1},
		{"n/", func(key []byte) client.Write { return client.Put(key, []byte("1")) }, 1},
	} {
		for _, filter := range []client.Filter{{}, {Tags: []string{"bad"}}} {
			tenant := fmt.Sprintf("%d.%d/", i, len(filter.Tags))
			key, invoice := s.named(c.number+tenant), "invoice/"+tenant
			to := s.txn("app", s.put(invoice, "good"), s.put("other/"+tenant, "good"))
			s.txn("app", client.Add(key, 3)) // after the time to go back to
			s.txn("other", s.put("other/"+tenant, "bad"))
			_, err := s.Txn(ctx, client.Txn{Tag: "bad", Then: []client.Write{client.Delete(s.named(invoice)), c.damage(key)}, Force: true})
			s.ok(err)
			s.txn("app", client.Add(key, 1))                                                                     // a draw that does not get it back
			s.rewind(client.RewindPlan{Spans: []client.Span{client.Prefix(s.named("other/" + tenant))}, To: to}) // its transactions wrote no number

			plan := client.RewindPlan{Spans: []client.Span{client.Prefix(s.named(invoice))}, To: to, Filter: filter}
			p := s.preview(plan)
			s.fails(p.Refusal, client.ErrRefused)
			s.same(p.LoweredNumbers, []client.LoweredNumber{{Key: key, Was: 3, Now: c.now + 1}})
			_, err = s.Rewind(ctx, plan)
			s.fails(err, client.ErrRefused)

			s.txn("support", client.Add(key, 2-c.now))
			s.rewind(plan)
			s.holds(invoice, "good")
		}
	}
}

func TestAnUndoNeverLowersACounter(t *testing.T) {
	own, _ := ownCluster(t, nil)
	s := counting{own}
	to := s.txn("app", client.Add(s.named("n/a"), 1))
	s.txn("bad", client.Add(s.named("n/a"), 2), s.put("invoice", "bad"))
	lowered := s.rewind(s.repairOf(to, "bad"))
	s.txn("worse", s.put("note", "bad"))
	harmless := s.rewind(s.repairOf(to, "worse"))
	_, err := s.DeclareCounters(ctx, client.CounterChange{Add: [][]byte{s.named("n/")}})
	s.ok(err)

	s.rewind(client.RewindPlan{Undo: harmless.ID})
	again := client.RewindPlan{Undo: s.rewind(client.RewindPlan{Undo: lowered.ID}).ID}
	s.holds("n/a", "3")
	s.same(s.preview(again).LoweredNumbers, []client.LoweredNumber{{Key: s.named("n/a"), Was: 3, Now: 1}})
	_, err = s.Rewind(ctx, again)
	s.fails(err, client.ErrRefused)
	s.holds("n/a", "3")
}

func TestTheNodesAskUntilCountersAreDeclared(t *testing.T) {
	s := newCounting(t)
	_, err := s.DeclareCounters(ctx, client.CounterChange{None: true})
	s.fails(err, client.ErrConflict)
	_, err = s.DeclareCounters(ctx, client.CounterChange{Remove: [][]byte{s.named("n/")}})
	s.ok(err)
	_, err = s.AlwaysLeave(ctx, [][]byte{s.named("outbox/")}, nil) // which is no answer
	s.ok(err)
	to := s.txn("app", s.put("invoice", "good"))
	for _, filter := range []client.Filter{{}, {Tags: []string{"bad"}}} {
		s.txn("bad", s.put("invoice", "bad"))
		plan := client.RewindPlan{Spans: s.all(), To: to, Filter: filter}
		for _, plan.NotCounters = range [][]client.Span{nil, {client.Prefix(s.named("invoice"))}} {
			s.same(s.preview(plan).CountersUndeclared, true)
			_, err = s.StartRewind(ctx, plan)
			s.fails(err, client.ErrRefused)
		}
		plan.NotCounters = s.all()
		s.ok(s.preview(plan).Refusal)
		s.rewind(plan)
	}
	_, err = s.DeclareCounters(ctx, client.CounterChange{Add: [][]byte{s.named("invoice")}})
	s.fails(err, client.ErrInvalid) // it holds text
	_, err = s.DeclareCounters(ctx, client.CounterChange{None: true})
	s.ok(err)
	s.txn("bad", s.put("invoice", "bad"))
	s.rewind(client.RewindPlan{Spans: s.all(), To: to})
}

func TestPreviewTellsDataFromAnOutbox(t *testing.T) {
	s := counting{newSpace(t, c)}
	to := s.txn("app", s.put("account/a", `{"owed":0}`))
	s.txn("bad", s.put("account/a", `{"owed":9}`), s.put("outbox/a", "mail"))
	s.txn("app", s.put("account/a", `{"owed":8}`), client.Delete(s.named("outbox/a")))
	s.same(s.preview(s.repairOf(to, "bad")).Data, []client.PrefixCount{{Prefix: s.named("account/"), Count: 1}})
}

func TestARewindIsRefusedIfATransactionThatItDiscardsDeletedANumber(t *testing.T) {
	s := newCounting(t)
	_, err := s.AlwaysLeave(ctx, [][]byte{s.named("left/")}, nil)
	s.ok(err)
	key := s.named("left/a")
	to := s.txn("app", s.put("tenant/a", "open"), s.put("invoice/a", "good"), client.Add(key, 3), client.Add(s.named("left/b"), 3))
	s.txn("bad", s.put("tenant/a", "closed"))
	s.txn("sweeper", s.put("tenant/a", "swept"), s.put("invoice/a", "void"), client.Delete(key)) // to revive a key would make every fall count
	s.txn("sweeper", s.put("tenant/b", "swept"), client.Delete(s.named("left/b")))               // it builds on nothing, and stays

	plan := s.repairOf(to, "bad")
	plan.Dependents = client.UndoDependents
	s.same(s.preview(plan).LoweredNumbers, []client.LoweredNumber{{Key: key, Was: 3}})
	_, err = s.Rewind(ctx, plan)
	s.fails(err, client.ErrRefused)

	s.txn("support", client.Add(key, 3))
	s.rewind(plan)
	s.holds("invoice/a", "good")
}

func TestAPlainRewindIsRefusedIfItReversesOneThatLoweredACounter(t *testing.T) {
	for name, filter := range map[string]client.Filter{"plain": {}, "filtered": {Tags: []string{"bad"}}} {
		t.Run(name, func(t *testing.T) {
			own, _ := ownCluster(t, nil)
			s := counting{own}
			key := s.named("n/a")
			first := s.txn("app", client.Add(key, 1), s.put("other", "good"))
			to := s.txn("bad", client.Add(key, 2), s.put("invoice", "3"))
			s.rewind(client.RewindPlan{Spans: s.all(), To: first, Filter: filter})
			_, err := s.DeclareCounters(ctx, client.CounterChange{Add: [][]byte{s.named("n/")}})
			s.ok(err)
			s.txn("app", client.Add(key, 1), s.put("other", "bad"))
			s.rewind(client.RewindPlan{Spans: []client.Span{client.Prefix(s.named("other"))}, To: to}) // the first changed none of these

			plan := client.RewindPlan{To: to}
			for _, plan.Spans = range [][]client.Span{s.all(), {client.Prefix(s.named("invoice"))}} {
				s.same(s.preview(plan).LoweredNumbers, []client.LoweredNumber{{Key: key, Was: 3, Now: 2}})
				_, err = s.Rewind(ctx, plan)
				s.fails(err, client.ErrRefused)
			}
			s.txn("support", client.Add(key, 1))
			s.rewind(plan)
			s.holds("invoice", "3")
		})
	}
}

func TestARewindThatRevivesKeysIsRefusedForAnyFallenNumber(t *testing.T) {
	for number, drop := range map[string]func([]byte) client.Write{"left/t7": client.Delete, "n/t7": func(key []byte) client.Write { return client.Put(key, []byte("0")) }} {
		for name, filter := range map[string]client.Filter{"plain": {}, "filtered": {Tags: []string{"bad"}}} {
			t.Run(number+" "+name, func(t *testing.T) {
				s := newCounting(t)
				_, err := s.AlwaysLeave(ctx, [][]byte{s.named("left/")}, nil)
				s.ok(err)
				key := s.named(number)
				dropCounter := func() client.Timestamp {
					done, err := s.Txn(ctx, client.Txn{Tag: "cleaner", Then: []client.Write{drop(key)}, Force: true})
					s.ok(err)
					return done.At
				}
				to := s.txn("app", client.Add(key, 3), s.put("invoice/3", "good"), s.put("other", "good"))
				for _, counterFirst := range []bool{false, true} {
					if counterFirst {
						to = dropCounter()
					}
					s.txn("bad", client.DeleteSpan(client.Prefix(s.named("invoice/"))))
					s.txn("bad", s.put("other", "bad"))
					dropCounter()
					s.rewind(client.RewindPlan{Spans: []client.Span{client.Prefix(s.named("other"))}, To: to, Filter: filter}) // it revives nothing

					plan := client.RewindPlan{Spans: []client.Span{client.Prefix(s.named("invoice/"))}, To: to, Filter: filter}
					s.same(s.preview(plan).LoweredNumbers, []client.LoweredNumber{{Key: key, Was: 3}})
					_, err = s.Rewind(ctx, plan)
					s.fails(err, client.ErrRefused)
					s.txn("support", client.Add(key, 3))
					s.rewind(plan)
					s.holds("invoice/3", "good")
				}
			})
		}
	}
}

func TestADeletedCounterGoesOnFromItsNumber(t *testing.T) {
	s := newCounting(t)
	force := func(writes ...client.Write) {
		_, err := s.Txn(ctx, client.Txn{Tag: "cleaner", Then: writes, Force: true})
		s.ok(err)
	}
	for i, drop := range []func([]byte) client.Write{client.Delete, func(key []byte) client.Write { return client.DeleteSpan(client.Prefix(key)) }} {
		name := fmt.Sprint("n/", i)
		key := s.named(name)
		s.txn("app", client.Add(key, 3), s.put("invoice/3", "good"))
		force(drop(key))
		to := s.txn("app", client.Delete(key)) // which changes nothing
		s.txn("bad", client.Delete(s.named("invoice/3")))
		s.rewind(s.repairOf(to, "bad")) // no number can come twice, so it is not refused
		s.holds("invoice/3", "good")

		v, err := s.Get(ctx, key)
		s.fails(err, client.ErrNotFound)
		s.same(len(v.Value), 0)
		for _, value := range []string{"0", "1", "3", "10"} { // whoever puts 10 may have read nothing, and taken 1 to 10
			_, err = s.Put(ctx, key, []byte(value))
			s.fails(err, client.ErrInvalid)
		}
		_, err = s.Txn(ctx, client.Txn{If: []client.Condition{client.Absent(key)}, Then: []client.Write{s.put("invoice/3", "again"), s.put(name, "10")}})
		s.fails(err, client.ErrInvalid)
		drawn, err := s.Txn(ctx, client.Txn{Then: []client.Write{s.put("invoice/4", "good"), client.Add(key, 10)}})
		s.ok(err)
		s.same(drawn.Sums, []int64{13})
		force(drop(key))
		s.txn("support", client.Add(key, 0))
		s.holds(name, "13")
		force(drop(key))
		force(client.Put(key, []byte("0"))) // the one way to start again
		s.txn("app", client.Add(key, 1))
		s.holds(name, "1")
		s.txn("app", client.Add(key, 100))
	}
}

// A deleted counter reads as absent, so whoever works out its next number from a read would issue 1 again.
func TestADeletedCounterRefusesADrawThatReadIt(t *testing.T) {
	s := newCounting(t)
	key := s.named("n/a")
	s.txn("app", client.Add(key, 3))
	deleted, err := s.Txn(ctx, client.Txn{Then: []client.Write{client.Delete(key)}, Force: true})
	s.ok(err)

	draw := client.Add(key, 1)
	for _, writes := range [][]client.Write{{draw}, {draw, s.put("invoice/1", "again")}, {s.put("invoice/1", "again"), draw}} {
		for _, read := range []client.Condition{client.Absent(key), client.AtMost(key, 1), client.Unchanged(client.Prefix(s.named("n/")), deleted.At)} {
			_, err = s.Txn(ctx, client.Txn{If: []client.Condition{read}, Then: writes})
			s.fails(err, client.ErrInvalid)
		}
		_, err = s.Txn(ctx, client.Txn{If: []client.Condition{client.Exists(key)}, Else: writes})
		s.fails(err, client.ErrInvalid)
		_, err = s.Update(ctx, [][]byte{key}, func([]client.Version) ([]client.Write, error) { return writes, nil })
		s.fails(err, client.ErrInvalid)
	}

	drawn, err := s.Txn(ctx, client.Txn{If: []client.Condition{client.Absent(s.named("n/b"))}, Then: []client.Write{draw}})
	s.ok(err)
	s.same(drawn.Sums, []int64{4})
}

// A lock leaves out the keys of a large deleted span, and finds them again later. Those that keep a number must stay in it.
func TestCountersKeepTheirNumbersInALargeDeletionAcrossRanges(t *testing.T) {
	s := newCounting(t)
	fill := func(format string, count int, write func(name string) client.Write) {
		for first := 0; first < count; first += 500 {
			var writes []client.Write
			for i := first; i < min(first+500, count); i++ {
				writes = append(writes, write(fmt.Sprintf(format, i)))
			}
			s.txn("app", writes...)
		}
	}
	draw := func(name string) client.Write { return client.Add(s.named(name), 50) }
	fill("n/x/%d", 1000, draw)
	drop := []client.Write{client.Delete(s.named("n/a")), client.DeleteSpan(client.Prefix(s.named("n/x/")))}
	_, err := s.Txn(ctx, client.Txn{Then: drop, Force: true})
	s.ok(err)
	_, err = s.Get(ctx, s.named("n/x/1"))
	s.fails(err, client.ErrNotFound)
	s.txn("app", client.Add(s.named("n/x/1"), 1))
	s.holds("n/x/1", "51")

	// A lock lists the keys of both its branches or of neither, and this other branch has too many.
	fill("n/y/%01000d", 3000, func(name string) client.Write { return s.put(name, "0") })
	_, err = s.DeclareCounters(ctx, client.CounterChange{Add: [][]byte{s.named("n/x/")}, Remove: [][]byte{s.named("n/")}})
	s.ok(err)
	_, err = s.Txn(ctx, client.Txn{
		If: []client.Condition{client.Absent(s.named("invoice"))}, Then: drop, Else: []client.Write{client.DeleteSpan(client.Prefix(s.named("n/y/")))}, Force: true,
	})
	s.fails(err, client.ErrLimit)
	s.holds("n/x/1", "51")
}

func TestAnOutboxDoesNotStopARewindThatRevivesKeys(t *testing.T) {
	s := newCounting(t)
	_, err := s.AlwaysLeave(ctx, [][]byte{s.named("outbox/")}, nil)
	s.ok(err)
	for _, filter := range []client.Filter{{}, {Tags: []string{"bad"}}} {
		s.txn("app", s.put("invoice", "good"), s.put("outbox/sent", "17"), s.put("outbox/waiting", "mail 18"), client.Add(s.named("n/a"), 1))
		to := s.txn("mailer", client.Delete(s.named("outbox/sent")))
		s.txn("bad", client.Delete(s.named("invoice")))
		s.txn("app", s.put("outbox/later", "19"))
		s.txn("mailer", client.DeleteSpan(client.Prefix(s.named("outbox/"))))
		s.rewind(client.RewindPlan{Spans: []client.Span{client.Prefix(s.named("invoice"))}, To: to, Filter: filter})
		s.holds("invoice", "good")
	}
}

// This shows the harm of an assumption in docs/promises.md. The writes are those of outbox/sent in the test above.
func TestCounterThatWasPutOnceIsTakenForAnOutboxRow(t *testing.T) {
	s := newCounting(t)
	_, err := s.AlwaysLeave(ctx, [][]byte{s.named("left/")}, nil)
	s.ok(err)
	s.txn("import", s.put("invoice", "17"), s.put("left/t7", "17"))
	to := s.txn("cleaner", client.Delete(s.named("left/t7")))
	s.txn("cleaner", client.Delete(s.named("invoice")))
	s.rewind(client.RewindPlan{Spans: []client.Span{client.Prefix(s.named("invoice"))}, To: to})
	s.holds("invoice", "17")
	_, err = s.Get(ctx, s.named("left/t7"))
	s.fails(err, client.ErrNotFound)
}
