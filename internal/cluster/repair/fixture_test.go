package repair

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
	"github.com/ebbkv/ebb/internal/storage/query"
)

// store is one engine, cut into ranges that each keep an index, and a plan's router to them.
type store struct {
	testing.TB
	options mvcc.Options
	engine  *mvcc.Engine
	batch   *mvcc.Batch
	views   []mvcc.View
	now     int64
	values  map[string]int64
	random  *rand.Rand
	// alone marks the transactions of one write, as a node does.
	alone bool

	mu                  sync.Mutex
	pageBytes, logBytes atomic.Int64
}

// began is before a store's first write.
const began = 1e15

func newStore(tb testing.TB, splits ...string) *store {
	return openStore(tb, mvcc.Options{Dir: tb.TempDir(), Memory: 600 << 20}, began, splits)
}

func openStore(tb testing.TB, options mvcc.Options, now int64, splits []string) *store {
	s := &store{TB: tb, options: options, now: now, values: map[string]int64{}, random: rand.New(rand.NewPCG(1, 2))}
	slices.Sort(splits)
	for i, start := range append([]string{""}, splits...) {
		s.views = append(s.views, mvcc.View{Range: uint64(i + 2), Span: &pb.Span{Start: []byte(start), End: []byte(append(splits, "")[i])}})
	}
	s.open()
	tb.Cleanup(func() { s.must(s.engine.Close()) })
	records, err := s.engine.Records()
	s.must(err)
	for i := range s.views {
		v := &s.views[i]
		var record []byte
		for _, r := range records[v.Range] {
			if r.Key == mvcc.ChangeIndexRecord {
				record = r.Value
			}
		}
		index, err := mvcc.OpenChangeIndex(v.Range, record, 0, 0) // whoever stored it sealed every tail
		s.must(err)
		v.ChangeIndex = *index
	}
	return s
}

func (s *store) open() {
	engine, err := mvcc.Open(s.options)
	s.must(err)
	s.engine, s.batch = engine, engine.NewBatch()
}

// chunkBytes is a real node's.
const chunkBytes = 32 << 10

func (s *store) write(key string, v mvcc.Stored) {
	s.batch.Write(mvcc.User, []byte(key), s.now, v)
	index := &s.view([]byte(key)).ChangeIndex
	if index.Add([]byte(key), s.now, &v); index.TailBytes() >= chunkBytes {
		index.Seal(s.batch, s.now-1, chunkBytes)
	}
}

func (s *store) must(err error) {
	if s.Helper(); err != nil {
		s.Fatal(err)
	}
}

// op is a put of a value, or else an add of an amount.
type op struct {
	key    string
	value  []byte
	amount int64
}

func (s *store) commit(tag string, ops ...op) {
	s.now += 1 + s.random.Int64N(20)
	for _, o := range ops {
		v := mvcc.Stored{Exists: true, Value: o.value, Tag: tag, Client: 1, Sequence: uint64(s.now), Count: uint64(len(ops)), Alone: s.alone && len(ops) == 1}
		if o.value == nil {
			s.values[o.key] += o.amount
			v.Added, v.Amount, v.Value = true, o.amount, strconv.AppendInt(nil, s.values[o.key], 10)
		} else if n, isNumber := keys.Number(len(o.value) < 9, o.value); isNumber && n != 0 {
			s.values[o.key] = n
		}
		s.write(o.key, v)
	}
	if s.random.IntN(1000) == 0 {
		s.must(s.batch.Commit())
		for s.engine.Pressure() >= 1 {
			time.Sleep(time.Millisecond)
		}
	}
}

func (s *store) Each(ctx context.Context, spans []*pb.Span, width int, f func(context.Context, *pb.Range, []*pb.Span) error) error {
	var first atomic.Pointer[error]
	var parts [][]*pb.Span
	for _, v := range s.views {
		if part := keys.Clip(spans, v.Span); len(part) > 0 {
			parts = append(parts, part)
		}
	}
	sched.Parallel(sched.Real, len(parts), width, func(i int) {
		if first.Load() == nil {
			if err := f(ctx, nil, parts[i]); err != nil {
				first.CompareAndSwap(nil, &err)
			}
		}
	})
	if err := first.Load(); err != nil {
		return *err
	}
	return nil
}

func (s *store) view(key []byte) *mvcc.View {
	return &s.views[sort.Search(len(s.views), func(i int) bool { return keys.Below(key, s.views[i].Span.End) })]
}

func (s *store) Do(_ context.Context, req *pb.Request) (*pb.Response, error) {
	s.mu.Lock()
	v := s.view(slices.Concat(req.GetPage().GetSpans(), req.GetStage().GetSpans())[0].Start)
	if stage := req.GetStage(); stage != nil {
		v.Staged = append(slices.Clip(v.Staged), s.batch.Hold(stage))
		s.logBytes.Add(int64(stage.SizeVT()))
		s.mu.Unlock()
		return &pb.Response{}, nil
	}
	reader, err := s.engine.NewReader(*v)
	if s.mu.Unlock(); err != nil {
		return nil, err
	}
	defer reader.Close()
	page, err := query.Run(reader, req.GetPage(), query.NodeLimits)
	s.pageBytes.Add(int64(page.SizeVT()))
	return &pb.Response{Result: &pb.Response_Page{Page: page}}, err
}

func (s *store) plan(to int64, dependents pb.Rule_Dependents, leave ...*pb.Span) *Plan {
	rule := &pb.Rule{Filter: &pb.Filter{Tags: []string{"bad"}}, Dependents: dependents}
	return NewPreview(&Env{Runtime: sched.Real, Router: s, Memory: 8 << 30, Limits: NodeLimits}, Spec{Spans: keys.Subtract([]*pb.Span{keys.All()}, leave), Leave: leave, To: to, Rule: rule})
}

// round brings a plan up to date and tells the ranges, as a coordinator does.
func (s *store) round(p *Plan, job uint64) {
	s.must(s.batch.Commit())
	s.must(p.Advance(s.Context(), s.now))
	s.must(p.Solve(s.Context()))
	s.must(p.Stage(s.Context(), &pb.Stage{Job: job}))
}

// mark commits a plan's rewind.
func (s *store) mark(p *Plan, job uint64) {
	s.now++
	for i := range s.views {
		if v := &s.views[i]; keys.Meet(p.Spans, []*pb.Span{v.Span}) {
			v.Markers = append(v.Markers, &pb.Marker{Spans: keys.Clip(p.Spans, v.Span), At: s.now, To: p.To, Job: job, Rule: p.Rule})
			v.Rewound = s.now
			v.ChangeIndex.NoteRewind(v.Markers[len(v.Markers)-1], v.Staged)
			v.ChangeIndex.SkipRewind(s.batch, s.now, chunkBytes)
		}
	}
	s.must(s.batch.Commit())
}

func (s *store) get(key string) string {
	reader, err := s.engine.NewReader(*s.view([]byte(key)))
	s.must(err)
	defer reader.Close()
	v, err := reader.Get([]byte(key), s.now)
	s.must(err)
	return string(v.Value)
}

func numbered(prefix string, n int) string { return fmt.Sprintf("%s%09d", prefix, n) }
