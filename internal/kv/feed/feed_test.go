package feed

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/route"
)

const lastAt = 12

// crowded is a Router over a history in which most timestamps have several commits. A cluster seldom makes one.
type crowded struct {
	*rand.Rand
	versions []*pb.KeyVersion // in the feed's order
}

func newCrowded(seed uint64) *crowded {
	c := &crowded{Rand: rand.New(rand.NewPCG(seed, 0))}
	var changes []change
	for at := int64(2); at <= lastAt; at++ {
		commits := 1 + c.Uint64N(5)
		for _, key := range c.Perm(60)[:c.IntN(1+c.IntN(60))] {
			v := &pb.KeyVersion{Key: []byte{byte('A' + key)}, At: at, Client: 1 + c.Uint64N(commits)}
			if v.Client%2 == 0 {
				v.Tag, v.Client = pb.RewindTag(v.Client), 0
			}
			changes = append(changes, change{v.Commit(), v})
		}
	}
	slices.SortFunc(changes, compareChanges)
	for _, change := range changes {
		c.versions = append(c.versions, change.version)
	}
	return c
}

func (c *crowded) Seen() int64 { return lastAt }

func (c *crowded) Any(context.Context, *pb.Request) (*pb.Response, error) { return &pb.Response{}, nil }

func asked(v *pb.KeyVersion, spans []*pb.Span, at int64, q *pb.VersionsQuery) bool {
	return keys.Has(spans, v.Key) && q.From < v.At && v.At <= at &&
		(q.After == nil || v.Commit().Compare(q.After.Key()) > 0) && (q.Before == nil || v.Commit().Compare(q.Before.Key()) < 0)
}

func (c *crowded) PollVersions(_ context.Context, p route.VersionPoll) error {
	at, q := p.Query()
	for _, i := range c.Perm(len(c.versions)) {
		if c.IntN(10) == 0 {
			at, q = p.Query()
		}
		if asked(c.versions[i], p.Spans, at, q) {
			p.Take(c.versions[i : i+1])
		}
	}
	return nil
}

func (c *crowded) Versions(_ context.Context, spans []*pb.Span, at int64, q *pb.VersionsQuery, _ ...route.ReadOptions) iter.Seq2[*pb.PageResult, error] {
	versions := slices.DeleteFunc(slices.Clone(c.versions), func(v *pb.KeyVersion) bool { return !asked(v, spans, at, q) })
	slices.SortFunc(versions, func(a, b *pb.KeyVersion) int { return bytes.Compare(a.Key, b.Key) })
	return func(yield func(*pb.PageResult, error) bool) {
		yield(&pb.PageResult{KeyVersions: &pb.VersionsResult{Versions: versions}}, nil)
	}
}

// commitsFrom returns the events after a position, other than watermarks.
func (c *crowded) commitsFrom(t *testing.T, start Position) (commits []Event) {
	last := start
	for e, err := range Events(t.Context(), Config{Runtime: sched.Real, Router: c, Limits: SmallLimits, Spans: []*pb.Span{keys.All()}, Start: start, Until: lastAt}) {
		if err != nil || e.Compare(last) <= 0 {
			t.Fatalf("%+v follows %+v: %v", e.Position, last, err)
		}
		if last = e.Position; !e.IsWatermark() {
			commits = append(commits, e)
		}
	}
	if last != Watermark(lastAt) {
		t.Fatalf("it ends at %+v", last)
	}
	return commits
}

func TestResumingAnywhereGivesTheSameEvents(t *testing.T) {
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := newCrowded(seed)
			all := c.commitsFrom(t, Watermark(1))
			var listed []*pb.KeyVersion
			for i, e := range all {
				listed = append(listed, e.Writes...)
				if goesOn := i+1 < len(all) && all[i+1].CommitKey == e.CommitKey; goesOn != e.InsideCommit() {
					t.Fatalf("event %d, at %+v, is wrong about whether its commit goes on", i, e.Position)
				}
				cursor, err := ParseCursor(Cursor{7, Scope(i % 2), e.Position}.String())
				if err != nil {
					t.Fatal(err)
				}
				if !slices.EqualFunc(c.commitsFrom(t, cursor.Position), all[i+1:], func(a, b Event) bool { return a.Position == b.Position && slices.Equal(a.Writes, b.Writes) }) {
					t.Fatalf("resuming at %+v gives other events", e.Position)
				}
			}
			if !slices.Equal(listed, c.versions) {
				t.Fatalf("it lists %d versions of %d, or in another order", len(listed), len(c.versions))
			}
		})
	}
}

