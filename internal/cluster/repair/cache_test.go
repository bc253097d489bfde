package repair

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/route"
	"github.com/ebbkv/ebb/internal/storage/chain"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// fleet is some nodes that read one store. The first has the plan.
type fleet struct {
	*store
	envs []*Env
	// slicePages counts the pages that slices have read from the ranges, and helped the slices that the other nodes have been asked for.
	slicePages, helped atomic.Int64
	// The first node reads no slice until the others have been asked for leaves.
	leaves int64
}

// member is one node's router.
type member struct {
	*fleet
	id uint32
}

func (m member) Do(ctx context.Context, req *pb.Request) (*pb.Response, error) {
	if req.GetPage().GetChains().GetSliceUpTo() != 0 {
		for m.slicePages.Add(1); m.id == 0 && m.helped.Load() < m.leaves; {
			time.Sleep(time.Millisecond)
		}
	}
	return m.store.Do(ctx, req)
}

func (m member) Peers() (peers []uint32) {
	for id := range uint32(len(m.envs)) {
		if id != m.id {
			peers = append(peers, id)
		}
	}
	return peers
}

func (m member) Node(ctx context.Context, id uint32, req *pb.Request) (*pb.Response, error) {
	if req = req.CloneVT(); req.GetUseCache() != nil {
		result, err := m.envs[id].UseCache(req.GetUseCache())
		return &pb.Response{Result: &pb.Response_CacheResult{CacheResult: result.CloneVT()}}, err
	}
	m.helped.Add(1)
	count, err := m.envs[id].CountSlice(ctx, req.GetCountSlice())
	return &pb.Response{Result: &pb.Response_SliceCount{SliceCount: count}}, err
}

func (f *fleet) empty(node int) {
	c := &f.envs[node].cache
	c.mu.Lock()
	defer c.mu.Unlock()
	c.dropWhile(func(*cachedRound) bool { return true })
}

// slowUndo returns a plan that takes any reading for a slow one, and has so many other nodes to help it.
func slowUndo(s *store, undo Spec, helpers int) (*Plan, *fleet) {
	f := &fleet{store: s}
	for id := range uint32(1 + helpers) {
		env := s.plan(0, pb.Rule_KEEP).env
		env.Node, env.Router, env.SliceWrites, env.CensusWrites, env.SlowReading = id, member{f, id}, 2000, 10, 0
		env.Policy = func() *pb.Policy { return &pb.Policy{Settings: &pb.Settings{Version: uint32(pb.GateCensusCaches)}} }
		f.envs = append(f.envs, env)
	}
	return New(f.envs[0], undo), f
}

func cachedSlices(p *Plan) (n int) {
	for _, s := range p.census.slices {
		if s.cached.id != 0 {
			n++
		}
	}
	return n
}

// forgetRewinds does to every index what an hour does, or a restart.
func (s *store) forgetRewinds() {
	for i := range s.views {
		s.views[i].ChangeIndex.ExpireRewinds(s.now+(2*time.Hour).Microseconds(), false)
	}
}

// rewoundInvoices overwrites invoices ten to a transaction, and some alone, and rewinds all that. A few have been written since.
func rewoundInvoices(t *testing.T, n int) (s *store, undo Spec) {
	s = newStore(t, numbered("inv/", n/3), numbered("inv/", 2*n/3))
	to := s.now
	s.alone = true
	for i := 0; i < n; i += 11 {
		var ops []op
		for j := i; j < i+10; j++ {
			ops = append(ops, put(numbered("inv/", j), "bad"))
		}
		s.commit("bad", ops...)
		s.commit("bad", put(numbered("inv/", i+10), "bad"))
	}
	s.apply(1, Spec{Spans: everything, To: to, Rule: &pb.Rule{}})
	undo = undoOf(s.now)
	for i := 0; i < n; i += 1000 {
		s.commit("good", put(numbered("inv/", i), "good"))
	}
	return s, undo
}

