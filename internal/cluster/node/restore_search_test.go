package node_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

// The counter is 3 in the backup, rises to 9, and is forced down to 5. Only later backups still know of the 9.
func TestRestoreFindsACounterThatFellLittleAmongManyVersions(t *testing.T) {
	t.Parallel()
	restoreBeside := func(l *lab, mails int) error {
		_, c := l.cluster(1, client.Settings{})
		l.declareCounters(c, "n/")
		_, err := c.AlwaysLeave(ctx, [][]byte{[]byte("outbox/")}, nil)
		l.must(err)
		at := l.tagged(c, "app", addTo("n/a", 3), setTo("invoice/3", 3))
		l.backUp(c)
		l.tagged(c, "app", addTo("n/a", 6))
		mail, noise := make([]byte, 256<<10), rand.NewChaCha8([32]byte{})
		for i := range mails {
			_, _ = noise.Read(mail)
			l.tagged(c, "app", client.Put(fmt.Append(nil, "outbox/", i), mail))
		}
		_, err = c.Txn(ctx, client.Txn{Then: []client.Write{client.Delete([]byte("invoice/3")), setTo("n/a", 5)}, Force: true})
		l.must(err)
		l.driver.Sleep(time.Minute)
		l.backUp(c)
		_, err = c.Configure(ctx, client.Settings{Retention: 30 * time.Second})
		l.must(err)
		l.driver.Sleep(15 * time.Second)
		restore := &client.Restoration{URL: backupURL, At: at, RaiseCounters: true}
		_, err = c.Fixes().Run(ctx, client.FixPlan{Spans: []client.Span{client.Prefix([]byte("invoice/"))}, Restore: restore})
		l.must(err)
		counter, err := c.Get(ctx, []byte("n/a"))
		if l.must(err); string(counter.Value) != "9" {
			return fmt.Errorf("the counter is left at %s", counter.Value)
		}
		return nil
	}
	t.Run("few", func(t *testing.T) { inLab(t, func(l *lab) { l.must(restoreBeside(l, 1)) }) })
	t.Run("over 32 MiB", func(t *testing.T) { inLab(t, func(l *lab) { l.must(restoreBeside(l, 140)) }) })
}

// The counter is 3 in the backup, and 9 in a later chain that does not go on from it. Nothing says how high it was between them.
func TestRestoreFindsNumbersBeyondAGap(t *testing.T) {
	t.Parallel()
	restoreInto := func(heir bool) func(*lab) {
		return func(l *lab) {
			_, c := l.cluster(1, client.Settings{Retention: 5 * time.Second})
			l.declareCounters(c, "n/")
			at := l.tagged(c, "app", addTo("n/a", 3), setTo("invoice/3", 3))
			l.backUp(c)
			l.driver.Sleep(time.Minute)
			l.tagged(c, "app", addTo("n/a", 6))
			l.driver.Sleep(time.Minute)
			_, err := c.Backup(ctx, backupURL, client.BackupOptions{Full: true})
			if l.must(err); heir {
				_, c = l.cluster(1, client.Settings{})
				l.declareCounters(c, "n/")
			}
			_, err = c.Txn(ctx, client.Txn{Then: []client.Write{client.Delete([]byte("invoice/3")), setTo("n/a", 5)}, Force: true})
			l.must(err)
			l.driver.Sleep(time.Minute)
			restore := client.FixPlan{Spans: []client.Span{client.Prefix([]byte("invoice/"))}, Restore: &client.Restoration{URL: backupURL, At: at, RaiseCounters: true}}
			_, err = c.Fixes().Preview(ctx, restore)
			l.check(errors.Is(err, client.ErrRefused) && strings.Contains(err.Error(), "from at least 9 to 5"), "the preview ends with %v", err)
			_, err = c.Fixes().Run(ctx, restore)
			l.check(errors.Is(err, client.ErrRefused), "the restore ends with %v", err)
			l.tagged(c, "operator", addTo("n/a", 4))
			_, err = c.Fixes().Run(ctx, restore)
			l.must(err)
			l.expect(c, "invoice/3", "3")
		}
	}
	t.Run("its own cluster", func(t *testing.T) { inLab(t, restoreInto(false)) })
	t.Run("another", func(t *testing.T) { inLab(t, restoreInto(true)) })
}
