package raftlog

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// modelGroup is what one replica has been told, with no files and no reclaiming.
type modelGroup struct {
	member  uint64
	state   HardState
	base    entryID
	entries []*pb.LogEntry // never changed in place
	flushed uint64
}

func (m modelGroup) last() uint64 { return m.base.index + uint64(len(m.entries)) }

func (m modelGroup) term(index uint64) uint64 {
	if index == m.base.index {
		return m.base.term
	}
	return m.entries[index-m.base.index-1].GetTerm()
}

type model struct {
	groups     map[uint64]modelGroup
	clockBound int64
}

func (m model) clone() model { return model{maps.Clone(m.groups), m.clockBound} }

// differs says how l departs from m. The log may have dropped flushed entries, and may know an older commit.
func (m model) differs(l *Log) error {
	if len(l.groups) != len(m.groups) || l.ClockBound() != m.clockBound {
		return fmt.Errorf("%d groups and clock bound %d, want %d and %d", len(l.groups), l.ClockBound(), len(m.groups), m.clockBound)
	}
	for id, want := range m.groups {
		g := l.groups[id]
		if g == nil || g.member != want.member {
			return fmt.Errorf("range %d lacks member %d", id, want.member)
		}
		if s := g.state; s.Term != want.state.Term || s.Vote != want.state.Vote || s.Commit > want.state.Commit {
			return fmt.Errorf("range %d has state %v, want %v", id, s, want.state)
		}
		if g.last() != want.last() || g.base.index < want.base.index || g.base.index > want.flushed || g.base.term != want.term(g.base.index) {
			return fmt.Errorf("range %d holds (%v, %d], want (%v, %d] flushed to %d", id, g.base, g.last(), want.base, want.last(), want.flushed)
		}
		got, err := g.Entries(g.base.index+1, g.last()+1, math.MaxUint64)
		if err != nil {
			return err
		}
		if !slices.EqualFunc(got, want.entries[g.base.index-want.base.index:], sameEntry) {
			return fmt.Errorf("range %d has other entries", id)
		}
	}
	return nil
}

func sameEntry(a, b *pb.LogEntry) bool {
	return a.GetIndex() == b.GetIndex() && a.GetTerm() == b.GetTerm() && a.GetType() == b.GetType() && bytes.Equal(a.Data, b.Data)
}

func entry(index, term uint64, data []byte) *pb.LogEntry {
	return &pb.LogEntry{Index: index, Term: term, Data: data}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// world drives a log and its model with one stream of choices.
type world struct {
	t      *testing.T
	rng    *rand.Rand
	opts   Options
	disk   *vfs.MemFS
	log    *Log
	now    model
	sealed []model // what a crash may leave: the last synced state, then each one sealed since

	crashIn int        // the disk operations left until the crash
	crashed *vfs.MemFS // the disk at that moment
}

func newWorld(t *testing.T, seed uint64) *world {
	w := &world{t: t, rng: rand.New(rand.NewPCG(seed, 0)), now: model{groups: map[uint64]modelGroup{}}}
	w.opts = Options{Dir: "node/log", SegmentBytes: 64 << w.rng.IntN(10), CacheBytes: 64 << w.rng.IntN(12)}
	w.sealed = []model{w.now.clone()}
	w.open(vfs.NewCrashableMem())
	return w
}

// open starts the log on disk, and finds which of the allowed states it is in.
func (w *world) open(disk *vfs.MemFS) {
	w.disk, w.crashed, w.crashIn = disk, nil, 0
	w.opts.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
		if w.crashIn--; w.crashIn == 0 {
			w.crash()
		}
		return nil
	}))
	var err error
	if w.log, err = Open(w.opts); err != nil {
		w.t.Fatal(err)
	}
	for _, m := range slices.Backward(w.sealed) {
		if err = m.differs(w.log); err == nil {
			w.now, w.sealed = m.clone(), []model{m}
			return
		}
	}
	w.t.Fatalf("the recovered log is in none of %d allowed states; against the last synced one: %v", len(w.sealed), err)
}

func (w *world) crash() {
	w.crashed = w.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 25 * w.rng.IntN(5), RNG: w.rng})
}

func (w *world) seal() {
	w.log.Seal()
	w.sealed = append(w.sealed, w.now.clone())
}

func (w *world) sync() {
	if w.rng.IntN(3) > 0 && w.log.BeginSync() != nil && w.rng.IntN(2) > 0 {
		must(w.log.EndSync())
	} else {
		must(w.log.Sync())
	}
	if w.crashed != nil {
		w.open(w.crashed)
	}
	w.sealed = w.sealed[len(w.sealed)-1:]
}

