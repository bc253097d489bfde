package query_test

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math"
	"runtime/debug"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
	"github.com/ebbkv/ebb/internal/harness/tier"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
	"github.com/ebbkv/ebb/internal/storage/query"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed of the property test")
	seeds     = flag.Uint64("seeds", defaultSeeds(), "how many seeds the property test runs")
)

// racing reports whether the race detector is on. It also turns on Pebble's own checks, and the
// two make a seed about twenty times slower.
func racing() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

func defaultSeeds() uint64 {
	if racing() {
		return 3
	}
	return tier.Size[uint64](5, 40)
}

func TestMarkersEqualTheEagerMeaning(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if err := runWorld(t, seed, noFault); err != nil {
				t.Fatalf("%v\nrepeat with: go test ./internal/storage/query -run EagerMeaning -seed %d -seeds 1", err, seed)
			}
		})
	}
}

// A seed does not repeat these runs exactly, since Pebble's own goroutines decide the shape of the files.
func TestMarkersUnderBackgroundCompaction(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+max(*seeds/10, 1); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if err := runWorld(t, seed, runInBackground); err != nil {
				t.Fatal(err)
			}
		})
	}
}

func TestPropertyTestCatchesMistakes(t *testing.T) {
	if racing() {
		t.Skip("tests the test, in one goroutine")
	}
	for name, f := range map[string]fault{
		"a marker is dropped half settled": dropUnsettledMarker,
		"collection ignores markers":       collectPastMarker,
		"collection ignores a pin":         collectPastPin,
		"markers are out of order":         settleNewestFirst,
		"a split loses markers":            splitLosesMarkers,
		"a snapshot loses markers":         snapshotLosesMarkers,
		"a marker loses its filter":        forgetFilter,
		"a reader has no threshold":        forgetThreshold,
		"the index misses a rewind":        indexMissesARewind,
		"a fix is dropped half settled":    dropUnsettledFix,
		"a crash leaves no gap":            indexSurvivesACrash,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(40) {
				if runWorld(t, seed+1, f) != nil {
					return
				}
			}
			t.Error("no seed noticed")
		})
	}
}

// runWorld returns the first answer that differs from the model's.
func runWorld(t *testing.T, seed uint64, f fault) error {
	w := newWorld(t, seed, f)
	defer w.close()
	w.startIndexing()
	for step := range 300 {
		w.step()
		if err := w.check(); err != nil {
			return fmt.Errorf("step %d: %w", step, err)
		}
	}
	return errors.Join(w.drain(w.nodes[0]), w.drain(w.nodes[1]), w.check())
}

func (w *world) check() error {
	n := pick(w, w.nodes[:]...)
	p := w.randomPage()
	got, want := w.pages(n, p), w.model.answer(p)
	if p.GetActivity() != nil && p.Limit > 0 && someOf(got.Buckets, want.Buckets) {
		got = want
	}
	if !proto.Equal(got, want) {
		return fmt.Errorf("%v\n got %.2000s\nwant %.2000s", p, got, want)
	}
	var err error
	r := pick(w, n.replicas...)
	w.ask(n, r, func(reader *mvcc.Reader) { err = errors.Join(w.checkGets(reader, r), w.checkSpan(reader, r)) })
	return err
}

// someOf reports whether buckets have some of the writes of others, and at least one. Activity with a limit needs no more.
func someOf(got, all []*pb.Bucket) bool {
	return len(got) > 0 && !slices.ContainsFunc(got, func(g *pb.Bucket) bool {
		return !slices.ContainsFunc(all, func(b *pb.Bucket) bool {
			return g.Index == b.Index && g.Tag == b.Tag && g.Writes <= b.Writes && b.FirstWrite <= g.FirstWrite && g.LastWrite <= b.LastWrite
		})
	})
}

func (w *world) ask(n *node, r *replica, f func(*mvcc.Reader)) {
	if threshold := w.model.threshold; w.fault == forgetThreshold {
		w.model.threshold = 0
		defer func() { w.model.threshold = threshold }()
	}
	w.read(n, r, r.markers, f)
}

func (w *world) checkGets(reader *mvcc.Reader, r *replica) error {
	for range 8 {
		key, at := w.key(), pick(w, w.time(w.now), math.MaxInt64)
		if !keys.Contains(r.span, key) {
			continue
		}
		got, err := reader.Get(key, at)
		w.must(err)
		if want := w.model.show(w.model.upTo(string(key), at)[0]); !proto.Equal(got, want) {
			return fmt.Errorf("get %q as of %d = %.200s, want %.200s", key, at, got, want)
		}
	}
	return nil
}

