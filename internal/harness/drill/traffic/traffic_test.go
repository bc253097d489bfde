package traffic

import (
	"context"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ebbkv/ebb/internal/harness/drill/dataset"
	"github.com/ebbkv/ebb/internal/harness/drill/record"
)

// memory is a Store that is right unless it is given a bug.
type memory struct {
	data *dataset.Set
	bug  string
	// before, if set, runs first in each Get and Write.
	before func()

	mu             sync.Mutex
	clock          int64
	rows, previous map[string]Row
}

func (m *memory) Get(_ context.Context, key []byte) (Row, int64, error) {
	if m.before != nil {
		m.before()
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if old, ok := m.previous[string(key)]; ok && m.bug == "stale reads" {
		return old, old.At, nil
	}
	return m.rows[string(key)], m.clock, nil
}

func (m *memory) Scan(_ context.Context, start, _ []byte, _ int64, f func(Row)) (int64, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	first, _ := m.data.Parse(start)
	for slot := range dataset.Key(dataset.Slots) {
		if row := m.rows[string(m.data.Bytes(first+slot))]; row.Exists && (slot < 9 || m.bug != "short lists") {
			f(row)
		}
	}
	return m.clock, nil
}

func (m *memory) Write(_ context.Context, tag string, puts ...Put) (int64, error) {
	if m.before != nil {
		m.before()
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.bug == "lost writes" && m.clock%10 == 0 || m.bug == "unknown outcomes" && m.clock%10 == 0 {
		puts = nil
	}
	at := m.write(tag, puts)
	switch {
	case m.bug == "unknown outcomes" && at%5 == 1:
		return 0, errors.New("timed out")
	case m.bug == "false refusals" && at%5 == 1:
		return 0, ErrNotWritten
	}
	return at, nil
}

func (m *memory) write(tag string, puts []Put) int64 {
	m.clock++
	for _, p := range puts {
		if old, ok := m.rows[string(p.Key)]; ok {
			m.previous[string(p.Key)] = old
		}
		m.rows[string(p.Key)] = Row{Key: p.Key, Value: p.Value, Exists: p.Value != nil, At: m.clock, Tag: tag}
	}
	return m.clock
}

func (m *memory) Transfer(_ context.Context, puts [2]Put, saw func([2]Row)) (int64, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	saw([2]Row{m.rows[string(puts[0].Key)], m.rows[string(puts[1].Key)]})
	switch m.bug {
	case "half transfers":
		return m.write("", puts[:1]), nil
	case "ignored conditions":
		m.mu.Unlock()
		time.Sleep(5 * time.Millisecond)
		m.mu.Lock()
	}
	return m.write("", puts[:]), nil
}

func loaded(t testing.TB, invoices int) (*Client, *memory) {
	t.Helper()
	data, err := dataset.New(dataset.Shape{Prefix: "d/", Seed: 1, Invoices: invoices, Corrupt: invoices / 2, Spans: 1, ValueSize: 256, Workers: 1}, 0)
	if err != nil {
		t.Fatal(err)
	}
	store := &memory{data: data, rows: map[string]Row{}, previous: map[string]Row{}}
	c := &Client{store, data, record.New(data)}
	if err := c.Load(context.Background(), Bulk{Splits: data.Splits(4, 0), Width: 4, Progress: func(int) {}}); err != nil {
		t.Fatal(err)
	}
	return c, store
}

func TestTheBillingMixCatchesEachBug(t *testing.T) {
	for bug, wrong := range map[string]bool{
		"none": false, "unknown outcomes": false,
		"stale reads": true, "short lists": true, "lost writes": true, "false refusals": true, "half transfers": true, "ignored conditions": true,
	} {
		t.Run(bug, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, store := loaded(t, 200)
				if _, err := c.Deploy(t.Context(), Bulk{Width: 2, Progress: func(int) {}}); err != nil {
					t.Fatal(err)
				}
				store.bug = bug
				run := c.Start(t.Context(), Load{Mix: Billing, Rate: 5000, Timeout: time.Second}, "calm")
				time.Sleep(time.Second)
				stats := run.Stop().Phase("calm")
				if v := c.Record.Verdict(); (v.Wrong > 0) != wrong || v.Checked < 4500 {
					t.Errorf("verdict %+v", v)
				}
				if fails := bug == "unknown outcomes" || bug == "false refusals"; (stats.Failed > 0) != fails || (run.FirstError() != nil) != fails {
					t.Errorf("%d requests failed, first with %v", stats.Failed, run.FirstError())
				}
			})
		})
	}
}

// A closed loop would send one request into the stall, and report a p99 of nothing.
func TestAStallCountsAgainstEveryRequestDueInIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, store := loaded(t, 200)
		end := time.Now().Add(500 * time.Millisecond)
		store.before = func() { time.Sleep(time.Until(end)) }
		run := c.Start(t.Context(), Load{Mix: Plain, Rate: 1000, Timeout: time.Second}, "calm")
		time.Sleep(time.Second)
		all := run.Stop().Phase("calm").All()
		if all.Count() < 1000 || all.Count() > 1001 || math.Abs(all.Millis(75)-250) > 5 || math.Abs(all.Millis(100)-500) > 5 {
			t.Errorf("%d requests, p75 %v ms, max %v ms", all.Count(), all.Millis(75), all.Millis(100))
		}
	})
}

