package rewind

import (
	"cmp"
	"context"
	"crypto/sha256"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/base/stopwatch"
	"github.com/ebbkv/ebb/internal/cluster/meta"
	"github.com/ebbkv/ebb/internal/cluster/repair"
	"github.com/ebbkv/ebb/internal/kv/route"
)

const (
	// A question may take longer than any request should, so the asker polls. One that has stopped for askerGone has left.
	previewPoll = 500 * time.Millisecond
	askerGone   = 15 * time.Second
	// planLife is how long a plan is kept after its last use: long enough for a person to read a preview and confirm it.
	planLife     = 10 * time.Minute
	maxQuestions = 32
	maxPlans     = 16
)

// previews answers questions about rewinds that have not started, and keeps their plans. The next page of a listing
// then costs no new plan, and nor does the rewind itself. Losing one costs only time.
type previews struct {
	*Jobs
	mu        sync.Mutex
	questions []*question
	kept      []*keptPlan
	keptFixes []*keptFix
	sweeping  bool
}

type digest [sha256.Size]byte

// digestOf covers the question's erased keys, so that nothing which was worked out before an erasure is given out after it.
func digestOf(p *pb.PreviewRewind, erased ...*pb.Span) digest {
	data, _ := p.MarshalVT() // generated marshalling has no failing path
	hidden, _ := (&pb.Response{Erased: erased}).MarshalVT()
	return sha256.Sum256(append(data, hidden...))
}

func (p *previews) digestOfPlan(s repair.Spec) digest {
	return digestOfSpec(s, p.erasedAmong(s.Spans, s.Leave)...)
}

func digestOfSpec(s repair.Spec, erased ...*pb.Span) digest {
	return digestOf(&pb.PreviewRewind{Spans: s.Spans, Leave: s.Leave, To: s.To, Rule: s.Rule, Fix: s.Fix}, erased...)
}

type question struct {
	digest digest
	cancel context.CancelFunc
	asked  time.Duration
	askers []sched.Signal
	meter  repair.Meter
	answer *pb.Response // nil while it is being worked out
}

type keptPlan struct {
	spec digest
	at   int64
	// reading guards the making of read, and making that of plan. They are one plan, once it has read the ranges and once it has been solved.
	reading, making sched.Mutex
	read            atomic.Pointer[repair.Plan]
	plan            *repair.Plan
	users           int
	used            time.Duration
	// previewed says that it was not made only for a listing. That may be of a rewind that has committed, and left the plan stale.
	previewed bool
	// erased has the keys that the ranges have left out of anything that the plan has read.
	erased route.Erased
}

// ask returns the answer to a question if it is ready soon, and otherwise says that the node is at work.
func (p *previews) ask(ctx context.Context, req *pb.PreviewRewind) (*pb.Response, error) {
	signal := p.rt.NewSignal()
	erased := p.erasedAmong(req.Spans, req.Leave)
	q, err := p.join(req, erased, signal)
	if err != nil {
		return nil, err
	}
	signal.Wait(ctx, min(previewPoll, p.rt.Remaining(ctx)/2))
	p.mu.Lock()
	defer p.mu.Unlock()
	q.askers = slices.DeleteFunc(q.askers, func(s sched.Signal) bool { return s == signal })
	if q.answer == nil {
		return &pb.Response{Result: &pb.Response_Preview{Preview: &pb.PreviewResult{Working: true, Progress: q.meter.Progress()}}}, nil
	}
	p.questions = slices.DeleteFunc(p.questions, func(other *question) bool { return other == q })
	// The ranges, and by now this node too, may hide more than it knew of when it was asked.
	erased = keys.Union(q.answer.Erased, p.erasedAmong(req.Spans, req.Leave))
	resp := &pb.Response{Error: q.answer.Error, Result: q.answer.Result, Erased: erased}
	if req.Fix.GetRestore() != nil && !slices.ContainsFunc(resp.GetPreview().GetLoweredNumbers(), func(n *pb.LoweredNumber) bool { return keys.Has(erased, n.Key) }) {
		resp.Erased = keys.Common(erased, req.Spans) // it says nothing else of the keys that it leaves
	}
	if all := p.plans.Erased(); len(all) > 0 && resp.GetPreview().GetAccount() != nil { // it also tells of keys outside the spans
		resp = resp.CloneVT()
		hideErasedIn(resp.GetPreview().Account, all)
	}
	return resp, nil
}

func (p *previews) erasedAmong(spans, leave []*pb.Span) []*pb.Span {
	erased := p.plans.Erased()
	return keys.Union(keys.Common(spans, erased), keys.Common(leave, erased))
}

