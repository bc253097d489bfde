package node

import (
	"context"
	"errors"
	"io/fs"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Timestamps cannot be corrected once they are issued. So the cluster records when its time may have been wrong, and
// dates in those spans are refused. The meta range's leader notes when most wall clocks contradict it, and a step notes what
// it skips. A node that starts without a majority of the clocks may have no meta range, and keeps its own note until they are back.

// guessFile holds that note.
const guessFile = "guessed"

// guess says that the node's time rests on too few wall clocks.
type guess struct {
	// from is a timestamp from before the guess, or 0 if there is none.
	from atomic.Int64
	// base is physical time less the monotonic clock just after the guess, or 0 if an earlier life made it.
	base int64
}

// loadGuess takes up a guess that an earlier life never saw borne out.
func (m *member) loadGuess() {
	var d pb.Doubt
	if err := m.node.folder.read(guessFile, &d); err == nil {
		m.guess.from.Store(d.From)
	} else if !errors.Is(err, fs.ErrNotExist) {
		m.log.Warn("cannot read since when the time has been a guess, so all earlier dates are refused", "error", err)
		m.guess.from.Store(1)
	}
}

// noteGuess must come before the clock is set to a time that has been a guess since from.
func (m *member) noteGuess(from, physical int64) {
	if old := m.guess.from.Load(); old != 0 {
		from = min(from, old)
	} else {
		m.guess.base = physical - m.rt.Mono().Microseconds()
	}
	m.guess.from.Store(from)
	m.withNotes(func() { m.writeNote(guessFile, &pb.Doubt{From: from}) })
}

// settleGuess ends a guess once the wall clocks bear the time out. If that has been corrected meanwhile, the doubt stays for good.
func (m *member) settleGuess(walls hlc.Walls) error {
	from := m.guess.from.Load()
	if from == 0 || !walls.Confirm() {
		return nil
	}
	if corrected := time.Duration(m.clock.Read()-m.rt.Mono().Microseconds()-m.guess.base) * time.Microsecond; m.guess.base == 0 || corrected.Abs() > hlc.DateError/2 {
		if err := m.recordDoubt(m.ctx, from, walls.At); err != nil {
			return err
		}
	}
	var err error
	if m.withNotes(func() { err = m.removeNote(guessFile) }); err == nil {
		m.guess.from.Store(0)
	}
	return err
}

// judgeTime records what the wall clocks of the whole cluster have said of its time since asked.
func (m *member) judgeTime(asked int64, walls hlc.Walls) error {
	ctx, cancel := m.rt.WithTimeout(m.ctx, callTimeout)
	defer cancel()
	switch {
	case m.policy().ClusterVersion() < pb.Version3:
	case walls.Confirm():
		if err := m.records.ConfirmTime(ctx, asked, walls.At); err != nil {
			return err
		}
		m.vouchUntil(asked)
	case walls.Refute():
		return m.records.DoubtTime(ctx, 0, 0)
	}
	return nil
}

// recordDoubt returns once this node, and as a rule every other, knows of a new span.
func (m *member) recordDoubt(ctx context.Context, from, to int64) error {
	if err := m.policy().Require(pb.Version3, "a record of wrong time"); err != nil {
		return err
	}
	ctx, cancel := m.patiently(ctx, metaPatience)
	defer cancel()
	if err := m.publish(ctx, m.records.DoubtTime(ctx, from, to)); err != nil {
		return err
	}
	return m.awaitReport(ctx)
}

// remove deletes a small file durably, if it is there.
func (f *folder) remove(name string) error {
	if err := f.fs.Remove(f.path(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return f.syncDir(f.dir)
}
