package rangemap

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/allocs"
)

func key(i int) []byte { return fmt.Appendf(nil, "tenant/%016x/%08d", uint64(i)<<44, i) }

// history is a set of ranges that split, move and elect leaders.
type history struct {
	*rand.Rand
	routes []*pb.Route
}

func newHistory(seed uint64) *history {
	first := &pb.Range{Id: 2, Span: keys.All(), Generation: 1, Members: []*pb.Member{{Node: 1}, {Node: 300}, {Node: 7, Learner: true}}}
	return &history{rand.New(rand.NewPCG(seed, 0)), []*pb.Route{{Range: first, Leader: 1, Term: 1}}}
}

func (h *history) change(at []byte, split bool) {
	i, found := slices.BinarySearchFunc(h.routes, at, func(r *pb.Route, key []byte) int { return bytes.Compare(r.Range.Span.Start, key) })
	if !found {
		i--
	}
	r := h.routes[i].CloneVT()
	switch h.routes[i] = r; {
	case split && !found:
		r.Range.Generation++
		right := r.CloneVT()
		r.Range.Span.End, right.Range.Span.Start, right.Range.Id = at, at, uint64(len(h.routes)+2)
		h.routes = slices.Insert(h.routes, i+1, right)
	case h.IntN(2) == 0:
		r.Range.Generation++
	default:
		r.Leader, r.Term = 301-r.Leader, r.Term+1
	}
}

// Whatever the order, grouping and form in which routes are heard, each key ends with the newest that covers it.
func TestEachKeyHasItsNewestRoute(t *testing.T) {
	t.Parallel()
	const n = 600
	for seed := range uint64(20) {
		h, m := newHistory(seed), New[int]()
		var runs [][]*pb.Route
		for range 60 {
			for range 15 {
				h.change(key(h.IntN(n)), h.IntN(4) > 0)
			}
			from := h.IntN(len(h.routes))
			runs = append(runs, slices.Clone(h.routes[from:min(from+1+h.IntN(1<<h.IntN(9)), len(h.routes))]))
		}
		h.Shuffle(len(runs), func(i, j int) { runs[i], runs[j] = runs[j], runs[i] })
		want := make([]*pb.Route, n)
		for _, run := range runs {
			if h.IntN(2) == 0 {
				m.Learn(run, nil)
			} else if _, _, err := m.LearnPacked(pack(run), nil); err != nil {
				t.Fatal(err)
			}
			for i := range want {
				for _, r := range run {
					old := want[i].GetRange().GetGeneration()
					if keys.Contains(r.Range.Span, key(i)) && (r.Range.Generation > old || r.Range.Generation == old && r.Term > want[i].Term) {
						want[i] = r
					}
				}
				if problem := differs(m.Find(key(i)), key(i), want[i]); problem != "" {
					t.Fatalf("seed %d: %s: %s", seed, key(i), problem)
				}
			}
		}
	}
}

func pack(routes []*pb.Route) []byte {
	m := New[int]()
	m.Learn(routes, nil)
	return m.Pack(&pb.Span{Start: routes[0].Range.Span.Start}, len(routes))
}

func differs(e Entry[int], key []byte, want *pb.Route) string {
	if e.Known() != (want != nil) || !keys.Contains(e.Span(), key) {
		return fmt.Sprintf("the entry %v, known: %t, should have %v", e.Span(), e.Known(), want)
	} else if want == nil {
		return ""
	}
	got := e.Route()
	if got.Range.Span = want.Range.Span; !proto.Equal(got.Range, want.Range) || got.Term < want.Term || got.Term == want.Term && got.Leader != want.Leader {
		return fmt.Sprintf("got %v, want %v", got, want)
	}
	if !keys.Encloses(want.Range.Span, e.Span()) || e.Outdated() == keys.Encloses(e.Span(), want.Range.Span) {
		return fmt.Sprintf("the entry %v, outdated: %t, has the route %v", e.Span(), e.Outdated(), want)
	}
	return ""
}

