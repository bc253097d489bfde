package node

import (
	"cmp"
	"errors"
	"fmt"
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
// asks the others. If most agree, it keeps a note until the doubt is on record. In between it acknowledges no write and answers no
// announcement. A cluster of three makes none, so there its packets have the others ask too.
//
// If too few answer to tell, the note is provisional. It is dropped when most clocks bear out a time that has run on by itself since.
// Once the node has acknowledged anything under it, that must be its own time, so a restart makes the note final.
// That first acknowledgement also waits for a second node to keep the note, since the write can outlive this one.

const (
	// doubtFile holds that note.
	doubtFile = "doubted"
	// watchEvery is how often a node that acknowledges nothing looks at its wall clock.
	watchEvery = time.Second
	// judgeLimit bounds the wait for the others' clocks. A first look is shorter than an announcement is waited for.
	judgeLimit = time.Second
	firstLook  = judgeLimit / 5
)

var errStopping = pb.Errorf(pb.Code_INTERRUPTED, "the node is stopping")

type wallWatch struct {
	// judged is how far the wall clock was ahead when the others were last asked, in microseconds.
	judged atomic.Int64
	// warned counts the packets from neighbours with such news, and heeded those before the others were last asked.
	warned, heeded atomic.Int64
	// note is from when the wall clock last agreed to when most were seen not to, or all of several that answered.
	// Its To is 0 if fewer did. It is nil if there is none.
	note atomic.Pointer[pb.Doubt]
	// provisional and note are changed within withNotes.
	provisional atomic.Bool
	// company is the watcher's own, and says that the note was made or kept with another node in reach.
	company bool
	// companion is too. It is the first other node to have answered when they were last asked, or 0.
	companion uint32
	// unshared is too. It is the note as first used, until a companion has it.
	unshared *pb.Doubt
	// unused says that the note on disk has no To, and so that nothing has been acknowledged under it.
	unused atomic.Bool
	// using is set while the first acknowledgement under the note waits, or a companion fails to store the note.
	using atomic.Bool
	// noted is another node that had a note when they were last asked, or 0.
	noted atomic.Uint32
	vouch vouch
	wake  sched.Signal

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
	m.loadVouch()
	d := &pb.Doubt{}
	if err := m.node.folder.read(doubtFile, d); err == nil {
		m.walls.note.Store(d)
		m.walls.provisional.Store(d.To == 0)
		m.walls.unused.Store(d.To == 0)
	} else if !errors.Is(err, fs.ErrNotExist) {
		m.log.Warn("cannot read since when the time has been in doubt, so all earlier dates are refused", "error", err)
		m.walls.note.Store(&pb.Doubt{From: 1, To: 1})
	}
}

// wallAhead returns how far the wall clock is ahead of a physical time, or 0 if dates can bear that. news says that
// the others have yet to be asked about it.
func (m *member) wallAhead(physical int64) (ahead int64, news bool) {
	ahead = m.rt.Wall().UnixMicro() - physical
	if agrees(time.Duration(ahead) * time.Microsecond) {
		return 0, false
	}
	return ahead, (time.Duration(ahead-m.walls.judged.Load()) * time.Microsecond).Abs() > hlc.DateError/2
}

// astray reports whether the wall clock has such news, and then wakes the watcher.
func (m *member) astray() bool {
	if _, news := m.wallAhead(m.clock.Physical()); !news || !m.clock.IsSet() {
		return false
	}
	_, news := m.wallAhead(m.clock.Read()) // the last tick may be long ago
	if news {
		m.walls.wake.Notify()
	}
	return news
}

// unheardBy reports whether the node has an unused note, and a neighbour may have none. That one could acknowledge a write unawares.
func (m *member) unheardBy(id uint32) bool {
	return m.walls.unused.Load() && m.walls.noted.Load() != id
}

// hearAstray takes the same news of a neighbour, whose word on a write may be all that is waited for.
func (m *member) hearAstray() {
	if m.rounds.Small() {
		m.walls.warned.Add(1)
		m.walls.wake.Notify()
	}
}

// afterWalls sends an answer, as a rule inline, once a full stop cannot hide that the wall clocks disagree with the time.
func (m *member) afterWalls(resp *pb.Response, reply func(*pb.Response)) {
	w := &m.walls
	if !m.astray() && w.heeded.Load() == w.warned.Load() && !w.unused.Load() && !w.using.Load() && !m.notes.owed.Load() {
		reply(resp)
		return
	}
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
		var unshared error
		if now := m.clock.Read(); m.clock.IsSet() {
			since = cmp.Or(since, max(now-watchEvery.Microseconds(), m.clock.Steady()))
			ahead, news := m.wallAhead(now)
			warned := w.warned.Load()
			switch {
			case news || warned != w.heeded.Load():
				if undecided = !m.judgeWalls(since, firstLook); undecided && w.note.Load() == nil {
					undecided = !m.judgeWalls(since, judgeLimit)
				}
			case undecided && ahead != 0 || w.provisional.Load():
				undecided = !m.judgeWalls(since, judgeLimit)
			default:
				undecided = false
			}
			if len(held) > 0 {
				m.useNote(now)
			}
			unshared = m.shareNote()
			w.using.Store(unshared != nil)
			if !undecided {
				since = now
			}
			if w.heeded.Store(warned); news || ahead == 0 {
				w.judged.Store(ahead)
			}
		}
		err := cmp.Or(m.writeOwedNotes(), unshared)
		for _, h := range held {
			if m.ctx.Err() != nil {
				h.resp = pb.Failure(errStopping)
			} else if err != nil {
				h.resp = pb.Failure(pb.Errorf(pb.Code_INTERRUPTED, "node %d cannot record that the time is in doubt: %v", m.id, err))
			}
			h.reply(h.resp)
		}
		if stopped {
			return
		}
		_ = m.recordNote() // it is tried again
	}
}