func TestALateExceptionOfALargeUndoCostsNoReading(t *testing.T) {
	t.Parallel()
	const n = 22_000
	for dependents, bytesForATransaction := range map[pb.Rule_Dependents]int64{pb.Rule_KEEP: 12, pb.Rule_CUT: 48} {
		s, undo := rewoundInvoices(t, n)
		undo.Rule.Dependents = dependents
		cached, ofCached := slowUndo(s, undo, 0)
		uncached, ofUncached := slowUndo(s, undo, 0)
		uncached.env.CacheBytes = 100 // no slice fits
		s.round(uncached, 2)
		s.round(cached, 3)
		if each := cached.env.cache.bytes / (n / 11); each > bytesForATransaction {
			t.Errorf("with %v, the cache takes %d bytes for each transaction of several writes", dependents, each)
		}
		ofCached.slicePages.Store(0)
		ofUncached.slicePages.Store(0)
		s.commit("good", put(numbered("inv/", 110), "late"), put(numbered("inv/", 21_999), "late"))
		s.round(uncached, 2)
		s.round(cached, 3)
		if got, without := ofCached.slicePages.Load(), ofUncached.slicePages.Load(); got != 0 || without == 0 {
			t.Errorf("with %v, the round read %d pages of slices, and %d without a cache", dependents, got, without)
		}
		if got, want := cached.Account(), uncached.Account(); got.Undone != want.Undone || got.Kept != want.Kept || got.Cut != want.Cut || !maps.Equal(maps.Collect(cached.fates.all()), maps.Collect(uncached.fates.all())) {
			t.Errorf("with %v, the account is %v, and without a cache %v", dependents, got, want)
		}
		page, _, err := cached.Transactions(t.Context(), nil)
		if s.must(err); len(page) == 0 || slices.ContainsFunc(page, func(t *pb.Transaction) bool { return len(t.Writes) == 0 }) {
			t.Errorf("with %v, the list lacks some writes: %v", dependents, page)
		}
		s.mark(cached, 3)
		sibling := map[pb.Rule_Dependents]string{pb.Rule_CUT: "bad"}[dependents]
		for i, want := range map[int]string{110: "late", 111: sibling, 120: "bad", 121: "bad", 21_998: "bad", 21_999: "late"} {
			if got := s.get(numbered("inv/", i)); got != want {
				t.Errorf("with %v, invoice %d holds %q, want %q", dependents, i, got, want)
			}
		}
	}
}

// Its slices take more than the 100 KB that its node has for plans. A real node's share is as small beside 20 million transactions.
func TestAnUndoTooLargeForItsNodeReadsNoSliceInsideItsFence(t *testing.T) {
	t.Parallel()
	s, undo := rewoundInvoices(t, 22_000)
	undo.Rule.Dependents = pb.Rule_CUT
	p, f := slowUndo(s, undo, 7)
	p.env.Memory, f.leaves = 100_000, 8
	s.round(p, 2)
	for i := 110; i < 22_000; i += 1000 {
		s.commit("good", put(numbered("inv/", i), "late"))
	}
	s.must(s.batch.Commit())
	f.slicePages.Store(0)
	s.must(p.Finish(t.Context(), []Reading{{p.Spans, s.now}}))
	s.must(p.Solve(t.Context()))
	if pages, a := f.slicePages.Load(), p.Account(); pages > 0 || a.Kept+a.Cut != 44 || p.held > 25_000 {
		t.Errorf("the late writes cost %d pages of look-ups, the plan holds %d bytes, and its account is %v", pages, p.held, a)
	}
}

// The cache is full, and each round makes the plan a little larger.
func TestAGrowingPlanTakesOnlyWhatItNeedsFromTheCache(t *testing.T) {
	t.Parallel()
	s, undo := rewoundInvoices(t, 22_000)
	undo.Rule.Dependents = pb.Rule_CUT
	for i := 1; i < 22_000; i += 50 {
		s.commit("good", put(numbered("inv/", i), "good"))
	}
	p, f := slowUndo(s, undo, 0)
	e := p.env
	e.Memory = 130_000
	s.round(p, 2)
	full, whole := e.cache.bytes, f.slicePages.Swap(0)
	for round := range 6 {
		for i := 110 + round; i < 22_000; i += 2000 {
			s.commit("good", put(numbered("inv/", i), "late"))
		}
		s.round(p, 2)
		if pages := f.slicePages.Swap(0); pages > whole/2 || e.cache.bytes > e.cacheRoom() {
			t.Errorf("round %d read %d of the slices' %d pages, and left %d bytes cached in room for %d", round, pages, whole, e.cache.bytes, e.cacheRoom())
		}
	}
	if e.cacheRoom() >= full {
		t.Error("the plan never needed the cache's memory")
	}
}

// Cached pages leave a slice with many spans in each range.
func TestAHelperIsSentEachRouteOnce(t *testing.T) {
	t.Parallel()
	router, source := route.New(route.Config{Runtime: sched.Real}), new(pb.CountSlice_Source)
	router.Directory().Learn(&pb.Route{Range: &pb.Range{Id: 2, Span: everything[0], Generation: 1, Members: []*pb.Member{{Node: 1}}}, Leader: 1})
	for i := range 100 {
		source.Spans = append(source.Spans, under(numbered("inv/", 2*i))...)
	}
	req := &pb.CountSlice{Sources: []*pb.CountSlice_Source{source}}
	if (&Env{Router: router}).attachRoutes(req); len(req.Routes) != 1 || cap(req.Routes[0]) > 2*len(req.Routes[0]) {
		t.Errorf("it is sent %d routes, and the first takes %d bytes", len(req.Routes), cap(req.Routes[0]))
	}
}

