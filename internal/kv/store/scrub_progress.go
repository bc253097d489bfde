package store

import (
	"slices"
	"sort"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/replica"
)

// scrubProgress has the last erasure of which the node has no value. A scrub raises that to the erasure that was due when it began,
// whatever comes due meanwhile. It falls only if the values of one of those erasures turn up again. It is used only on the loop.
type scrubProgress struct {
	*resources
	loop *loop
	// done is that erasure, and aim is what the running scrub will make it.
	done, aim uint64
}

// scrubbed returns the last erasure whose values are in no file, given all that the replicas have deleted so far.
func (p *scrubProgress) scrubbed() uint64 {
	if deleted := p.loop.shared.Unscrubbed; len(deleted) > 0 {
		entries := p.loop.shared.Erasures.GetEntries()
		first := slices.IndexFunc(entries, func(e *pb.ErasedKeys_Entry) bool { return keys.Meet(e.Spans, deleted) })
		if first < 0 { // the range's log is ahead of the node's list
			first = len(entries)
		}
		p.lower(uint64(first))
		p.loop.shared.Unscrubbed = nil
	}
	return p.done
}

// lower notes that the files may have values of the erasures after an id.
func (p *scrubProgress) lower(id uint64) { p.done, p.aim = min(p.done, id), min(p.aim, id) }

// scrubAgain is lower for values that no deletion has recorded on the disk.
func (p *scrubProgress) scrubAgain(after uint64) {
	if max(p.scrubbed(), p.aim) > after {
		p.lower(after)
		p.save()
	}
}

// voidScrub has the node scrub again for a purge that is under way. A snapshot of the meta range calls for that, since
// its old versions may quote erased values, and no deletion in its log will say so. The snapshot reaches the disk after this batch.
func (p *scrubProgress) voidScrub() { p.scrubAgain(p.loop.shared.Erasures.GetPurged()) }

// noteValues calls for another scrub if a replica has values that a scrub has taken, or is taking. A snapshot brings those if it was
// taken before its range had deleted them. The deletion may never be applied here, since another snapshot may overtake it.
func (p *scrubProgress) noteValues(r *replica.Replica) {
	e := &p.loop.shared.Erasures
	if taken := max(p.done, p.aim); taken >= e.GetDue() {
		p.noteValuesOf(r, e.Doomed)
	} else {
		p.noteValuesOf(r, keys.OfErasures(e.Entries[:taken]))
	}
}

// noteValuesOf does that for the keys of the first few erasures.
func (p *scrubProgress) noteValuesOf(r *replica.Replica, set []*pb.Span) {
	if len(set) == 0 || r.Stopped() {
		return
	}
	entries := p.loop.shared.Erasures.GetEntries()
	if r.Eraser.DropStagedValues(set) {
		p.scrubAgain(max(p.loop.shared.Erasures.GetPurged(), 1) - 1) // any scrub rewrites the records
	}
	if r.Eraser.HoldsValuesOf(set) {
		p.scrubAgain(uint64(sort.Search(len(entries), func(i int) bool { return r.Eraser.HoldsValuesOf(keys.OfErasures(entries[:i+1])) })))
	}
}

func (p *scrubProgress) save() {
	p.loop.commit()
	b := p.engine.NewBatch()
	b.SetScrubbed(p.done)
	p.fail(b.Commit())
}
