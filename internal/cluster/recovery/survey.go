package recovery

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/replication/consensus"
)

// survey is the answers of all the nodes that remain.
type survey struct {
	nodes    []*answer // by id
	replicas []held
	// newest has the latest descriptor of each range.
	newest  map[uint64]*pb.Range
	remains map[uint32]bool
}

type answer struct {
	node *pb.Node
	*pb.RecoveryStepResult
}

// held is a replica and its node. The zero value is none.
type held struct {
	node uint32
	*pb.ReplicaState
}

func newSurvey(answers []*answer) *survey {
	s := &survey{nodes: answers, newest: map[uint64]*pb.Range{}, remains: map[uint32]bool{}}
	note := func(desc *pb.Range) {
		if old := s.newest[desc.GetId()]; desc != nil && (old == nil || desc.Generation > old.Generation) {
			s.newest[desc.Id] = desc
		}
	}
	for _, a := range answers {
		s.remains[a.node.Id] = true
		for _, r := range a.Replicas {
			s.replicas = append(s.replicas, held{a.node.Id, r})
			note(r.Range)
		}
		for _, by := range a.Tombstones { // which may alone show that a range has moved onto the lost nodes
			note(by)
		}
		note(a.Meet.GetMeta().GetRange())
	}
	return s
}

func (s *survey) hasMajority(desc *pb.Range) bool {
	return desc != nil && consensus.QuorumOf(desc, func(node uint32) bool { return s.remains[node] })
}

// slice is keys that the same replicas hold.
type slice struct {
	span     *pb.Span
	replicas []held
}

// slices cuts the users' keys at the bounds of every replica. A replica that has missed a split lies in several.
func (s *survey) slices() []slice {
	users := slices.DeleteFunc(slices.Clone(s.replicas), func(r held) bool { return r.Range.Id == pb.MetaRange })
	starts := [][]byte{nil}
	for _, r := range users {
		starts = append(starts, r.Range.Span.GetStart(), r.Range.Span.GetEnd())
	}
	slices.SortFunc(starts, bytes.Compare)
	starts = slices.CompactFunc(starts, bytes.Equal)
	all := make([]slice, len(starts))
	for i, end := range append(slices.Clone(starts[1:]), nil) {
		all[i].span = &pb.Span{Start: starts[i], End: end}
	}
	for _, r := range users {
		i, _ := slices.BinarySearchFunc(starts, r.Range.Span.GetStart(), bytes.Compare)
		for ; i < len(all) && keys.Below(starts[i], r.Range.Span.GetEnd()); i++ {
			all[i].replicas = append(all[i].replicas, r)
		}
	}
	return all
}

// latest returns the newest descriptor that has the keys, or nil.
func (c slice) latest() (desc *pb.Range) {
	for _, r := range c.replicas {
		if desc == nil || r.Range.Generation > desc.Generation {
			desc = r.Range
		}
	}
	return desc
}

// sound reports whether a range can serve the keys. It cannot if it has split them off since, and the other half has no replica left.
func (s *survey) sound(c slice) bool {
	desc := s.newest[c.latest().GetId()]
	return s.hasMajority(desc) && keys.Encloses(desc.Span, c.span)
}

// best returns the replica that has the latest writes.
func best(replicas []held) held {
	if len(replicas) == 0 {
		return held{}
	}
	return slices.MaxFunc(replicas, func(a, b held) int { return cmp.Or(cmp.Compare(a.Reach, b.Reach), cmp.Compare(a.Exact, b.Exact)) })
}

// generation returns one that is above all that the lost nodes may have used.
func (s *survey) generation() (highest uint64) {
	for _, desc := range s.newest {
		highest = max(highest, desc.Generation)
	}
	return highest + keys.RecoveryJump
}

// unrecordedGaps returns the gaps that replicas have, and that none of some recoveries lists.
func (s *survey) unrecordedGaps(recoveries []*pb.Recovery) (gaps []*pb.Gap) {
	// Splits divide a gap's keys and never change its times, so the keys are gathered by those.
	present, recorded := map[[2]int64][]*pb.Span{}, map[[2]int64][]*pb.Span{}
	add := func(to map[[2]int64][]*pb.Span, gap *pb.Gap) {
		times := [2]int64{gap.After, gap.Until}
		to[times] = append(to[times], gap.Span.CloneVT())
	}
	for _, r := range s.replicas {
		for _, gap := range r.Gaps {
			add(present, gap)
		}
	}
	for _, r := range recoveries {
		for _, rg := range r.Ranges {
			add(recorded, rg.Gap)
		}
	}
	for _, times := range slices.SortedFunc(maps.Keys(present), func(a, b [2]int64) int { return slices.Compare(a[:], b[:]) }) {
		for _, span := range keys.Subtract(keys.Normalize(present[times]), keys.Normalize(recorded[times])) {
			gaps = append(gaps, &pb.Gap{Span: span, After: times[0], Until: times[1]})
		}
	}
	return gaps
}

func (s *survey) epoch() (latest *pb.Epoch) {
	for _, a := range s.nodes {
		if a.Epoch.After(latest) {
			latest = a.Epoch
		}
	}
	return latest
}
