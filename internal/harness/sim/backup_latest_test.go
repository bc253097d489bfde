package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

// A stalled full backup ends at an earlier moment than the increments that it made way for. Callers restore to Chain.To.
func TestLatestMomentOfAJobNeverGoesBack(t *testing.T) {
	playDisaster(t, 10*time.Second, func(c *cluster) {
		c.startBackups(client.BackupSchedule{Every: 10 * time.Second, FullEvery: 15 * time.Second})
		first := c.backupJob().Chain.Full
		c.vault.Refuse = func(name string, _ int) error {
			if isOfFullBackup(name) {
				return errVault
			}
			return nil
		}
		c.awaitBackups("a full backup to fail", func(job client.BackupJob) bool { return job.Error != "" })
		written := client.Timestamp(c.admin.put("", "a").At)
		c.awaitBackups("an increment", func(job client.BackupJob) bool { return job.Chain.To >= written })
		c.vault.Refuse = func(name string, _ int) error {
			if strings.HasPrefix(name, "data/") && !isOfFullBackup(name) && !strings.HasPrefix(name, fmt.Sprint("data/", int64(first))) {
				return errVault
			}
			return nil
		}
		c.awaitBackups("a second chain", func(job client.BackupJob) bool { return job.Chain.Full > first })
		if job := c.backupJob(); job.Chain.To < written {
			c.fail("backup", "the job ends at %d, though it had got to %d", job.Chain.To, written)
		}
		c.vault.Refuse = nil
		c.stopBackups()
	})
}
