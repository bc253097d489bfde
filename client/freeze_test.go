//go:build integration

package client_test

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

func (s space) try(tag string, writes ...client.Write) error {
	_, err := s.Txn(ctx, client.Txn{Tag: tag, Then: writes})
	return err
}

func (s space) put(i int) client.Write { return client.Put(s.key(i), []byte("1")) }

func TestFreezeRefusesOnlyWhatItChooses(t *testing.T) {
	s := newSpace(t, c, 10, 20)
	before := s.set("", map[int]string{11: "old"})
	s.set("bad", map[int]string{11: "new"})
	spans, filter := []client.Span{{Start: s.key(5), End: s.key(15)}}, client.Filter{Tags: []string{"bad"}, Untagged: true}
	f, err := s.Freeze(ctx, s.prefix, spans, filter, time.Hour)
	s.ok(err)
	s.ok(s.Split(ctx, s.key(12)))

	for _, i := range []int{5, 11, 14} {
		s.fails(s.try("bad", s.put(i)), client.ErrFrozen)
	}
	s.fails(s.try("", client.Delete(s.key(6))), client.ErrFrozen)
	s.fails(s.try("bad", client.DeleteSpan(client.Span{Start: s.key(14), End: s.key(30)})), client.ErrFrozen)
	if err := s.try("bad", s.put(0), s.put(13), s.put(25)); !errors.Is(err, client.ErrFrozen) || !strings.Contains(err.Error(), s.prefix) {
		t.Fatalf("a transaction across ranges got %v", err)
	}
	s.same(s.rows(client.Current), "[11=new]")
	s.ok(s.try("good", s.put(13)))
	_, err = s.Txn(ctx, client.Txn{Tag: "bad", If: []client.Condition{client.Exists(s.key(11))}, Then: []client.Write{s.put(4), s.put(15)}})
	s.ok(err)
	_, err = s.Rewind(ctx, client.RewindPlan{Spans: spans, To: before})
	s.ok(err)
	s.same(s.rows(client.Current), "[4=1 11=old 15=1]")

	again, err := s.Freeze(ctx, s.prefix, spans, filter, time.Minute)
	s.ok(err)
	s.same(again, f) // a shorter time takes nothing off
	_, err = s.Freeze(ctx, s.prefix, s.all(), filter, time.Hour)
	s.fails(err, client.ErrConflict)
	s.same(s.freezes(), []client.Freeze{f})

	s.ok(s.Unfreeze(ctx, s.prefix))
	s.ok(s.try("bad", s.put(5), s.put(11), s.put(14)))
	s.same(s.freezes(), "[]")
	s.fails(s.Unfreeze(ctx, s.prefix), client.ErrNotFound)
	_, err = s.Freeze(ctx, s.prefix, spans, client.Filter{}, time.Hour)
	s.ok(err) // the release of the first does not hold this one off
	s.fails(s.try("good", s.put(11)), client.ErrFrozen)
	s.ok(s.Unfreeze(ctx, s.prefix))
}

func (s space) freezes() []client.Freeze {
	all, err := s.Freezes(ctx)
	s.ok(err)
	return slices.DeleteFunc(all, func(f client.Freeze) bool { return f.Name != s.prefix })
}

func TestFreezeStopsWritesAlreadyOnTheirWay(t *testing.T) {
	s := newSpace(t, c, 100, 200)
	for range 10 {
		var latest atomic.Int64
		var started, writers sync.WaitGroup
		for w := range 32 {
			started.Add(1)
			writers.Go(func() {
				for begun := sync.OnceFunc(started.Done); ; {
					result, err := s.Txn(ctx, client.Txn{Then: []client.Write{s.put(100 + w), s.put(200 + w), s.put(w)}[:1+w%3]})
					if begun(); err != nil {
						if !errors.Is(err, client.ErrFrozen) {
							t.Error(err)
						}
						return
					}
					for old := latest.Load(); old < int64(result.At) && !latest.CompareAndSwap(old, int64(result.At)); {
						old = latest.Load()
					}
				}
			})
		}
		started.Wait()
		f, err := s.Freeze(ctx, s.prefix, []client.Span{{Start: s.key(100), End: s.key(200)}}, client.Filter{}, time.Hour)
		s.ok(err)
		writers.Wait()
		if last := client.Timestamp(latest.Load()); last > f.At {
			t.Fatalf("a write committed at %v, after the freeze at %v", last, f.At)
		}
		s.ok(s.Unfreeze(ctx, s.prefix))
	}
}

