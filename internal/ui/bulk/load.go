package bulk

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/ebbkv/ebb/client"
)

const (
	waveBytes   = 32 << 20
	rowOverhead = 64
	batchBytes  = 256 << 10 // small enough that other writers to the range barely notice one
)

// store is what a Loader needs of a cluster.
type store interface {
	Locate(ctx context.Context, key []byte) (client.Span, error)
	put(ctx context.Context, tag string, rows []Row) (client.Timestamp, error)
}

type cluster struct{ *client.Client }

func (c cluster) put(ctx context.Context, tag string, rows []Row) (client.Timestamp, error) {
	writes := make([]client.Write, len(rows))
	for i, row := range rows {
		writes[i] = client.Put(row.Key, row.Value)
	}
	return c.WithTag(tag).Batch(ctx, writes)
}

// Loader writes rows in waves. A wave is sorted, so that each batch stays in one range and
// needs no two-phase commit, whatever the order of the file. It keeps only the last row of each key,
// so its batches can run in any order. The next wave is read meanwhile but starts only afterwards,
// so the last row of a key in the file always wins.
type Loader struct {
	// Tag labels the writes. If it is empty, Load makes one from the first wave's rows. Loading a file
	// again after a failure then gives the same tag, so that one rewind takes back both tries: with two
	// tags, the second try would build on the first and hold it in place.
	Tag string
	// File, if not nil, is the checksum of all the rows. A default tag ends with it if it is not the first wave's,
	// so that files that begin alike get different tags.
	File *Checksum
	// Tries is what the default tags of all tries start with, whether they read a file or a pipe. Load sets it with Tag.
	Tries string
	// Starting, if not nil, is called once Tag is known, before anything is written.
	Starting func()

	// Rows counts the rows done, with those that a later row replaced. It may be read during Load.
	Rows atomic.Int64

	// InDoubt says that the outcome of some batch is unknown, whichever error Load returns.
	InDoubt atomic.Bool

	// Set when Load returns.
	Done, Tried int              // every row up to line Done is written, and none after line Tried
	Keys        Extent           // gains the rows that were sent and not denied
	At          client.Timestamp // of the last commit

	store     store
	waveBytes int
	flight    flight
}

// NewLoader returns a Loader that writes through c.
func NewLoader(c *client.Client) *Loader { return &Loader{store: cluster{c}, waveBytes: waveBytes} }

// Load writes all the rows, or stops at the first failure.
func (l *Loader) Load(ctx context.Context, rows iter.Seq2[Row, error]) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	waves := make(chan wave)
	go func() { // not waited for, since nothing can interrupt a read of standard input
		defer close(waves)
		for w := range gather(rows, l.waveBytes) {
			select {
			case waves <- w:
			case <-ctx.Done():
				return
			}
		}
	}()
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case w, more := <-waves:
			if !more {
				return ctx.Err()
			}
			if w.err != nil {
				return w.err
			}
			if err := l.write(ctx, w); err != nil {
				return err
			}
		}
	}
}

type wave struct {
	rows     []Row // sorted, each key once
	replaced int
	lastLine int
	err      error
}

func gather(rows iter.Seq2[Row, error], limit int) iter.Seq[wave] {
	return func(yield func(wave) bool) {
		var held []Row
		size := 0
		for row, err := range rows {
			if err != nil {
				yield(wave{err: err})
				return
			}
			held = append(held, row)
			if size += row.size(); size >= limit {
				if !yield(newWave(held)) {
					return
				}
				held, size = make([]Row, 0, len(held)), 0
			}
		}
		if len(held) > 0 {
			yield(newWave(held))
		}
	}
}

func (r Row) size() int { return len(r.Key) + len(r.Value) + rowOverhead }

func newWave(rows []Row) wave {
	w := wave{lastLine: rows[len(rows)-1].Line}
	slices.SortFunc(rows, func(a, b Row) int { return cmp.Or(bytes.Compare(a.Key, b.Key), b.Line-a.Line) })
	w.rows = slices.CompactFunc(rows, func(a, b Row) bool { return bytes.Equal(a.Key, b.Key) })
	w.replaced = len(rows) - len(w.rows)
	return w
}

type batch struct {
	rows []Row
	size int
	turn int // how many batches of the wave go to the same range before it
	at   client.Timestamp
	sent bool // and not denied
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
			b = &batch{}
		} else if b.size >= batchBytes {
			b = &batch{turn: b.turn + 1}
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

// Checksum names an import by its rows.
type Checksum struct{ rows seal }

// Add takes in a row.
func (c *Checksum) Add(row Row) { c.rows.add(row.Key, row.Value) }

func (l *Loader) start(first wave) {
	if l.Tag == "" {
		var sum Checksum
		for _, row := range first.rows {
			sum.Add(row)
		}
		l.Tries = fmt.Sprintf("import:%016x", sum.rows.sum)
		if l.Tag = l.Tries; l.File != nil && l.File.rows.sum != sum.rows.sum {
			l.Tag += fmt.Sprintf("/%016x", l.File.rows.sum)
		}
	}
	if l.Starting != nil {
		l.Starting()
	}
}

func (l *Loader) write(ctx context.Context, w wave) error {
	batches, err := l.divide(ctx, w.rows)
	if err != nil {
		return err
	}
	if l.Tried == 0 {
		l.start(w)
	}
	l.Tried = w.lastLine
	// A failure stops new batches but lets those in flight finish, so that a rewind afterwards finds them all.
	g, admit := errgroup.WithContext(ctx)
	for _, b := range batches {
		var arrived func()
		if arrived, err = l.flight.enter(admit, b.size); err != nil {
			break
		}
		g.Go(func() error {
			defer arrived()
			at, err := l.store.put(context.WithoutCancel(ctx), l.Tag, b.rows)
			b.sent = !errors.Is(err, client.ErrDenied)
			if err == nil {
				b.at = at
				l.Rows.Add(int64(len(b.rows)))
			} else if errors.Is(err, client.ErrUnknownOutcome) {
				l.InDoubt.Store(true)
			}
			return err
		})
	}
	err = cmp.Or(g.Wait(), err)
	for _, b := range batches {
		for i := 0; b.sent && i < len(b.rows); i++ {
			l.Keys.Add(b.rows[i].Key)
		}
	}
	if err != nil {
		return err
	}
	for _, b := range batches {
		l.At = max(l.At, b.at)
	}
	l.Rows.Add(int64(w.replaced))
	l.Done = w.lastLine
	return nil
}