func TestScopeNeverChanges(t *testing.T) {
	spans := []*pb.Span{{Start: []byte("c")}, {Start: []byte("a"), End: []byte("b")}}
	if got := ScopeOf(spans, &pb.Partition{Index: 1, Count: 2}); got != 0x3f80e414c6984055 {
		t.Errorf("the scope is %#x, so stored cursors would be refused", got)
	}
}

// polled is a crowded history whose polls a test can refuse.
type polled struct {
	*crowded
	before func(at int64) error
}

func (p polled) PollVersions(ctx context.Context, poll route.VersionPoll) error {
	at, _ := poll.Query()
	if err := p.before(at); err != nil {
		return err
	}
	return p.crowded.PollVersions(ctx, poll)
}

func TestFeedFailsOnlyOnceItHasReachedAGap(t *testing.T) {
	const lastBeforeGap = 7
	router := polled{newCrowded(1), func(at int64) error {
		if at > lastBeforeGap {
			return &pb.Error{Code: pb.Code_TOO_OLD, InGap: true}
		}
		return nil
	}}
	var last Position
	for e, err := range Events(t.Context(), Config{Runtime: sched.Real, Router: router, Limits: UsualLimits, Spans: []*pb.Span{keys.All()}, Start: Watermark(1), Until: lastAt}) {
		if err == nil {
			last = e.Position
		}
	}
	if last != Watermark(lastBeforeGap) {
		t.Errorf("it stopped at %+v", last)
	}
}

// Each window may go to another replica, and one that is cut off has not heard of the erasure.
func TestNoKeyFollowsTheNoticeOfItsErasure(t *testing.T) {
	var listed []string
	r := &reader{Config: Config{Limits: UsualLimits}, position: Watermark(1), yield: func(e Event, _ error) bool {
		for _, v := range e.Writes {
			listed = append(listed, string(v.Key))
		}
		return true
	}}
	for _, key := range []string{"a", "b"} {
		if err := r.tell([]*pb.Span{keys.Point([]byte(key))}); err != nil {
			t.Fatal(err)
		}
	}
	w := &window{limit: UsualLimits.Window, through: 3}
	w.take([]*pb.KeyVersion{{Key: []byte("a"), At: 2}, {Key: []byte("b"), At: 3}, {Key: []byte("c"), At: 3}})
	if err := r.deliver(w); err != nil || !slices.Equal(listed, []string{"c"}) {
		t.Errorf("it listed %v: %v", listed, err)
	}
}

// erasing is a crowded history whose key "~" is erased while a large commit is read.
type erasing struct{ *crowded }

func (e erasing) Versions(ctx context.Context, spans []*pb.Span, at int64, q *pb.VersionsQuery, _ ...route.ReadOptions) iter.Seq2[*pb.PageResult, error] {
	route.NoteErased(ctx, []*pb.Span{keys.Point([]byte("~"))})
	return e.crowded.Versions(ctx, spans, at, q)
}

func TestKeysLeftOutOfALargeCommitAreNamedBeforeItsWatermark(t *testing.T) {
	history := newCrowded(1)
	history.versions = nil
	for key := range byte(40) {
		history.versions = append(history.versions, &pb.KeyVersion{Key: []byte{'A' + key}, At: lastAt, Client: 1})
	}
	var told bool
	for e, err := range Events(t.Context(), Config{Runtime: sched.Real, Router: erasing{history}, Limits: SmallLimits, Spans: []*pb.Span{keys.All()}, Start: Watermark(1), Until: lastAt}) {
		if told = told || len(e.Erased) > 0; err != nil || e.Position == Watermark(lastAt) && !told {
			t.Fatalf("it came to %+v with no notice: %v", e.Position, err)
		}
	}
}
