//go:build integration

package client_test

import (
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/ebbkv/ebb/client"
)

// Every rule of adds must give the same answer wherever the ranges divide.
func eachLayout(t *testing.T, test func(*testing.T, space)) {
	t.Run("one range", func(t *testing.T) { test(t, newSpace(t, c)) })
	t.Run("a range for each key", func(t *testing.T) { test(t, newSpace(t, c, 1, 2, 3)) })
}

func (s space) values(n int) (values []string) {
	s.Helper()
	for i := range n {
		v, err := s.Get(ctx, s.key(i))
		if !errors.Is(err, client.ErrNotFound) {
			s.ok(err)
		}
		values = append(values, string(v.Value))
	}
	return values
}

func TestAddsReturnAndRecordTheirResults(t *testing.T) {
	eachLayout(t, func(t *testing.T, s space) {
		if sum, _, err := s.Add(ctx, s.key(2), 100); sum != 100 || err != nil {
			t.Fatalf("adding to an absent key: %d, %v", sum, err)
		}
		transfer := client.Txn{
			If:   []client.Condition{client.AtLeast(s.key(2), 70), client.AtMost(s.key(0), 70)},
			Then: []client.Write{client.Add(s.key(2), -70), client.Put(s.key(1), []byte("paid")), client.Add(s.key(0), 70)},
			Else: []client.Write{client.Add(s.key(3), 1)},
			Tag:  "pay",
		}
		paid, err := s.Txn(ctx, transfer)
		if err != nil || !paid.Succeeded || !slices.Equal(paid.Sums, []int64{30, 70}) {
			t.Fatalf("with the money: %+v, %v", paid, err)
		}
		if refused, err := s.Txn(ctx, transfer); err != nil || refused.Succeeded || !slices.Equal(refused.Sums, []int64{1}) {
			t.Fatalf("without the money: %+v, %v", refused, err)
		}
		if got := s.values(4); !slices.Equal(got, []string{"70", "paid", "30", "1"}) {
			t.Errorf("the keys hold %q", got)
		}
		history, err := s.History(ctx, s.key(2), client.HistoryOptions{}).Collect()
		s.ok(err)
		current, err := s.Get(ctx, s.key(2))
		s.ok(err)
		for _, v := range []client.Version{history[0], current} {
			if !v.Added || v.Amount != -70 || string(v.Value) != "30" || v.Tag != "pay" || v.At != paid.At {
				t.Errorf("the add reads as %+v", v)
			}
		}
	})
}

func TestAnAddThatCannotBeMadeWritesNothing(t *testing.T) {
	eachLayout(t, func(t *testing.T, s space) {
		before := []string{"5", "ten", "9223372036854775807", ""}
		for i, value := range before {
			_, err := s.Put(ctx, s.key(i), []byte(value))
			s.ok(err)
		}
		fine := client.Add(s.key(0), 1)
		for name, test := range map[string]struct {
			when []client.Condition
			then client.Write
			want error
		}{
			"a word":                   {nil, client.Add(s.key(1), 1), client.ErrInvalid},
			"an empty value":           {nil, client.Add(s.key(3), 0), client.ErrInvalid},
			"an overflow":              {nil, client.Add(s.key(2), 1), client.ErrInvalid},
			"a condition on a word":    {[]client.Condition{client.AtLeast(s.key(1), math.MinInt64)}, client.Add(s.key(2), -1), client.ErrInvalid},
			"in a branch not taken":    {[]client.Condition{client.AtLeast(s.key(0), 6)}, client.Add(s.key(1), 1), client.ErrConditionFailed},
			"beside a false condition": {[]client.Condition{client.AtMost(s.key(1), 0), client.AtMost(s.key(2), 0)}, client.Delete(s.key(3)), client.ErrConditionFailed},
		} {
			for _, then := range [][]client.Write{{fine, test.then}, {test.then, fine}} {
				if _, err := s.Txn(ctx, client.Txn{If: test.when, Then: then}); !errors.Is(err, test.want) {
					t.Errorf("%s: %v, want %v", name, err, test.want)
				}
			}
		}
		if got := s.values(4); !slices.Equal(got, before) {
			t.Errorf("the keys hold %q", got)
		}
	})
}

func TestBatch(t *testing.T) {
	s := newSpace(t, c, 1)
	_, err := s.Batch(ctx, []client.Write{client.Put(s.key(0), []byte("v")), client.Add(s.key(1), 2)})
	s.ok(err)
	if _, err := s.Batch(ctx, []client.Write{client.DeleteSpan(client.Prefix([]byte(s.prefix)))}); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("deleting a span: %v", err)
	}
	if got := s.values(2); !slices.Equal(got, []string{"v", "2"}) {
		t.Errorf("the keys hold %q", got)
	}
}
