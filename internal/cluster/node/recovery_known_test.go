package node_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

// A leader sends a write to one follower, and loses power before it has synced that. The follower hears nothing more.
func TestRecoveryReportsARefusedWriteThatOnlyTheSurvivorWasSent(t *testing.T) {
	inLab(t, func(l *lab) {
		c, dead, key := l.atRest()
		followers := slices.DeleteFunc(slices.Clone(dead.Voters), func(id uint32) bool { return id == dead.Leader })
		survivor, lost := followers[0], []uint32{dead.Leader, followers[1]}
		swap := func(value string) error {
			_, err := c.Txn(ctx, client.Txn{
				Tag: value, If: []client.Condition{client.ValueIs([]byte(key), []byte(key))}, Then: []client.Write{client.Put([]byte(key), []byte(value))},
			})
			return err
		}
		restart := func(id uint32) {
			l.start(l.machines[id-1])
			l.driver.Sleep(2 * time.Second)
			l.trust(c, id)
		}
		l.expect(c, key, key)
		leader, synced := l.machines[dead.Leader-1], vfs.NewMem()
		_, err := vfs.Clone(leader.disk, synced, "data", "data")
		l.must(err)
		sent, overtaken := false, false
		l.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
			if req, _ := message.(*pb.Request); req.GetTxn().GetTag() == "refused" {
				return 0, sent && !overtaken
			}
			p, _ := message.(*pb.Packet)
			hasIt := slices.ContainsFunc(p.GetMessages(), func(m *pb.RangeMessage) bool { return strings.Contains(m.String(), "refused") })
			sent = sent || hasIt && p.GetTo() == survivor
			return 0, hasIt && p.GetTo() != survivor || sent && p.GetFrom() == survivor
		}
		call := sched.NewGroup(l.driver)
		var outcome error
		call.Go(func() { outcome = swap("refused") })
		l.asSoonAs(func() bool { return sent })
		l.driver.Sleep(5 * time.Millisecond)
		l.stop(leader, l.machines[survivor-1])
		leader.disk = synced
		restart(dead.Leader)
		l.must(swap("first"))
		overtaken = true
		call.Wait()
		l.check(errors.Is(outcome, client.ErrConditionFailed), "the retry gave %v", outcome)

		l.stop(l.machinesOf(lost)...)
		l.network.Divert = nil
		restart(survivor)
		preview, err := c.PreviewRecovery(ctx, client.RecoverOptions{Lost: lost})
		l.must(err)
		r := l.recover(c, client.RecoverOptions{Lost: lost})
		kept, err := c.Get(ctx, []byte(key))
		l.check(err == nil && string(kept.Value) == "refused", "the key holds %+v, %v", kept, err)
		for _, report := range []client.Recovery{preview, r} {
			l.check(slices.ContainsFunc(report.Ranges, func(rg client.RecoveredRange) bool {
				return rg.Span.Contains([]byte(key)) && rg.UnconfirmedFrom == kept.At
			}), "the report has %+v, and the write is at %v", report.Ranges, kept.At)
		}
		var tags []string
		for listed, err := range c.CutTransactions(ctx, r, client.CutOptions{Unconfirmed: true}) {
			l.check(err == nil && listed.Unconfirmed && listed.Kept == listed.Total, "it lists %+v, %v", listed, err)
			tags = append(tags, listed.Tag)
		}
		l.check(slices.Equal(tags, []string{"refused"}), "it lists the tags %q", tags)
		l.check(len(l.cuts(c, r)) == 0, "some transaction counts as cut")
	})
}

// The survivor's disk is put back to before the erasure, for the second time to before the first recovery too.
func TestRunningClientIsServedAfterARecoveryLosesItsErasure(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(3, client.Settings{}, "a")
		survivor := machines[2]
		l.driver.Sleep(2 * time.Second)
		l.stop(survivor)
		disks := []*vfs.MemFS{l.copyDisk(survivor), l.copyDisk(survivor)}
		l.start(survivor)
		for _, old := range disks {
			l.driver.Sleep(10 * time.Second)
			_, err := c.Erase(ctx, []client.Span{client.Prefix([]byte("tenant/"))}, "asked")
			l.must(err)
			l.stop(machines...)
			survivor.disk = old
			l.start(survivor)
			l.recover(l.client(survivor), client.RecoverOptions{Lost: []uint32{1, 2}})
			l.expect(c, "a", "a")
			l.put(c, "tenant/1", "again")
			l.must(c.ConfirmBackups(ctx))
		}
	})
}

