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
	"github.com/ebbkv/ebb/internal/base/text"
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
)

// pass is a coordinator's one run through a revert, or a fix that sets fields.
type pass struct {
	*Env
	Spec
	// at is a preview's timestamp. Otherwise there is a writer.
	at     int64
	writer Writer
	tally  *Tally
	stop   context.Context

	mu sync.Mutex
	// across has the keys that no part could solve, which take held bytes.
	across     solver
	held       int64
	exceptions keys.TransactionSet
}

// task is a request, and the key by whose leader it is best served.
type task struct {
	key  []byte
	work *pb.FixWork
}

func (p *pass) run(ctx context.Context) error {
	p.across.account = new(pb.FixAccount)
	defer func() { p.Charge(-p.held) }()
	tasks, err := p.divide(ctx, p.Spans, p.query())
	if err != nil {
		return err
	}
	if err := p.deal(ctx, pb.Progress_FIXING, tasks); err != nil {
		return err
	}
	if p.needsWhole() && len(p.across.keys) > 0 && len(p.Leave) > 0 {
		tally := p.query()
		tally.Tally = true
		if tasks, err = p.divide(ctx, p.Leave, tally); err == nil {
			err = p.deal(ctx, pb.Progress_COUNTING, tasks)
		}
		if err != nil {
			return err
		}
	}
	p.across.solve(p.needsWhole())
	groups := p.across.settle(p.Limits, p.at != 0)
	p.exceptions = append(p.exceptions, p.across.exceptions...)
	p.tally.add(p.across.account)
	return p.deal(ctx, pb.Progress_FIXING_ACROSS, p.tasksOf(groups))
}

// divide returns a task for each range's part of some spans.
func (p *pass) divide(ctx context.Context, spans []*pb.Span, q *pb.FixQuery) (tasks []task, err error) {
	ctx, cancel := p.Runtime.WithTimeout(ctx, WorkTimeout)
	defer cancel()
	err = p.Router.Each(ctx, spans, 1, func(_ context.Context, _ *pb.Range, part []*pb.Span) error {
		tasks = append(tasks, task{part[0].Start, &pb.FixWork{Query: q, Spans: part}})
		return nil
	})
	return tasks, err
}

// tasksOf puts together the groups whose documents are near each other.
func (p *pass) tasksOf(groups []*group) (tasks []task) {
	slices.SortFunc(groups, func(a, b *group) int { return bytes.Compare(a.lead(), b.lead()) })
	size, bytesRead := 0, 0
	var bounds *pb.Span
	for i, g := range groups {
		if key := g.lead(); bounds == nil || !keys.Contains(bounds, key) || size >= p.Limits.DealtKeys || bytesRead >= workBytes/4 {
			bounds, size, bytesRead = cmp.Or(p.Router.Directory().Bounds(key), keys.All()), 0, 0
			tasks = append(tasks, task{key, &pb.FixWork{Query: p.query()}})
		}
		for _, k := range g.keys {
			size, bytesRead = size+1, bytesRead+int(k.Size)
		}
		work := tasks[len(tasks)-1].work
		work.Groups, groups[i] = append(work.Groups, g.wire()), nil
	}
	return tasks
}

// deal runs some tasks. Each node has a queue of its own, so a slow one holds up no other.
func (p *pass) deal(ctx context.Context, step pb.Progress_Step, tasks []task) error {
	if len(tasks) == 0 {
		return nil
	}
	p.tally.begin(step, len(tasks))
	var queues [][]task
	index := map[uint32]int{}
	for _, t := range tasks {
		node := p.nodeFor(t.key, 0)
		if _, known := index[node]; !known {
			index[node], queues = len(queues), append(queues, nil)
		}
		queues[index[node]] = append(queues[index[node]], t)
	}
	stop, stopAll := p.Runtime.WithCancel(p.stop)
	defer stopAll()
	var failure error
	sched.Parallel(p.Runtime, len(queues), len(queues), func(q int) {
		err := each(p.Runtime, len(queues[q]), workPerNode, func(i int) error { return p.finish(ctx, stop, queues[q][i]) })
		p.mu.Lock()
		defer p.mu.Unlock()
		if failure == nil && err != nil {
			failure = err
			stopAll()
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

// IsFinal reports whether the same work would always meet an error.
func IsFinal(err error) bool {
	return err != nil && slices.Contains([]pb.Code{pb.Code_TOO_OLD, pb.Code_INVALID, pb.Code_LIMIT, pb.Code_REFUSED, pb.Code_NOT_FOUND}, pb.AsError(err).GetCode())
}

func pause(rt sched.Runtime, failures int) time.Duration {
	return sched.Jitter(rt, min(firstPause<<min(failures, 16), longestPause))
}

// finish repeats a task's request until all of it is done.
func (p *pass) finish(ctx, stop context.Context, t task) error {
	failures, lastAnswer := 0, p.Runtime.Mono()
	for stop.Err() == nil {
		work := &pb.FixWork{Query: t.work.Query, Spans: t.work.Spans, Groups: t.work.Groups, At: p.at, User: p.writer.User}
		if p.at == 0 {
			work.Expires = p.writer.Expires()
		}
		result, err := p.ask(ctx, p.nodeFor(t.key, failures), work)
		if err != nil {
			if p.tally.fail(err, work.Expires); IsFinal(err) {
				return err
			} else if p.at != 0 && p.Runtime.Mono()-lastAnswer > previewPatience {
				return pb.Errorf(pb.Code_UNAVAILABLE, "%v", err)
			}
			sched.Sleep(stop, p.Runtime, pause(p.Runtime, failures))
			failures++
			continue
		}
		if err := p.take(result); err != nil {
			return err
		}
		if t.work.Spans = keys.Clip(t.work.Spans, &pb.Span{Start: result.Resume}); len(result.Resume) == 0 || len(t.work.Spans) == 0 {
			p.tally.advance(1)
			return nil
		}
		t.key, failures, lastAnswer = t.work.Spans[0].Start, 0, p.Runtime.Mono()
	}
	return stop.Err()
}

func (p *pass) ask(ctx context.Context, node uint32, work *pb.FixWork) (*pb.FixResult, error) {
	ctx, cancel := p.Runtime.WithTimeout(ctx, WorkTimeout)
	defer cancel()
	if node == p.Router.Self() {
		return p.Work(ctx, work)
	}
	resp, err := p.Router.Node(ctx, node, &pb.Request{Op: &pb.Request_FixWork{FixWork: work}})
	if err == nil && resp.GetFixResult() == nil {
		err = pb.Errorf(pb.Code_INTERNAL, "node %d answered without a result", node)
	}
	return resp.GetFixResult(), err
}

func (p *pass) take(result *pb.FixResult) error {
	p.tally.add(result.Account)
	p.mu.Lock()
	p.exceptions = append(p.exceptions, result.Exceptions...)
	grown := int64(2 * len(result.Exceptions))
	for _, k := range result.Open {
		grown += p.across.add(keyRead{FixKey: k})
	}
	p.held += grown
	held := p.held
	p.mu.Unlock()
	switch fits := p.Charge(grown); {
	case held > p.Memory:
		return pb.Errorf(pb.Code_LIMIT, "the fix concerns more transactions across ranges than fit in the %s that a node has for plans: "+
			"take it in parts by time, the latest first, or name the fields, or give the nodes more memory", text.Bytes(uint64(p.Memory)))
	case !fits && grown > 0:
		return errNoMemory(p.Memory)
	}
	return nil
}