// judgeWalls asks for the others' clocks, and makes, keeps or drops the note. It reports whether enough have answered.
func (m *member) judgeWalls(since int64, limit time.Duration) bool {
	ctx, cancel := m.rt.WithTimeout(m.ctx, limit)
	defer cancel()
	var r readings
	for again := true; again; again = !decided(r.Walls) && limit > firstLook && sched.Sleep(ctx, m.rt, judgeLimit/4) {
		r = m.readClocks(ctx, m.activeNodes(), 0, decided)
	}
	m.walls.noted.Store(r.noted)
	m.walls.companion = 0
	if i := slices.IndexFunc(r.ids, func(id uint32) bool { return id != m.id }); i >= 0 {
		m.walls.companion = r.ids[i]
	}
	m.withNotes(func() { m.reviseNote(since, r) })
	return decided(r.Walls)
}

func decided(walls hlc.Walls) bool {
	return walls.Confirm() || walls.Refute() || len(walls.Ahead) == walls.Asked
}

func (m *member) reviseNote(since int64, r readings) {
	w, old := &m.walls, m.walls.note.Load()
	note := &pb.Doubt{From: cmp.Or(old.GetFrom(), since), To: r.At}
	wrong := len(slices.DeleteFunc(slices.Clone(r.Ahead), agrees))
	w.company = w.company && old != nil || !decided(r.Walls) && wrong > 0 && len(r.Ahead) > 1
	switch {
	case r.Refute():
		m.keepNote(note, false)
	case decided(r.Walls) && w.provisional.Load():
		m.settleNote(note, r.steady)
	case decided(r.Walls):
	case wrong == len(r.Ahead) && wrong > 1:
		m.keepNote(note, old == nil || w.provisional.Load())
	case wrong > 0 && old == nil:
		m.keepNote(&pb.Doubt{From: since}, true)
	}
}

func agrees(ahead time.Duration) bool { return ahead.Abs() <= hlc.DateError }

func (m *member) keepNote(note *pb.Doubt, provisional bool) {
	m.walls.note.Store(note)
	m.walls.provisional.Store(provisional)
	m.saveNote(note)
}