func (w *world) checkSpan(reader *mvcc.Reader, r *replica) error {
	spans, since := keys.Clip(w.spans(), r.span), w.time(w.now)
	if len(spans) == 0 {
		return nil
	}
	var wantLive [][]byte
	wantChanged := false
	for _, key := range w.model.keysIn(spans[:1]) {
		newest := w.model.upTo(key, w.now)[0]
		if wantChanged = wantChanged || newest.at > since; newest.exists {
			wantLive = append(wantLive, []byte(key))
		}
	}
	changed, err := reader.ChangedSince(spans[0], since, math.MaxInt)
	w.must(err)
	var live [][]byte
	err = reader.EachLive(spans[0], len(wantLive)+1, func(key []byte) { live = append(live, bytes.Clone(key)) })
	if changed != wantChanged || err != nil || !slices.EqualFunc(live, wantLive, bytes.Equal) {
		return fmt.Errorf("%s: changed since %d = %t, live keys = %q, %v; want %t, %q", keys.Format(spans[0]), since, changed, live, err, wantChanged, wantLive) //nolint:errorlint // err may be nil
	}
	return nil
}

func (w *world) randomPage() *pb.Page {
	p := &pb.Page{Spans: w.spans(), At: w.time(w.now), Limit: pick[uint64](w, 0, 0, 1, 7)}
	older := w.time(p.At)
	switch w.IntN(6) {
	case 0, 1:
		p.Query = &pb.Page_Rows{Rows: &pb.RowsQuery{Reverse: w.coin(), KeysOnly: w.IntN(5) == 0, CountOnly: w.IntN(5) == 0}}
	case 2:
		p.Spans = []*pb.Span{keys.Point(w.key())}
		p.Query = &pb.Page_History{History: &pb.HistoryQuery{Earliest: pick(w, 0, older)}}
	case 3:
		p.Query = &pb.Page_Diff{Diff: &pb.DiffQuery{From: older, Summary: w.coin()}}
	case 4:
		p.Query = &pb.Page_Plan{Plan: &pb.PlanQuery{To: older, OnlyTag: w.filter(), Summary: w.coin(), ConflictsOnly: w.IntN(5) == 0, Discarded: w.coin()}}
	default:
		p.Query = &pb.Page_Activity{Activity: &pb.ActivityQuery{From: older, Width: pick[int64](w, 1, 7, 1000)}}
	}
	return p
}

// pages adds up the pages of a query, as a client would.
func (w *world) pages(n *node, whole *pb.Page) *pb.PageResult {
	sum := &pb.PageResult{At: whole.At}
	limits := query.Limits{Bytes: pick(w, 1, 2000, 1<<20), Work: w.budget()}
	if whole.GetPlan().GetDiscarded() {
		limits.Bytes = 1 << 20
	}
	if whole.GetDiff().GetSummary() || whole.GetPlan().GetSummary() {
		sum.Summary = &pb.Summary{}
	}
	replicas := slices.Clone(n.replicas)
	if whole.GetRows().GetReverse() {
		slices.Reverse(replicas)
	}
	for _, r := range replicas {
		p := &pb.Page{Spans: keys.Clip(whole.Spans, r.span), At: whole.At, Limit: whole.Limit, Query: whole.Query}
		for count := 0; len(p.Spans) > 0; count++ {
			var page *pb.PageResult
			w.ask(n, r, func(reader *mvcc.Reader) {
				var err error
				page, err = query.Run(reader, p, limits)
				w.must(err)
			})
			if count > 10_000 || p.Limit > 0 && page.Count > p.Limit && p.GetActivity() == nil {
				w.t.Fatalf("page %d of %v has %d items", count, p, page.Count)
			}
			addPage(sum, page)
			continueAfter(p, page)
		}
	}
	return sum
}

func addPage(sum, page *pb.PageResult) {
	sum.Count += page.Count
	sum.Rows = append(sum.Rows, page.Rows...)
	sum.Versions = append(sum.Versions, page.Versions...)
	sum.Changes = append(sum.Changes, page.Changes...)
	sum.Buckets = addBuckets(sum.Buckets, page.Buckets...)
	if page.Summary != nil {
		rows.AddSummary(sum.Summary, page.Summary)
	}
}

// continueAfter turns p into the request for the next page. It has no spans if there is none.
func continueAfter(p *pb.Page, page *pb.PageResult) {
	switch {
	case !page.More:
		p.Spans = nil
	case p.GetHistory() != nil:
		p.At = page.Versions[len(page.Versions)-1].At - 1
	case p.GetRows().GetReverse():
		p.Spans = keys.Clip(p.Spans, &pb.Span{End: page.Resume})
	default:
		p.Spans = keys.Clip(p.Spans, &pb.Span{Start: page.Resume})
	}
}
