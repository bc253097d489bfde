package node

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// A start after a full stop takes all that the wall clocks are ahead for the length of the stop. If they were ahead before it,
// that must be on some disk, and the meta range's leader may be down or yet to look. So a node whose own wall clock leaves cluster time
// asks the others. If most agree, it keeps a note until the doubt is on record. It acknowledges no write in between.

const (
	// doubtFile holds that note.
	doubtFile = "doubted"
	// watchEvery is how often a node that acknowledges nothing looks at its wall clock.
	watchEvery = time.Second
	// judgeLimit bounds the wait for the others' clocks.
	judgeLimit = time.Second
)

var errStopping = pb.Errorf(pb.Code_INTERRUPTED, "the node is stopping")

type wallWatch struct {
	// judged is how far the wall clock was ahead when the others were last asked, in microseconds.
	judged atomic.Int64
	// steered is when the meta range's leader last steered this node's clock, or 0.
	steered atomic.Int64
	// note is from when the wall clock last agreed to when most were seen not to, or nil.
	note atomic.Pointer[pb.Doubt]
	wake sched.Signal

	mu      sync.Mutex
	held    []heldReply
	stopped bool
}

type heldReply struct {
	resp  *pb.Response
	reply func(*pb.Response)
}

// loadWallWatch takes up a note that an earlier life did not get on record.
func (m *member) loadWallWatch() {
	m.walls.wake = m.rt.NewSignal()
	d := &pb.Doubt{}
	if err := m.node.folder.read(doubtFile, d); err == nil {
		m.walls.note.Store(d)
	} else if !errors.Is(err, fs.ErrNotExist) {
		m.log.Warn("cannot read since when the time has been in doubt, so all earlier dates are refused", "error", err)
		m.walls.note.Store(&pb.Doubt{From: 1, To: 1})
	}
}

// wallAhead returns how far the wall clock is ahead of a physical time, or 0 if dates can bear that. news says that
// the others have yet to be asked about it.
func (m *member) wallAhead(physical int64) (ahead int64, news bool) {
	ahead = m.rt.Wall().UnixMicro() - physical
	if (time.Duration(ahead) * time.Microsecond).Abs() <= hlc.DateError {
		return 0, false
	}
	return ahead, (time.Duration(ahead-m.walls.judged.Load()) * time.Microsecond).Abs() > hlc.DateError/2
}

// afterWalls sends the news of a commit, as a rule inline, once a full stop cannot hide that the wall clocks disagree with the time.
func (m *member) afterWalls(resp *pb.Response, reply func(*pb.Response)) {
	if _, news := m.wallAhead(m.clock.Physical()); !news {
		reply(resp)
		return
	}
	w := &m.walls
	w.mu.Lock()
	stopped := w.stopped
	if !stopped {
		w.held = append(w.held, heldReply{resp, reply})
	}
	w.mu.Unlock()
	if w.wake.Notify(); stopped {
		reply(pb.Failure(errStopping))
	}
}

// watchWall lasts as long as the membership.
func (m *member) watchWall() {
	w := &m.walls
	var since int64 // the last look that left nothing undecided
	for undecided := false; ; {
		w.wake.Wait(m.ctx, watchEvery)
		w.mu.Lock()
		held, stopped := w.held, m.ctx.Err() != nil
		w.held, w.stopped = nil, stopped
		w.mu.Unlock()
		if now := m.clock.Read(); m.clock.IsSet() {
			since = cmp.Or(since, now-watchEvery.Microseconds())
			ahead, news := m.wallAhead(now)
			if undecided = (news || undecided && ahead != 0) && !m.judgeWalls(since); !undecided {
				since = now
			}
			if news || ahead == 0 {
				w.judged.Store(ahead)
			}
		}
		for _, h := range held {
			if m.ctx.Err() != nil {
				h.resp = pb.Failure(errStopping)
			}
			h.reply(h.resp)
		}
		if stopped {
			return
		}
		_ = m.recordNote() // it is tried again
	}
}

// judgeWalls makes the note if most wall clocks disagree with the time, or too few answer to tell and those all do.
// It reports whether enough have answered.
func (m *member) judgeWalls(since int64) bool {
	ctx, cancel := m.rt.WithTimeout(m.ctx, judgeLimit)
	defer cancel()
	decided := func(walls hlc.Walls) bool {
		return walls.Confirm() || walls.Refute() || len(walls.Ahead) == walls.Asked
	}
	var walls hlc.Walls
	for again := true; again; again = !decided(walls) && sched.Sleep(ctx, m.rt, judgeLimit/4) {
		walls = m.readClocks(ctx, m.activeNodes(), 0, decided).Walls
	}
	agrees := func(ahead time.Duration) bool { return ahead.Abs() <= hlc.DateError }
	if walls.Refute() || !decided(walls) && len(walls.Ahead) > 1 && !slices.ContainsFunc(walls.Ahead, agrees) {
		note := &pb.Doubt{From: cmp.Or(m.walls.note.Load().GetFrom(), since), To: walls.At}
		m.walls.note.Store(note)
		if err := m.write(doubtFile, note); err != nil {
			m.log.Warn("cannot record that the time is in doubt", "error", err)
		}
	}
	return decided(walls)
}

// unrecorded returns the note as a doubt that has yet to end, or nil if there is none or the cluster's record covers it.
func (m *member) unrecorded() *pb.Doubt {
	note := m.walls.note.Load()
	covers := func(d *pb.Doubt) bool {
		return d.From <= note.From+watchEvery.Microseconds() && (d.To == 0 || d.To > note.To)
	}
	if note == nil || slices.ContainsFunc(m.policy().GetDoubts(), covers) {
		return nil
	}
	return &pb.Doubt{From: note.From}
}

// recordNote hands the note over to the meta range, whose leader ends the doubt once the wall clocks bear the time out.
func (m *member) recordNote() error {
	if m.walls.note.Load() == nil || m.metaDown.Load() || !m.clock.IsSet() || !m.keepsOrder() {
		return nil
	}
	if d := m.unrecorded(); d != nil {
		ctx, cancel := m.rt.WithTimeout(m.ctx, judgeLimit)
		defer cancel()
		if err := m.recordDoubt(ctx, d.From, 0); err != nil {
			return err
		}
	}
	m.walls.note.Store(nil)
	return m.node.folder.remove(doubtFile)
}
