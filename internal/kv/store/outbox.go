package store

import (
	"sync"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Sending an answer touches its connection, which another core has just used, so it takes about as long as working
// the answer out. A turn therefore only collects its answers. If they are many, the loop shares them out.

// outbox is the answers of the turn in progress. Reads that finish off the loop may add to it too.
type outbox struct {
	mu      sync.Mutex
	open    bool
	answers []answer
}

// answer is a response that has yet to be timed and sent.
type answer struct {
	to       *timedRequest
	response *pb.Response
}

func (res *resources) sendAll(answers []answer) {
	for _, a := range answers {
		res.finish(a.to, a.response)
	}
}

// post sends an answer now, or by the end of the turn. A node that stands aside may never reach that.
func (l *loop) post(a answer) {
	o := &l.outbox
	o.mu.Lock()
	open := o.open && !l.aside()
	var full []answer
	if open {
		if o.answers = append(o.answers, a); len(o.answers) >= l.sizes.sharedAnswers {
			full, o.answers = o.answers, make([]answer, 0, l.sizes.sharedAnswers)
		}
	}
	o.mu.Unlock()
	if !open {
		l.finish(a.to, a.response)
	} else if full != nil {
		l.share(full)
	}
}

func (l *loop) share(answers []answer) { l.runner.Share(func() { l.sendAll(answers) }) }

// collectAnswers begins a part of a turn.
func (l *loop) collectAnswers() {
	l.outbox.mu.Lock()
	defer l.outbox.mu.Unlock()
	l.outbox.open = true
}

// sendAnswers ends it.
func (l *loop) sendAnswers() {
	o := &l.outbox
	o.mu.Lock()
	o.open = false
	o.mu.Unlock()
	l.sendAll(o.answers)
	clear(o.answers)
	o.answers = o.answers[:0]
}

// rescueAnswers sends what a turn has collected so far, for a task that has found that the turn may hang.
func (l *loop) rescueAnswers() {
	o := &l.outbox
	var answers []answer
	o.mu.Lock()
	if o.open {
		answers, o.answers = o.answers, nil
	}
	o.mu.Unlock()
	l.sendAll(answers)
}
