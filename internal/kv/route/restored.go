package route

import (
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// A cluster whose folders have all been put back from copies has older routes than a client that has run
// throughout. So a route that has failed for long gives way to whatever a lookup says, which is all that a new client has.
// If that is merely stale, the first replica to be asked corrects it.

// hopelessRounds take ten seconds or more.
const hopelessRounds = 5 * leaderlessRounds

func (s *segment) hopeless() bool { return s != nil && s.failures.Load() >= hopelessRounds }

// forgetHopeless drops the hopeless routes that a lookup has others for.
func (d *Directory) forgetHopeless(result *pb.LookupResult) {
	if old := d.meta.Load(); old.hopeless() && usable(result.GetMeta()) && d.meta.CompareAndSwap(old, newSegment(keys.All(), result.Meta)) {
		old.wakeAll()
	}
	var segments []*segment
	d.mu.Lock()
	for _, route := range result.GetRoutes() {
		overlapping(d.draft, route.GetRange().GetSpan(), func(seg *segment) bool {
			if seg.hopeless() && usable(route) {
				segments = append(segments, seg)
			}
			return true
		})
	}
	for _, seg := range segments {
		d.draft.Delete(slot{start: seg.span.Start})
	}
	if len(segments) > 0 {
		d.tree.Store(d.draft.Clone())
	}
	d.mu.Unlock()
	for _, seg := range segments {
		seg.wakeAll()
	}
}
