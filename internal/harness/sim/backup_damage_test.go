package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

func TestIncrementsGoOnWhileFullBackupsFail(t *testing.T) {
	playDisaster(t, 10*time.Second, func(c *cluster) {
		c.startBackups(client.BackupSchedule{Every: time.Second, FullEvery: 3 * time.Second})
		first := c.backupJob().Chain.Full
		c.vault.Refuse = func(name string, _ int) error {
			if isOfFullBackup(name) {
				return errVault
			}
			return nil
		}
		c.awaitBackups("a full backup to fail", func(job client.BackupJob) bool { return job.Error != "" })
		for range 2 {
			written := client.Timestamp(c.admin.put("", "a").At)
			c.awaitBackups("an increment", func(job client.BackupJob) bool { return job.Chain.To >= written })
		}
		c.backUp()
		c.within(2*time.Minute, "it to be late", func() error {
			if job := c.backupJob(); !job.Late {
				return fmt.Errorf("%+v", job)
			}
			return nil
		})
		c.vault.Refuse = nil
		c.awaitBackups("a second chain", func(job client.BackupJob) bool { return job.Chain.Full > first })
		c.stopBackups()
		c.anyRestorableMoment(c.commits)
	})
}

// It is so full that not even the catalog can be replaced.
func TestFullDestinationIsPruned(t *testing.T) {
	playDisaster(t, 10*time.Second, func(c *cluster) {
		c.fillVault()
		if err := c.backUpInFull(time.Second); err != nil {
			c.fail("scenario", "with three chains expired, the backup ended in %v", err)
		}
		if _, err := c.admin.client.VerifyBackups(context.Background(), backupURL, client.VerifyOptions{}); err != nil {
			c.fail("scenario", "verifying ended in %v", err)
		}
	})
}

func TestFullDestinationKeepsOlderChainsIfTheNewestIsDamaged(t *testing.T) {
	playDisaster(t, 10*time.Second, func(c *cluster) {
		data := c.fillVault()
		c.vault.Get(data[len(data)-1])[0] ^= 1
		c.vault.Refuse = func(string, int) error { return errVault }
		err := c.backUpInFull(time.Second)
		if !errors.Is(err, client.ErrConflict) || c.vault.Get(data[0]) == nil {
			c.fail("scenario", "the backup ended in %v, and left %q", err, c.vault.Names())
		}
		c.vault.Refuse = nil
		c.backUp()
	})
}

// fillVault takes four full backups, leaves no room beside them, and returns their data files.
func (c *cluster) fillVault() (data []string) {
	for _, key := range keySpace {
		c.admin.putBytes(key, 2<<10)
	}
	for range 4 {
		c.eventually("a full backup", func() error { return c.backUpInFull(0) })
	}
	used := func() (size int) {
		for _, name := range c.vault.Names() {
			size += len(c.vault.Get(name))
		}
		return size
	}
	room := used()
	c.vault.Refuse = func(_ string, size int) error {
		if used()+size > room {
			return errVault
		}
		return nil
	}
	for _, name := range c.vault.Names() {
		if strings.HasPrefix(name, "data/") {
			data = append(data, name)
		}
	}
	c.driver.Sleep(5 * time.Second)
	return data
}

func TestStalledIncrementJoinsNoChainThatHasLostAFile(t *testing.T) {
	playDisaster(t, 10*time.Second, func(c *cluster) {
		c.admin.put("", "a")
		first := c.backUp().Chain.Full
		old := c.vault.Names()
		c.admin.put("", "a")
		c.vault.Refuse = func(name string, _ int) error {
			if !strings.HasPrefix(name, "data/") {
				return nil
			}
			c.vault.Swap(old[slices.IndexFunc(old, isOfFullBackup)], nil)
			c.vault.Refuse = nil
			return errVault
		}
		if c.backUp().Chain.Full == first {
			c.fail("scenario", "the backup is an increment of the broken chain")
		}
	})
}
