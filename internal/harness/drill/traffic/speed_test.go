package traffic

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/harness/drill/dataset"
	"github.com/ebbkv/ebb/internal/harness/drill/record"
)

// instant is a store that costs next to nothing, for the plain mix.
type instant struct {
	Store
	data  *dataset.Set
	clock atomic.Int64
	rows  []atomic.Pointer[Row]
}

func (s *instant) Get(_ context.Context, key []byte) (Row, int64, error) {
	k, _ := s.data.Parse(key)
	row := s.rows[k].Load()
	return *row, row.At, nil
}

func (s *instant) Write(_ context.Context, _ string, puts ...Put) (int64, error) {
	at := s.clock.Add(1)
	for _, p := range puts {
		k, _ := s.data.Parse(p.Key)
		row := &Row{Value: p.Value, Exists: true, At: at}
		for old := s.rows[k].Load(); (old == nil || old.At < at) && !s.rows[k].CompareAndSwap(old, row); {
			old = s.rows[k].Load()
		}
	}
	return at, nil
}

// BenchmarkGenerator shows how much latency the generator and its checks add at each rate.
func BenchmarkGenerator(b *testing.B) {
	data, _ := dataset.New(dataset.Shape{Prefix: "d/", Invoices: 1_000_000, Spans: 1, ValueSize: 256, Workers: 1}, 0)
	c := &Client{&instant{data: data, rows: make([]atomic.Pointer[Row], data.Fixed().End)}, data, record.New(data)}
	if err := c.Load(b.Context(), Bulk{Width: 4, Progress: func(int) {}}); err != nil {
		b.Fatal(err)
	}
	for _, rate := range []float64{5000, 300_000, 600_000} {
		b.Run(fmt.Sprint(rate), func(b *testing.B) {
			run := c.Start(b.Context(), Load{Mix: Plain, Rate: rate, Timeout: time.Minute}, "calm")
			for b.Loop() {
				time.Sleep(time.Second)
			}
			all := run.Stop().Phase("calm").All()
			b.ReportMetric(all.Millis(50), "p50-ms")
			b.ReportMetric(all.Millis(99), "p99-ms")
			if v := c.Record.Verdict(); v.Wrong > 0 {
				b.Fatal(v.Examples)
			}
		})
	}
}