func TestFreezeExpires(t *testing.T) {
	s := newSpace(t, c)
	f, err := s.Freeze(ctx, s.prefix, s.all(), client.Filter{}, 300*time.Millisecond)
	s.ok(err)
	at, err := s.Put(ctx, s.key(0), nil)
	for ; errors.Is(err, client.ErrFrozen); at, err = s.Put(ctx, s.key(0), nil) {
		time.Sleep(10 * time.Millisecond)
	}
	if s.ok(err); at < f.Expires {
		t.Errorf("a write committed at %v, before the freeze expired at %v", at, f.Expires)
	}
}

func TestBadFreezesAreRefused(t *testing.T) {
	s := newSpace(t, c)
	freeze := func(name string, spans []client.Span, filter client.Filter, ttl time.Duration) {
		t.Helper()
		_, err := s.Freeze(ctx, name, spans, filter, ttl)
		s.fails(err, client.ErrInvalid)
	}
	freeze("", s.all(), client.Filter{}, time.Hour)
	freeze(s.prefix, nil, client.Filter{}, time.Hour)
	freeze(s.prefix, s.all(), client.Filter{}, 0)
	freeze(s.prefix, s.all(), client.Filter{Tags: []string{""}}, time.Hour)
	freeze(s.prefix, s.all(), client.Filter{TagPrefixes: []string{""}}, time.Hour)
	freeze(s.prefix, s.all(), client.Filter{Until: 1}, time.Hour)
	s.ok(s.try("", s.put(0)))
}

func TestFreezeJudgesOnlyTheBranchTaken(t *testing.T) {
	s := newSpace(t, c, 10, 20)
	s.set("", map[int]string{0: "open"})
	_, err := s.Freeze(ctx, s.prefix, []client.Span{client.Key(s.key(5)), client.Key(s.key(15)), client.Key(s.key(25))}, client.Filter{}, time.Hour)
	s.ok(err)
	defer func() { s.ok(s.Unfreeze(ctx, s.prefix)) }()

	free := []client.Write{s.put(1)}
	// A span delete keeps a transaction out of groups.
	alone := []client.Write{s.put(1), client.DeleteSpan(client.Span{Start: s.key(2), End: s.key(3)})}
	for _, others := range [][]client.Write{free, alone} {
		for _, key := range []int{5, 15, 25} {
			frozen := append([]client.Write{s.put(key), s.put(11)}, others...)
			for _, holds := range []bool{true, false} {
				condition, taking := client.Exists(s.key(0)), func(taken, other []client.Write) client.Txn { return client.Txn{Then: taken, Else: other} }
				if !holds {
					condition, taking = client.Exists(s.key(9)), func(taken, other []client.Write) client.Txn { return client.Txn{Then: other, Else: taken} }
				}
				run := func(txn client.Txn) error {
					txn.If = []client.Condition{condition}
					_, err := s.Txn(ctx, txn)
					return err
				}
				s.ok(run(taking(others, frozen)))
				s.fails(run(taking(frozen, others)), client.ErrFrozen)
			}
			_, err := s.Txn(ctx, client.Txn{If: []client.Condition{client.Exists(s.key(9))}, Then: append(slices.Clone(others), s.put(key))})
			s.fails(err, client.ErrConditionFailed)
		}
	}
	s.same(s.rows(client.Current), "[0=open 1=1]")
}
