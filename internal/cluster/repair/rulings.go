package repair

import (
	"cmp"
	"context"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// An undo reverses no later rewind or restore, even one that found the keys right already and so left nothing in them.
// Its planner therefore reads the jobs' records, and tells the ranges what each of those has asked for (chain.Heed).
// A job has a ruling if it was put in force after the one that is being undone, still is, and is of another line: see rulers.

// Records gives a plan the records of the rewinds and fixes.
type Records interface {
	// List returns them all, in the order of their ids. known is nil, or what it returned before.
	List(ctx context.Context, known []*pb.Job) ([]*pb.Job, error)
	// Spans returns all of a job's, of which its record may have only the first few.
	Spans(ctx context.Context, job *pb.Job) ([]*pb.Span, error)
	// InDoubtUntil returns the time of a recovery that may have lost some, or 0 once an operator has vouched for them.
	InDoubtUntil(ctx context.Context) (int64, error)
}

// rulings are those that the plan of an undo heeds.
type rulings struct {
	// inForce is as of the last Advance, in commit order. records has what Records.List returned last.
	inForce []*pb.Ruling
	records []*pb.Job
	// heeded says that the plan heeds them, and the ties between adds. It does unless it is of a time below cluster version 7.
	heeded bool
	// ruledAt is the timestamp of that Advance.
	ruledAt int64
	// vouched says that no record which could matter has been lost.
	vouched bool
	// made has the ruling of each job that has been looked at, or nil if it has none, by its id and Ruling.RevivedAt.
	made map[[2]uint64]*pb.Ruling
	// overruled says that the plan has read a write which another job holds as it is. Plan.mu guards it.
	overruled bool
}

// undoneFix returns the id of the fix that a spec undoes, or 0. Its To must also be just before that fix's commit.
func (s Spec) undoneFix() uint64 {
	if f := s.Rule.GetFilter(); len(f.GetTags()) == 1 && f.SizeVT() == (&pb.Filter{Tags: f.Tags}).SizeVT() && s.Rule.Dependents != pb.Rule_UNDO {
		return pb.FixOfTag(f.Tags[0])
	}
	return 0
}

func (r *rulings) apply(p *Plan) bool {
	return p.env.Records != nil && (p.Rule.GetUndoes() != 0 || p.undoneFix() != 0)
}

// advance finds the rulings as of a timestamp. It returns ErrStale if they differ for keys that the plan has read.
func (r *rulings) advance(ctx context.Context, p *Plan, at int64) (err error) {
	if r.apply(p) || p.Lists && p.Rule.Selective() && p.env.Records != nil {
		if r.records, err = p.env.Records.List(ctx, r.records); err != nil {
			return err
		}
	}
	heededNone := func(job *pb.Job) bool {
		return job.At == at+1 && job.To == p.To && job.Fix == nil && !job.Account.GetRuled()
	}
	if p.Lists && slices.ContainsFunc(r.records, heededNone) {
		r.ruledAt = at
		return nil
	}
	var now []*pb.Ruling
	if r.apply(p) {
		if now, err = r.asOf(ctx, p, at, nil); err != nil {
			return err
		} else if err = r.refuseIfLost(ctx, p); err != nil {
			return err
		}
	}
	heeds := p.Rule.Selective() && (p.env.Policy == nil || p.env.Policy().Allows(pb.GateReversals))
	if r.ruledAt != 0 && (heeds != r.heeded || r.differ(p, now)) {
		return ErrStale
	} else if len(now) > 0 && p.env.Policy != nil {
		err = p.env.Policy().Require(pb.GateRulings, "an undo beneath a later rewind or restore of the same keys")
	}
	r.inForce, r.heeded, r.ruledAt = now, heeds, at
	return err
}

// refuseIfLost refuses an undo if a job that has a ruling may lack its record. It asks only once, since a recovery ends every plan's job.
// A listing is not refused, but the job that takes over its plan is.
func (r *rulings) refuseIfLost(ctx context.Context, p *Plan) error {
	if r.vouched || p.Lists && p.Job == 0 || p.Rule.Undoes == 0 && !slices.ContainsFunc(r.records, p.undoes) {
		return nil
	} else if until, err := p.env.Records.InDoubtUntil(ctx); err != nil || until <= p.To {
		r.vouched = err == nil
		return err
	}
	return pb.Errorf(pb.Code_REFUSED, "a recovery may have lost the record of a later rewind, undo or restore, which this undo could then reverse: "+
		"repeat any that `ebb rewinds` lacks or shows as lost, and run `ebb ranges confirm repairs`")
}

// undoes reports whether the spec, for which rulings apply, is the undo of a job.
func (s Spec) undoes(job *pb.Job) bool {
	return job.At == s.To+1 && (s.Rule.Undoes != 0 || job.Id == s.undoneFix())
}

// confirm is for inside the fence. A job that is fencing too may yet commit at an earlier timestamp.
func (r *rulings) confirm(ctx context.Context, p *Plan, at int64) (err error) {
	if !r.apply(p) {
		return nil
	} else if r.records, err = p.env.Records.List(ctx, r.records); err != nil {
		return err
	}
	if now, err := r.asOf(ctx, p, at, nil); err != nil {
		return err
	} else if r.differ(p, now) {
		return ErrStale
	}
	for _, job := range r.records {
		if job.Phase != pb.Job_FENCING || job.Id == p.Job {
			continue
		}
		if then, err := r.asOf(ctx, p, at, job); err != nil {
			return err
		} else if r.differ(p, then) {
			return pb.Errorf(pb.Code_CONFLICT, "rewind %d is being committed, and may want the same keys as they are", job.Id)
		}
	}
	return nil
}

// differ reports whether some other rulings could change what the plan has read. A new plain rewind does not count, since it
// has a switch in each key that it rules on, and the next reading finds that.
func (r *rulings) differ(p *Plan, others []*pb.Ruling) bool {
	changed := slices.DeleteFunc(slices.Concat(r.inForce, others), func(x *pb.Ruling) bool {
		return slices.Contains(r.inForce, x) && slices.Contains(others, x) || !x.Restore && x.Filter == nil && x.RevivedAt == 0 && (x.At == 0 || x.At > r.ruledAt)
	})
	if len(changed) == 0 {
		return false
	}
	p.mu.Lock()
	concerned := p.Concerned()
	p.mu.Unlock()
	return slices.ContainsFunc(changed, func(x *pb.Ruling) bool { return keys.Meet(x.Spans, concerned) })
}

// asOf returns the rulings as of a timestamp. If next is set, that job is taken to have committed last.
func (r *rulings) asOf(ctx context.Context, p *Plan, at int64, next *pb.Job) (found []*pb.Ruling, _ error) {
	undone := p.To + 1
	var later []*pb.Job
	// own has the first job of the undo's own line.
	own := map[*pb.Job]bool{}
	for _, job := range r.records {
		switch {
		case p.undoes(job):
			line := r.lineOf(job)
			own[line[len(line)-1]] = true
		case undone < job.At && job.At <= at:
			later = append(later, job)
		}
	}
	if len(own) == 0 && p.Rule.Undoes == 0 { // it only chooses a fix's tag
		return nil, nil
	}
	if slices.SortStableFunc(later, func(a, b *pb.Job) int { return cmp.Compare(a.At, b.At) }); next != nil {
		later = append(later, next)
	}
	for _, s := range r.rulers(later, own) {
		if ruling, err := r.of(ctx, p, s); err != nil {
			return nil, err
		} else if ruling != nil {
			found = append(found, ruling)
		}
	}
	return found, nil
}

// of returns a job's ruling, or nil if it can have nothing against the undo.
func (r *rulings) of(ctx context.Context, p *Plan, x ruler) (*pb.Ruling, error) {
	job, name := x.job, [2]uint64{x.job.Id, uint64(x.by.GetAt())}
	restore, lost := job.Fix.GetRestore(), job.SpanCount == 0
	// A rewind that goes back to after the undone job, or that is of disk format 1 and so counts as a write, has none.
	if restore == nil && (job.Fix != nil || job.To > p.To || p.Rule.Undoes == 0 || job.Rule == nil && !lost) {
		return nil, nil
	} else if made, known := r.made[name]; known {
		return made, nil
	}
	ruling := &pb.Ruling{Job: job.Id, At: job.At, User: job.User, Spans: p.Spans, To: job.To, Restore: restore != nil, Until: restore.GetUntil(), RevivedAt: x.by.GetAt()}
	if !lost { // one whose record a recovery has lost passes for a plain rewind of all keys
		spans, err := p.env.Records.Spans(ctx, job)
		if err != nil {
			return nil, err
		}
		ruling.Spans = keys.Subtract(keys.Common(spans, p.Spans), job.Leave)
	}
	if filter := job.Rule.GetFilter(); len(ruling.Spans) == 0 {
		ruling = nil
	} else if restore == nil && !filter.Empty() {
		ruling.Filter = filter.CloneVT()
	}
	if list := ruling.GetFilter().GetList(); list != nil {
		if _, err := p.env.LoadList(ctx, list); pb.Is(err, pb.Code_TOO_OLD) { // the rest of its filter chooses at least as much
			ruling.Filter.List = nil
		} else if err != nil {
			return nil, err
		}
	}
	if r.made == nil {
		r.made = map[[2]uint64]*pb.Ruling{}
	}
	if job.At != 0 && (x.by == nil || x.by.At != 0) {
		r.made[name] = ruling
	}
	return ruling, nil
}

// within returns what the rulings say of the keys of a span.
func (r *rulings) within(span *pb.Span) (some []*pb.Ruling) {
	for _, x := range r.inForce {
		if spans := keys.Overlapping(x.Spans, span); len(spans) > 0 {
			some = append(some, &pb.Ruling{Job: x.Job, At: x.At, User: x.User, Spans: spans, To: x.To, Filter: x.Filter, Restore: x.Restore, Until: x.Until, RevivedAt: x.RevivedAt})
		}
	}
	return some
}
