package txn

import (
	"bytes"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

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

func (h *heat) learn(reports []*pb.Heat) {
	for _, hot := range reports {
		slot, name := h.slot(hot.Key)
		if held := slot.Load(); held&^rateBits == name || held&rateBits/2 < uint64(hot.Rate) {
			slot.Store(name | uint64(hot.Rate))
		}
	}
}

// cool forgets a key unless it is among the reports of its own range.
func (h *heat) cool(key []byte, reports []*pb.Heat) {
	for _, hot := range reports {
		if bytes.Equal(hot.Key, key) {
			return
		}
	}
	if slot, name := h.slot(key); slot.Load()&^rateBits == name {
		slot.Store(0)
	}
}
