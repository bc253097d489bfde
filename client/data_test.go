//go:build integration

package client_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

func TestClientLinksNoStorageOrConsensus(t *testing.T) {
	out, err := exec.Command("go", "list", "-deps", ".").Output()
	if err != nil || !bytes.Contains(out, []byte("google.golang.org/protobuf")) {
		t.Fatalf("go list: %v\n%s", err, out)
	}
	for _, banned := range []string{"cockroachdb/pebble", "go.etcd.io/raft", "google.golang.org/grpc", "minio"} {
		if bytes.Contains(out, []byte(banned)) {
			t.Errorf("the client links %s", banned)
		}
	}
}

func TestPointReadsAndWrites(t *testing.T) {
	s := newSpace(t, c, 1, 2)
	first, err := s.WithTag("a").Put(ctx, s.key(0), nil)
	s.ok(err)
	v, err := s.Get(ctx, s.key(0))
	s.ok(err)
	s.same(v, client.Version{At: first, Tag: "a", Exists: true})

	gone, err := s.Delete(ctx, s.key(0))
	s.ok(err)
	v, err = s.Get(ctx, s.key(0))
	s.fails(err, client.ErrNotFound)
	s.same(v, client.Version{At: gone})
	_, err = s.GetAt(ctx, s.key(0), gone-1)
	s.ok(err)
	_, err = s.GetAt(ctx, s.key(0), first-1)
	s.fails(err, client.ErrNotFound)

	last := s.set("", map[int]string{1: "one", 2: "two"})
	for _, at := range []client.Timestamp{client.Current, client.AsOfNow, last} {
		versions, readAt, err := s.GetMany(ctx, [][]byte{s.key(2), s.key(0), s.key(1), s.key(2)}, at)
		s.ok(err)
		s.same(readAt >= last, true)
		two := client.Version{Value: []byte("two"), At: last, Exists: true}
		s.same(versions, []client.Version{two, {At: gone}, {Value: []byte("one"), At: last, Exists: true}, two})
	}
	now, err := s.Now(ctx)
	s.ok(err)
	s.same(now >= last, true)
}

func TestLargestKeyAndValue(t *testing.T) {
	s := newSpace(t, c)
	key, value := []byte(s.prefix+strings.Repeat("k", client.MaxKey-len(s.prefix))), bytes.Repeat([]byte{0xff, 0}, client.MaxValue/2)
	_, err := s.Put(ctx, key, value)
	s.ok(err)
	v, err := s.Get(ctx, key)
	s.ok(err)
	rows, err := s.Scan(ctx, []client.Span{client.Key(key)}, client.ScanOptions{}).Collect()
	s.ok(err)
	s.same(bytes.Equal(v.Value, value) && len(rows) == 1 && bytes.Equal(rows[0].Value, value), true)
}

// These are refused by the client itself, so this one has nothing to connect to.
func TestBadInputIsRefusedAtOnce(t *testing.T) {
	closed, err := client.Open(client.Options{Endpoints: endpoints})
	s := newSpace(t, closed)
	s.ok(err)
	s.ok(closed.Close())
	second := func(_ any, err error) error { return err }
	scan := func(span client.Span, opts client.ScanOptions) error {
		return second(s.Scan(ctx, []client.Span{span}, opts).Collect())
	}
	for want, err := range map[string]error{
		"the client is closed":    second(s.Get(ctx, s.key(0))),
		"the key is empty":        second(s.Put(ctx, nil, nil)),
		"the limit is 4096":       second(s.Get(ctx, make([]byte, client.MaxKey+1))),
		"the limit is 4194304":    second(s.Put(ctx, s.key(0), make([]byte, client.MaxValue+1))),
		"reserved for rewinds":    second(s.WithTag("rewind:1").Put(ctx, s.key(0), nil)),
		"-5 is negative":          second(s.GetAt(ctx, s.key(0), -5)),
		"prefix is empty":         scan(client.Prefix(nil), client.ScanOptions{}),
		"must come after":         scan(client.Span{Start: s.key(1), End: s.key(0)}, client.ScanOptions{}),
		"a limit or a replica":    scan(client.All(), client.ScanOptions{Limit: -1}),
		"span or prefix is empty": second(s.Txn(ctx, client.Txn{Then: []client.Write{client.DeleteSpan(client.Prefix(nil))}})),
		"a condition is missing":  second(s.Txn(ctx, client.Txn{If: make([]client.Condition, 1)})),
		"transaction is empty":    second(s.Txn(ctx, client.Txn{})),
		"no spans are given":      second(s.Rewind(ctx, client.RewindPlan{To: 1})),
		"a positive timestamp":    second(s.Preview(ctx, client.RewindPlan{Spans: s.all()})),
		"host:port":               second(client.Open(client.Options{Endpoints: []string{"localhost"}})),
		"not a token":             second(client.Open(client.Options{Token: "secret\n"})),
		"only over TLS":           second(client.Open(client.Options{Token: "secret"})),
	} {
		if s.fails(err, client.ErrInvalid); !strings.Contains(err.Error(), want) {
			t.Errorf("got %q, want %q", err, want)
		}
	}
}

