package repair

import (
	"slices"
	"strconv"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// nameOf returns what a message may call a key.
func (e *Env) nameOf(key []byte) string {
	if erased := keys.Overlapping(e.Erased(), keys.Point(key)); len(erased) > 0 {
		return "an erased key in " + keys.Format(erased[0])
	}
	return strconv.Quote(string(key))
}

// markErasedWrites marks the listed transactions that may lack writes because those are erased.
// A reader would otherwise take the missing writes to be outside the spans.
func (p *Plan) markErasedWrites(page []*pb.Transaction) {
	var last *pb.ErasedKeys_Entry
	for _, e := range slices.Backward(p.env.erasures().GetEntries()) {
		if keys.Meet(e.Spans, p.Spans) || keys.Meet(e.Spans, p.Leave) {
			last = e
			break
		}
	}
	for _, t := range page {
		t.LeftGone = t.LeftGone || last != nil && (last.HiddenAt == 0 || keys.MayHaveWritesAfter(last, t.At))
	}
}
