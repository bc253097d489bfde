package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ebbkv/ebb/client"
)

const (
	batchBytes = 256 << 10 // small enough that other writers to the range barely notice one
	// widestCluster is the most nodes that one process can keep busy.
	widestCluster = 48
)

// store is what a Loader needs of a cluster.
type store interface {
	Locate(ctx context.Context, key []byte) (client.Span, error)
	put(ctx context.Context, tag string, rows []Row) (client.Timestamp, error)
}

type cluster struct {
	*client.Client
	ahead *CountersAhead
}

func (c cluster) put(ctx context.Context, tag string, rows []Row) (client.Timestamp, error) {
	for len(rows) > 0 {
		writes := make([]client.Write, len(rows))
		for i, row := range rows {
			writes[i] = client.Put(row.Key, row.Value)
		}
		at, err := c.WithTag(tag).Batch(ctx, writes)
		if !errors.Is(err, client.ErrInvalid) {
			return at, err
		}
		rest, ahead := c.withoutReached(ctx, rows)
		if len(rest) == len(rows) {
			return at, err
		}
		rows = rest
		c.ahead.add(ahead)
	}
	return 0, nil
}

// Loader writes rows in waves, several at once. Of two rows with one key, the later always wins.
type Loader struct {
	// Tag labels the writes. If it is empty, the loader makes one from the first wave's rows. Loading a file
	// again after a failure then gives the same tag, so that one rewind takes back both tries: with two
	// tags, the second try would build on the first and hold it in place.
	Tag string
	// Tries is what the default tags of all tries start with, whether they read a file or a pipe. It is set with Tag.
	Tries string
	// Starting, if not nil, is called once Tag is known, before anything is written.
	Starting func()

	// Rows counts the rows done, with those that a later row replaced. It may be read during a load.
	Rows atomic.Int64

	// InDoubt says that the outcome of some batch is unknown, whichever error a load returns.
	InDoubt atomic.Bool

	// These may be read once a load has returned.
	Done, Tried int              // for Load: every row up to line Done is written, and none after line Tried
	Keys        Extent           // gains the rows that were sent and not denied
	At          client.Timestamp // of the last commit
	mu          sync.Mutex       // guards them until then
	Ahead       CountersAhead

	store     store
	waveBytes int
	flight    flight
}

// NewLoader returns a Loader that writes through c, to a cluster of so many nodes.
func NewLoader(c *client.Client, nodes int) *Loader {
	l := &Loader{waveBytes: waveBytes, flight: flight{more: max(0, min(nodes, widestCluster)-2) / 2}}
	l.store = cluster{c, &l.Ahead}
	return l
}

// Load writes rows as they come, or stops at the first failure.
func (l *Loader) Load(ctx context.Context, rows iter.Seq2[Row, error]) error {
	w := l.newPipeline(ctx)
	var started []*flying
	err := w.stream(rows, func(next wave) error {
		if len(started) == 0 {
			l.start(next.sum(), next.sum())
		}
		f, err := w.start(next.size(), func() wave { return next }, func() {})
		if err == nil {
			started = append(started, f)
		}
		return err
	})
	err = cmp.Or(w.wait(), err)
	for i := 0; i < len(started) && started[i].written; i++ {
		l.Done = started[i].lastLine
	}
	return err
}

// defaultTag is given the checksums of the first wave and of all the rows. The tag has both, so that files that begin alike get different tags.
func defaultTag(first, all uint64) string {
	if all == first {
		return fmt.Sprintf("import:%016x", first)
	}
	return fmt.Sprintf("import:%016x/%016x", first, all)
}

func (l *Loader) start(first, all uint64) {
	if l.Tag == "" {
		l.Tries, l.Tag = defaultTag(first, first), defaultTag(first, all)
	}
	if l.Starting != nil {
		l.Starting()
	}
}

type batch struct {
	rows []Row
	size int
	turn int    // how many batches of the wave go to the same range before it
	to   string // the first key of its range
}

// divide cuts a wave at range boundaries, and orders the batches so that ranges take turns.
func (l *Loader) divide(ctx context.Context, rows []Row) ([]*batch, error) {
	var batches []*batch
	var bounds client.Span
	b := &batch{}
	for i, row := range rows {
		if i == 0 || !bounds.Contains(row.Key) {
			var err error
			if bounds, err = l.store.Locate(ctx, row.Key); err != nil {
				return nil, err
			}
			b = &batch{to: string(bounds.Start)}
		} else if b.size >= batchBytes {
			b = &batch{turn: b.turn + 1, to: b.to}
		}
		if b.size == 0 {
			batches = append(batches, b)
		}
		b.rows = rows[i-len(b.rows) : i+1]
		b.size += row.size()
	}
	slices.SortStableFunc(batches, func(a, b *batch) int { return a.turn - b.turn })
	return batches, nil
}

// write reports whether it has written all of a wave. It passes each error to fail, which must end ctx.
// That stops new batches but lets those in flight finish, so that a rewind afterwards finds them all.
func (l *Loader) write(ctx context.Context, w wave, fail func(error)) bool {
	batches, err := l.divide(ctx, w.rows)
	var sending sync.WaitGroup
	var written atomic.Int64
	for _, b := range batches {
		var arrived func()
		if arrived, err = l.flight.enter(ctx, b.to, b.size); err != nil {
			break
		}
		sending.Go(func() {
			defer arrived()
			if err := l.send(context.WithoutCancel(ctx), b.rows, w.lastLine); err != nil {
				fail(err)
			} else {
				written.Add(int64(len(b.rows)))
			}
		})
	}
	if err != nil {
		fail(err)
	}
	if sending.Wait(); written.Load() < int64(len(w.rows)) {
		return false
	}
	l.Rows.Add(int64(w.replaced))
	return true
}

func (l *Loader) send(ctx context.Context, rows []Row, lastLine int) error {
	at, err := l.store.put(ctx, l.Tag, rows)
	if err == nil {
		l.Rows.Add(int64(len(rows)))
	} else if errors.Is(err, client.ErrUnknownOutcome) {
		l.InDoubt.Store(true)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.Tried, l.At = max(l.Tried, lastLine), max(l.At, at); !errors.Is(err, client.ErrDenied) {
		for _, row := range rows {
			l.Keys.Add(row.Key)
		}
	}
	return err
}