func TestErrorsOfTime(t *testing.T) {
	s := newSpace(t, c)
	now, err := s.Clock(ctx)
	s.ok(err)
	_, err = s.GetAt(ctx, s.key(0), now.Add(-48*time.Hour))
	s.fails(err, client.ErrTooOld)
	if e, _ := errors.AsType[*client.Error](err); e.Earliest <= now.Add(-48*time.Hour) || e.Earliest > now {
		t.Errorf("the earliest readable time is given as %v", e.Earliest)
	}
	_, err = s.GetAt(ctx, s.key(0), now.Add(time.Hour))
	s.fails(err, client.ErrFuture)
	_, err = s.Preview(ctx, client.RewindPlan{Spans: s.all(), To: now.Add(time.Hour)})
	s.fails(err, client.ErrFuture)

	ended, cancel := context.WithCancel(ctx)
	cancel()
	_, err = s.Put(ended, s.key(0), nil)
	s.fails(err, client.ErrUnavailable)
	s.fails(err, context.Canceled)

	text, err := json.Marshal(now)
	s.ok(err)
	var back client.Timestamp
	s.ok(json.Unmarshal(text, &back))
	s.same([]any{string(text), back}, []any{strconv.Quote(now.String()), now})
}

func TestTransactions(t *testing.T) {
	s := newSpace(t, c, 1, 2)
	at := s.set("", map[int]string{0: "a", 1: "b", 2: "c"})
	holds := []client.Condition{
		client.Exists(s.key(0)), client.Absent(s.key(3)), client.ValueIs(s.key(1), []byte("b")), client.WrittenAt(s.key(2), at),
		client.CompareValue(s.key(1), client.Less, []byte("c")), client.Unchanged(s.all()[0], at),
	}
	then := []client.Write{client.DeleteSpan(s.all()[0]), client.Put(s.key(1), []byte("B"))}
	for _, failing := range []client.Condition{
		client.Exists(s.key(3)), client.Absent(s.key(2)), client.CompareWrittenAt(s.key(0), client.Greater, at),
		client.CompareValue(s.key(3), client.NotEqual, nil), client.Unchanged(s.all()[0], at-1),
	} {
		result, err := s.Txn(ctx, client.Txn{If: append(slices.Clip(holds), failing), Then: then, Reads: s.all()})
		s.fails(err, client.ErrConditionFailed)
		s.same(s.show(result.Reads), "[0=a 1=b 2=c]")
	}

	result, err := s.Txn(ctx, client.Txn{If: holds, Then: then, Reads: s.all()})
	s.ok(err)
	s.same([]any{result.Succeeded, s.show(result.Reads), s.rows(result.At)}, "[true [0=a 1=b 2=c] [1=B]]")

	result, err = s.Txn(ctx, client.Txn{If: holds, Then: then, Else: []client.Write{client.Put(s.key(2), []byte("else"))}})
	s.ok(err)
	s.same([]any{result.Succeeded, s.rows(client.Current)}, "[false [1=B 2=else]]")
}

// increment adds one to each key.
func (s space) increment(keys ...[]byte) error {
	_, err := s.Update(ctx, keys, func(current []client.Version) (writes []client.Write, _ error) {
		for i, v := range current {
			n, _ := strconv.Atoi(string(v.Value))
			writes = append(writes, client.Put(keys[i], []byte(strconv.Itoa(n+1))))
		}
		return writes, nil
	})
	return err
}

