package sim

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

const backlogDir = dataDir + "/store/backlog"

// withoutBacklogs leaves the disks no room for one, so that a replica which falls behind the log needs a snapshot.
func (c *cluster) withoutBacklogs() {
	for _, m := range c.machines {
		m.disk.NoBacklog.Store(true)
	}
}

// absence is a range of 400 KB, one of whose nodes has been switched off.
type absence struct {
	*cluster
	away   *machine
	others []*machine // the leader first
	heal   func()     // if it was cut off instead
	// missed is the bytes written since. backfilled and copied are what the node has been sent in entries from a backlog, and in snapshots.
	missed, backfilled, copied int
}

func playAbsence(t *testing.T, script func(a *absence)) {
	playAbsenceBy(t, func(a *absence) { a.crash(a.away) }, script)
}

func playAbsenceBy(t *testing.T, leave, script func(a *absence)) {
	s := calm(3)
	s.splitKeys, s.settings.Retention = nil, 40*time.Second
	play(t, s, func(c *cluster) {
		for _, key := range []string{"a", "b", "k", "l"} {
			c.succeed(5*time.Second, "a write", func() *check.Call { return &c.admin.putBytes(key, 100<<10).Call })
		}
		r := c.replicasOf("a")
		a := &absence{cluster: c, away: r[2], others: r[:2]}
		a.miss(40) // so that the large entries leave the log
		leave(a)
		c.driver.Sleep(time.Second / 2) // the simulated log is so short that it could turn over before the silence shows
		a.missed = 0
		meta := map[uint64]bool{}
		c.network.Divert = func(_, to string, message any) (time.Duration, bool) {
			req, _ := message.(*pb.Request)
			if chunk := req.GetSnapshotChunk(); chunk.GetRange().GetId() == pb.MetaRange {
				meta[chunk.Stream] = chunk.Backfill == nil
			} else if chunk != nil && to == a.away.address && !meta[chunk.Stream] {
				a.copied += len(chunk.Data)
				for _, e := range chunk.Backfill.GetEntries() {
					a.backfilled += len(e.Data)
				}
			}
			return 0, false
		}
		script(a)
	})
}

// miss writes so many KiB, and leaves time for the log to be shortened.
func (a *absence) miss(kib int) {
	for i := range kib {
		a.succeed(5*time.Second, "a write", func() *check.Call { return &a.admin.putBytes([]string{"c", "m"}[i%2], 1<<10).Call })
	}
	a.missed += kib << 10
	a.driver.Sleep(2 * time.Second)
}

func (a *absence) comeBack(wantSnapshot bool) {
	a.start(a.away)
	a.awaitCatchingUp(wantSnapshot)
}

func (a *absence) awaitCatchingUp(wantSnapshot bool) {
	a.within(10*time.Second, "the node to catch up", func() error { return a.caughtUp(a.away, "c", "m") })
	if wantSnapshot != (a.copied > 0) || !wantSnapshot && (a.backfilled == 0 || a.backfilled > 2*a.missed) {
		a.fail("scenario", "it missed %d bytes, and was sent %d from a backlog and %d in snapshots", a.missed, a.backfilled, a.copied)
	}
}

func (m *machine) backlog() []string {
	names, _ := m.disk.List(backlogDir)
	return names
}

func (a *absence) awaitNoBacklog(m *machine) {
	a.within(5*time.Second, "the backlog to go", func() error {
		if files := m.backlog(); len(files) > 0 {
			return fmt.Errorf("%s has %v", m.address, files)
		}
		return nil
	})
}

func TestAbsentNodeIsSentWhatItMissed(t *testing.T) {
	playAbsence(t, func(a *absence) {
		a.miss(40)
		a.miss(40)
		a.comeBack(false)
		a.driver.Sleep(5 * time.Second)
		for _, m := range a.others {
			a.awaitNoBacklog(m)
		}
	})
}