func evenRoutes(n int) (routes []*pb.Route) {
	for i := range n {
		members := []*pb.Member{{Node: 201}, {Node: 202}, {Node: 203}}
		rg := &pb.Range{Id: uint64(i + 2), Span: &pb.Span{Start: key(i), End: key(i + 1)}, Generation: 9, Members: members}
		routes = append(routes, &pb.Route{Range: rg, Leader: 201, Term: 5})
	}
	return routes
}

func TestNoteLastsAsLongAsItsEntry(t *testing.T) {
	t.Parallel()
	routes, m := evenRoutes(500), New[int]()
	m.Learn(routes, nil)
	note := m.Annotate(key(300))
	learn := func(what string, edit func(*pb.Route), wantAffected, wantKept bool, others ...*pb.Route) {
		t.Helper()
		edit(routes[300])
		affected := m.Learn(append(others, routes[300]), nil)
		if kept := m.Find(key(300)).Note() == note; slices.Contains(affected, note) != wantAffected || kept != wantKept {
			t.Errorf("%s: affected %v, and kept is %t", what, affected, kept)
		}
	}
	learn("no news", func(*pb.Route) {}, false, true, routes[:300:300]...)
	learn("a term without a leader", func(r *pb.Route) { r.Leader, r.Term = 0, 6 }, false, true)
	learn("its leader", func(r *pb.Route) { r.Leader = 202 }, true, true)
	learn("another, among other routes", func(r *pb.Route) { r.Leader, r.Term = 203, 7 }, true, true, routes[299])
	learn("a move", func(r *pb.Route) { r.Range.Generation++ }, true, false)

	m.Annotate(key(300))
	routes[300].Range.Generation = 1
	if m.Learn(routes, func(*int) bool { return true }); m.Find(key(300)).Generation() != 1 {
		t.Error("an entry that yields has kept its route")
	}
}

func FuzzLearnPacked(f *testing.F) {
	f.Add(pack(evenRoutes(3)))
	f.Add(pack(evenRoutes(3))[:50])
	f.Fuzz(func(t *testing.T, packed []byte) {
		m := New[int]()
		m.Learn(evenRoutes(2), nil)
		_, _, _ = m.LearnPacked(packed, nil)
		var end []byte
		for e := range m.From(nil) {
			if !bytes.Equal(e.Start(), end) || !keys.Below(e.Start(), e.End()) || e.Known() && !Usable(e.Route()) && e.ID() != 0 {
				t.Fatalf("%v follows %q", e.Span(), end)
			}
			end = e.End()
		}
		if end != nil {
			t.Fatalf("the keys end at %q", end)
		}
	})
}

func TestRouteTakesLittleMemory(t *testing.T) {
	const n = 20_000
	routes, m := evenRoutes(n), New[int]()
	took := allocs.Of(func() {
		for run := range slices.Chunk(routes, 1000) {
			m.Learn(run, nil)
		}
	})
	if each := took.Held / n; each > len(key(0))+36 {
		t.Errorf("a route with a key of %d bytes takes %d", len(key(0)), each)
	}
	runtime.KeepAlive(routes)
	runtime.KeepAlive(m)
}

// BenchmarkBulk is the cost of 80,000 routes, to the node that sends them and to a new client.
func BenchmarkBulk(b *testing.B) {
	source := New[int]()
	source.Learn(evenRoutes(80_000), nil)
	packAll := func() (pages [][]byte) {
		for i := 0; i < 80_000; i += 4096 {
			pages = append(pages, source.Pack(&pb.Span{Start: key(i)}, 4096))
		}
		return pages
	}
	b.Run("pack", func(b *testing.B) {
		for b.Loop() {
			packAll()
		}
		b.ReportMetric(float64(len(slices.Concat(packAll()...))), "bytes")
	})
	b.Run("learn", func(b *testing.B) {
		for pages := packAll(); b.Loop(); {
			m := New[int]()
			for _, page := range pages {
				if _, _, err := m.LearnPacked(page, nil); err != nil {
					b.Fatal(err)
				}
			}
		}
	})
}
