package node_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// atRest is apartFromMeta for a cluster whose ranges have stopped moving.
func (l *lab) atRest() (*client.Client, client.Range, string) {
	_, c := l.cluster(9, client.Settings{}, alphabet()...)
	l.driver.Sleep(30 * time.Second)
	ranges := l.ranges(c)[1:]
	r := ranges[slices.IndexFunc(ranges, func(r client.Range) bool { return slices.Min(r.Voters) > 3 })]
	return c, r, string(r.Span.Start)
}

// scene starts a cluster, and picks a range to lose.
type scene func(*lab) (*client.Client, client.Range, string)

// atRestAndNew runs a test in a cluster at rest, and in one whose ranges are still being spread.
func atRestAndNew(t *testing.T, test func(*lab, scene)) {
	t.Parallel()
	for name, begin := range map[string]scene{"at rest": (*lab).atRest, "new": (*lab).apartFromMeta} {
		t.Run(name, func(t *testing.T) { inLab(t, func(l *lab) { test(l, begin) }) })
	}
}

// reports says whether a recovery admits that a write to a range's first key may be lost.
func reports(r client.Recovery, key string, at client.Timestamp) bool {
	return slices.ContainsFunc(r.Ranges, func(rg client.RecoveredRange) bool {
		return string(rg.Span.Start) == key && rg.Exact < at && at < rg.Until
	})
}

// The first try loses a write, and is interrupted once the new range serves. That range then loses its majority too.
func TestSecondLossKeepsTheFirstGapOnRecord(t *testing.T) {
	for _, metaToo := range []bool{false, true} {
		t.Run(fmt.Sprint("with the meta range ", metaToo), func(t *testing.T) {
			atRestAndNew(t, func(l *lab, begin scene) {
				c, dead, key := begin(l)
				l.starve(dead.Voters[2])
				lost := l.put(c, key, "lost")
				l.stop(l.machinesOf(dead.Voters[:2])...)
				rebuilt, held := false, false
				l.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
					req, _ := message.(*pb.Request)
					rebuilt = rebuilt || req.GetRecoveryStep().GetRebuild() != nil
					hold := rebuilt && req.GetRecoveryStep() != nil && req.GetRecoveryStep().Rebuild == nil
					held = held || hold
					return 0, hold
				}
				first := l.machines[0]
				first.node.Handle(&pb.Request{TimeoutMs: 60_000, Op: &pb.Request_Recover{Recover: &pb.Recover{Lost: dead.Voters[:2]}}}, func(*pb.Response) {})
				l.asSoonAs(func() bool { return held })
				l.stop(first)
				l.start(first)
				l.network.Divert = nil
				l.expect(c, key, key)
				l.driver.Sleep(5 * time.Second)

				ranges := l.ranges(c)
				voters := ranges[slices.IndexFunc(ranges, func(r client.Range) bool { return string(r.Span.Start) == key })].Voters
				metas := first.node.Router().Directory().Meta().Range.Voters()
				spared := voters[max(0, slices.IndexFunc(voters, func(id uint32) bool { return !slices.Contains(metas, id) }))]
				if metaToo {
					voters = slices.Concat(voters, metas)
				}
				more := slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(voters))), func(id uint32) bool { return id == spared })
				r := l.recover(c, client.RecoverOptions{Lost: more, AllowEmpty: true})
				l.check(!metaToo || (r.Meta.Source == client.FromNothing) != slices.Contains(metas, spared), "of %v, node %d was spared, and the meta range is %+v", metas, spared, r.Meta)
				l.expect(c, key, key)
				l.check(reports(r, key, lost), "%q lacks its write of %d, which %+v does not allow", key, lost, r)
			})
		})
	}
}

