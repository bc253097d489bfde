package rewind

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/fix"
	"github.com/ebbkv/ebb/internal/cluster/repair"
)

// keptFix is the plan of a fix, which is kept so that each page of a listing need not make it again.
type keptFix struct {
	spec digest
	at   int64
	used time.Duration
	// making guards the rest. stored is nil until the exceptions have been stored.
	making sched.Mutex
	plan   *fix.Plan
	stored *pb.TransactionList
}

// answerFix answers a question about a fix.
func (p *previews) answerFix(ctx context.Context, req *pb.PreviewRewind) (result *pb.PreviewResult, err error) {
	if err := p.checkFix(ctx, req.Fix); err != nil {
		return nil, err
	}
	result = new(pb.PreviewResult)
	spec, named := fix.Spec{Spans: req.Spans, Leave: req.Leave, To: req.To, Rule: req.Rule, Fix: req.Fix}, specOfQuestion(req)
	if spec.Rule == nil {
		spec.Rule = new(pb.Rule)
	}
	plan, stored := p.fixes.Unsolved(spec, req.At), new(pb.TransactionList)
	if req.Listing == nil || !spec.ByKey() {
		if result.Exceptions, err = p.storedExceptions(ctx, req.GetView().GetPreview(), named, req.At); result.Exceptions != nil || err != nil {
			return result, err
		}
		if plan, stored, err = p.planFix(ctx, req, spec); err != nil {
			return nil, err
		}
	}
	switch {
	case req.GetView() != nil:
		result.Exceptions, err = stored, p.noteExceptions(ctx, req.GetView().Preview, named, req.At, stored)
	case req.GetChanges() != nil:
		result.Page, err = plan.Changes(ctx, stored, req.GetChanges())
	default:
		if result, err = p.lowered(ctx, req, keys.Union(req.Spans, req.Leave)); err == nil {
			result.Fix, result.Refusal = plan.Account, cmp.Or(result.Refusal, p.previewOldRanges(ctx, req))
		}
	}
	return result, err
}

// planFix returns a fix's plan and, if the question needs them, its stored exceptions.
func (p *previews) planFix(ctx context.Context, req *pb.PreviewRewind, spec fix.Spec) (*fix.Plan, *pb.TransactionList, error) {
	k := p.keepFix(req)
	kept, err := sched.WithLock(ctx, k.making, func() (_ keptFix, err error) {
		if k.plan == nil {
			plan, err := p.fixes.Preview(ctx, spec, req.At, &fix.Tally{Notify: repair.Reporter(ctx)})
			if err != nil {
				return keptFix{}, err
			}
			k.plan = plan
		}
		// A view sends them again, since they may have expired.
		if req.GetView() != nil || k.stored == nil && req.Listing != nil && spec.Fix.GetDraft() == nil {
			k.stored, err = p.storeList(ctx, k.plan.Exceptions)
		}
		return keptFix{plan: k.plan, stored: k.stored}, err
	})
	return kept.plan, kept.stored, err
}

// maxKeptFixes is small, since their exceptions do not count towards the node's memory.
const maxKeptFixes = 4

// keepFix finds or adds the place of a question's plan.
func (p *previews) keepFix(req *pb.PreviewRewind) *keptFix {
	k := &keptFix{spec: p.digestOfPlan(specOfQuestion(req)), at: req.At, making: sched.NewMutex(p.rt)}
	p.mu.Lock()
	defer p.mu.Unlock()
	if i := slices.IndexFunc(p.keptFixes, func(other *keptFix) bool { return other.spec == k.spec && other.at == k.at }); i >= 0 {
		k = p.keptFixes[i]
		p.keptFixes = slices.Delete(p.keptFixes, i, i+1)
	}
	k.used, p.keptFixes = p.rt.Mono(), append(p.keptFixes[max(len(p.keptFixes)+1-maxKeptFixes, 0):], k)
	return k
}

func specOfQuestion(q *pb.PreviewRewind) repair.Spec {
	return repair.Spec{Spans: q.Spans, Leave: q.Leave, To: q.To, Rule: q.Rule, Fix: q.Fix}
}