func (w *world) step() {
	switch n := w.rng.IntN(100); {
	case n < 3:
		w.hold()
	case n < 55:
		w.stepGroup(w.rng.Uint64N(5))
	case n < 58:
		w.now.clockBound++
		w.log.SetClockBound(w.now.clockBound)
	case n < 75:
		w.seal()
	case n < 85:
		w.sync()
	case n < 92:
		held := map[*Group]uint64{}
		for g, after := range w.log.aside.retained {
			held[g] = max(after, g.base.index) + 1
		}
		if err := w.log.Reclaim(w.rng.Int64N(4 * w.opts.SegmentBytes)); err != nil {
			w.t.Fatal(err)
		}
		for g, first := range held {
			if now, _ := g.FirstIndex(); now > first {
				w.t.Fatalf("the entries from %d were held, and now begin at %d", first, now)
			}
		}
	case n < 97:
		w.crashIn = 1 + w.rng.IntN(12)
		w.sync()
		w.crashIn = 0
	case n < 99:
		w.crash()
		w.open(w.crashed)
	default:
		w.sealed = []model{w.now.clone()}
		if err := w.log.Close(); err != nil {
			w.t.Fatal(err)
		}
		w.open(w.disk)
	}
	if w.rng.IntN(8) == 0 { // it reads everything
		if err := w.now.differs(w.log); err != nil {
			w.t.Fatal(err)
		}
	}
}

func (w *world) hold() {
	retained := map[*Group]uint64{}
	for id := range uint64(5) {
		if g := w.log.groups[id]; g != nil && w.rng.IntN(3) == 0 {
			retained[g] = w.rng.Uint64N(g.last() + 1)
		}
	}
	w.log.Retain(retained)
}

func (w *world) stepGroup(id uint64) {
	m, exists := w.now.groups[id]
	g := w.log.groups[id]
	switch n := w.rng.IntN(100); {
	case !exists || n < 1: // a new member
		m = modelGroup{member: w.rng.Uint64(), state: HardState{Term: 1, Commit: 5}, base: entryID{5, 1}, flushed: 5}
		w.log.Group(id, m.member, 5, 1)
	case n < 2:
		w.log.Remove(id, m.member+1)
	case n < 3:
		w.log.Remove(id, m.member)
		delete(w.now.groups, id)
		return
	case n < 6: // a snapshot from a later term, which may fall among the entries or past them
		at := entryID{m.state.Commit + 1 + w.rng.Uint64N(6), m.state.Term + 1}
		m = modelGroup{member: m.member, state: HardState{Term: at.term, Commit: at.index}, base: at, flushed: at.index}
		w.log.Group(id, m.member, at.index, at.term)
	case n < 10: // a claim that agrees with the log
		w.log.Group(id, m.member, m.flushed, m.term(m.flushed))
	case n < 30:
		m.flushed = m.state.Commit
		g.Flushed(m.flushed)
	case n < 40:
		g.Release(w.rng.Uint64N(m.last() + 2))
	default:
		m = w.append(g, m)
	}
	w.now.groups[id] = m
}

func (w *world) append(g *Group, m modelGroup) modelGroup {
	prev, count := m.last(), w.rng.IntN(4)
	if w.rng.IntN(5) == 0 { // a new leader, which may overwrite what is not committed
		m.state.Term, m.state.Vote = m.state.Term+1, w.rng.Uint64N(3)
		if count > 0 {
			prev -= w.rng.Uint64N(prev - m.state.Commit + 1)
		}
	}
	m.entries = slices.Clone(m.entries[:prev-m.base.index])
	for range count {
		data := bytes.Repeat([]byte{byte(w.rng.Uint32())}, w.rng.IntN(1<<w.rng.IntN(14)))
		e := entry(m.last()+1, m.state.Term, data)
		e.Type = uint32(w.rng.IntN(3))
		m.entries = append(m.entries, e)
	}
	m.state.Commit += w.rng.Uint64N(m.last() - m.state.Commit + 1)
	s := m.state
	g.Append(HardState{s.Term, s.Vote, s.Commit}, m.entries[prev-m.base.index:])
	return m
}

// A crash at any disk operation, keeping any of the unsynced blocks, leaves the log exactly as it was at some
// Seal, no older than the last Sync.
func TestCrashesKeepASealedState(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed)
			for range 500 {
				w.step()
			}
		})
	}
}
