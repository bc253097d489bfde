package txn

import (
	"bytes"
	"slices"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// heat remembers which keys their ranges have called hot. A group takes no lock at its home, so one
// whose home is its hottest key keeps nobody waiting there.
//
// A slot has the upper half of a key's hash, and its rate. A wrong guess costs only time.
type heat [4096]atomic.Uint64

const (
	rateBits = 1<<32 - 1
	// aboutAsHot is a ratio of rates. The reports of one steady key can differ by a factor of two.
	aboutAsHot = 4
	// busy is the rate at which a key's lock is likely to be wanted by several at once.
	busy = 32
)

func (h *heat) slot(key []byte) (slot *atomic.Uint64, name uint64) {
	hash := xxhash.Sum64(key)
	return &h[hash%uint64(len(h))], hash &^ rateBits
}

func (h *heat) rate(key []byte) uint64 {
	slot, name := h.slot(key)
	if held := slot.Load(); held&^rateBits == name {
		return held & rateBits
	}
	return 0
}

// home returns the key to decide at, or nil if none of those that writes names is hot.
//
// Of keys that are about as hot as each other it takes the lowest, so that every node takes the same.
// Two groups that each lock the other's home wait for each other until one gives way.
func (h *heat) home(writes []*pb.Write) (key []byte) {
	var most uint64
	for _, w := range writes {
		most = max(most, h.rate(w.Key))
	}
	for _, w := range writes {
		if most > 0 && h.rate(w.Key) > most/aboutAsHot && (key == nil || bytes.Compare(w.Key, key) < 0) {
			key = w.Key
		}
	}
	return key
}

// locksBusy reports whether a transaction writes a busy key outside a home.
func (h *heat) locksBusy(t *pb.Txn, home *pb.Span) bool {
	return slices.ContainsFunc(t.Then, func(w *pb.Write) bool { return !keys.Contains(home, w.Key) && h.rate(w.Key) >= busy })
}

// of returns what is known of the keys that a transaction writes.
func (h *heat) of(t *pb.Txn) (reports []*pb.Heat) {
	for _, w := range t.Then {
		if rate := h.rate(w.Key); rate > 0 {
			reports = append(reports, &pb.Heat{Key: w.Key, Rate: uint32(rate)})
		}
	}
	return reports
}

// learn takes the reports on the keys that some members write within a span. Those without one have cooled.
func (h *heat) learn(members []*member, within *pb.Span, reports []*pb.Heat) {
	for _, m := range members {
		if m == nil {
			continue
		}
		for _, w := range m.txn.Then {
			if slot, name := h.slot(w.Key); slot.Load()&^rateBits == name && keys.Contains(within, w.Key) &&
				!slices.ContainsFunc(reports, func(hot *pb.Heat) bool { return bytes.Equal(hot.Key, w.Key) }) {
				slot.Store(0)
			}
		}
	}
	for _, hot := range reports {
		slot, name := h.slot(hot.Key)
		if held := slot.Load(); held&^rateBits == name || held&rateBits/2 < uint64(hot.Rate) {
			slot.Store(name | uint64(hot.Rate))
		}
	}
}
