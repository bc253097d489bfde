package node

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// A timestamp names a date only if cluster time was right when it was issued. In a dated epoch the timekeepers check that for
// every write. An undated epoch is named together with a doubt, a span of cluster time in which dates are refused (meta/doubts.go).
//
// So a node may accept a date if it knows of every doubt that could include it. That holds for a date up to the last confirmation
// of the time that it has heard of, less any lag of the wall clocks, since no later doubt begins before that. For a more recent date
// it makes a round, which shows which epoch is the latest.

const (
	// confirmedFile holds dates.confirmed, as the start of a doubt. If it is stale or missing, the node only refuses more.
	// The doubt's end is the edition of knownFile that has the doubts until then. Beside an older one, the file is ignored.
	confirmedFile = "vouched"
	saveEvery     = time.Second
	// roundPatience is how long a check of a date waits for the timekeepers.
	roundPatience = time.Second
	// undatedPatience is how long a step waits for the meta leader to notice the clocks.
	undatedPatience = 2 * time.Second
)

// dates is what a node judges dates by. The reporter sets confirmed and epoch after the policy, so they must be read before it.
type dates struct {
	// confirmed is when most wall clocks last agreed with cluster time, or 0.
	confirmed atomic.Int64
	// epoch is the latest whose doubts the policy is known to have.
	epoch atomic.Uint64
	// started is the time when this process first knew it, or 0 until then.
	started atomic.Int64
}

func init() {
	register(service{open: (*member).loadConfirmed, run: (*member).saveConfirmed})
	serveInTask[pb.Request_AttestDates](func(m *member, ctx context.Context, req *pb.Request) (*pb.Response, error) {
		if err := m.publish(ctx, m.records.For(req.Call).AttestTime(ctx, req.GetAttestDates())); err != nil {
			return nil, err
		}
		m.log.Warn("an operator has attested that cluster time was right", "from", req.GetAttestDates().From, "to", req.GetAttestDates().To)
		return &pb.Response{}, nil
	})
}

func (d *dates) hear(u *pb.Update) {
	d.confirmed.Store(max(d.confirmed.Load(), u.Confirmed))
	d.epoch.Store(max(d.epoch.Load(), u.Epoch))
}

// confirmedSinceStart reports whether most wall clocks have agreed with the time that this process runs on. If not, it may
// have been set after a full stop by half of the clocks, all wrong. Those could be the timekeepers', so a round proves nothing.
func (d *dates) confirmedSinceStart() bool {
	started := d.started.Load()
	return started != 0 && d.confirmed.Load() >= started
}

func (m *member) loadConfirmed() error {
	var d pb.Doubt
	if err := m.node.folder.read(confirmedFile, &d); err == nil && d.To <= m.saved.Load().Edition.GetAt() {
		m.dates.confirmed.Store(d.From)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		m.log.Warn("cannot read until when dates were sound, so all are refused until the meta range answers", "error", err)
	}
	return nil
}

func (m *member) saveConfirmed() {
	for saved := m.dates.confirmed.Load(); sched.Sleep(m.ctx, m.rt, saveEvery); {
		// The doubts go first. A failure is a full or failing disk, which the store reports.
		if at := m.dates.confirmed.Load(); at > saved && m.saveKnown() == nil &&
			m.node.folder.write(confirmedFile, &pb.Doubt{From: at, To: m.saved.Load().Edition.GetAt()}) == nil {
			saved = at
		}
	}
}

// knowsAllDoubts reports whether a write could be made now in a dated epoch, and the policy has the doubts of all epochs up to that one.
func (m *member) knowsAllDoubts(ctx context.Context) bool {
	ctx, cancel := m.rt.WithTimeout(ctx, min(roundPatience, m.rt.Remaining(ctx)/2))
	defer cancel()
	_, epoch, err := m.rounds.Round(ctx)
	// A dated epoch ends its doubt a moment after it opens, and another node may already have said so.
	if err == nil && (m.dates.epoch.Load() < epoch.Number || epoch.Dated && slices.ContainsFunc(m.policy().GetDoubts(), isOpen)) {
		_ = m.awaitReport(ctx) // a failure shows in the next line
	}
	return err == nil && epoch.Dated && m.dates.epoch.Load() >= epoch.Number
}

func isOpen(d *pb.Doubt) bool { return d.To == 0 }

// awaitUndated reports whether the epoch is undated, or soon becomes so. Only then may cluster time be stepped, since that epoch's
// doubt covers the dates that the step skips. Afterwards the clocks agree with the time, and nothing would show that they had not.
func (m *member) awaitUndated(ctx context.Context) bool {
	ctx, cancel := m.rt.WithTimeout(ctx, min(undatedPatience, m.rt.Remaining(ctx)/2))
	defer cancel()
	for e := m.epochs.Current(); e == nil || e.Dated; e = m.epochs.Current() {
		if !sched.Sleep(ctx, m.rt, askPause) {
			return false
		}
	}
	return true
}
