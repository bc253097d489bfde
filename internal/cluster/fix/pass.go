package fix

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

const (
	// workPerNode is how many requests a pass has at each node.
	workPerNode = 3
	// WorkTimeout bounds one request.
	WorkTimeout = 20 * time.Second
	// The pause after a request has failed doubles between these.
	firstPause, longestPause = 10 * time.Millisecond, 500 * time.Millisecond
	// previewPatience is how long a preview goes on asking for one part.
	previewPatience = 15 * time.Second
	// fullPatience is how long a part waits for room on the disks. Others' writes are refused meanwhile too.
	fullPatience = 3 * time.Second
)

// pass is a coordinator's reading of a fix as of one timestamp, which it deals out among the nodes.
type pass struct {
	*Env
	Spec
	at     int64
	tally  *Tally
	source *source
	// staging is nil for a preview. Otherwise stage has what the pieces of the present round have in common.
	staging *Staging
	stage   *pb.Stage
	// since is the timestamp of the pass before, or 0. fenced says that traffic is waiting.
	since  int64
	fenced bool

	// mu is held while a result is taken.
	mu sync.Mutex
}

// task is a request, and the key by whose leader it is best served.
type task struct {
	key  []byte
	work *pb.FixWork
	// components, if set, makes those of work once its turn has come. So are its spans made, if it has only changed keys.
	components func() []*pb.FixComponent
	// concerned encloses those of its results so far.
	concerned *pb.Span
}

func (p *pass) query() *pb.FixQuery {
	q := p.Spec.query()
	q.Fenced, q.SeesErased = p.fenced, p.seesErased()
	return q
}

func (p *pass) newStager() *stager {
	s := p.Env.newStager(p.stageWithin(p.Spans), p.staging.user)
	s.erased = p.staging.erasures.met
	return s
}

// eachRange calls f with each range's part of some spans, one at a time.
func (p *pass) eachRange(ctx context.Context, spans []*pb.Span, f func(part []*pb.Span)) error {
	if len(spans) == 0 {
		return nil
	}
	ctx, cancel := p.Runtime.WithTimeout(ctx, WorkTimeout)
	defer cancel()
	return p.Router.Each(ctx, spans, 1, func(_ context.Context, _ *pb.Range, part []*pb.Span) error {
		f(part)
		return nil
	})
}

// divide returns the tasks for each range's part of some spans.
func (p *pass) divide(ctx context.Context, spans []*pb.Span, q *pb.FixQuery) (tasks []*task, err error) {
	err = p.eachRange(ctx, spans, func(part []*pb.Span) {
		for some := range slices.Chunk(part, p.Limits.DealtKeys) {
			tasks = append(tasks, &task{key: some[0].Start, work: &pb.FixWork{Query: q, Spans: some}})
		}
	})
	return tasks, err
}

// load is what reading a component again takes: its writes and their bytes, near its first put or deletion.
type load struct {
	lead          []byte
	writes, bytes int
}

// tasksOf puts together the components whose documents are near each other.
func (p *pass) tasksOf(components []*pb.FixComponent, refresh bool) []*task {
	type loaded struct {
		*pb.FixComponent
		load
	}
	all := make([]loaded, len(components))
	for i, g := range components {
		all[i] = loaded{g, load{lead: leadOf(g)}}
		for w := range writesOf(g) {
			all[i].writes, all[i].bytes = all[i].writes+1, all[i].bytes+w.size
		}
	}
	slices.SortFunc(all, func(a, b loaded) int { return bytes.Compare(a.lead, b.lead) })
	return p.cut(len(all), refresh, func(i int) load { return all[i].load }, func(i int) *pb.FixComponent { return all[i].FixComponent })
}

// cut makes tasks of runs of n components.
func (p *pass) cut(n int, refresh bool, loadOf func(int) load, componentOf func(int) *pb.FixComponent) (tasks []*task) {
	for end := 0; end < n; {
		first, sum := end, loadOf(end)
		bounds := cmp.Or(p.Router.Directory().Bounds(sum.lead), keys.All())
		for end++; end < n && sum.writes < p.Limits.DealtKeys && sum.bytes < workBytes/4; end++ {
			next := loadOf(end)
			if !keys.Contains(bounds, next.lead) {
				break
			}
			sum.writes, sum.bytes = sum.writes+next.writes, sum.bytes+next.bytes
		}
		count := end - first
		tasks = append(tasks, &task{key: sum.lead, work: &pb.FixWork{Query: p.query(), Refresh: refresh}, components: func() []*pb.FixComponent {
			components := make([]*pb.FixComponent, count)
			for i := range components {
				components[i] = componentOf(first + i)
			}
			return components
		}})
	}
	return tasks
}

// deal runs some tasks, and gives take their results, one at a time. Each node has a queue of its own, so a slow one holds up no other.
func (p *pass) deal(ctx context.Context, step pb.Progress_Step, tasks []*task, take func(*pb.FixWork, *pb.FixResult) error) error {
	if len(tasks) == 0 {
		return nil
	} else if p.since == 0 {
		p.tally.begin(step, len(tasks))
	}
	var queues [][]*task
	index := map[uint32]int{}
	for _, t := range tasks {
		node := p.nodeFor(t.key, 0)
		if _, known := index[node]; !known {
			index[node], queues = len(queues), append(queues, nil)
		}
		queues[index[node]] = append(queues[index[node]], t)
	}
	ctx, stop := p.Runtime.WithCancel(ctx)
	defer stop()
	var failure error
	sched.Parallel(p.Runtime, len(queues), len(queues), func(q int) {
		err := each(p.Runtime, len(queues[q]), workPerNode, func(i int) error { return p.finish(ctx, queues[q][i], take) })
		p.mu.Lock()
		defer p.mu.Unlock()
		if failure == nil && err != nil {
			failure = err
			stop()
		}
	})
	return failure
}

