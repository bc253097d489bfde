// Package runner runs jobs: work that outlives both its client and the node that coordinates it, such as a rewind or a backup.
//
// A job's state is a record in the meta range, which belongs to the job's own package. That record names a node and counts
// takeovers. A coordinator changes it only in transactions that check both, so one that has been replaced can change nothing.
//
// This package has the rest. While a job runs it has a second record, its beat, which the coordinator keeps rewriting.
// The meta range's leader reads the beats, and has the jobs that have gone quiet taken over. Taking a job from a live
// coordinator costs time and nothing else, so a clock that jumps does no harm.
package runner

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// A coordinator beats every BeatEvery, and may lose its job after OrphanAfter without a beat.
const (
	BeatEvery   = 400 * time.Millisecond
	OrphanAfter = 1400 * time.Millisecond
)

// Beats is the prefix of the beats of one kind of job. Each holds its job's id in decimal.
type Beats string

func (b Beats) key(id uint64) string { return fmt.Sprintf("%s%020d", b, id) }

// Put writes a job's beat. The transaction that starts a job, or takes it over, must do so.
func (b Beats) Put(tx *meta.Tx, id uint64) { tx.Put(b.key(id), strconv.AppendUint(nil, id, 10)) }

// Delete removes a job's beat, in the transaction that ends it.
func (b Beats) Delete(tx *meta.Tx, id uint64) { tx.Delete(b.key(id)) }

// Coordinator is one node's turn at one job.
type Coordinator struct {
	ID uint64
	// Run returns once the job has ended or been taken over, or the runner's context has ended.
	Run func()
	// Owns reads the job's record for a beat. It reports whether the job is still this coordinator's and,
	// if so, how long it may be quiet. It is called from another task than Run.
	Owns func(*meta.Tx) (owns bool, longestQuiet time.Duration, err error)
}

// Runner runs one node's coordinators of one kind of job. It is safe for concurrent use.
type Runner struct {
	rt     sched.Runtime
	db     *meta.DB
	beats  Beats
	ctx    context.Context
	cancel context.CancelFunc
	tasks  *sched.Group

	mu      sync.Mutex
	running map[uint64]bool
	waiters map[uint64][]sched.Signal
}

// New returns a runner with no jobs.
func New(rt sched.Runtime, db *meta.DB, beats Beats) *Runner {
	r := &Runner{rt: rt, db: db, beats: beats, tasks: sched.NewGroup(rt), running: map[uint64]bool{}, waiters: map[uint64][]sched.Signal{}}
	r.ctx, r.cancel = rt.WithCancel(context.Background())
	return r
}

// Context returns a context that ends when the runner closes.
func (r *Runner) Context() context.Context { return r.ctx }

// Close waits for every task to stop. The jobs are left for other nodes to take over.
func (r *Runner) Close() {
	r.mu.Lock()
	r.cancel()
	r.mu.Unlock()
	r.tasks.Wait()
}

// Spawn starts a task that Close will wait for. It reports false, and starts nothing, if the runner is closing.
func (r *Runner) Spawn(task func()) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ctx.Err() != nil {
		return false
	}
	r.tasks.Go(task)
	return true
}

// Launch runs a coordinator whose job's record names this node, and beats for it. It does nothing if the job still has one here.
// That one then finds that it has been replaced, and the job is taken over again.
func (r *Runner) Launch(c Coordinator) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.running[c.ID] || r.ctx.Err() != nil {
		return
	}
	r.running[c.ID] = true
	r.tasks.Go(func() {
		beating, stop := r.rt.WithCancel(r.ctx)
		r.tasks.Go(func() { r.beat(beating, c) })
		c.Run()
		stop()
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.running, c.ID)
	})
}

// beat writes a record other than the job's, so it never makes one of the coordinator's own transactions start again.
func (r *Runner) beat(ctx context.Context, c Coordinator) {
	for limit := OrphanAfter; sched.Sleep(ctx, r.rt, BeatEvery); {
		ctx, cancel := r.rt.WithTimeout(ctx, limit)
		_ = r.db.Update(ctx, func(tx *meta.Tx) error { // a beat that fails is a beat missed
			owns, quiet, err := c.Owns(tx)
			if owns {
				r.beats.Put(tx, c.ID)
				limit = quiet
			}
			return err
		})
		cancel()
	}
}

// Coordinates reports whether a job has a coordinator on this node.
func (r *Runner) Coordinates(id uint64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.running[id]
}

// Count returns how many jobs have a coordinator on this node.
func (r *Runner) Count() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.running)
}

// Active is a job that has not ended, on any node.
type Active struct {
	ID uint64
	// beat is the timestamp of its latest beat.
	beat int64
}

// Active lists the jobs that have a beat, by id.
func (r *Runner) Active(ctx context.Context) (jobs []Active, _ error) {
	beats, err := r.db.List(ctx, string(r.beats))
	for _, beat := range beats {
		id, _ := strconv.ParseUint(string(beat.Value), 10, 64) // only Put writes these
		jobs = append(jobs, Active{id, beat.At})
	}
	return jobs, err
}

// Orphaned reports whether a job should be taken over, at a timestamp.
func (r *Runner) Orphaned(job Active, now int64, longestQuiet time.Duration) bool {
	return now-job.beat > longestQuiet.Microseconds() && !r.Coordinates(job.ID)
}

// Watch returns a signal that Wake notifies, and a function that stops that.
func (r *Runner) Watch(id uint64) (sched.Signal, func()) {
	signal := r.rt.NewSignal()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.waiters[id] = append(r.waiters[id], signal)
	return signal, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.waiters[id] = slices.DeleteFunc(r.waiters[id], func(s sched.Signal) bool { return s == signal }); len(r.waiters[id]) == 0 {
			delete(r.waiters, id)
		}
	}
}

// Wake tells those who watch a job on this node that it has ended.
func (r *Runner) Wake(id uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, signal := range r.waiters[id] {
		signal.Notify()
	}
}
