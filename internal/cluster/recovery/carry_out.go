package recovery

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/control"
	"github.com/ebbkv/ebb/internal/cluster/freeze"
)

// awaitWidth is how many new ranges are asked for their leader at once.
const awaitWidth = 32

// carryOut does what a plan calls for. The run holds every node's ticket.
func (r *run) carryOut(p *plan) (*pb.Recovery, error) {
	for _, step := range []func(*plan) error{r.recoverMeta, r.holdCounters, r.recoverRanges, r.dropRemnants} {
		if err := step(p); err != nil {
			return nil, err
		}
	}
	record, err := r.lastRecovery()
	if err != nil || record == nil || record.Finished && !p.rebuilds() {
		return nil, err
	}
	if err := r.awaitLeaders(record); err != nil {
		return nil, err
	}
	if record.Meta != nil { // so that every node knows which ids are closed
		if err := r.publish(); err != nil {
			return nil, err
		}
	}
	// A range that seemed sound may since have applied a change of members that moved it onto the lost nodes.
	after, err := r.look()
	if err != nil {
		return nil, err
	} else if after.rebuilds() {
		r.claimedAt = 0
		return nil, pb.Errorf(pb.Code_UNAVAILABLE, "more ranges have turned out to be dead")
	}
	if err := r.findForgottenRewinds(record, after.survey); err != nil {
		return nil, err
	}
	return r.finish(record, after.survey)
}

// finish completes the record. The ranges are the authority on their gaps, since a second loss may have taken the record of the first.
func (r *run) finish(record *pb.Recovery, s *survey) (*pb.Recovery, error) {
	ctx, cancel := r.Runtime.WithTimeout(r.ctx, metaTimeout)
	defer cancel()
	all, err := r.Meta.Recoveries(ctx)
	if err != nil {
		return nil, err
	}
	for _, gap := range s.unrecordedGaps(all) {
		record.Ranges = append(record.Ranges, &pb.RecoveredRange{Gap: gap, Source: pb.RecoveredRange_EARLIER, UnconfirmedFrom: gap.After + 1})
	}
	if record.MissedRewinds, err = r.missedRewinds(record); err != nil {
		return nil, err
	}
	return r.Meta.FinishRecovery(ctx, record)
}

// latestKnown returns the newest users that any node has, with the newest of everything else. Those may be on different nodes.
func (r *run) latestKnown(p *plan) (*pb.Known, error) {
	newest := func(readAt func(*answer) int64) (*pb.Known, error) {
		informed := slices.MaxFunc(p.nodes, func(a, b *answer) int { return cmp.Compare(readAt(a), readAt(b)) })
		heard, err := r.tell(p, askTimeout, map[uint32]*pb.RecoveryStep{informed.node.Id: {Known: true}})
		return heard.GetKnown().CloneVT(), err
	}
	known, err := newest((*answer).GetRulesAt)
	if err != nil || known.Edition == nil {
		return known, err
	}
	users, err := newest((*answer).GetKnownAt)
	if err != nil {
		return nil, err
	}
	known.RulesAt = cmp.Or(known.RulesAt, known.Edition.At)
	known.Edition.At, known.Users = users.Edition.GetAt(), users.Users
	return known, nil
}

func (r *run) recoverMeta(p *plan) error {
	if p.meta == nil {
		return nil
	}
	known, err := r.latestKnown(p)
	if err != nil {
		return err
	}
	generation := p.generation()
	desc := &pb.Range{Id: pb.MetaRange, Span: keys.All(), Generation: generation, Members: p.members(p.meta.Node, generation)}
	from := &pb.RebuildMeta{Range: desc, Known: known, Epoch: p.epoch(), Recovery: r.describePlan(&plan{meta: p.meta})}
	from.SurvivorAt, from.Backup = p.metaAt, r.req.Backup
	from.Recovery.SuspendedUsers = control.MayAllMissARevocation(len(p.nodes))
	for _, part := range p.parts {
		from.Gaps = append(from.Gaps, part.From.Gap.CloneVT())
	}
	for _, a := range p.nodes {
		from.Term = max(from.Term, a.Meet.GetMeta().GetTerm())
	}
	for _, replica := range p.replicas {
		from.HighestRange, from.Rewinds = max(from.HighestRange, replica.Range.Id), append(append(from.Rewinds, replica.Fences...), replica.Commits...)
		if from.Freezes = append(from.Freezes, replica.Freezes...); replica.Range.Id == pb.MetaRange {
			from.Term = max(from.Term, replica.Term)
		}
	}
	from.Term, from.Freezes = from.Term+keys.RecoveryJump, freeze.Unite(from.Freezes)
	if _, err = r.tell(p, r.metaPatience(), map[uint32]*pb.RecoveryStep{desc.Members[0].Node: {RebuildMeta: from}}); err == nil {
		r.Router.Directory().SetMeta(&pb.Route{Range: desc})
	}
	return err
}