// A transaction that also wrote outside the spans is short, and needs no entry for that.
func TestThePreviewOfAnUndoThatCutsHoldsNoSlice(t *testing.T) {
	t.Parallel()
	const n = 10_000
	s := newStore(t, "inv/")
	to := s.now
	for i := range n {
		s.commit("bad", put(numbered("inv/", i), "bad"), put(numbered("idx/", i), "bad"))
	}
	undo := undoOfJob(s.rewindPlainly(1, under("inv/"), to))
	undo.Rule.Dependents = pb.Rule_CUT
	s.commit("good", put(numbered("inv/", 7), "good"))
	_, f := slowUndo(s, undo, 0)
	p := NewPreview(f.envs[0], undo)
	if s.round(p, 2); p.held > n || p.Account().Kept != 1 || p.Account().Undone != n-1 {
		t.Errorf("the plan holds %d bytes, and its account is %v", p.held, p.Account())
	}
}

func TestAnUndoReadsTheVersionsOnceThoughItsCensusesDoNotFit(t *testing.T) {
	t.Parallel()
	const n, room = 22_000, 22_000
	s, undo := rewoundInvoices(t, n)
	s.forgetRewinds()
	pages := func(cacheBytes int64) int64 {
		p, f := slowUndo(s, undo, 3)
		for _, env := range f.envs {
			env.GivenBytes, env.CacheBytes = room, cacheBytes
		}
		s.round(p, 2)
		if a := p.Account(); p.held > room || a.Undone+a.Kept != 2*n/11 {
			t.Errorf("with caches of %d bytes the plan holds %d, and its account is %v", cacheBytes, p.held, a)
		}
		return f.slicePages.Load()
	}
	if got, without := pages(150_000), pages(0); got > 0 || without <= int64(len(s.views)) {
		t.Errorf("the slices read %d pages, and %d without caches", got, without)
	}
}

// A plan that has had its caches emptied or filled at random must agree with one that counts every write itself.
func TestAnUndoIsRightWhateverItsCachesLose(t *testing.T) {
	t.Parallel()
	const invoices = 60
	cached := 0
	for seed := range uint64(60) {
		s, random := newStore(t, numbered("inv/", 15), numbered("inv/", 30), numbered("inv/", 45)), rand.New(rand.NewPCG(seed, 0))
		write := func(i int) op {
			key := numbered("inv/", i%invoices)
			return []op{put(key, "7"), put(key, "9"), {key: key, amount: 1}}[random.IntN(3)]
		}
		to := s.now
		for i := range invoices {
			s.alone = random.IntN(2) == 0
			s.commit("bad", []op{write(i), write(i + 17), write(i + 34), put(numbered("secret/", i), "1")}[:1+random.IntN(4)]...)
		}
		undo := undoOfJob(s.rewindPlainly(1, under("inv/"), to))
		if undo.Rule.Dependents = []pb.Rule_Dependents{pb.Rule_KEEP, pb.Rule_CUT}[seed%2]; seed%4 >= 2 {
			s.forgetRewinds()
		}
		p, f := slowUndo(s, undo, 3)
		for _, env := range f.envs {
			env.Limits, env.CacheBytes = env.Thinned(), []int64{0, 2000, 1 << 20, 1 << 20}[random.IntN(4)]
			env.SliceWrites = 12
		}
		var fresh *Plan
		for round := range 6 {
			s.commit("good", put(numbered("inv/", random.IntN(invoices)), "1"))
			f.empty(random.IntN(len(f.envs)))
			fresh = s.planOf(undo)
			s.round(p, 2)
			s.round(fresh, uint64(3+round))
			if got, want := p.Account(), fresh.Account(); got.Undone != want.Undone || got.Kept != want.Kept || got.Cut != want.Cut || !maps.Equal(maps.Collect(p.fates.all()), maps.Collect(fresh.fates.all())) {
				t.Fatalf("with seed %d, after round %d the account is %v, and afresh %v", seed, round, got, want)
			}
			cached += cachedSlices(p)
		}
		if got, want := s.valuesAfter(p, 2, invoices), s.valuesAfter(fresh, 8, invoices); !slices.Equal(got, want) {
			t.Fatalf("with seed %d the invoices hold %q, and after a fresh plan %q", seed, got, want)
		}
	}
	if cached == 0 {
		t.Error("nothing was cached")
	}
}

// valuesAfter returns what the invoices would hold if a plan's rewind committed.
func (s *store) valuesAfter(p *Plan, job uint64, invoices int) (values []string) {
	views, now := slices.Clone(s.views), s.now
	s.now++
	for i := range s.views {
		v := &s.views[i]
		v.Markers, v.Rewound = append(slices.Clip(v.Markers), &pb.Marker{Spans: p.Spans, At: s.now, To: p.To, Job: job, Rule: p.Rule}), s.now
	}
	for i := range invoices {
		values = append(values, s.get(numbered("inv/", i)))
	}
	s.views, s.now = views, now
	return values
}

