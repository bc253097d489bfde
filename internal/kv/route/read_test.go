package route

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
)

func rowsQuery(reverse bool) *pb.Page_Rows {
	return &pb.Page_Rows{Rows: &pb.RowsQuery{Reverse: reverse}}
}

// scan returns the rows of a query as key=value, pausing after each page.
func (f *fake) scan(p *pb.Page, opts ReadOptions, pause time.Duration) (got []string, at int64, err error) {
	for page, err := range f.r.Pages(f.ctx, p, opts) {
		if err != nil {
			return got, at, err
		}
		f.require(at == 0 || at == page.At, "pages as of %d and %d", at, page.At)
		at = page.At
		for row, err := range rows.All(page.Rows) {
			f.succeeds(err)
			got = append(got, string(row.Key)+"="+string(row.Value))
		}
		f.rt.Sleep(pause)
	}
	return got, at, nil
}

func (f *fake) checkScan(p *pb.Page, opts ReadOptions) {
	began := f.now()
	got, at, err := f.scan(p, opts, 0)
	f.succeeds(err)
	f.require(at == p.At || p.At == 0 && at >= began, "read as of %d", at)
	var want []string
	for _, k := range f.keysIn(p.Spans) {
		if v := f.read(k, at); v.Exists {
			want = append(want, k+"="+string(v.Value))
		}
	}
	if p.GetRows().Reverse {
		slices.Reverse(want)
	} else if opts.Unordered && p.Limit == 0 {
		slices.Sort(got)
	}
	if p.Limit > 0 {
		want = want[:min(len(want), int(p.Limit))]
	}
	f.require(slices.Equal(got, want), "scan %v with %+v:\n got %v\nwant %v", p, opts, got, want)
}

func (f *fake) randomSpans(n int) []*pb.Span {
	if f.w.OneIn(4) {
		return []*pb.Span{keys.All()}
	}
	var spans []*pb.Span
	for range 1 + f.w.Rand.IntN(5) {
		from := f.w.Rand.IntN(n)
		spans = append(spans, span(from, from+1+f.w.Rand.IntN(n/3))...)
	}
	return keys.Normalize(spans)
}

func TestScansAreExactUnderChurn(t *testing.T) {
	const n = 300
	for seed := range seeds(100) {
		run(t, seed, 1+int(seed%20), func(f *fake) {
			filled := f.fill(n)
			f.churn(n)
			f.rt.Go(func() {
				for i := 0; ; i++ {
					f.write(key(f.w.Rand.IntN(n)), key(i))
					f.rt.Sleep(10 * time.Millisecond)
				}
			})
			for range 10 {
				p := &pb.Page{Spans: f.randomSpans(n), Query: rowsQuery(f.w.OneIn(3))}
				if f.w.OneIn(2) {
					p.At = filled
				}
				if f.w.OneIn(2) {
					p.Limit = 1 + f.w.Rand.Uint64N(n/2)
				}
				f.checkScan(p, ReadOptions{Unordered: f.w.OneIn(3), AsOfNow: f.w.OneIn(2), Replica: max(f.w.Rand.IntN(8)-4, 0)})
			}
		})
	}
}

func TestAScanFailsRatherThanSkipARange(t *testing.T) {
	for _, unordered := range []bool{false, true} {
		run(t, 1, 30, func(f *fake) {
			at := f.fill(300)
			f.move(key(200), 4, 5, 6)
			f.down = map[uint32]bool{4: true, 5: true, 6: true}
			got, _, err := f.scan(&pb.Page{Spans: span(0, 300), At: at, Query: rowsQuery(false)}, ReadOptions{Unordered: unordered}, 0)
			f.fails(err, pb.Code_UNAVAILABLE)
			f.require(unordered || len(got) == 200, "%d rows came before the error", len(got))
			f.checkScan(&pb.Page{Spans: span(0, 300), At: at, Limit: 200, Query: rowsQuery(false)}, ReadOptions{})
		})
	}
}