func TestMixesHaveTheirSharesAndSkew(t *testing.T) {
	const draws = 500_000
	data, _ := dataset.New(dataset.Shape{Prefix: "d/", Invoices: 1_000_000, Spans: 1, ValueSize: 8, Workers: 1}, 0)
	tally := func(mix Mix, hottest float64) (kinds map[Kind]float64, top float64) {
		kinds = map[Kind]float64{}
		keys := map[dataset.Key]float64{}
		chooser, random := NewChooser(data, mix, hottest), rand.New(rand.NewPCG(1, 2))
		for range draws {
			r := chooser.Draw(random)
			kinds[r.Kind] += 1.0 / draws
			keys[r.Key] += 1.0 / draws
			top = max(top, keys[r.Key])
		}
		return kinds, top
	}
	near := func(got, want float64) bool { return math.Abs(got/want-1) < 0.1 }
	kinds, _ := tally(Billing, 1)
	for k, want := range map[Kind]float64{Get: 0.784, List: 0.016, Overwrite: 0.16, Create: 0.02, Transfer: 0.02} {
		if !near(kinds[k], want) {
			t.Errorf("kind %d has the share %.4f, want %v", k, kinds[k], want)
		}
	}
	var harmonic float64
	for i := range 1_100_000 {
		harmonic += math.Pow(float64(i+1), -0.99)
	}
	if _, top := tally(Plain, 1); !near(top, 1/harmonic) {
		t.Errorf("the hottest key has the share %.4f, want %.4f", top, 1/harmonic)
	}
	if _, top := tally(Plain, 0.004); !near(top, 0.004) {
		t.Errorf("with a cap of 0.004, the hottest key has the share %.4f", top)
	}
}

func TestClimbFindsThePeakFromEitherSide(t *testing.T) {
	for _, limit := range []float64{0, 700, 5000, 123_456} {
		steps, peak, err := Climb(5000, func(rate float64) (Step, error) {
			if hiccup := rate == 7500; rate > limit || hiccup {
				return Step{Offered: rate, Served: rate, P99: 21}, nil
			}
			return Step{Offered: rate, Served: rate, P99: 20}, nil
		})
		if err != nil || peak.Offered > limit || peak.Offered < limit/1.06 || len(steps) > 14 || limit > 0 && !slices.Contains(steps, peak) {
			t.Errorf("limit %v: peak %v after %d steps (%v)", limit, peak.Offered, len(steps), err)
		}
	}
}

func TestClimbWithinALooserLimit(t *testing.T) {
	_, peak, err := ClimbWithin(100*time.Millisecond, 5000, func(rate float64) (Step, error) {
		return Step{Offered: rate, Served: rate, P50: 30, P99: rate / 200}, nil
	})
	if err != nil || peak.Offered > 20_000 || peak.Offered < 20_000/1.06 {
		t.Errorf("the peak is %v (%v)", peak.Offered, err)
	}
}

// BenchmarkRequest is the generator's and the record's cost for one request, plus that of a map lookup.
func BenchmarkRequest(b *testing.B) {
	c, _ := loaded(b, 1_000_000)
	chooser, random := NewChooser(c.Data, Billing, 1), rand.New(rand.NewPCG(1, 2))
	runtime.GC()
	for b.Loop() {
		_ = c.Do(context.Background(), chooser.Draw(random))
	}
}

func TestWorkersTogetherDrawFromOneDistribution(t *testing.T) {
	const draws = 1_000_000
	hottest := func(workers int, most float64) (counts []float64, total float64) {
		byKey := map[dataset.Key]float64{}
		for worker := range workers {
			data, _ := dataset.New(dataset.Shape{Prefix: "d/", Invoices: 1_000_000, Spans: 1, ValueSize: 8, Workers: workers}, worker)
			chooser, random := NewChooser(data, Plain, most), rand.New(rand.NewPCG(1, uint64(worker)))
			for range int(draws * chooser.Share()) {
				byKey[chooser.Draw(random).Key]++
				total++
			}
		}
		counts = slices.Sorted(maps.Values(byKey))
		slices.Reverse(counts)
		return counts, total
	}
	for _, most := range []float64{1, 0.004} {
		one, _ := hottest(1, most)
		many, total := hottest(20, most)
		if math.Abs(total/draws-1) > 0.001 || math.Abs(float64(len(many))/float64(len(one))-1) > 0.02 {
			t.Errorf("20 workers drew %v times from %d keys, and one from %d", total, len(many), len(one))
		}
		for _, rank := range []int{0, 1, 5, 30, 200, 2000} {
			if math.Abs(many[rank]/one[rank]-1) > 0.1 {
				t.Errorf("under a cap of %v, 20 workers drew the key of rank %d %v times, and one %v", most, rank, many[rank], one[rank])
			}
		}
	}
}
