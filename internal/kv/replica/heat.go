package replica

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// A transaction locks the keys outside its anchor's range for two rounds of replication, and those
// inside it not at all. So answers name the keys that many want, and clients anchor at the hottest.

const (
	heatSlots = 4096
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
func (h *heat) count(t *pb.Txn, now time.Duration) {
	if len(t.GetThen()) > fewKeys {
		return
	}
	period := uint32(now / heatHalfLife)
	for _, w := range t.GetThen() {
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

// heatOf returns the warm keys that a transaction could anchor at, unless it has no choice.
func (r *Replica) heatOf(q *Request) (hot []*pb.Heat) {
	t := q.txn()
	if len(t.GetThen()) > fewKeys || len(q.GetTxn().GetThen()) == 1 {
		return nil
	}
	for _, w := range t.GetThen() {
		hash := xxhash.Sum64(w.Key)
		if s := &r.env.heat[hash%heatSlots]; s.hash == hash && s.score >= warm && !keys.DeletesSpan(w) {
			hot = append(hot, &pb.Heat{Key: w.Key, Rate: s.score})
		}
	}
	return hot
}
