package commit

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// A group locks the keys outside its home for two rounds of replication, and those inside it not at all.
// So answers to groups name the keys that many want, and coordinators choose the hottest as the home.

const (
	heatSlots = 4096
	// maxCounted is the most writes of a transaction that counts.
	maxCounted = 64
	// With this half-life a key's score is about its rate a second.
	heatHalfLife = 700 * time.Millisecond
	// warm is the lowest score worth reporting. A lock across a continent allows few more than that.
	warm = 8
)

// heat scores the keys that a node is asked to write most often. Keys that share a slot wear each
// other's score down, so the busiest keeps it.
type heat [heatSlots]struct {
	hash   uint64
	score  uint32
	period uint32
}

// count notes a request as it arrives, so that a key's heat shows even when most must wait for it.
func (h *heat) count(t *pb.Txn, within *pb.Span, now time.Duration) {
	if len(t.GetThen()) > maxCounted {
		return
	}
	period := uint32(now / heatHalfLife)
	for _, w := range t.GetThen() {
		if !keys.Contains(within, w.Key) {
			continue
		}
		hash := xxhash.Sum64(w.Key)
		s := &h[hash%heatSlots]
		s.score, s.period = s.score>>(period-s.period), period
		if s.hash == hash || s.score == 0 {
			s.hash, s.score = hash, s.score+1
		} else {
			s.score--
		}
	}
}

func (h *heat) countGroup(g *pb.Group, now time.Duration) {
	for _, t := range g.Members {
		h.count(t, g.Span, now)
	}
}

// ofGroup returns the warm keys that a group writes in this range.
func (h *heat) ofGroup(g *pb.Group) (hot []*pb.Heat) {
	var told map[uint64]bool
	for _, t := range g.Members {
		for _, w := range t.Then {
			hash := xxhash.Sum64(w.Key)
			if s := &h[hash%heatSlots]; s.hash == hash && s.score >= warm && !told[hash] && keys.Contains(g.Span, w.Key) {
				if told == nil {
					told = map[uint64]bool{}
				}
				hot, told[hash] = append(hot, &pb.Heat{Key: w.Key, Rate: s.score}), true
			}
		}
	}
	return hot
}
