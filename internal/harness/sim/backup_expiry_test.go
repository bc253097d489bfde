package sim

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

func (c *cluster) backUpInFull(keep time.Duration) error {
	_, err := c.admin.client.Backup(context.Background(), backupURL, client.BackupOptions{Full: true, Keep: keep})
	return err
}

// requireChainsAfter takes a full backup, and counts the chains that are left.
func (c *cluster) requireChainsAfter(keep time.Duration, want int) {
	err := c.backUpInFull(keep)
	found, listErr := c.admin.client.ListBackups(context.Background(), backupURL)
	if err = errors.Join(err, listErr); err != nil || len(found.Chains) != want {
		c.fail("scenario", "keeping %v left %d chains, and not %d: %v", keep, len(found.Chains), want, err)
	}
}

func TestFailedBackupLeavesNoKeepBehind(t *testing.T) {
	playDisaster(t, 10*time.Second, func(c *cluster) {
		c.backUp()
		c.vault.failOdds = 1
		if err := c.backUpInFull(time.Second); !errors.Is(err, client.ErrConflict) {
			c.fail("scenario", "a backup to a store that is down ended in %v", err)
		}
		c.calmVault()
		c.requireChainsAfter(0, 2)
	})
}

func TestClockStepDeletesNoBackup(t *testing.T) {
	playDisaster(t, 10*time.Second, func(c *cluster) {
		c.backUp()
		c.stepWalls(c.machines, 24*time.Hour)
		c.mislead()
		c.eventually("the step", func() error { return c.stepClock(24 * time.Hour) })
		c.requireChainsAfter(time.Hour, 2)
	})
}
