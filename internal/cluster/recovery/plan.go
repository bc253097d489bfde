package recovery

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/backup"
	"github.com/ebbkv/ebb/internal/cluster/meta"
	"github.com/ebbkv/ebb/internal/replication/consensus"
)

// plan is what a survey calls for.
type plan struct {
	*survey
	// parts are in key order. Their ranges are nil, and their gaps have no end, until they are about to be rebuilt.
	parts []*pb.Rebuild_Part
	// dead is their keys.
	dead []*pb.Span
	// reopened has the keys for which the backup is no source.
	reopened []*pb.Span
	// meta is nil if the meta range is sound.
	meta *pb.RecoveredRange
	// metaAt is the time of the records that its survivor has, with the tail of its log.
	metaAt int64
	// remnants are the replicas that will never serve again, of users' ranges.
	remnants []held
	stranded []*pb.LockedTransaction
	// counters are the rules that the new ranges start with, or nil.
	counters *pb.CounterRules
	// placed counts the new replicas of each node.
	placed map[uint32]int
}

// newPlan chooses a source for each dead key. from is the latest backup, or nil.
func newPlan(s *survey, from *backup.Plan, reopened []*pb.Span) *plan {
	p, remnant := &plan{survey: s, reopened: reopened, placed: map[uint32]int{}}, map[held]bool{}
	for _, c := range s.slices() {
		sound, latest := s.sound(c), c.latest()
		var survivors []held
		for _, r := range c.replicas {
			// A member of a sound range may only have missed a split. It has voted and acknowledged there, and is left to catch up.
			own := s.newest[r.Range.Id]
			member := s.hasMajority(own) && !consensus.Excludes(own, consensus.ID(r.Range.Member(r.node)))
			if keys.Replaces(latest, r.Range) || !sound && (!member || remnant[r]) {
				remnant[r], survivors = true, append(survivors, r)
			} else if !sound && r.LastCopy { // it cannot catch up, and gives up only its data
				survivors = append(survivors, r)
			}
		}
		if !sound {
			p.addAround(c.span, best(survivors), from)
			p.dead = append(p.dead, c.span.CloneVT())
		}
	}
	p.dead = keys.Normalize(p.dead)
	var metas []held
	for _, r := range s.replicas {
		switch {
		case r.Range.Id == pb.MetaRange:
			metas = append(metas, r)
		case remnant[r]:
			p.remnants = append(p.remnants, r)
		default:
			p.stranded = append(p.stranded, slices.DeleteFunc(slices.Clone(r.Locked), func(t *pb.LockedTransaction) bool { return !keys.Has(p.dead, t.Anchor) })...)
		}
	}
	slices.SortFunc(p.stranded, compareLocked)
	p.stranded = slices.CompactFunc(p.stranded, func(a, b *pb.LockedTransaction) bool { return compareLocked(a, b) == 0 })
	if len(metas) == 0 || !s.hasMajority(s.newest[pb.MetaRange]) {
		p.planMeta(best(metas), from)
	}
	return p
}

func compareLocked(a, b *pb.LockedTransaction) int {
	return cmp.Or(cmp.Compare(a.Client, b.Client), cmp.Compare(a.Sequence, b.Sequence), bytes.Compare(a.Span.GetStart(), b.Span.GetStart()))
}

// planMeta builds on a survivor even beside a newer backup, which has only some of the records.
func (p *plan) planMeta(survivor held, from *backup.Plan) {
	if survivor.ReplicaState != nil {
		from = nil
	}
	p.meta, p.metaAt = source(nil, survivor, from), max(survivor.GetExact(), survivor.GetReach())
}

// source chooses between a survivor and a backup, either of which may be missing.
// A backup is exact up to its timestamp, so it wins if the survivor has nothing later and vouches for no later time.
func source(span *pb.Span, survivor held, from *backup.Plan) *pb.RecoveredRange {
	switch {
	case from != nil && from.Source.At > max(survivor.GetReach(), survivor.GetExact()):
		return &pb.RecoveredRange{Gap: &pb.Gap{Span: span, After: from.Source.At}, Source: pb.RecoveredRange_BACKUP}
	case survivor.ReplicaState != nil:
		return &pb.RecoveredRange{
			Gap: &pb.Gap{Span: span, After: survivor.Exact}, Source: pb.RecoveredRange_SURVIVOR, Node: survivor.node, Bytes: survivor.Bytes,
			UnconfirmedFrom: survivor.UnconfirmedFrom,
		}
	}
	return &pb.RecoveredRange{Gap: &pb.Gap{Span: span}}
}