// nodeFor returns the node that should serve a task that has failed some times. Any node can.
func (p *pass) nodeFor(key []byte, failures int) uint32 {
	if failures%2 == 1 { // which also finds out who leads now
		return p.Router.Self()
	}
	if leader := p.Router.LeaderOf(key); leader != 0 {
		return leader
	}
	if routes := p.Router.Directory().Routes(keys.Point(key), 1); len(routes) > 0 && len(routes[0].Range.GetMembers()) > 0 {
		members := routes[0].Range.Members
		return members[routes[0].Range.Id%uint64(len(members))].Node
	}
	return p.Router.Self()
}

// isFinal reports whether the same work would always meet an error.
func isFinal(err error) bool {
	return slices.Contains([]pb.Code{pb.Code_TOO_OLD, pb.Code_INVALID, pb.Code_LIMIT, pb.Code_REFUSED, pb.Code_NOT_FOUND, pb.Code_ERASED}, pb.AsError(err).GetCode())
}

// persist repeats something until it succeeds, or is sure not to.
func (p *pass) persist(ctx context.Context, try func(ctx context.Context, failures int) error) error {
	fullSince := sched.Forever
	for failures, began := 0, p.Runtime.Mono(); ; failures++ {
		bounded, cancel := p.Runtime.WithTimeout(ctx, WorkTimeout)
		err := try(bounded, failures)
		cancel()
		if !pb.Is(err, pb.Code_DISK_FULL) {
			fullSince = sched.Forever
		} else if fullSince = min(fullSince, p.Runtime.Mono()); p.Runtime.Mono()-fullSince >= fullPatience {
			err = pb.Errorf(pb.Code_LIMIT, "the fix does not fit, so it has changed nothing and gives its room back; it needs twice the size of the rows that it writes, "+
				"so take fewer at a time: %s", pb.AsError(err).Message)
		}
		if p.tally.noteTrouble(err); err == nil || isFinal(err) {
			return err
		} else if p.staging == nil && p.Runtime.Mono()-began > previewPatience ||
			!sched.Sleep(ctx, p.Runtime, sched.Jitter(p.Runtime, min(firstPause<<min(failures, 16), longestPause))) {
			return pb.Errorf(pb.Code_UNAVAILABLE, "%v", err)
		}
	}
}

// finish repeats a task's request until all of it is done.
func (p *pass) finish(ctx context.Context, t *task, take func(*pb.FixWork, *pb.FixResult) error) error {
	if t.components != nil {
		t.work.Components = t.components()
		defer func() { t.work.Components = nil }()
	}
	spans, erased := t.work.Spans, p.erasedIn(t.work.Components)
	if len(spans) == 0 && len(t.work.Changed) > 0 {
		spans = keys.Points(t.work.Changed)
	}
	for ; ; t.key = spans[0].Start {
		var result *pb.FixResult
		err := p.persist(ctx, func(ctx context.Context, failures int) error {
			return p.source.read(ctx, spans, func(files *pb.FoundBackup) (err error) {
				work := &pb.FixWork{
					Query: t.work.Query, Spans: spans, Components: t.work.Components, Erased: erased, Changed: t.work.Changed,
					Refresh: t.work.Refresh, Withdraw: t.work.Withdraw, At: p.at, Since: p.since, Backup: files,
				}
				if p.staging != nil && !work.Query.Tally {
					work.Stage, work.User = p.stageWithin(p.boundsOf(work)), p.staging.user
				}
				result, err = p.ask(ctx, p.nodeFor(t.key, failures), work)
				return err
			})
		})
		if err == nil {
			p.mu.Lock()
			p.noteErased(result.Erased)
			t.concerned, err = hullOf(t.concerned, result.Concerned), take(t.work, result)
			p.mu.Unlock()
		}
		if err != nil {
			return err
		} else if spans = keys.Clip(spans, &pb.Span{Start: result.Resume}); len(result.Resume) == 0 || len(spans) == 0 {
			if p.since == 0 {
				p.tally.advance(1)
			}
			return nil
		}
	}
}

func (p *pass) ask(ctx context.Context, node uint32, work *pb.FixWork) (*pb.FixResult, error) {
	if node == p.Router.Self() {
		return p.Work(ctx, work)
	}
	resp, err := p.Router.Node(ctx, node, &pb.Request{Op: &pb.Request_FixWork{FixWork: work}})
	if err == nil && resp.GetFixResult() == nil {
		err = pb.Errorf(pb.Code_INTERNAL, "node %d answered without a result", node)
	}
	return resp.GetFixResult(), err
}

// each calls f(0) to f(n-1) on some tasks, and starts no more once one has failed.
func each(rt sched.Runtime, n, width int, f func(i int) error) (first error) {
	var mu sync.Mutex
	failure := func(err error) error {
		mu.Lock()
		defer mu.Unlock()
		if first == nil {
			first = err
		}
		return first
	}
	sched.Parallel(rt, n, width, func(i int) {
		if failure(nil) == nil {
			_ = failure(f(i))
		}
	})
	return first
}
