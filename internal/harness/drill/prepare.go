package drill

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/harness/drill/record"
	"github.com/ebbkv/ebb/internal/harness/drill/report"
	"github.com/ebbkv/ebb/internal/harness/drill/team"
	"github.com/ebbkv/ebb/internal/harness/drill/traffic"
)

// bulkWidth is how many batches, or splits, a worker has in flight.
const bulkWidth = 64

// prepare leaves the cluster with the drill's ranges and data, and the record in step with it.
func (d *drill) prepare(ctx context.Context) error {
	d.checked = &traffic.Client{Store: d.store, Data: d.data, Record: d.record}
	d.server = d.checked
	if !d.restored {
		if err := d.clear(ctx); err != nil {
			return err
		}
	}
	if _, err := team.Lead(ctx, d.team, func() (bool, error) { return true, d.split(ctx) }); err != nil {
		return err
	}
	if d.restored {
		d.tell("Carrying on from the record in %s.", d.RecordFile)
		return os.Remove(d.RecordFile) // it is out of date from the first write, until it is saved again
	}
	return d.load(ctx)
}

// agree checks that all workers are about to run the same drill.
func (d *drill) agree(ctx context.Context) error {
	all, err := team.Exchange(ctx, d.team, agreement{d.shared(), d.restored})
	if i := slices.IndexFunc(all, func(a agreement) bool { return a != all[0] }); i >= 0 {
		return fmt.Errorf("workers must have the same options, and all or none a saved record:\nworker 0 has %+v\nworker %d has %+v", all[0], i, all[i])
	}
	return err
}

type agreement struct {
	Options  string
	Restored bool
}

// shared lists the options on which the order of the team's meetings, or the data, depends.
func (d *drill) shared() string {
	return fmt.Sprintf("%+v Mix:%s Rate:%v Duration:%v Ladder:%v Limit:%v OfPeak:%v Filtered:%v RepairOnly:%v Checksum:%v NewClients:%v HotKeyCap:%v Ledger:%v Dependents:%v Untagged:%v Hard:%v",
		d.Shape, d.Mix, d.Rate, d.Duration, d.LadderStep, d.LadderLimit, d.OfPeak, d.Filtered, d.RepairOnly, d.Checksum, d.NewClients, d.HotKeyCap, d.Ledger, d.Dependents, d.Untagged, d.Hard)
}

// split makes the ranges that are missing.
func (d *drill) split(ctx context.Context) error {
	keys, err := d.SplitKeys()
	if err != nil {
		return err
	}
	starts := map[string]bool{}
	for r, err := range d.Client.Ranges(ctx, client.Prefix([]byte(d.Prefix))) {
		if err != nil {
			return fmt.Errorf("listing ranges: %w", err)
		}
		starts[string(r.Span.Start)] = true
	}
	if keys = slices.DeleteFunc(keys, func(k []byte) bool { return starts[string(k)] }); len(keys) == 0 {
		return nil
	}
	d.tell("Splitting off %s.", text.Count(len(keys), "range"))
	// Halve, then halve the halves, so that the splits in flight are of different ranges.
	for level := [][][]byte{keys}; len(level) > 0; {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(bulkWidth)
		var next [][][]byte
		for _, part := range level {
			if middle := len(part) / 2; len(part) > 0 {
				group.Go(func() error { return d.Client.Split(ctx, part[middle]) })
				next = append(next, part[:middle], part[middle+1:])
			}
		}
		if err := group.Wait(); err != nil {
			return fmt.Errorf("splitting: %w", err)
		}
		level = next
	}
	return nil
}

// clear deletes the keys of an earlier drill that the load will not overwrite. If any key under the
// prefix is not a drill's, no worker changes anything.
func (d *drill) clear(ctx context.Context) error {
	mine := d.span(d.data.Fixed().Part(d.Worker, d.Workers))
	if d.Worker == 0 {
		mine.Start = d.everything().Start
	}
	if d.Worker == d.Workers-1 {
		mine.End = d.everything().End
	}
	var old []traffic.Put
	for row, err := range d.Client.Scan(ctx, []client.Span{mine}, client.ScanOptions{At: client.AsOfNow, KeysOnly: true}).All() {
		if err != nil {
			return err
		}
		if !d.data.Resembles(row.Key) {
			return fmt.Errorf("the key %s is not a drill's: choose another --prefix", text.Short(row.Key, 100))
		}
		if k, ok := d.data.Parse(row.Key); !ok || !d.data.Loaded(k) {
			old = append(old, traffic.Put{Key: slices.Clone(row.Key)})
		}
	}
	if err := d.team.Meet(ctx); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(bulkWidth)
	for batch := range slices.Chunk(old, 256) {
		group.Go(func() error {
			_, err := d.store.Write(ctx, "", batch...)
			return err
		})
	}
	return group.Wait()
}

func (d *drill) load(ctx context.Context) error {
	d.tell("Loading %s of %s each, and their accounts.", text.Count(d.Invoices, "invoice"), text.Bytes(uint64(d.ValueSize)))
	start := time.Now()
	bulk, stop := d.bulk("loaded", 0)
	err := d.checked.Load(ctx, bulk)
	stop()
	if err != nil {
		return fmt.Errorf("loading: %w", err)
	}
	d.finished("the load")
	err = d.team.Meet(ctx)
	d.report.LoadS = report.Seconds(time.Since(start))
	return err
}

// bulk describes this worker's share of a bulk write, and shows its progress until stop is called.
func (d *drill) bulk(verb string, rate float64) (_ traffic.Bulk, stop func()) {
	var done atomic.Int64
	return traffic.Bulk{
		Splits: d.data.Splits(d.Ranges, d.OtherRanges), Rate: rate / float64(d.Workers), Width: bulkWidth,
		Progress: func(keys int) { done.Add(int64(keys)) },
	}, d.Progress(func() string { return text.Count(done.Load(), "key") + " " + verb })
}

// openRecord starts a record, or restores the saved one. If it could not be saved later, it says so now.
func (d *drill) openRecord() error {
	if d.record = record.New(d.data); d.RecordFile == "" {
		return nil
	}
	file, err := os.Open(d.RecordFile)
	if errors.Is(err, fs.ErrNotExist) {
		if err := os.WriteFile(d.RecordFile, nil, 0o644); err != nil {
			return err
		}
		return os.Remove(d.RecordFile)
	} else if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	if d.record, err = record.Restore(d.data, bufio.NewReader(file)); err != nil {
		return fmt.Errorf("%s: %w", d.RecordFile, err)
	}
	d.restored = true
	return nil
}

func (d *drill) saveRecord() error {
	if d.RecordFile == "" {
		return nil
	}
	file, err := os.Create(d.RecordFile)
	if err != nil {
		return err
	}
	return errors.Join(d.record.Save(file), file.Close())
}
