package sim

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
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

func TestChainThatExpiresDuringVerifyIsNoDamage(t *testing.T) {
	playDisaster(t, 10*time.Second, func(c *cluster) {
		c.backUp()
		first := c.backUp().Chain.Full
		before := c.copyVault()
		c.driver.Sleep(5 * time.Second)
		c.requireChainsAfter(time.Second, 1)
		c.driver.Sleep(time.Second) // for its files to go
		after := c.vault
		c.vault, c.ambush = before, func(_, _ string, message any) {
			if req, _ := message.(*pb.Request); req.GetInspectBackup().GetManifest() != nil {
				c.vault = after
			}
		}
		found, err := c.admin.client.VerifyBackups(context.Background(), backupURL, client.VerifyOptions{})
		if err != nil || len(found.Chains) != 1 || found.Chains[0].Full == first {
			c.fail("scenario", "verifying found %+v: %v", found, err)
		}
	})
}

// Every URL leads to the same simulated store.
func TestBackupLeavesTheFilesOfAnotherJob(t *testing.T) {
	playDisaster(t, 10*time.Second, func(c *cluster) {
		const alias = backupURL + "-alias"
		var written string
		c.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
			if resp, _ := message.(*pb.Response); written == "" && resp.GetBackupFile().GetName() != "" {
				written = strings.Clone(resp.GetBackupFile().Name)
				return 5 * time.Second, false
			}
			return 0, false
		}
		c.eventually("the first job to write a file", func() error {
			_, err := c.admin.client.StartBackups(context.Background(), alias, client.BackupSchedule{Every: time.Hour})
			if written == "" {
				err = errors.Join(err, errors.New("it has not"))
			}
			return err
		})
		c.backUp()
		if c.driver.Sleep(time.Second); !slices.Contains(c.vault.Names(), written) {
			c.fail("scenario", "%s has been deleted", written)
		}
		c.eventually("the first job to stop", func() error { return c.admin.client.StopBackups(context.Background(), alias) })
	})
}