func TestUpdatesOfAHotKeyAllCommit(t *testing.T) {
	s := newSpace(t, c, 1, 2)
	var workers sync.WaitGroup
	for w := range 16 {
		workers.Go(func() {
			for range 10 {
				// Half have the hot key first in key order, and half last.
				if err := s.increment(s.key(w%2*2), s.key(1)); err != nil {
					t.Error(err)
				}
			}
		})
	}
	workers.Wait()
	s.same(s.rows(client.Current), "[0=80 1=160 2=80]")
}

func TestUpdateReturnsAnErrorOnlyFromCurrentVersions(t *testing.T) {
	s := newSpace(t, c, 1)
	s.set("", map[int]string{0: "old"})
	_, err := s.Update(ctx, [][]byte{s.key(0), s.key(1)}, func(current []client.Version) ([]client.Write, error) {
		if string(current[0].Value) == "old" {
			s.set("", map[int]string{0: "new"})
		}
		return []client.Write{client.Delete(s.key(0))}, errors.New("saw " + string(current[0].Value))
	})
	s.same([]any{err, s.rows(client.Current)}, "[saw new [0=new]]")
}

func TestScans(t *testing.T) {
	const n = 3000
	s := newSpace(t, c, 10, 20, 1500)
	values, padding := map[int]string{}, strings.Repeat("x", 2000) // several pages a range
	var want []string
	for i := range n {
		values[i] = padding + strconv.Itoa(i)
		want = append(want, strconv.Itoa(i)+"="+values[i])
	}
	at := s.set("", values)
	s.set("", map[int]string{5: "-", n: "later"})

	check := func(opts client.ScanOptions, want []string) {
		t.Helper()
		opts.At = at
		scan := s.Scan(ctx, s.all(), opts)
		got := s.show(scan)
		if opts.Unordered {
			got, want = slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))
		}
		if !slices.Equal(got, want) || scan.At() != at {
			t.Errorf("%+v: %d rows as of %v differ from the %d written", opts, len(got), scan.At(), len(want))
		}
	}
	for replica := range 4 {
		check(client.ScanOptions{Replica: replica}, want)
	}
	check(client.ScanOptions{Unordered: true}, want)
	check(client.ScanOptions{Limit: 1501}, want[:1501])
	check(client.ScanOptions{Limit: 2, KeysOnly: true}, []string{"0=", "1="})
	slices.Reverse(want)
	check(client.ScanOptions{Reverse: true}, want)
	check(client.ScanOptions{Reverse: true, Limit: 2985}, want[:2985])

	overlapping := []client.Span{{Start: s.key(8), End: s.key(25)}, {Start: s.key(0), End: s.key(12)}, client.Key(s.key(n))}
	count, readAt, err := s.Count(ctx, overlapping, client.Current)
	s.ok(err)
	s.same([]any{count, readAt > at}, "[25 true]")

	empty := s.Scan(ctx, []client.Span{client.Key(s.key(5))}, client.ScanOptions{})
	s.same([]any{s.show(empty), empty.At() > at}, "[[] true]")
}

func TestBorrowingSparesTheRowsOfOtherScans(t *testing.T) {
	const count = 600
	s := newSpace(t, c, count/2)
	value := func(i int) string { return strings.Repeat(fmt.Sprintf("%05d", i), 2000) }
	for from := 0; from < count; from += 100 {
		values := map[int]string{}
		for i := from; i < from+100; i++ {
			values[i] = value(i)
		}
		s.set("", values)
	}
	check := func(i int, row client.Row) {
		if s.number(row.Key) != i || string(row.Value) != value(i) {
			t.Fatalf("row %d is %s=%.20s...", i, row.Key, row.Value)
		}
	}
	scan := s.Scan(ctx, s.all(), client.ScanOptions{})
	kept, err := scan.Collect()
	s.ok(err)
	for range 3 {
		n := 0
		for row, err := range scan.Borrow() {
			s.ok(err)
			check(n, row)
			n++
		}
		s.same(n, count)
	}
	s.same(len(kept), count)
	for i, row := range kept {
		check(i, row)
	}
}
