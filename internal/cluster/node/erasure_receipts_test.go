package node_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/keys"
)

// The receipt keys sort after all text, so they are among the keys of every span without an end.
func TestErasureWithoutAnEndSparesIdempotencyKeys(t *testing.T) {
	inLab(t, func(l *lab) {
		splits := alphabet()[:13]
		for i := range 13 {
			splits = append(splits, string(keys.ReceiptKey([]byte{byte(i)})))
		}
		_, c := l.cluster(9, client.Settings{Retention: 10 * time.Second}, splits...)
		l.driver.Sleep(30 * time.Second)
		const messages = 100
		billAll := func(from, to int, invoice string, own bool) {
			for message := from; message < to; message++ {
				l.check(l.bill(c, message, invoice) == own, "message %d was billed as %s: %v", message, invoice, !own)
			}
		}
		billAll(0, messages/2, "a/first", true)
		_, err := c.Erase(ctx, []client.Span{{Start: []byte("zz")}}, "asked")
		l.must(err)
		billAll(messages/2, messages, "a/first", true)
		billAll(messages/2, messages, "a/first", true) // copies get the first answer
		billAll(0, messages, "b/hidden", false)

		l.driver.Sleep(3 * time.Minute)
		erasures, err := c.Erasures(ctx)
		l.check(err == nil && erasures[0].PurgedAt != 0, "the erasures are %+v, %v", erasures, err)
		billAll(0, messages, "c/purged", false)
		beside := keys.Next(keys.ReceiptKey([]byte("late"))) // an erased key in the range of the receipt
		late := client.Txn{IdempotencyKey: "late", Then: []client.Write{client.Put([]byte("a/late"), nil), client.Put(beside, nil)}}
		_, err = c.Txn(ctx, late)
		l.refused(err, client.ErrErased)
		l.check(!errors.Is(err, client.ErrUnknownOutcome), "a new transaction got %v", err)

		l.backUp(c)
		ranges := l.ranges(c)[14:]
		dead := ranges[slices.IndexFunc(ranges, func(r client.Range) bool { return slices.Min(r.Voters) > 3 })]
		l.recover(c, client.RecoverOptions{Lost: dead.Voters, Backup: backupURL})
		billAll(0, messages, "d/restored", false)
	})
}