func TestACacheGivesWayToPlansAndDropsWhatIsIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := &Env{Runtime: sched.Real, Memory: 3000, Limits: NodeLimits, Spawn: func(task func(context.Context)) { go task(t.Context()) }}
		add := func(at int64, bytes int64) bool { return e.addToCache(at, 7, "item", bytes) != 0 }
		has := func(at int64) bool { return e.cached(at, 7) != nil }
		if !add(1, 1500) || add(2, 1500) || !has(1) {
			t.Fatal("one round in use has displaced another")
		}
		if time.Sleep(time.Minute); !add(2, 1500) || has(1) {
			t.Fatal("an idle round has not made room")
		}
		if !e.Charge(2000) || has(2) {
			t.Fatal("the cache has not given way to a plan")
		}
		if time.Sleep(e.CacheLife); !add(3, 500) {
			t.Fatal("there is no room beside the plan")
		}
		for range 4 {
			if time.Sleep(e.CacheLife / 2); !has(3) {
				t.Fatal("a round in use has expired")
			}
		}
		if time.Sleep(2 * e.CacheLife); has(3) {
			t.Fatal("an idle round has stayed")
		}
	})
}

// A long chain of adds is folded, and read again once a put comes on top. Those that stand alone must be looked up like any other.
func TestAMappedUndoFindsTheLoneAddsBeneathALatePut(t *testing.T) {
	t.Parallel()
	const adds = 2 * chain.Short
	s := newStore(t)
	s.alone = true
	s.commit("good", put("balance", "5"))
	to := s.now
	for i := range adds {
		s.commit("bad", op{key: "balance", amount: 1})
		s.commit("bad", put(numbered("inv/", 2*i), "bad"), put(numbered("inv/", 2*i+1), "bad"))
	}
	s.apply(1, Spec{Spans: everything, To: to, Rule: &pb.Rule{}})
	p, _ := slowUndo(s, undoOf(s.now), 0)
	p.env.SliceWrites = 200
	s.commit("good", put(numbered("inv/", 0), "good"))
	s.round(p, 2)
	to = s.now
	s.commit("late", put("balance", "1000"))
	if s.round(p, 2); cachedSlices(p) == 0 || p.Account().Kept != 1+adds {
		t.Fatalf("%d slices are cached, and the account is %v", cachedSlices(p), p.Account())
	}
	page, _, err := p.Transactions(t.Context(), nil)
	if s.must(err); slices.ContainsFunc(page, func(t *pb.Transaction) bool { return len(t.Writes) == 0 }) {
		t.Error("the list lacks some writes")
	}
	s.mark(p, 2)
	s.commit("late", put("balance", "2000")) // so the next plan replays the undo, and does not go by the value that it logged
	s.apply(3, Spec{Spans: everything, To: to, Rule: byTag("late", pb.Rule_KEEP)})
	if got := s.get("balance"); got != "5" {
		t.Errorf("without the puts the balance is %s, though the undo kept every add off", got)
	}
}

// Below cluster version 3 a write did not record that its transaction had also deleted a span, so it looks like all of it.
func TestAMappedUndoKeepsAnOldSpanDeleteWithItsOneWrite(t *testing.T) {
	t.Parallel()
	for _, version := range []uint32{pb.SpanDeletesRecorded - 1, pb.SpanDeletesRecorded} {
		s := newStore(t, "d", "f")
		s.commit("good", put("cart/1", "old"))
		to := s.now
		s.now++
		by := mvcc.Stored{Tag: "bad", Client: 1, Sequence: uint64(s.now), Count: 2}
		s.write("cart/1", by) // the span delete finds nothing, so it rests on this deletion
		s.write("order/1", by)
		s.erase(version, under("cart/"))
		for i := range 20 {
			s.commit("bad", put(numbered("inv/", 2*i), "bad"), put(numbered("inv/", 2*i+1), "bad"))
		}
		p, _ := slowUndo(s, undoOfJob(s.rewindPlainly(1, everything, to)), 0)
		s.commit("good", put(numbered("inv/", 0), "good"))
		s.round(p, 2)
		s.commit("late", put("order/1", "new"))
		s.round(p, 2)
		if s.mark(p, 2); p.Account().Kept != 3 || s.get("cart/1") != "old" || s.get("erased/1") != "" {
			t.Errorf("at version %d the cart holds %q and the note of its erasure %q, with the account %v", version, s.get("cart/1"), s.get("erased/1"), p.Account())
		}
	}
}
