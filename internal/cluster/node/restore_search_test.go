package node_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

// The counter is 3 in the backup, rises to 9, and is forced down to 5. Only later backups still know of the 9.
func TestRestoreMissesACounterThatFellLittleAmongManyVersions(t *testing.T) {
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
	t.Run("over 32 MiB", func(t *testing.T) { inLab(t, func(l *lab) { knownbug.Shows(t, "left at 5", restoreBeside(l, 140)) }) })
}
