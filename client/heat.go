package client

import (
	"bytes"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// heat remembers which keys answers have called hot. A transaction takes no lock in its anchor's
// range, so one that anchors at its hottest key keeps nobody waiting there.
//
// A slot has the upper half of a key's hash, and its rate. A wrong guess costs only time.
type heat [1024]atomic.Uint64

const (
	rateBits = 1<<32 - 1
	// aboutAsHot is a ratio of rates. The reports of one steady key can differ by a factor of two.
	aboutAsHot = 4
)

func (h *heat) slot(key []byte) (slot *atomic.Uint64, name uint64) {
	hash := xxhash.Sum64(key)
	return &h[hash%uint64(len(h))], hash &^ rateBits
}

func (h *heat) rate(w *pb.Write) uint64 {
	slot, name := h.slot(w.Key)
	if held := slot.Load(); held&^rateBits == name && !keys.DeletesSpan(w) {
		return held & rateBits
	}
	return 0
}

// anchor returns the key to anchor at, or nil if none of those that writes names is hot.
//
// Of keys that are about as hot as each other it takes the lowest, so that every client takes the same.
// Two transactions that each lock the other's anchor wait for each other until one gives way.
func (h *heat) anchor(writes []*pb.Write) (key []byte) {
	var most uint64
	for _, w := range writes {
		most = max(most, h.rate(w))
	}
	for _, w := range writes {
		if rate := h.rate(w); rate > most/aboutAsHot && (key == nil || bytes.Compare(w.Key, key) < 0) {
			key = w.Key
		}
	}
	return key
}

// learn takes in an answer to a transaction that anchored at a key. Only an answer that every range
// had a part in can say, by leaving it out, that the key has cooled.
func (h *heat) learn(anchor []byte, result *pb.TxnResult) {
	cooled := len(anchor) > 0 && result.GetSucceeded()
	for _, hot := range result.GetHeat() {
		cooled = cooled && !bytes.Equal(hot.Key, anchor)
		slot, name := h.slot(hot.Key)
		if held := slot.Load(); held&^rateBits == name || held&rateBits/2 < uint64(hot.Rate) {
			slot.Store(name | uint64(hot.Rate))
		}
	}
	if slot, name := h.slot(anchor); cooled && slot.Load()&^rateBits == name {
		slot.Store(0)
	}
}