// join finds a question or starts on it, and has a signal notified of its answer.
func (p *previews) join(req *pb.PreviewRewind, erased []*pb.Span, signal sched.Signal) (*question, error) {
	digest := digestOf(req, erased...)
	p.mu.Lock()
	defer p.mu.Unlock()
	i := slices.IndexFunc(p.questions, func(q *question) bool { return q.digest == digest })
	if i < 0 {
		if len(p.questions) >= maxQuestions {
			return nil, pb.Errorf(pb.Code_OVERLOADED, "node %d is working on %d previews", p.cfg.Node, len(p.questions))
		}
		ctx, cancel := p.rt.WithCancel(p.ctx)
		q := &question{digest: digest, cancel: cancel}
		if !p.runner.Spawn(func() { p.work(ctx, q, req) }) {
			cancel()
			return nil, errStopping
		}
		if i, p.questions = len(p.questions), append(p.questions, q); !p.sweeping {
			p.sweeping = p.runner.Spawn(p.sweep)
		}
	}
	q := p.questions[i]
	if q.asked, q.askers = p.rt.Mono(), append(q.askers, signal); q.answer != nil {
		signal.Notify()
	}
	return q, nil
}

var errStopping = pb.Errorf(pb.Code_UNREACHABLE, "the node is stopping")

func (p *previews) work(ctx context.Context, q *question, req *pb.PreviewRewind) {
	defer q.cancel()
	steps, erased := stopwatch.New(p.rt), new(route.Erased)
	ctx = route.WithErased(ctx, erased)
	result, err := p.answer(steps.Watch(q.meter.Watch(meta.WithPatience(ctx, repair.RangePatience))), req)
	if steps.Lap("describe"); req.Listing == nil && err == nil {
		p.cfg.Logger.With("plans_bytes", p.plans.Used()).Info("preview made", steps.LogArgs()...)
	}
	answer := &pb.Response{Result: &pb.Response_Preview{Preview: result}}
	if ctx.Err() != nil {
		answer = pb.Failure(errStopping)
	} else if pb.Is(err, pb.Code_UNAVAILABLE) { // as an error, the asker's router would just ask again, without end
		answer.Result = &pb.Response_Preview{Preview: &pb.PreviewResult{Working: true, Setback: pb.AsError(err)}}
	} else if err != nil {
		answer = pb.Failure(err)
	}
	answer.Erased = keys.Common(erased.Spans(), keys.Union(req.Spans, req.Leave))
	p.mu.Lock()
	defer p.mu.Unlock()
	q.answer = answer
	for _, signal := range q.askers {
		signal.Notify()
	}
}

func (p *previews) answer(ctx context.Context, req *pb.PreviewRewind) (*pb.PreviewResult, error) {
	if req.GetLowered() != nil {
		return p.lowered(ctx, req, keys.Union(req.Spans, req.GetLowered().Spans))
	}
	if req.Fix != nil {
		return p.answerFix(ctx, req)
	}
	spec, search := p.specFor(req), req.GetSearch()
	if search != nil && !search.TakenBack {
		return p.plans.Search(ctx, spec, req.At, search)
	} else if search != nil && !spec.Rule.Selective() {
		return repair.New(p.plans, spec).TakenBack(ctx, req.At, search)
	}
	if list, err := p.storedExceptions(ctx, req.GetView().GetPreview(), spec, req.At); list != nil || err != nil {
		return &pb.PreviewResult{Exceptions: list}, err
	}
	var result *pb.PreviewResult
	err := p.withKept(ctx, req, func(ctx context.Context, kept *keptPlan) error {
		plan, err := p.solve(ctx, req, kept)
		if err == nil {
			result, err = p.answerFrom(ctx, req, plan)
		}
		return err
	})
	return result, err
}

func (p *previews) specFor(req *pb.PreviewRewind) repair.Spec {
	return repair.Spec{Spans: req.Spans, Leave: req.Leave, To: req.To, Rule: req.Rule, Later: p.later, Lists: req.GetTransactions() != nil || req.GetSearch() != nil}
}

// withKept calls use with the place of a question's plan.
func (p *previews) withKept(ctx context.Context, req *pb.PreviewRewind, use func(context.Context, *keptPlan) error) error {
	kept := p.hold(p.specFor(req), req.At, req.Listing == nil)
	defer p.release(kept, req.Rule.Selective())
	defer func() { route.NoteErased(ctx, kept.erased.Spans()) }()
	return use(route.WithErased(ctx, &kept.erased), kept)
}

// advance returns the plan once it has read the ranges. Another task may be solving it.
func (p *previews) advance(ctx context.Context, req *pb.PreviewRewind, kept *keptPlan) (*repair.Plan, error) {
	return sched.WithLock(ctx, kept.reading, func() (*repair.Plan, error) {
		if plan := kept.read.Load(); plan != nil {
			return plan, nil
		}
		plan := repair.NewPreview(p.plans, p.specFor(req))
		if err := plan.Advance(ctx, req.At); err != nil {
			plan.Close()
			return nil, err
		}
		kept.read.Store(plan)
		return plan, nil
	})
}

// solve returns the plan once it has been solved too.
func (p *previews) solve(ctx context.Context, req *pb.PreviewRewind, kept *keptPlan) (*repair.Plan, error) {
	return sched.WithLock(ctx, kept.making, func() (*repair.Plan, error) {
		plan, err := p.advance(ctx, req, kept)
		if err != nil || kept.plan != nil {
			return plan, err
		}
		plan.SummaryFollows = req.Listing == nil
		if err := plan.Solve(ctx); err != nil {
			kept.read.Store(nil)
			plan.Close()
			return nil, err
		}
		plan.Locate(ctx)
		kept.plan = plan
		return plan, nil
	})
}

