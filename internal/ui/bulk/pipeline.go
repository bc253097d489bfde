package bulk

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

// pipeline is the waves that are in memory. They are read and written side by side, except that a wave waits for
// each earlier one with which it shares a key. Its methods are for one goroutine.
type pipeline struct {
	loader *Loader
	// ctx ends at the first failure.
	ctx    context.Context
	cancel context.CancelFunc
	failed sync.Once
	err    error

	bytes   int
	memory  *semaphore.Weighted
	running sync.WaitGroup
	waves   []*flying
}

// flying is a wave that has been started.
type flying struct {
	// rows is set before read is closed, and is dropped once they are written.
	rows       atomic.Pointer[[]Row]
	read, over chan struct{}
	// These are set before over is closed.
	written  bool
	lastLine int
}

func (l *Loader) newPipeline(ctx context.Context) *pipeline {
	w := &pipeline{loader: l, bytes: (3 + l.flight.more) * l.waveBytes}
	w.ctx, w.cancel = context.WithCancel(ctx)
	w.memory = semaphore.NewWeighted(int64(w.bytes))
	return w
}

func (w *pipeline) fail(err error) {
	w.failed.Do(func() { w.err = err })
	w.cancel()
}

// wait returns the first failure, once no wave is running.
func (w *pipeline) wait() error {
	w.running.Wait()
	defer w.cancel()
	return w.err
}

// start waits for room, and then has a wave read and written. If that succeeds, done is called before any wave that waits for it goes on.
func (w *pipeline) start(size int, read func() wave, done func()) (*flying, error) {
	weight := int64(min(max(size, w.bytes/1024), w.bytes))
	if err := w.memory.Acquire(w.ctx, weight); err != nil {
		return nil, err
	}
	f := &flying{read: make(chan struct{}), over: make(chan struct{})}
	earlier := slices.DeleteFunc(w.waves, (*flying).isWritten)
	w.waves = append(slices.Clone(earlier), f)
	w.running.Go(func() {
		defer w.memory.Release(weight)
		defer close(f.over)
		wave := read()
		if wave.err != nil {
			w.fail(wave.err)
		}
		f.rows.Store(&wave.rows)
		close(f.read)
		for _, other := range earlier {
			<-other.read
			if rows := other.rows.Load(); rows != nil && shareKey(wave.rows, *rows) {
				<-other.over // if it has failed, ctx has ended
			}
		}
		if f.lastLine = wave.lastLine; wave.err == nil && w.loader.write(w.ctx, wave, w.fail) {
			done()
			f.written = true
			f.rows.Store(nil)
		}
	})
	return f, nil
}

func (f *flying) isWritten() bool {
	select {
	case <-f.over:
		return f.written
	default:
		return false
	}
}

// stream passes on each wave of some rows. A fault in the rows does not stop the waves before it.
func (w *pipeline) stream(rows iter.Seq2[Row, error], take func(wave) error) error {
	waves := make(chan wave)
	go func() { // not waited for, since nothing can interrupt a read of standard input
		defer close(waves)
		for next := range gather(rows, w.loader.waveBytes) {
			select {
			case waves <- next:
			case <-w.ctx.Done():
				return
			}
		}
	}()
	for {
		select {
		case <-w.ctx.Done():
			return w.ctx.Err()
		case next, more := <-waves:
			if !more || next.err != nil {
				return cmp.Or(next.err, w.ctx.Err())
			}
			if err := take(next); err != nil {
				return err
			}
		}
	}
}
