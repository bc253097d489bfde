package node_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

// Past 32 MiB of later versions of the left keys, a restore searches the backups only for the numbers that are below its backup's.
func TestRestoreFindsAFallenCounterAmongManyBackedUpVersions(t *testing.T) {
	for _, fallen := range []bool{false, true} {
		t.Run(fmt.Sprint("fallen: ", fallen), func(t *testing.T) {
			inLab(t, func(l *lab) {
				_, c := l.cluster(1, client.Settings{})
				l.declareCounters(c, "n/")
				_, err := c.AlwaysLeave(ctx, [][]byte{[]byte("outbox/")}, nil)
				l.must(err)
				at := l.tagged(c, "app", addTo("n/a", 3), addTo("n/b", 3), setTo("invoice/3", 3))
				l.backUp(c)
				l.tagged(c, "app", addTo("n/a", 6), addTo("n/b", 6))
				mail, noise := make([]byte, 256<<10), rand.NewChaCha8([32]byte{})
				for i := range 140 {
					_, _ = noise.Read(mail)
					l.tagged(c, "app", client.Put(fmt.Append(nil, "outbox/", i), mail))
				}
				damage := []client.Write{client.Delete([]byte("invoice/3"))}
				if fallen {
					damage = append(damage, setTo("n/a", 1))
				}
				done, err := c.Txn(ctx, client.Txn{Then: damage, Force: true})
				l.must(err)
				l.driver.Sleep(time.Minute)
				l.backUp(c)
				_, err = c.Configure(ctx, client.Settings{Retention: 30 * time.Second})
				l.must(err)
				l.driver.Sleep(15 * time.Second) // for the ranges to give up that history
				_, err = c.GetAt(ctx, []byte("n/a"), done.At)
				l.refused(err, client.ErrTooOld)

				restore := &client.Restoration{URL: backupURL, At: at}
				plan := client.FixPlan{Spans: []client.Span{client.Prefix([]byte("invoice/"))}, Restore: restore}
				if fallen {
					_, err = c.Fixes().Run(ctx, plan)
					l.refused(err, client.ErrRefused)
					restore.RaiseCounters = true
				}
				_, err = c.Fixes().Run(ctx, plan)
				l.must(err)
				l.expect(c, "invoice/3", "3")
				l.expect(c, "n/a", "9")
				l.expect(c, "n/b", "9")
			})
		})
	}
}