func TestAPageThatBreaksTheProtocolIsAnError(t *testing.T) {
	for name, page := range map[string]*pb.PageResult{
		"no page":      nil,
		"another time": {At: epoch + 1},
		"no progress":  {At: epoch, More: true, Resume: key(0)},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 1, 1, func(f *fake) {
				f.succeeds(f.get(f.ctx, key(0)))
				f.before = func(uint32, *pb.Request) *pb.Response { return &pb.Response{Result: &pb.Response_Page{Page: page}} }
				_, _, err := f.scan(&pb.Page{Spans: span(0, 10), At: epoch, Query: rowsQuery(false)}, ReadOptions{}, 0)
				f.fails(err, pb.Code_INTERNAL)
			})
		})
	}
}

func TestALimitStopsTheReadAhead(t *testing.T) {
	run(t, 1, 1000, func(f *fake) {
		f.pageRows = 100
		f.checkScan(&pb.Page{Spans: span(0, 10_000), At: f.fill(10_000), Limit: 15, Query: rowsQuery(false)}, ReadOptions{})
		f.require(count(f, (*pb.Request).GetPage) <= 3, "%d pages were read for 15 rows", count(f, (*pb.Request).GetPage))
		f.require(len(f.r.dir.Routes(keys.All(), 0)) < 1000, "the whole directory was fetched")
	})
}

func TestASlowConsumerBoundsTheReadAhead(t *testing.T) {
	run(t, 1, 100, func(f *fake) {
		value := make([]byte, 1<<20)
		for i := range 1000 {
			f.write(key(i), value)
		}
		f.pageRows = 1
		for _, err := range f.r.Pages(f.ctx, &pb.Page{Spans: span(0, 1000), Query: rowsQuery(false)}) {
			f.succeeds(err)
			f.rt.Sleep(time.Minute)
			break
		}
		pages := count(f, (*pb.Request).GetPage)
		f.require(pages > orderedWidth && pages <= prefetchBytes>>20+orderedWidth+headPages, "%d pages of 1 MiB were read", pages)
		f.rt.Sleep(time.Minute)
		f.require(f.rt.Tasks() == 1 && len(f.pins) == 0, "%d tasks and %d pins are left", f.rt.Tasks()-1, len(f.pins))
	})
}

func TestACountOverManyRanges(t *testing.T) {
	const ranges = 20_000
	run(t, 1, 1, func(f *fake) {
		// The client knows only the range that they all came from.
		f.succeeds(f.get(f.ctx, key(0)))
		for i := range ranges {
			f.split(key(i))
		}
		var n uint64
		for page, err := range f.r.Pages(f.within(5*time.Second), &pb.Page{Spans: span(0, ranges), At: f.fill(ranges), Query: &pb.Page_Rows{Rows: &pb.RowsQuery{CountOnly: true}}}) {
			f.succeeds(err)
			n += page.Count
		}
		f.require(n == ranges, "counted %d", n)
	})
}

func TestWhichReplicasAnswer(t *testing.T) {
	run(t, 1, 30, func(f *fake) {
		p := &pb.Page{Spans: span(0, 300), At: f.fill(300), Query: rowsQuery(false)}
		// asked returns the nodes that a scan went to, and how many of its pages went to followers.
		asked := func(opts ReadOptions) (nodes []uint32, followers int) {
			f.delivered = nil
			f.checkScan(p, opts)
			for _, req := range f.delivered {
				if page := req.GetPage(); page != nil {
					nodes = append(nodes, req.Node)
					if req.Node != f.routes[f.index(page.Spans[0].Start)].Leader {
						followers++
					}
				}
			}
			slices.Sort(nodes)
			return slices.Compact(nodes), followers
		}
		for i := range 30 {
			f.elect(key(10*i), 1)
		}
		_, followers := asked(ReadOptions{})
		f.require(followers == 0, "a recent scan went to followers %d times", followers)
		nodes, _ := asked(ReadOptions{Replica: 2})
		f.require(slices.Equal(nodes, []uint32{2}), "a scan of the second replicas went to %v", nodes)
		f.rt.Sleep(time.Second)
		f.succeeds(f.get(f.ctx, key(0)))
		nodes, _ = asked(ReadOptions{})
		f.require(len(nodes) == 3, "an old scan went only to %v", nodes)
	})
}