// addAround is add, but does without the backup for the keys that are reopened.
func (p *plan) addAround(span *pb.Span, survivor held, from *backup.Plan) {
	pieces := append(keys.Subtract([]*pb.Span{span}, p.reopened), keys.Clip(p.reopened, span)...)
	slices.SortFunc(pieces, func(a, b *pb.Span) int { return bytes.Compare(a.Start, b.Start) })
	for _, piece := range pieces {
		if keys.Covers(p.reopened, piece) {
			p.add(piece, survivor, nil)
		} else {
			p.add(piece, survivor, from)
		}
	}
}

// add plans for the next dead keys. They join the part before if they have its source, unless a backup had a bound between the two.
func (p *plan) add(span *pb.Span, survivor held, from *backup.Plan) {
	part := &pb.Rebuild_Part{From: source(span.CloneVT(), survivor, from)}
	var bounds [][]byte
	if part.From.Source == pb.RecoveredRange_BACKUP {
		bounds = from.SplitKeys
	} else {
		part.Survivor = survivor.GetRange().GetId()
	}
	next, atBound := slices.BinarySearchFunc(bounds, span.Start, bytes.Compare)
	if n := len(p.parts); n > 0 && !atBound && continues(part, p.parts[n-1]) {
		part = p.parts[n-1]
		part.From.Gap.Span.End = span.End
	} else {
		p.parts = append(p.parts, part)
	}
	for _, bound := range bounds[next:] {
		if !keys.Below(bound, span.End) {
			break
		} else if !bytes.Equal(bound, span.Start) {
			rest := part.CloneVT()
			part.From.Gap.Span.End, rest.From.Gap.Span.Start = bound, bound
			part, p.parts = rest, append(p.parts, rest)
		}
	}
}

func continues(part, before *pb.Rebuild_Part) bool {
	return bytes.Equal(before.From.Gap.Span.End, part.From.Gap.Span.Start) &&
		before.From.Source == part.From.Source && before.From.Node == part.From.Node && before.Survivor == part.Survivor
}

func (p *plan) rebuilds() bool { return len(p.parts) > 0 || p.meta != nil }

// checkSources refuses to leave anything empty.
func (p *plan) checkSources() error {
	const advice = "name the cluster's backups with --backup, or add --allow-empty to do without"
	if p.meta != nil && p.meta.Source == pb.RecoveredRange_EMPTY {
		return pb.Errorf(pb.Code_CONFLICT, "the meta range has no replica left, and only it had the records of rewinds and freezes; %s", advice)
	}
	for _, part := range p.parts {
		switch span := part.From.Gap.Span; {
		case part.From.Source != pb.RecoveredRange_EMPTY:
		case keys.Covers(p.reopened, span):
			return pb.Errorf(pb.Code_CONFLICT, "the keys %s have no replica left, and these backups leave them out for an erasure that an earlier recovery lost; "+
				"name other backups, or add --allow-empty to do without", keys.Format(span))
		default:
			return pb.Errorf(pb.Code_CONFLICT, "the keys %s have no replica left; %s", keys.Format(span), advice)
		}
	}
	return nil
}

// members chooses a new range's nodes, starting with first unless that is 0. They are spread over zones, and placement does the rest later.
func (p *plan) members(first uint32, generation uint64) (members []*pb.Member) {
	epoch, zones := p.epoch(), map[string]int{}
	rank := func(a *answer) []int {
		unfit := 0
		if a.node.Id == first {
			unfit = -1
		} else if a.node.State != pb.Node_ACTIVE {
			unfit = 1
		}
		return []int{unfit, zones[a.node.Zone], len(a.Replicas) + p.placed[a.node.Id]}
	}
	candidates := slices.DeleteFunc(slices.Clone(p.nodes), func(a *answer) bool { return a.node.Id != first && !epoch.Admits(a.node.Id) })
	if len(candidates) == 0 {
		candidates = slices.Clone(p.nodes)
	}
	for len(members) < meta.Replicas && len(candidates) > 0 {
		next := slices.MinFunc(candidates, func(a, b *answer) int { return slices.Compare(rank(a), rank(b)) })
		candidates = slices.DeleteFunc(candidates, func(a *answer) bool { return a == next })
		members = append(members, &pb.Member{Node: next.node.Id, Since: generation, Born: next.Incarnation})
		zones[next.node.Zone]++
		p.placed[next.node.Id]++
	}
	return members
}
