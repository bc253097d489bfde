//go:build integration

package client_test

import (
	"bytes"
	"fmt"
	"iter"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

// commits returns a feed's events other than watermarks, having checked that its cursors rise.
func (s space) commits(feed iter.Seq2[client.FeedEvent, error]) (events []client.FeedEvent) {
	s.Helper()
	var last client.FeedCursor
	for e, err := range feed {
		s.ok(err)
		s.same(e.Cursor.Compare(last), 1)
		if last = e.Cursor; e.Kind != client.FeedResolved {
			events = append(events, e)
		}
	}
	return events
}

func (s space) showEvents(events []client.FeedEvent) (shown []string) {
	for _, e := range events {
		text := e.Kind.String()
		for _, w := range e.Writes {
			text += fmt.Sprintf(",%d:%s>%s", s.number(w.Key), w.Before.Value, w.After.Value)
		}
		shown = append(shown, text)
	}
	return shown
}

func feedError(feed iter.Seq2[client.FeedEvent, error]) error {
	for _, err := range feed {
		if err != nil {
			return err
		}
	}
	return nil
}

func TestFeedListsTransactionsAndRewindsInOrder(t *testing.T) {
	t.Parallel()
	s := newSpace(t, c, 2, 4)
	from := s.set("", map[int]string{1: "a", 5: "10"})
	s.set("bad", map[int]string{1: "b", 3: "c"})
	_, err := s.Txn(ctx, client.Txn{Then: []client.Write{client.Add(s.key(5), 7), client.Put([]byte("~"+s.prefix), nil)}})
	s.ok(err)
	first := s.commits(s.Feed(ctx, s.all(), client.FeedOptions{From: from, Until: client.AsOfNow}))[0]
	rewind, err := s.Rewind(ctx, client.RewindPlan{Spans: s.all()}.Only(first.Transaction))
	s.ok(err)
	_, err = s.Txn(ctx, client.Txn{Then: []client.Write{client.DeleteSpan(s.all()[0])}})
	s.ok(err)

	events := s.commits(s.Feed(ctx, s.all(), client.FeedOptions{From: from, Until: client.AsOfNow}))
	want := []string{"transaction,1:a>b,3:>c", "transaction,5:10>17", "rewind,1:b>a,3:c>", "transaction,1:a>,5:17>"}
	s.same(s.showEvents(events), want)
	s.same([]any{events[1].Total, events[1].Writes[0].After.Amount}, []any{2, 7})
	s.same([]any{events[2].Rewind, events[2].At, events[2].RewoundTo}, []any{rewind.ID, rewind.At, first.At - 1})
	for i, e := range events {
		cursor, err := client.ParseFeedCursor(e.Cursor.String())
		s.ok(err)
		s.same(s.showEvents(s.commits(s.Feed(ctx, s.all(), client.FeedOptions{Cursor: cursor, Until: client.AsOfNow}))), want[i+1:])
	}
}

func TestFeedFromNowHasOnlyLaterWrites(t *testing.T) {
	t.Parallel()
	s := newSpace(t, c)
	s.set("", map[int]string{1: "before"})
	var wrote client.Timestamp
	var events []client.FeedEvent
	for e, err := range s.Feed(ctx, s.all(), client.FeedOptions{}) {
		if s.ok(err); e.Kind != client.FeedResolved {
			events = append(events, e)
		} else if wrote == 0 {
			wrote = s.set("", map[int]string{1: "after"})
		} else if e.At >= wrote {
			break
		}
	}
	s.same(s.showEvents(events), []string{"transaction,1:before>after"})
}

func TestFeedResumesInsideARewindLargerThanAWindow(t *testing.T) {
	t.Parallel()
	const rows = 80
	s := newSpace(t, c, 30)
	to := s.set("", map[int]string{rows: "kept"})
	var from client.Timestamp
	for i := range rows {
		from = s.set("", map[int]string{i: strings.Repeat("x", 1<<20)})
	}
	_, err := s.Rewind(ctx, client.RewindPlan{Spans: s.all(), To: to})
	s.ok(err)
	until := s.set("", map[int]string{0: "later"})

	// The puts do not fit in one window either.
	events := s.commits(s.Feed(ctx, s.all(), client.FeedOptions{From: to, Until: until}))
	s.same(len(events), 2*rows+1)
	s.same(events[rows-1].At, from)
	for i, e := range events[rows : 2*rows] {
		s.same([]any{e.Kind, e.More, len(e.Writes), s.number(e.Writes[0].Key)}, []any{client.FeedRewind, i < rows-1, 1, i})
	}
	rest := s.commits(s.Feed(ctx, s.all(), client.FeedOptions{Cursor: events[rows+40].Cursor, Until: until}))
	s.same(slices.EqualFunc(rest, events[rows+41:], func(a, b client.FeedEvent) bool { return a.Cursor == b.Cursor }), true)
}

func TestPartitionsTogetherListEveryChangeOnce(t *testing.T) {
	t.Parallel()
	s := newSpace(t, c, 20)
	from := s.set("", map[int]string{0: ""})
	for i := range 60 {
		s.set("", map[int]string{i % 20: fmt.Sprint(i), 20 + i%20: fmt.Sprint(i)})
	}
	for _, byKey := range []bool{false, true} {
		seen, owners := map[string]int{}, map[string]int{}
		for index := range 3 {
			partition := client.FeedPartition{Index: index, Count: 3, ByKey: byKey}
			events := s.commits(s.Feed(ctx, s.all(), client.FeedOptions{From: from, Until: client.AsOfNow, Partition: partition}))
			s.same(len(events) > 0, true)
			for _, e := range events {
				s.same(byKey || len(e.Writes) == 2, true)
				for _, w := range e.Writes {
					seen[fmt.Sprint(e.At, string(w.Key))]++
					s.same(seen[fmt.Sprint(e.At, string(w.Key))], 1)
					owner, known := owners[string(w.Key)]
					s.same(byKey && known && owner != index, false)
					owners[string(w.Key)] = index
				}
			}
		}
		s.same(len(seen), 120)
	}
}

func TestFeedRefusesWhatItCannotList(t *testing.T) {
	t.Parallel()
	s := newSpace(t, c)
	now := s.set("", map[int]string{0: ""})
	for want, list := range map[error][]client.FeedOptions{
		client.ErrInvalid: {{From: now, Until: now - 1}, {From: -5}, {Interval: -1}, {Partition: client.FeedPartition{Index: 2, Count: 2}}},
		client.ErrTooOld:  {{From: now.Add(-1000 * time.Hour)}},
		client.ErrFuture:  {{From: now.Add(time.Hour)}},
	} {
		for _, opts := range list {
			s.fails(feedError(s.Feed(ctx, s.all(), opts)), want)
		}
	}
	text := s.commits(s.Feed(ctx, s.all(), client.FeedOptions{From: now - 1, Until: now}))[0].Cursor.String()
	for n := 1; n < len(text); n++ {
		_, err := client.ParseFeedCursor(text[:n])
		s.fails(err, client.ErrInvalid)
	}
}

func TestNamedFeedHoldsItsHistoryUntilItIsConsumed(t *testing.T) {
	t.Parallel()
	cluster, err := devcluster.Start(ctx, devcluster.Options{Dir: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Stop()
	own, err := client.Open(client.Options{Endpoints: cluster.Endpoints(), Timeout: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	defer own.Close()
	s := newSpace(t, own)
	settings := client.FeedSettings{Name: "warehouse", Spans: s.all(), Partitions: 2}
	added, err := s.AddFeed(ctx, settings, 0)
	s.ok(err)
	_, err = s.AddFeed(ctx, client.FeedSettings{Name: "abandoned", Spans: []client.Span{client.Prefix([]byte("other/"))}, MaxLag: 3 * time.Second}, 0)
	s.ok(err)
	s.set("", map[int]string{1: "a"})
	last := s.set("", map[int]string{1: "b"})

	again, err := s.AddFeed(ctx, settings, 0)
	s.ok(err)
	s.same(again.Cursors, added.Cursors)
	_, err = s.AddFeed(ctx, settings, last)
	s.fails(err, client.ErrConflict)
	_, err = s.AddFeed(ctx, client.FeedSettings{Name: "warehouse", Spans: s.all()}, 0)
	s.fails(err, client.ErrConflict)
	_, err = s.AddFeed(ctx, client.FeedSettings{Name: "early", Spans: s.all()}, last.Add(time.Hour))
	s.fails(err, client.ErrFuture)
	_, err = s.OpenFeed(ctx, "warehouse", client.WholeFeed)
	s.fails(err, client.ErrInvalid)
	s.fails(s.Unpin(ctx, "change-feed/warehouse"), client.ErrInvalid)
	s.fails(feedError(c.Feed(ctx, s.all(), client.FeedOptions{Cursor: added.Cursors[0]})), client.ErrInvalid) // another cluster

	_, err = s.Configure(ctx, client.Settings{Retention: 2 * time.Second})
	s.ok(err)
	pins := func() []client.Pin {
		for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
			policy, err := s.Policy(ctx)
			if s.ok(err); policy.Horizon > last && len(policy.Pins) <= 1 {
				return policy.Pins
			} else if time.Since(began) > time.Minute {
				t.Fatalf("the horizon has not passed %d, or a pin has not expired: %+v", last, policy)
			}
		}
	}
	s.same(pins()[0].At, added.Resolved)
	abandoned, err := s.OpenFeed(ctx, "abandoned", client.WholeFeed)
	s.ok(err)
	for began := time.Now(); err == nil && time.Since(began) < time.Minute; time.Sleep(50 * time.Millisecond) { // until the nodes hear of the expiry
		err = feedError(abandoned.Events(ctx, client.FeedOptions{Until: last}))
	}
	s.fails(err, client.ErrTooOld)

	until, err := s.Now(ctx)
	s.ok(err)
	var values [][]byte
	for partition, pinnedAfter := range []client.Timestamp{added.Resolved, until} {
		replaced, err := s.OpenFeed(ctx, "warehouse", partition)
		s.ok(err)
		consumer, err := s.OpenFeed(ctx, "warehouse", partition)
		s.ok(err)
		var cursor client.FeedCursor
		for e, err := range consumer.Events(ctx, client.FeedOptions{Until: until}) {
			if s.ok(err); len(e.Writes) > 0 {
				values = append(values, e.Writes[0].After.Value)
			}
			cursor = e.Cursor
		}
		s.fails(replaced.Save(ctx, cursor), client.ErrConflict)
		s.ok(consumer.Save(ctx, cursor))
		s.ok(consumer.Save(ctx, added.Cursors[partition])) // which does not move it back
		s.same(pins()[0].At, pinnedAfter)
	}
	slices.SortFunc(values, bytes.Compare)
	s.same(string(bytes.Join(values, nil)), "ab")
	feeds, err := s.Feeds(ctx)
	s.ok(err)
	s.same([]any{feeds[1].Name, feeds[1].Resolved}, []any{"warehouse", until})
	s.ok(s.RemoveFeed(ctx, "warehouse"))
	s.fails(s.RemoveFeed(ctx, "warehouse"), client.ErrNotFound)
	s.same(len(pins()), 0)
}

func TestCursorIsRefusedForKeysThatItDidNotCover(t *testing.T) {
	t.Parallel()
	s := newSpace(t, c)
	_, err := s.AddFeed(ctx, client.FeedSettings{Name: t.Name(), Spans: s.all()}, 0)
	s.ok(err)
	defer func() { s.ok(s.RemoveFeed(ctx, t.Name())) }()
	consumer, err := s.OpenFeed(ctx, t.Name(), client.WholeFeed)
	s.ok(err)
	now, one, half := s.set("", map[int]string{0: "", 1: ""}), []client.Span{client.Key(s.key(0))}, client.FeedPartition{Count: 2}
	end := func(spans []client.Span, partition client.FeedPartition) (cursor client.FeedCursor) {
		for e, err := range s.Feed(ctx, spans, client.FeedOptions{From: now - 1, Until: now, Partition: partition}) {
			s.ok(err)
			s.ok(cursor.UnmarshalText([]byte(e.Cursor.String())))
		}
		return cursor
	}
	for _, cursor := range []client.FeedCursor{end(one, client.FeedPartition{}), end(s.all(), half)} {
		s.fails(feedError(s.Feed(ctx, s.all(), client.FeedOptions{Cursor: cursor, Until: now})), client.ErrInvalid)
		s.fails(consumer.Save(ctx, cursor), client.ErrInvalid)
		s.ok(feedError(s.Feed(ctx, s.all(), client.FeedOptions{Cursor: cursor.ForAnyKeys(), Until: now})))
	}
	s.ok(feedError(s.Feed(ctx, one, client.FeedOptions{Cursor: end([]client.Span{client.All()}, client.FeedPartition{}), Until: now, Partition: half})))
	s.ok(consumer.Save(ctx, end(s.all(), client.FeedPartition{})))
}