func TestAnOldScanSharesItsPagesAmongReplicas(t *testing.T) {
	for seed := range seeds(10) {
		run(t, seed, 60, func(f *fake) {
			// Each range lists its members in another order, as a new cluster's do.
			for i := range uint32(60) {
				f.move(key(10*int(i)), 2*i%3+1, (2*i+1)%3+1, (2*i+2)%3+1)
			}
			p := &pb.Page{Spans: span(0, 600), At: f.fill(600), Query: rowsQuery(false)}
			f.rt.Sleep(time.Second)
			f.succeeds(f.get(f.ctx, key(0)))
			shares := func() (pages [4]int) {
				f.delivered = nil
				f.checkScan(p, ReadOptions{})
				for _, req := range f.delivered {
					if req.GetPage() != nil {
						pages[req.Node]++
					}
				}
				return pages
			}
			pages := shares()
			f.require(slices.Min(pages[1:]) >= 45, "the nodes' shares of 180 pages are %v", pages[1:])
			f.before = func(node uint32, req *pb.Request) *pb.Response {
				if node == 2 && req.GetPage() != nil {
					return refuse(pb.Code_UNAVAILABLE)
				}
				return nil
			}
			pages = shares()
			f.require(pages[2] < 45, "a node that refuses every page was asked for %d of 180", pages[2])
		})
	}
}

func TestScansPinOnlyWhenTheyNeedTo(t *testing.T) {
	for name, c := range map[string]struct {
		age, pause time.Duration
		metaDown   bool
		pins       bool
		want       pb.Code
	}{
		"short":                  {age: 10 * time.Second},
		"long":                   {pause: time.Second, pins: true},
		"just inside the window": {age: 29950 * time.Millisecond, pause: 50 * time.Millisecond, pins: true},
		"just outside":           {age: 30050 * time.Millisecond, pins: true, want: pb.Code_TOO_OLD},
		"far outside":            {age: time.Hour, want: pb.Code_TOO_OLD},
		"with meta down":         {pause: 100 * time.Millisecond, metaDown: true, pins: true},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 1, 30, func(f *fake) {
				f.retention = 30 * time.Second
				at := f.fill(300)
				f.succeeds(f.get(f.ctx, key(0)))
				f.rt.Sleep(c.age) // the client is idle, so its clock stands still
				f.metaDown = c.metaDown
				got, _, err := f.scan(&pb.Page{Spans: span(0, 300), At: at, Query: rowsQuery(false)}, ReadOptions{}, c.pause)
				if c.want != 0 {
					f.fails(err, c.want)
				} else {
					f.require(err == nil && len(got) == 300, "%d rows, and the error %v", len(got), err)
				}
				f.require(c.pins == (count(f, (*pb.Request).GetPutPin) > 0), "%d pins were asked for", count(f, (*pb.Request).GetPutPin))
				f.require(len(f.pins) == 0, "a pin is left")
			})
		})
	}
}

func TestHistoryIsPaged(t *testing.T) {
	run(t, 1, 1, func(f *fake) {
		var want []int64
		for range 30 {
			want = append(want, f.write(key(0), nil))
		}
		slices.Reverse(want)
		f.churn(10)
		for _, limit := range []uint64{0, 1, 8, 9, 30} {
			var got []int64
			for page, err := range f.r.Pages(f.ctx, &pb.Page{Spans: []*pb.Span{keys.Point(key(0))}, Limit: limit, Query: &pb.Page_History{History: &pb.HistoryQuery{}}}) {
				f.succeeds(err)
				for _, v := range page.Versions {
					got = append(got, v.At)
				}
			}
			f.require(limit == 0 && slices.Equal(got, want) || limit > 0 && slices.Equal(got, want[:limit]), "limit %d: got %v", limit, got)
		}
	})
}

func TestGetsAreSnapshotsUnderChurn(t *testing.T) {
	const n = 50
	instants, gets := 0, 0
	for seed := range seeds(30) {
		run(t, seed, 5, func(f *fake) {
			f.fill(n)
			f.churn(n)
			f.rt.Go(func() {
				for {
					f.write(key(f.w.Rand.IntN(n)), nil)
					f.rt.Sleep(time.Millisecond)
				}
			})
			for range 30 {
				var ks [][]byte
				for range 1 + f.w.Rand.IntN(8) {
					ks = append(ks, key(f.w.Rand.IntN(n)))
				}
				began := f.now()
				got, err := f.r.Get(f.ctx, ks, 0)
				f.succeeds(err)
				f.require(got.At >= began, "read as of %d, before the call at %d", got.At, began)
				for i, k := range ks {
					f.require(got.Versions[i] == f.read(string(k), got.At), "%s is not as of %d", k, got.At)
				}
				gets++
			}
			instants += count(f, (*pb.Request).GetInstant)
		})
	}
	if instants == 0 || instants > gets*2/3 {
		t.Fatalf("%d of %d gets took locks; want some of each kind", instants, gets)
	}
}

