// Package logqueue keeps a node's tasks from waiting for whoever reads its log.
//
// A write to standard error blocks once a pipe is full, as when a log collector hangs. Any task that
// logged would then stop, perhaps while it holds a lock or has a duty to the whole cluster.
package logqueue

import (
	"bytes"
	"io"
	"sync"
	"time"
)

// maxBytes bounds the lines that wait.
const maxBytes = 1 << 20

// Queue is a writer that never blocks. It passes each write on whole and in order, or drops it whole.
type Queue struct {
	out     io.Writer
	dropped func(lines int)

	mu      sync.Mutex
	waiting []line
	bytes   int
	ended   bool
	// idle is closed when the goroutine that writes has ended, and is nil if there is none.
	idle chan struct{}
}

type line struct {
	text []byte
	// droppedAfter counts the lines that were dropped between this one and the next.
	droppedAfter int
}

// New returns a queue in front of out. dropped is called at the place of each gap, and may write to out.
func New(out io.Writer, dropped func(lines int)) *Queue { return &Queue{out: out, dropped: dropped} }

// Write queues one line, unless too many wait. It never fails.
func (q *Queue) Write(p []byte) (int, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	switch {
	case q.ended:
	case q.bytes >= maxBytes:
		q.waiting[len(q.waiting)-1].droppedAfter++
	default:
		q.add(p)
	}
	return len(p), nil
}

// End queues the log's last line, however many wait. Whatever is written afterwards is dropped.
func (q *Queue) End(last []byte) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if !q.ended {
		q.add(last)
	}
	q.ended = true
}

func (q *Queue) add(p []byte) {
	q.waiting, q.bytes = append(q.waiting, line{text: bytes.Clone(p)}), q.bytes+len(p)
	if q.idle == nil {
		q.idle = make(chan struct{})
		go q.drain()
	}
}

func (q *Queue) drain() {
	for lines := q.take(); len(lines) > 0; lines = q.take() {
		for _, l := range lines {
			_, _ = q.out.Write(l.text) // there is nowhere to report a failure
			if l.droppedAfter > 0 {
				q.dropped(l.droppedAfter)
			}
		}
	}
}

func (q *Queue) take() (lines []line) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if lines, q.waiting, q.bytes = q.waiting, nil, 0; len(lines) == 0 {
		close(q.idle)
		q.idle = nil
	}
	return lines
}

// Flush returns when every line has been written, or after patience.
func (q *Queue) Flush(patience time.Duration) {
	q.mu.Lock()
	idle := q.idle
	q.mu.Unlock()
	if idle != nil {
		select {
		case <-idle:
		case <-time.After(patience):
		}
	}
}