func (p *previews) answerFrom(ctx context.Context, req *pb.PreviewRewind, plan *repair.Plan) (result *pb.PreviewResult, err error) {
	result = new(pb.PreviewResult)
	switch search := req.GetSearch(); {
	case search != nil:
		if result, err = plan.TakenBack(ctx, req.At, search); err == nil {
			result.Account = plan.Account().CloneVT()
		}
	case req.GetView() != nil:
		result.Exceptions, err = p.storeExceptions(ctx, req.GetView().Preview, plan)
	case req.GetChanges() != nil:
		result.Page, err = plan.Changes(ctx, req.GetChanges())
	case req.GetTransactions() != nil:
		result.Account = plan.Account().CloneVT()
		result.Transactions, result.More, err = plan.Transactions(ctx, req.GetTransactions())
	default:
		return p.describe(ctx, req, plan)
	}
	return result, err
}

// describe returns a plan's account, its summary and any refusal.
func (p *previews) describe(ctx context.Context, req *pb.PreviewRewind, plan *repair.Plan) (*pb.PreviewResult, error) {
	result := &pb.PreviewResult{AwaitsUpgrade: plan.AwaitsMending(), Account: plan.Account().CloneVT(), Refusal: plan.Refusal(req.MaxDiscards)}
	var summary *pb.PageResult
	var unsummed error
	summing := sched.NewGroup(p.rt) // beside the checks, so that they add no round trips
	if plan.Rule.Selective() {
		summing.Go(func() { summary, unsummed = plan.Summary(ctx) })
	}
	if result.Refusal == nil {
		result.Refusal = p.previewOldRanges(ctx, req)
	}
	err := p.noteOldHistory(ctx, req, result)
	summing.Wait()
	result.Page = summary
	return result, cmp.Or(unsummed, err)
}

func (p *previews) hold(spec repair.Spec, at int64, previewed bool) *keptPlan {
	digest := p.digestOfPlan(spec)
	p.mu.Lock()
	defer p.mu.Unlock()
	i := slices.IndexFunc(p.kept, func(k *keptPlan) bool { return k.spec == digest && k.at == at })
	if i < 0 {
		i, p.kept = len(p.kept), append(p.kept, &keptPlan{spec: digest, at: at, reading: sched.NewMutex(p.rt), making: sched.NewMutex(p.rt)})
	}
	k := p.kept[i]
	k.users, k.previewed = k.users+1, k.previewed || previewed
	return k
}

func (p *previews) release(k *keptPlan, worthKeeping bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	k.users, k.used = k.users-1, p.rt.Mono()
	excess := len(p.kept) - maxPlans
	p.drop(func(other *keptPlan) bool {
		excess--
		return excess >= 0 || other.plan == nil || other == k && !worthKeeping
	})
}

// drop closes some of the plans that are not in use. It asks about them oldest first.
func (p *previews) drop(doomed func(*keptPlan) bool) {
	p.kept = slices.DeleteFunc(p.kept, func(k *keptPlan) bool {
		if k.users > 0 || !doomed(k) {
			return false
		}
		if plan := k.read.Load(); plan != nil {
			plan.Close()
		}
		return true
	})
}

// reclaim makes room for a plan that is in use.
func (p *previews) reclaim() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.drop(func(*keptPlan) bool { return true })
}

// take hands over the plan of a rewind's newest preview, or returns nil. Unless at is 0, the plan is as of then.
func (p *previews) take(spec repair.Spec, at int64) *repair.Plan {
	digest := p.digestOfPlan(spec)
	p.mu.Lock()
	defer p.mu.Unlock()
	for i, k := range slices.Backward(p.kept) {
		if k.spec == digest && k.users == 0 && (at == 0 && k.previewed || k.at == at) {
			p.kept = slices.Delete(p.kept, i, i+1)
			return k.plan
		}
	}
	return nil
}

// finds reports whether a plan that is kept for a rewind shows that it has something to do.
func (p *previews) finds(spec repair.Spec) bool {
	digest := p.digestOfPlan(spec)
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.ContainsFunc(p.kept, func(k *keptPlan) bool {
		return k.spec == digest && k.users == 0 && k.plan.Account().Undone+k.plan.Account().Kept > 0
	})
}

// sweep runs for as long as anything is kept.
func (p *previews) sweep() {
	for more := true; more && sched.Sleep(p.ctx, p.rt, askerGone/3); {
		p.mu.Lock()
		now := p.rt.Mono()
		p.questions = slices.DeleteFunc(p.questions, func(q *question) bool {
			gone := now-q.asked > askerGone
			if gone {
				q.cancel()
			}
			return gone
		})
		p.drop(func(k *keptPlan) bool { return now-k.used > planLife })
		p.keptFixes = slices.DeleteFunc(p.keptFixes, func(k *keptFix) bool { return now-k.used > planLife })
		more = len(p.questions)+len(p.kept)+len(p.keptFixes) > 0
		p.sweeping = more
		p.mu.Unlock()
	}
}
