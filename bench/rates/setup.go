//go:build linux

package rates

import (
	"context"
	"fmt"
	"io"
	"log"
	"time"

	"github.com/ebbkv/ebb/internal/harness/drill/dataset"
	"github.com/ebbkv/ebb/internal/harness/drill/record"
	"github.com/ebbkv/ebb/internal/harness/drill/traffic"
)

// Job tells ./older which empty cluster to load, and what to measure.
type Job struct {
	Endpoints  []string
	Pids       []int
	Shape      dataset.Shape
	Splits     []dataset.Key
	Scenarios  []string
	Step, Hold time.Duration
	From       float64
}

// Figure is one of its results.
type Figure struct {
	Measure string
	Value   float64
}

// OpenAll opens n clients. After an error it has closed them again.
func OpenAll[C io.Closer](n int, open func() (C, error)) (clients []C, closeAll func(), _ error) {
	var opened []C
	closeAll = func() {
		for _, c := range opened {
			_ = c.Close()
		}
	}
	for range n {
		c, err := open()
		if err != nil {
			closeAll()
			return nil, nil, err
		}
		opened = append(opened, c)
	}
	return opened, closeAll, nil
}

// Load writes every key, and waits until the servers have finished the work that it leaves them.
func Load(ctx context.Context, c *traffic.Client, splits []dataset.Key, pids []int) error {
	if err := c.Load(ctx, traffic.Bulk{Splits: splits, Width: 32, Progress: func(int) {}}); err != nil {
		return fmt.Errorf("loading: %w", err)
	}
	return Quiet(ctx, pids)
}

// Judge fails if any answer on record was wrong.
func Judge(r *record.Record) error {
	v := r.Verdict()
	if log.Printf("  %d answers checked, %d wrong", v.Checked, v.Wrong); v.Wrong > 0 {
		return fmt.Errorf("wrong answers: %q", v.Examples)
	}
	return nil
}