func (m *member) saveNote(note *pb.Doubt) {
	m.writeNote(doubtFile, note)
	m.walls.unused.Store(note.To == 0)
}

// useNote gives the note on disk an end, if it has none.
func (m *member) useNote(now int64) {
	m.withNotes(func() {
		if w := &m.walls; w.unused.Load() {
			w.using.Store(true)
			w.unshared = &pb.Doubt{From: w.note.Load().From, To: now}
			m.saveNote(w.unshared)
		}
	})
}

// shareNote has a second node keep a note that is in use. A range's only voter may have none in reach, which is no failure.
func (m *member) shareNote() error {
	w := &m.walls
	if !w.provisional.Load() {
		w.unshared = nil
	}
	if w.unshared == nil || w.companion == 0 {
		return nil
	}
	if err := m.writeOwedNotes(); err != nil { // the companion will count on this node's copy
		return err
	}
	ctx, cancel := m.rt.WithTimeout(m.ctx, judgeLimit)
	defer cancel()
	if _, err := m.router.Node(ctx, w.companion, controlRequest(&pb.Control{Op: &pb.Control_ShareNote{ShareNote: w.unshared}})); err != nil {
		return fmt.Errorf("node %d has not stored its copy: %w", w.companion, err)
	}
	w.unshared = nil
	return nil
}

// takeNote serves that. The node goes on as if it had acknowledged the write itself.
func (m *member) takeNote(shared *pb.Doubt) error {
	m.withNotes(func() {
		w := &m.walls
		if old := w.note.Load(); old == nil || w.unused.Load() {
			from := earlier(old.GetFrom(), shared.GetFrom())
			w.provisional.Store(true) // first, or recordNote could take the note for final
			w.note.Store(&pb.Doubt{From: from})
			m.saveNote(&pb.Doubt{From: from, To: shared.GetTo()})
		}
	})
	return m.writeOwedNotes()
}

// settleNote drops a provisional note, or replaces it with final, now that most wall clocks do not contradict the time.
// Any node's steady time shows that no full stop has come between. But this node's own time may have been the wrong one,
// which matters unless it was alone and acknowledged nothing.
func (m *member) settleNote(final *pb.Doubt, steady int64) {
	if m.walls.company || !m.walls.unused.Load() || steady == 0 {
		steady = m.clock.Steady()
	}
	if steady > final.From {
		m.keepNote(final, false)
	} else if m.removeNote(doubtFile) == nil {
		m.walls.note.Store(nil)
		m.walls.provisional.Store(false)
		m.walls.unused.Store(false)
	}
}

// unrecorded returns the note as a doubt that has yet to end, or nil if there is none or the cluster's record covers it.
// A few wrong clocks are no reason for one while the node's time runs on by itself.
func (m *member) unrecorded() *pb.Doubt {
	note := m.walls.note.Load()
	covers := func(d *pb.Doubt) bool {
		return d.From <= note.From+watchEvery.Microseconds() && (d.To == 0 || note.To != 0 && d.To > note.To)
	}
	if note == nil || note.To == 0 && m.clock.IsSet() && m.clock.Steady() <= note.From || slices.ContainsFunc(m.policy().GetDoubts(), covers) {
		return nil
	}
	return &pb.Doubt{From: note.From}
}

// recordNote hands the note over to the meta range, whose leader ends the doubt once the wall clocks bear the time out.
func (m *member) recordNote() (err error) {
	if m.walls.note.Load() == nil || m.walls.provisional.Load() || m.metaDown.Load() || !m.clock.IsSet() {
		return nil
	}
	if d := m.unrecorded(); d != nil {
		ctx, cancel := m.rt.WithTimeout(m.ctx, judgeLimit)
		defer cancel()
		if err := m.recordDoubt(ctx, d.From, 0); err != nil {
			return err
		}
	}
	m.withNotes(func() {
		m.walls.note.Store(nil)
		err = m.removeNote(doubtFile)
	})
	return err
}
