package store

import (
	"context"
	"time"

	"github.com/ebbkv/ebb/internal/base/budget"
	"github.com/ebbkv/ebb/internal/kv/replica"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// errandLimit bounds one attempt at a job that will be started again if it fails.
const errandLimit = 5 * time.Second

// host is a stripe as its replicas see it.
type host struct{ *stripe }

func (h host) Budget() *budget.Budget { return h.budget }

func (h host) Wake(r *replica.Replica) {
	h.checkRunning()
	h.ready.add(r)
	h.awake.add(r)
	h.touched.add(r)
}

func (h host) Republish(r *replica.Replica) { h.changed.add(r) }
func (h host) Gathering(r *replica.Replica) { h.gathering.add(r) }
func (h host) Later(f func())               { h.inbox.addCall(f) }
func (h host) Defer(f func())               { h.alone(f) }
func (h host) Fatal(err error)              { h.fail(err) }

func (h host) Soon(f func()) {
	h.inbox.addCall(f)
	h.loop.runner.Wake()
}

func (h host) Reader(view mvcc.View) (*mvcc.Reader, error) {
	h.commit()
	return h.engine.NewReader(view)
}

func (h host) AwaitCommits() { h.commitHanded() }
func (h host) Commit()       { h.commit() }

func (h host) CommitApart(fill func(*mvcc.Batch)) {
	batch := h.engine.NewBatch()
	fill(batch)
	h.committer.mu.Lock()
	defer h.committer.mu.Unlock()
	h.commitInOrder(batch)
}

func (h host) Offload(lane replica.Lane, read func()) bool {
	switch lane {
	case replica.Plans:
		return h.plans.add(read)
	case replica.Scans:
		return h.scans.add(read)
	default:
		return h.gets.add(read)
	}
}

func (h host) QueueMaintenance(r *replica.Replica) { h.alone(func() { h.loop.queueMaintenance(r) }) }

// errand runs a job outside the loop, then done on it.
func (l *loop) errand(what string, done func(), job func(context.Context) error) {
	l.spawn(errandLimit, func(ctx context.Context) {
		if err := job(ctx); err != nil {
			l.cfg.Logger.Debug(what, "error", err)
		}
		l.later(done)
	})
}