// Only the lost nodes have one of its locks. Another range prepares it after the recovery, and its client has renewed its date all along.
func TestLargeTransactionIsNotCutAfterARecovery(t *testing.T) {
	for choice := range 4 { // an election in either of its sound ranges would end the try by itself
		t.Run(fmt.Sprint(choice), func(t *testing.T) {
			atRestAndNew(t, func(l *lab, begin scene) { l.commitLargeAcrossARecovery(begin, choice) })
		})
	}
}

func (l *lab) commitLargeAcrossARecovery(begin scene, choice int) {
	c, dead, key := begin(l)
	sound := slices.DeleteFunc(l.ranges(c)[1:], func(r client.Range) bool {
		return slices.ContainsFunc(r.Voters, func(id uint32) bool { return slices.Contains(dead.Voters, id) })
	})
	home := sound[choice%len(sound)]
	sound = slices.Concat(sound[choice%len(sound):], sound)
	slow := sound[slices.IndexFunc(sound, func(r client.Range) bool { return r.Leader != home.Leader })].Span.Start
	l.starve(dead.Voters[2])
	l.network.Sturdy = true
	starve, stalled := l.network.Divert, true
	stall := func(_, _ string, message any) (time.Duration, bool) {
		req, _ := message.(*pb.Request)
		if spans := req.GetPrepare().GetLock().GetSpans(); stalled && len(spans) > 0 && bytes.Equal(spans[0].Start, slow) {
			return 12 * time.Second, false
		}
		return 0, false
	}
	l.network.Divert = func(from, to string, message any) (time.Duration, bool) {
		delay, _ := stall(from, to, message)
		_, drop := starve(from, to, message)
		return delay, drop
	}
	var outcome error
	call := sched.NewGroup(l.driver)
	call.Go(func() {
		patient, cancel := l.driver.WithTimeout(ctx, 2*time.Minute)
		defer cancel()
		var writes []client.Write
		for i := range 14 { // enough for one try to outlast the recovery
			writes = append(writes, client.Put(fmt.Append(nil, string(home.Span.Start), i), make([]byte, 1<<20)))
		}
		_, outcome = c.Batch(patient, append(writes, client.Put([]byte(key), []byte("new")), client.Put(slow, []byte("new"))))
	})
	l.driver.Sleep(time.Second)
	l.stop(l.machinesOf(dead.Voters[:2])...)
	l.network.Divert = stall
	l.recover(c, client.RecoverOptions{Lost: dead.Voters[:2]})
	stalled = false
	call.Wait()
	l.must(outcome)
	l.expect(c, string(slow), "new")
	l.expect(c, key, "new")
}

// Node 1 was away for some changes. Without the meta range it gets only the users from node 6, with the date of their reading.
func TestRecoveredMetaRangeTakesPinsFromTheNodeThatHasThem(t *testing.T) {
	inLab(t, func(l *lab) {
		_, c := l.cluster(6, client.Settings{}, "a")
		l.stop(l.machines[0])
		l.driver.Sleep(5 * time.Second)
		_, err := c.Pin(ctx, "kept", everything, l.put(c, "a", "v"), time.Hour)
		l.must(err)
		l.must(c.AddUser(ctx, client.User{Name: "new"}, client.NewToken()))
		lost := []uint32{2, 3, 4, 5}
		l.stop(l.machinesOf(lost)...)
		l.start(l.machines[0])
		l.driver.Sleep(10 * time.Second)
		_, err = c.Recover(ctx, client.RecoverOptions{Lost: lost, AllowEmpty: true})
		l.must(err)
		policy, err := c.Policy(ctx)
		l.check(err == nil && len(policy.Pins) == 1, "the pins are %v, %v", policy.Pins, err)
		users, err := c.Users(ctx)
		l.check(err == nil && len(users) == 1, "the users are %v, %v", users, err)
	})
}

