package node

import (
	"errors"
	"io/fs"
	"sync/atomic"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// A node that hears no majority cannot know what doubts the others have recorded lately. So it keeps the time up to which
// it does know, and refuses later dates. It keeps that on disk too, or a restart would have it vouch for all of its last life.

// vouchFile holds that time, as the start of a doubt. One that is stale or missing only refuses more.
const vouchFile = "vouched"

type vouch struct {
	// until is a timestamp before which no doubt begins that the node has not heard of, or 0.
	until atomic.Int64
	moved sched.Signal
}

func (m *member) loadVouch() {
	m.walls.vouch.moved = m.rt.NewSignal()
	var d pb.Doubt
	if err := m.node.folder.read(vouchFile, &d); err == nil {
		m.walls.vouch.until.Store(d.From)
	} else if !errors.Is(err, fs.ErrNotExist) {
		m.log.Warn("cannot read until when dates were sound, so all are refused while most nodes are out of reach", "error", err)
	}
}

// vouchUntil takes the word of the meta range's leader, as far as the node has had the records too.
func (m *member) vouchUntil(at int64) {
	v := &m.walls.vouch
	if at = min(at, m.known.Load().Edition.GetAt()); at > v.until.Load() {
		v.until.Store(at)
		v.moved.Notify()
	}
}

// saveVouches lasts as long as the membership.
func (m *member) saveVouches() {
	v := &m.walls.vouch
	for v.moved.Wait(m.ctx, sched.Forever) {
		// The doubts go first. A failure is a full or failing disk, which the store reports.
		if until := v.until.Load(); m.saveKnown() == nil {
			_ = m.node.folder.write(vouchFile, &pb.Doubt{From: until})
		}
	}
}