// metaPatience bounds the rebuilding of the meta range. Reading a backup's records may take any time.
func (r *run) metaPatience() time.Duration {
	if r.backup != nil {
		return r.Runtime.Remaining(r.ctx)
	}
	return metaTimeout
}

func (r *run) recoverRanges(p *plan) error {
	if len(p.parts) == 0 {
		return nil
	}
	id, freezes, err := r.record(p)
	if err != nil {
		return err
	}
	generation := p.generation()
	for i, part := range p.parts {
		part.Range = &pb.Range{Id: id + uint64(i), Span: part.From.Gap.Span, Generation: generation, Members: p.members(part.From.Node, generation)}
	}
	// The survivors come first, since a range from a backup destroys those that are in its way.
	for _, source := range []pb.RecoveredRange_Source{pb.RecoveredRange_SURVIVOR, pb.RecoveredRange_BACKUP, pb.RecoveredRange_EMPTY} {
		steps := map[uint32]*pb.RecoveryStep{}
		for _, part := range p.parts {
			if node := part.Range.Members[0].Node; part.From.Source == source {
				steps[node] = cmp.Or(steps[node], &pb.RecoveryStep{Rebuild: &pb.Rebuild{Freezes: freezes, Counters: p.counters}})
				if steps[node].Rebuild.Parts = append(steps[node].Rebuild.Parts, part); source == pb.RecoveredRange_BACKUP {
					steps[node].Rebuild.Backup = r.backup.Source
				}
			}
		}
		if _, err := r.tell(p, r.Runtime.Remaining(r.ctx), steps); err != nil {
			return err
		}
	}
	return nil
}

// record stores the gaps before any range serves with one. It returns the first of the new ranges' ids, and the freezes that they must start with.
// Those are read once every node knows that the keys are no longer abandoned, so a later freeze waits for the new ranges.
func (r *run) record(p *plan) (firstID uint64, _ []*pb.Freeze, err error) {
	// A dead range may have prepared a transaction that a sound one has yet to commit. The gap must outlast that.
	r.outlastTries()
	if err := r.checkTickets(p); err != nil { // so as to cancel no rewind in vain
		return 0, nil, err
	}
	ctx, cancel := r.Runtime.WithTimeout(r.ctx, metaTimeout)
	defer cancel()
	// This also waits for the meta range to serve. Until then this node may not know the time.
	cancelled, err := r.prepareRewinds(ctx, p)
	if err != nil {
		return 0, nil, err
	}
	record := r.describePlan(p)
	record.CancelledRewinds = cancelled
	if firstID, err = r.Meta.ReserveRanges(ctx, uint64(len(p.parts))); err != nil {
		return 0, nil, err
	} else if err := r.Meta.BeginRecovery(ctx, record, func() error { return r.checkTickets(p) }); err != nil {
		return 0, nil, err
	} else if err := r.publish(); err != nil {
		return 0, nil, err
	}
	listed, err := freeze.Service{Meta: r.Meta}.Handle(ctx, &pb.Request{Op: &pb.Request_ListFreezes{}})
	return firstID, listed.GetFreezes().GetFreezes(), err
}

func (r *run) publish() error {
	ctx, cancel := r.Runtime.WithTimeout(r.ctx, metaTimeout)
	defer cancel()
	if err := r.Node.Publish(ctx); err != nil {
		return pb.Errorf(pb.Code_UNAVAILABLE, "it is recorded, but %v", err)
	}
	return nil
}

// checkTickets fails if another run has claimed the nodes. That one may have finished, and this one would then record gaps that no range has.
func (r *run) checkTickets(p *plan) error {
	steps := map[uint32]*pb.RecoveryStep{}
	for _, a := range p.nodes {
		steps[a.node.Id] = new(pb.RecoveryStep)
	}
	_, err := r.tell(p, askTimeout, steps)
	return err
}

func (r *run) dropRemnants(p *plan) error {
	steps := map[uint32]*pb.RecoveryStep{}
	for _, remnant := range p.remnants {
		steps[remnant.node] = &pb.RecoveryStep{Drop: append(steps[remnant.node].GetDrop(), remnant.Range.Id)}
	}
	_, err := r.tell(p, metaTimeout, steps)
	return err
}

// awaitLeaders returns once each new range has been copied to a second node, and serves.
func (r *run) awaitLeaders(record *pb.Recovery) error {
	errs := make([]error, len(record.Ranges))
	sched.Parallel(r.Runtime, len(errs), awaitWidth, func(i int) {
		errs[i] = r.Router.Each(r.ctx, []*pb.Span{record.Ranges[i].Gap.Span}, 1, func(ctx context.Context, _ *pb.Range, part []*pb.Span) error {
			_, err := r.Router.Do(ctx, &pb.Request{Op: &pb.Request_FindLeader{FindLeader: &pb.FindLeader{Key: part[0].GetStart()}}})
			return err
		})
	})
	return cmp.Or(errs...)
}