func TestRecoveryLoadsNothingErasedFromAForgottenBackup(t *testing.T) {
	atRestAndNew(t, func(l *lab, begin scene) {
		c, dead, key := begin(l)
		const secret, public = "q7Zp2LxW9vKd4TnB", "Hm5cY8rJ3fUa6EsG" // which no compression hides
		l.put(c, key+"/erased", secret)
		l.put(c, key+"/kept", public)
		_, err := c.Backup(ctx, backupURL, client.BackupOptions{})
		l.must(err)
		l.must(c.ForgetBackups(ctx, backupURL))
		_, err = c.Erase(ctx, []client.Span{client.Key([]byte(key + "/erased"))}, "asked")
		l.must(err)
		l.recover(c, client.RecoverOptions{Lost: dead.Voters, Backup: backupURL})
		stored := func(value string) bool {
			return slices.ContainsFunc(l.machines, func(m *machine) bool { return m.node != nil && l.filesHold(m.disk, "/", value) })
		}
		l.check(stored(public) && !stored(secret), "the kept value is on a disk: %v, and the erased one: %v", stored(public), stored(secret))
	})
}

func (l *lab) filesHold(disk vfs.FS, path, value string) bool {
	if names, err := disk.List(path); err == nil {
		return slices.ContainsFunc(names, func(name string) bool { return l.filesHold(disk, disk.PathJoin(path, name), value) })
	}
	f, err := disk.Open(path)
	l.must(err)
	data, err := io.ReadAll(f)
	l.must(errors.Join(err, f.Close()))
	return bytes.Contains(data, []byte(value))
}

// Nodes that cannot check their users send the caller on, as if they were out of reach.
func TestRecoveryThatNoNodeTakesEndsWithTheClientsTimeout(t *testing.T) {
	inLab(t, func(l *lab) {
		_, c := l.cluster(3, client.Settings{})
		l.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
			req, _ := message.(*pb.Request)
			return 0, req.GetRecover() != nil
		}
		began := l.world.Now()
		_, err := c.Recover(ctx, client.RecoverOptions{})
		l.refused(err, client.ErrUnavailable)
		l.check(l.world.Now()-began < time.Minute, "it took %v", l.world.Now()-began)
	})
}

// The transaction is whole, but the search cannot see one of its writes.
func TestRecoveryDoesNotCallAnErasedWriteLost(t *testing.T) {
	inLab(t, func(l *lab) {
		_, c := l.cluster(7, client.Settings{}, "a", "b", "c")
		dead, sound := l.deadAndSound(c)
		l.stop(l.machinesOf(dead.Voters[:2])...)
		l.driver.Sleep(5 * time.Second)
		kept, erased := []byte(string(sound.Span.Start)+"/kept"), []byte(string(sound.Span.Start)+"/erased")
		_, err := c.Txn(ctx, client.Txn{Then: []client.Write{client.Put(kept, nil), client.Put(erased, nil)}})
		l.must(err)
		r := l.recover(c, client.RecoverOptions{Lost: dead.Voters[:2]})
		l.check(len(l.cuts(c, r)) == 0, "these are cut: %+v", l.cuts(c, r))
		_, err = c.Erase(ctx, []client.Span{client.Key(erased)}, "asked")
		l.must(err)
		cuts := l.cuts(c, r)
		l.check(len(cuts) == 1 && cuts[0].MayBeErased, "after the erasure, these are cut: %+v", cuts)
	})
}

// Only the client can refuse if every node that remains is of release 0.4.0.
func TestClientHasNoOldNodeRunARecovery(t *testing.T) {
	inLab(t, func(l *lab) {
		machines := l.add(3)
		for _, m := range machines {
			l.upgrade(m, &pb.Versions{Oldest: pb.Version5, Newest: pb.Version5})
		}
		c := l.client(machines...)
		l.must(c.Init(ctx, client.InitOptions{}))
		l.put(c, "a", "a")
		l.stop(machines[:2]...)
		_, err := c.Recover(ctx, client.RecoverOptions{Lost: []uint32{1, 2}})
		l.check(err != nil && strings.Contains(err.Error(), "0.6.0"), "the recovery gave %v", err)
	})
}