// In a busy range, a node nearly always leaves with entries that it has acknowledged and does not know to be committed.
func TestAbsentNodeThatMissedACommitIsSentWhatItMissed(t *testing.T) {
	playAbsenceBy(t, func(a *absence) {
		sent := false
		a.network.Divert = func(_, to string, message any) (time.Duration, bool) {
			p, _ := message.(*pb.Packet)
			deaf := sent && to == a.away.address
			sent = sent || to == a.away.address && slices.ContainsFunc(p.GetMessages(), func(m *pb.RangeMessage) bool { return m.Range != pb.MetaRange && len(m.Entries) > 0 })
			return 0, deaf
		}
		a.write("c")
		a.driver.Sleep(20 * time.Millisecond)
		a.heal = a.isolate(a.away)
	}, func(a *absence) {
		a.miss(40)
		a.miss(40)
		a.heal()
		a.awaitCatchingUp(false)
	})
}

func TestAbsentNodeMissesASplit(t *testing.T) {
	playAbsence(t, func(a *absence) {
		a.miss(40)
		a.eventually("a split", func() error { return a.admin.split("e") })
		a.miss(40)
		a.comeBack(false)
	})
}

func TestBacklogOutlastsRestartsAndItsLeader(t *testing.T) {
	playAbsence(t, func(a *absence) {
		a.miss(40)
		a.restartCleanly(a.others[1])
		a.restartCleanly(a.others[0])
		a.miss(40)
		a.comeBack(false)
	})
}

func TestBacklogGivesWayToAFullDisk(t *testing.T) {
	playAbsence(t, func(a *absence) {
		a.miss(40)
		for _, m := range a.others {
			if len(m.backlog()) == 0 {
				a.fail("scenario", "%s has no backlog", m.address)
			}
			m.disk.Free.Store(900 << 20) // which is short, and not yet full
			a.awaitNoBacklog(m)
			m.disk.Free.Store(0)
		}
		a.comeBack(true)
	})
}

func TestBacklogStaysWithinItsShare(t *testing.T) {
	playAbsence(t, func(a *absence) {
		for range 5 {
			a.miss(40)
		}
		m, bytes := a.others[0], int64(0)
		for _, name := range m.backlog() {
			info, _ := m.disk.Stat(backlogDir + "/" + name)
			bytes += info.Size()
		}
		if bytes > 128<<10 {
			a.fail("scenario", "the backlog takes %d bytes", bytes)
		}
		a.comeBack(true)
	})
}

func TestDamagedBacklogCostsOnlyASnapshot(t *testing.T) {
	playAbsence(t, func(a *absence) {
		a.miss(40)
		for _, m := range a.others {
			for _, name := range m.backlog() {
				data, _ := m.disk.UnsafeGetFileDataBuffer(backlogDir + "/" + name)
				clear(data)
			}
		}
		a.comeBack(true)
	})
}

// Each fault strikes as the first piece of the backlog is sent. The node may then get entries or a snapshot.
func TestFaultsWhileCatchingUp(t *testing.T) {
	t.Parallel()
	for name, strike := range map[string]func(a *absence){
		"a split":                func(a *absence) { a.eventually("a split", func() error { return a.admin.split("e") }) },
		"the sender is killed":   func(a *absence) { a.kill(a.others[0])() },
		"the receiver is killed": func(a *absence) { a.kill(a.away)() },
		"the receiver's disk fills": func(a *absence) {
			a.away.disk.Free.Store(1 << 20)
			a.driver.Sleep(3 * time.Second)
			a.away.disk.Free.Store(0)
		},
		"the backlog is deleted": func(a *absence) {
			for _, m := range a.others {
				_ = m.disk.RemoveAll(backlogDir)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			playAbsence(t, func(a *absence) {
				a.miss(40)
				a.miss(40)
				begun := a.driver.NewSignal()
				a.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
					if req, _ := message.(*pb.Request); len(req.GetSnapshotChunk().GetBackfill().GetEntries()) > 0 {
						begun.Notify()
						return 200 * time.Millisecond, false
					}
					return 0, false
				}
				if a.start(a.away); !begun.Wait(context.Background(), 10*time.Second) {
					a.fail("scenario", "no backlog was sent")
				}
				strike(a)
				a.network.Divert = nil
				a.miss(20)
				a.within(10*time.Second, "the node to catch up", func() error { return a.caughtUp(a.away, "c", "m") })
			})
		})
	}
}
