package mvcc

import (
	"bytes"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
)

const (
	// mostParts is about the cores of a range's replicas on small nodes. Each part loads all the chunks, so more would cost more than they gain.
	mostParts = 8
	// The keys of samplesPerPart chunks for each part stand for them all.
	samplesPerPart = 2
	// The cuts are only estimates, so a part that must fit in a walk's room is meant to fill one in roomSlack of it.
	roomSlack = 2
)

// Cuts returns keys that divide a walk's chains into parts of about one size, each at least half of its budget's worth.
// It returns none if they are fewer, or would not come from the index. If the changes are more than a walk may hold, there are as many parts as that takes.
func (r *Reader) Cuts(w Walk) (cuts [][]byte, err error) {
	spans := keys.Clip(w.Spans, r.view.Span)
	if len(spans) == 0 {
		return nil, nil
	}
	l, _, err := r.listChains(&w, spans)
	if l == nil || l.wanted == 0 {
		return nil, err
	}
	parts := min(l.size/(w.Budget*mergedPerStep/2), mostParts)
	if l.size > l.room {
		parts = max(parts, roomSlack*l.size/max(l.room, 1)+1)
	}
	sampledChunks := samplesPerPart * max(parts, mostParts)
	var samples [][]byte
	c := chunks{reader: r}
	for i := 0; i < len(l.chunks) && parts > 1; i += 1 + len(l.chunks)/sampledChunks {
		if chunk := &l.chunks[i]; chunk.body == nil {
			for b := c.body(chunk.summaryKey, chunk.earliest); b.next(); {
				if keys.Has(spans, b.key) && bytes.Compare(b.key, spans[0].Start) > 0 {
					samples = append(samples, bytes.Clone(b.key))
				}
			}
		}
	}
	slices.SortFunc(samples, bytes.Compare)
	for i := 1; i < parts && len(samples) > 0; i++ {
		cuts = append(cuts, samples[i*len(samples)/parts])
	}
	return slices.CompactFunc(cuts, bytes.Equal), c.close()
}