// A write of release 0.4.0 left no trace, so even a key that was never used must be refused.
func TestResendIsRefusedIfItsGapBeginsBeforeTraces(t *testing.T) {
	t.Parallel()
	t.Run("from 0.4.0", func(t *testing.T) { resendAfterAnUpgrade(t, pb.WritesTraced-1, true) })
	t.Run("from 0.5.0", func(t *testing.T) { resendAfterAnUpgrade(t, pb.WritesTraced, false) })
}

// No release recorded the version at which a cluster was founded, so a change of the settings may have been the end of an upgrade.
func TestNewKeyIsRefusedAfterARecoveryThoughAllWritesHaveTraces(t *testing.T) {
	inLab(t, func(l *lab) {
		c, dead, other := l.recoverAmidAnUpgrade(pb.WritesTraced, func(c *client.Client) {
			_, err := c.Configure(ctx, client.Settings{Retention: 48 * time.Hour})
			l.must(err)
		})
		_, err := c.Txn(ctx, client.Txn{IdempotencyKey: "new", Then: []client.Write{client.Put(dead.Span.Start, nil), client.Add([]byte(other), 1)}})
		knownbug.Shows(t, "ebb ranges confirm resends", err)
	})
}

// recoverAmidAnUpgrade founds a cluster at a version, and loses a range before its upgrade has ended. It also returns a key of a sound range.
func (l *lab) recoverAmidAnUpgrade(version uint32, beforeTheLoss func(*client.Client)) (*client.Client, client.Range, string) {
	machines := l.add(9)
	for _, m := range machines {
		l.upgrade(m, &pb.Versions{Oldest: version, Newest: version})
	}
	c, options := l.client(machines...), client.InitOptions{}
	for _, key := range alphabet() {
		options.SplitKeys = append(options.SplitKeys, []byte(key))
	}
	l.must(c.Init(ctx, options))
	l.driver.Sleep(30 * time.Second)
	ranges := l.ranges(c)[2:]
	dead := ranges[slices.IndexFunc(ranges, func(r client.Range) bool { return slices.Min(r.Voters) > 3 })]
	other := l.apartFrom(c, dead)[0] + "/n"
	for _, m := range machines { // one that is to be lost keeps the cluster at its version
		if !slices.Contains(l.machinesOf(dead.Voters[:1]), m) {
			l.upgrade(m, nil)
			l.driver.Sleep(5 * time.Second)
		}
	}
	beforeTheLoss(c)
	l.recover(c, client.RecoverOptions{Lost: dead.Voters[:2]})
	l.atVersion(c, uint32(pb.GateNewest))
	return c, dead, other
}

func resendAfterAnUpgrade(t *testing.T, version uint32, refused bool) {
	inLab(t, func(l *lab) {
		c, dead, other := l.recoverAmidAnUpgrade(version, func(*client.Client) {})
		_, err := c.Txn(ctx, client.Txn{IdempotencyKey: "within", Then: []client.Write{client.Put(dead.Span.Start, nil)}})
		l.must(err)
		txn := client.Txn{IdempotencyKey: "across", Then: []client.Write{client.Put(dead.Span.Start, nil), client.Add([]byte(other), 1)}}
		if _, err = c.Txn(ctx, txn); refused {
			l.check(errors.Is(err, client.ErrUnknownOutcome) && strings.Contains(err.Error(), "ebb ranges confirm resends"), "it gave %v", err)
			_, err = c.Get(ctx, []byte(other))
			l.refused(err, client.ErrNotFound)
			l.must(c.ConfirmResends(ctx))
			_, err = c.Txn(ctx, txn)
		}
		l.must(err)
		l.expect(c, other, "1")
	})
}
