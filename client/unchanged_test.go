//go:build integration

package client_test

import (
	"errors"
	"strconv"
	"testing"

	"github.com/ebbkv/ebb/client"
)

func TestUnchangedSinceTheFutureIsRefused(t *testing.T) {
	s := newSpace(t, c, 10)
	nanoseconds := 1000 * (s.set("", map[int]string{0: "new", 10: "new"}) - 1)
	for _, key := range []int{0, 10} {
		_, err := s.Txn(ctx, client.Txn{If: []client.Condition{client.Unchanged(client.Key(s.key(key)), nanoseconds)}, Then: []client.Write{s.put(1)}})
		s.fails(err, client.ErrFuture)
	}
}

func TestUpdateRunsAgainIfAnAbsentKeyCameAndWent(t *testing.T) {
	s := newSpace(t, c, 10)
	for _, key := range []int{0, 10} {
		var tags []string
		_, err := s.Update(ctx, [][]byte{s.key(key)}, func(current []client.Version) ([]client.Write, error) {
			if tags = append(tags, current[0].Tag); len(tags) == 1 {
				s.ok(s.try("issue", s.put(key)))
				s.ok(s.try("cancel", client.Delete(s.key(key))))
			}
			return []client.Write{s.put(1)}, nil
		})
		s.ok(err)
		s.same(tags, []string{"", "cancel"})
	}
}

func TestErasureFailsAnUnchangedConditionFromBeforeIt(t *testing.T) {
	s, _ := ownCluster(t, nil, 10)
	before := s.set("", map[int]string{0: "Ada", 1: "Bob"})
	_, err := s.Erase(ctx, []client.Span{client.Key(s.key(0))}, "asked for")
	s.ok(err)
	after := s.set("", map[int]string{20: "later"})
	customers, others := client.Span{Start: s.key(0), End: s.key(2)}, client.Span{Start: s.key(1), End: s.key(3)}
	for _, writes := range [][]client.Write{nil, {s.put(5)}, {s.put(15)}} {
		for _, elsewhere := range [][]client.Condition{nil, {client.Unchanged(client.Key(s.key(11)), before)}} {
			try := func(span client.Span, since client.Timestamp) (bool, error) {
				result, err := s.Txn(ctx, client.Txn{If: append(elsewhere, client.Unchanged(span, since)), Then: writes, Else: writes})
				if errors.Is(err, client.ErrConditionFailed) {
					return false, nil
				}
				return result.Succeeded, err
			}
			for _, want := range []struct {
				span  client.Span
				since client.Timestamp
				holds bool
			}{{customers, before, false}, {customers, after, true}, {others, before, true}} {
				holds, err := try(want.span, want.since)
				s.ok(err)
				s.same(holds, want.holds)
			}
		}
	}
}

func TestErasureHoldsBackADraftThatScannedBeforeIt(t *testing.T) {
	s, _ := ownCluster(t, nil, 10)
	s.set("", map[int]string{0: "Ada", 1: "Bob"})
	d := s.Fixes().Draft()
	for first := range 2 {
		s.ok(d.Transact(ctx, func(r *client.DraftReader) ([]client.Write, error) {
			rows, err := r.Scan(client.Span{Start: s.key(first), End: s.key(5)})
			return []client.Write{client.Put(s.key(10+first), []byte(strconv.Itoa(len(rows))))}, err
		}))
	}
	_, err := s.Erase(ctx, []client.Span{client.Key(s.key(0))}, "asked for")
	s.ok(err)
	fix, err := s.Fixes().Run(ctx, client.FixPlan{Draft: d})
	s.ok(err)
	s.same(s.rows(client.Current), "[1=Bob 11=1]")

	rest, err := d.Rest(ctx, fix)
	s.ok(err)
	_, err = rest.Commit(ctx, "")
	s.ok(err)
	s.same(s.rows(client.Current), "[1=Bob 10=1 11=1]")
}
