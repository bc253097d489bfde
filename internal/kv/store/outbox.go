package store

import (
	"sync"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Sending an answer touches its connection, which another core has just used, so it takes about as long as working
// the answer out. A turn therefore only collects its answers. If they are many, a stripe that the whole turn
// waits for shares them out. Any other sends them itself, while they are still in its core's cache.

// outbox is a stripe's answers in the turn in progress. Reads that finish off the loop may add to it too.
type outbox struct {
	mu   sync.Mutex
	open bool
	// shares says that each sharedAnswers of them go to another thread.
	shares  bool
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
func (s *stripe) post(a answer) {
	o := &s.outbox
	o.mu.Lock()
	open := o.open && !s.aside()
	var full []answer
	shares := o.shares
	if open {
		if o.answers = append(o.answers, a); len(o.answers) >= s.sizes.sharedAnswers {
			full, o.answers = o.answers, make([]answer, 0, s.sizes.sharedAnswers)
		}
	}
	o.mu.Unlock()
	if !open {
		s.finish(a.to, a.response)
	} else if full != nil && shares {
		s.share(full)
	} else if full != nil {
		s.sendAll(full)
	}
}

func (s *stripe) share(answers []answer) { s.loop.runner.Share(func() { s.sendAll(answers) }) }

// collectAnswers begins a part of a turn.
func (s *stripe) collectAnswers() {
	s.outbox.mu.Lock()
	defer s.outbox.mu.Unlock()
	s.outbox.open, s.outbox.shares = true, s.foremost
}

// sendAnswers ends it.
func (s *stripe) sendAnswers() {
	o := &s.outbox
	o.mu.Lock()
	o.open = false
	o.mu.Unlock()
	s.sendAll(o.answers)
	clear(o.answers)
	o.answers = o.answers[:0]
}

// rescueAnswers sends what a turn has collected so far, for a task that has found that the turn may hang.
func (s *stripe) rescueAnswers() {
	o := &s.outbox
	var answers []answer
	o.mu.Lock()
	if o.open {
		answers, o.answers = o.answers, nil
	}
	o.mu.Unlock()
	s.sendAll(answers)
}
