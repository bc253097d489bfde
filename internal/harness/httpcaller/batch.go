package httpcaller

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/ebbkv/ebb/internal/serve/httpapi"
)

const (
	maxBatch = 256
	// Calls gather until the batch before has brought its first answer, or for gatherFor at most.
	gatherFor = 2 * time.Millisecond
)

type batcher struct {
	*Caller
	node       string
	mu         sync.Mutex
	waiting    []waiter
	unanswered int
}

type waiter struct {
	httpapi.BatchCall
	done     chan outcome
	deadline time.Time
}

type outcome struct {
	answer
	err error
}

func (b *batcher) call(ctx context.Context, call httpapi.BatchCall) (answer, error) {
	deadline, _ := ctx.Deadline()
	w := waiter{call, make(chan outcome, 2), deadline} // its answer, and then the end of its batch
	b.mu.Lock()
	b.waiting = append(b.waiting, w)
	b.mu.Unlock()
	b.dispatch(0)
	select {
	case o := <-w.done:
		return o.answer, o.err
	case <-ctx.Done():
		return answer{}, lost(ctx.Err())
	}
}

// dispatch notes that some batches have been answered, and sends the next if it may.
func (b *batcher) dispatch(answered int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for b.unanswered -= answered; len(b.waiting) >= maxBatch || len(b.waiting) > 0 && b.unanswered == 0; b.unanswered++ {
		n := min(len(b.waiting), maxBatch)
		go b.run(b.waiting[:n])
		b.waiting = b.waiting[n:]
	}
}

// runAlone sends a call as a request of its own.
func (b *batcher) runAlone(w waiter) {
	var o outcome
	if w.Get != nil {
		o.err = b.send(context.Background(), w.deadline, b.node, pathOfGet(w.Get.Key), nil, "", into(&o.Get))
	} else {
		o.err = b.send(context.Background(), w.deadline, b.node, "/v1/txn", w.Txn, *w.IdempotencyKey, into(&o.Txn))
	}
	w.done <- o
}

func (b *batcher) run(batch []waiter) {
	answered := sync.OnceFunc(func() { b.dispatch(1) })
	defer answered()
	defer time.AfterFunc(gatherFor, answered).Stop()
	if len(batch) < b.FewestInBatch {
		var running sync.WaitGroup
		for _, w := range batch {
			running.Go(func() { b.runAlone(w) })
		}
		running.Wait()
		return
	}
	var request httpapi.BatchRequest
	latest := batch[0].deadline // zero, for none, is the latest of all
	for _, w := range batch {
		request.Calls = append(request.Calls, w.BatchCall)
		if !latest.IsZero() && (w.deadline.IsZero() || w.deadline.After(latest)) {
			latest = w.deadline
		}
	}
	err := b.send(context.Background(), latest, b.node, "/v1/batch", request, "", func(body io.Reader) error {
		answered()
		for lines := jsontext.NewDecoder(body); ; {
			var line answer
			if err := json.UnmarshalDecode(lines, &line); errors.Is(err, io.EOF) {
				return nil
			} else if err != nil {
				return err
			}
			b.routes.learn(line.Route, b.options.Endpoints)
			batch[line.Index].done <- outcome{line, line.Error.err()}
		}
	})
	err = cmp.Or(err, errNoAnswer)
	for _, w := range batch {
		w.done <- outcome{err: err}
	}
}

var errNoAnswer = lost(io.ErrUnexpectedEOF)
