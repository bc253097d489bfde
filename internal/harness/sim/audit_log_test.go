package sim

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

func TestAuditLogInAStorm(t *testing.T) {
	play(t, calm(4), func(c *cluster) { c.auditedStorm(4*time.Second, 700*time.Millisecond) })
}

func (u *auditors) changeEach() {
	for _, action := range []string{"user add", "pin add", "split"} {
		u.eventually(action, func() error { return u.change(u.admin, action) })
	}
}

// awaitEntry waits until an action has been logged as made, and fails the run if it has several entries.
func (c *cluster) awaitEntry(action string) {
	c.eventually("an entry for "+action, func() error {
		log, err := collect(c.admin.client.AuditLog(context.Background(), client.AuditOptions{Action: action}))
		if len(log) > 1 {
			c.fail(auditLogRule, "%s has the entries %+v", action, log)
		} else if len(log) == 0 || log[0].OutcomeUnknown {
			return errors.Join(err, errors.New("it is not logged as made"))
		}
		return nil
	})
}

func TestAuditLogHasOneEntryForManyTries(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		u := &auditors{cluster: c}
		c.write(keySpace...)
		c.network.Divert = func(_, to string, _ any) (time.Duration, bool) { return 0, to == c.admin.address && c.world.OneIn(2) }
		for range 8 {
			u.changeEach()
		}
		c.network.Divert = nil
		u.review()
	})
}

// trustALoneNode returns the only node that has the entry for that, since the others are off.
func (c *cluster) trustALoneNode() (m *machine, startOthers func()) {
	c.awaitEntry("init")
	m = c.replicasOf("a")[0]
	others := slices.DeleteFunc(c.replicasOf("a"), func(other *machine) bool { return other == m })
	startOthers = c.onAll(others, c.powerOff)
	c.powerOff(m)()
	c.eventually("the node to be trusted", func() error {
		w := c.admin.ask(m, &pb.Request{Op: &pb.Request_GetNodeStatus{GetNodeStatus: &pb.GetNodeStatus{}}}).GetNodeStatus().GetStore().GetWaiting()
		if resp := c.admin.ask(m, &pb.Request{Op: &pb.Request_Trust{Trust: &pb.Trust{Incarnation: w.GetIncarnation(), Stopped: w.GetUnreachable()}}}); resp.Error != nil {
			return resp.Error
		}
		return nil
	})
	return m, startOthers
}

func TestAuditLogGetsAnEntryThatWaitedThroughAPowerCut(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		m, startOthers := c.trustALoneNode()
		c.powerOff(m)()
		startOthers()
		c.awaitEntry("node trust")
	})
}

func TestAuditEntryIsLostWithTheOnlyDiskThatHasIt(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		m, startOthers := c.trustALoneNode()
		c.powerOff(m) // for good
		startOthers()
		others := slices.DeleteFunc(slices.Clone(c.machines), func(other *machine) bool { return other == m })
		var log []client.AuditEntry
		c.eventually("the others to serve the log", func() (err error) {
			for _, other := range others {
				if w := c.admin.ask(other, &pb.Request{Op: &pb.Request_GetNodeStatus{GetNodeStatus: &pb.GetNodeStatus{}}}).GetNodeStatus().GetStore().GetWaiting(); len(w.GetUnreachable()) == 1 {
					c.admin.ask(other, &pb.Request{Reason: "later", Op: &pb.Request_Trust{Trust: &pb.Trust{Incarnation: w.Incarnation, Stopped: w.Unreachable}}})
				}
			}
			log, err = collect(c.admin.client.AuditLog(context.Background(), client.AuditOptions{Action: "node trust"}))
			return err
		})
		var verdict error
		if !slices.ContainsFunc(log, func(e client.AuditEntry) bool { return e.Reason != "later" }) {
			verdict = errors.New("the first trust was acknowledged, and has no entry")
		}
		knownbug.Shows(t, "has no entry", verdict)
		c.wipe(m)()
	})
}

func TestAuditLogOutlastsARewindAndARestore(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		u, to := &auditors{cluster: c}, c.write(keySpace...)
		c.vault = new(vault)
		c.backUp()
		u.changeEach()
		later := c.write(keySpace...)
		c.write(keySpace...)
		u.review()
		c.admin.rewind(rewindOf(points(keySpace...), later, ""))
		c.awaitEntry("rewind committed")
		u.review()
		c.backUp()
		c.stopBackups()

		heir := c.heir(c.copyVault(), 4)
		heir.eventually("the restore", func() error {
			_, err := heir.admin.client.Restore(context.Background(), backupURL, client.RestoreOptions{At: client.Timestamp(to)})
			return err
		})
		heir.eventually("the restored log", func() error {
			log, err := collect(heir.admin.client.AuditLog(context.Background(), client.AuditOptions{}))
			if err == nil {
				u.checkUnaltered(log)
			}
			return err
		})
		heir.awaitEntry("restore")
		heir.shutDown()
	})
}

// awaitRecoveryLogged allows for several entries, since the recovery may have been asked for again after a kill.
func (c *cluster) awaitRecoveryLogged() {
	c.eventually("the recovery to be in the audit log", func() error {
		log, err := collect(c.admin.client.AuditLog(context.Background(), client.AuditOptions{Action: "ranges recover"}))
		if len(log) == 0 {
			return errors.Join(err, errors.New("it has no entry"))
		}
		return nil
	})
}