// A range that could not move its clock up to the first round's may yet write below it.
func TestTwoRoundsNeedTheSecondToCatchUp(t *testing.T) {
	run(t, 1, 2, func(f *fake) {
		f.before = func(_ uint32, req *pb.Request) *pb.Response {
			if g := req.GetGet(); g == nil || g.At > 0 || !bytes.Equal(g.Keys[0], key(0)) {
				return nil
			}
			return &pb.Response{Result: &pb.Response_Get{Get: &pb.GetResult{At: epoch, Versions: []*pb.Version{{}}}}}
		}
		_, err := f.r.Get(f.ctx, [][]byte{key(0), key(10)}, 0)
		f.succeeds(err)
		f.require(count(f, (*pb.Request).GetInstant) == 1, "the two rounds were trusted")
	})
}

func TestEachTilesUnderChurn(t *testing.T) {
	for seed := range seeds(50) {
		run(t, seed, 10, func(f *fake) {
			f.churn(300)
			for range 10 {
				spans, running := f.randomSpans(300), 0
				var done []*pb.Span
				f.succeeds(f.r.Each(f.ctx, spans, 4, func(ctx context.Context, _ *pb.Range, part []*pb.Span) error {
					running++
					f.require(running <= 4, "%d parts at once", running)
					_, err := f.r.Do(ctx, &pb.Request{Op: &pb.Request_Probe{Probe: &pb.Probe{Spans: part}}})
					if running--; err == nil {
						f.require(!keys.Meet(keys.Normalize(done), part), "%v was done twice", part)
						done = append(done, part...)
					}
					return err
				}))
				f.require(keys.Subtract(spans, keys.Normalize(done)) == nil && keys.Subtract(keys.Normalize(done), spans) == nil, "did %v of %v", done, spans)
				f.rt.Sleep(time.Second)
			}
		})
	}
}

func TestEachStopsAtAnError(t *testing.T) {
	run(t, 1, 100, func(f *fake) {
		started, running := 0, 0
		f.fails(f.r.Each(f.ctx, span(0, 1000), 4, func(context.Context, *pb.Range, []*pb.Span) error {
			if started++; started == 4 {
				return pb.Errorf(pb.Code_CONFLICT, "no")
			}
			running++
			f.rt.Sleep(time.Second)
			running--
			return nil
		}), pb.Code_CONFLICT)
		f.require(started == 4 && running == 0, "%d started, %d still running", started, running)

		started = 0
		f.fails(f.r.Each(f.within(time.Second), span(0, 1), 4, func(context.Context, *pb.Range, []*pb.Span) error {
			started++
			return pb.Errorf(pb.Code_WRONG_RANGE, "no")
		}), pb.Code_UNAVAILABLE)
		f.require(started < 100, "%d tries in a second", started)
	})
}

func TestManyUnheardSplitsAreLearnedTogether(t *testing.T) {
	const ranges = 500
	run(t, 1, ranges, func(f *fake) {
		all := span(0, 10*ranges)
		touch := func(ctx context.Context, _ *pb.Range, part []*pb.Span) error {
			_, err := f.r.Do(ctx, &pb.Request{Op: &pb.Request_Page{Page: &pb.Page{
				Spans: part, Query: &pb.Page_Rows{Rows: &pb.RowsQuery{}},
			}}})
			return err
		}
		f.succeeds(f.r.Each(f.ctx, all, 64, touch))
		for i := range ranges {
			f.split(key(10*i + 3))
			f.split(key(10*i + 6))
			f.succeeds(f.get(f.ctx, key(10*i+4))) // teaches the router that this range has split, but not all of how
		}
		before := count(f, (*pb.Request).GetLookup)
		f.succeeds(f.r.Each(f.ctx, all, 64, touch))
		lookups := count(f, (*pb.Request).GetLookup) - before
		f.require(lookups < 20, "%d lookups", lookups)
	})
}
