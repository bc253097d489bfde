package sim

import (
	"bytes"
	"context"
	"errors"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

// A bit flips at rest in the newest of four chains, and the other three have expired.
func TestChainsExpireOnlyBehindASoundOne(t *testing.T) {
	for name, backUp := range map[string]func(*cluster){
		"once": func(c *cluster) {
			c.eventually("a backup", func() error {
				_, err := c.admin.client.Backup(context.Background(), backupURL, client.BackupOptions{Keep: time.Second})
				return err
			})
		},
		"scheduled": func(c *cluster) {
			c.schedule(client.BackupSchedule{Every: time.Second, Keep: time.Second})
		},
	} {
		t.Run(name, func(t *testing.T) {
			playDisaster(t, 10*time.Second, func(c *cluster) {
				data := c.fillVault()
				damaged := c.backupJob().Chain.Full
				c.vault.Refuse = nil
				c.vault.Get(data[len(data)-1])[0] ^= 1
				backUp(c)
				c.awaitDeletion(data[0])
				if c.backupJob().Chain.Full == damaged {
					c.fail("scenario", "only the damaged chain is left")
				}
				c.stopBackups()
				if _, err := c.admin.client.VerifyBackups(context.Background(), backupURL, client.VerifyOptions{Latest: true}); err != nil {
					c.fail("scenario", "verifying the latest chain ended in %v", err)
				}
			})
		})
	}
}

// By the schedule's next backup, the chain that was read may no longer be sound.
func TestChainsExpireAsSoonAsALaterOneHasBeenRead(t *testing.T) {
	playDisaster(t, 10*time.Second, func(c *cluster) {
		data := c.fillVault()
		c.vault.Refuse = nil
		c.schedule(client.BackupSchedule{Every: time.Hour, Keep: time.Second})
		c.backUp()
		c.awaitDeletion(data[0])
		c.stopBackups()
	})
}

// One of the outages begins between the end of the reading and the backup that would act on it.
func TestReadingVouchesForNothingAfterAnOutageOfTheStore(t *testing.T) {
	for delay := time.Duration(0); delay < 300*time.Millisecond; delay += 50 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			playDisaster(t, time.Minute, func(c *cluster) {
				data := c.fillVault()
				c.vault.Refuse = nil
				read, odds := c.backupJob().Chain, c.vault.failOdds
				c.driver.Sleep(20 * time.Second)
				c.schedule(client.BackupSchedule{Every: 20 * time.Second, Keep: time.Second})
				for c.backupJob().Chain.To == read.To {
					c.driver.Sleep(10 * time.Millisecond)
				}
				c.driver.Sleep(delay)
				c.vault.failOdds = 1
				c.driver.Sleep(30 * time.Second)
				stayed := c.vault.Get(data[0]) != nil
				c.vault.Get(data[len(data)-1])[0] ^= 1
				c.vault.failOdds = odds
				if c.awaitDeletion(data[0]); stayed && c.backupJob().Chain.Full == read.Full {
					c.fail("scenario", "only the damaged chain is left")
				}
				c.stopBackups()
			})
		})
	}
}

func (c *cluster) awaitDeletion(file string) {
	c.within(time.Minute, file+" to go", func() error {
		if c.vault.Get(file) != nil {
			return errors.New("it is still there")
		}
		return nil
	})
}

func TestPurgeLeavesErasedBytesInEarlierBackups(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		y := c.newTenancy(2)
		gone := y.tenants[0]
		c.vault = new(vault)
		c.backUp()
		y.eraseSoon(gone)
		y.awaitPurged()
		var verdict error
		for _, name := range c.vault.Names() {
			if bytes.Contains(c.vault.Get(name), gone.Value) {
				verdict = errors.New("the backup still has the secret in " + name)
			}
		}
		knownbug.Shows(t, "still has the secret", verdict)
		y.end()
	})
}
