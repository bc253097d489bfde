package node_test

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// bill sends a transaction until it is decided, and reports whether it is the one that has its key.
func (l *lab) bill(c *client.Client, message int, invoice string) (own bool) {
	txn := client.Txn{IdempotencyKey: fmt.Sprint("message-", message), Then: []client.Write{client.Put([]byte(invoice), nil), client.Add([]byte("owed"), 1)}}
	l.within(time.Minute, func() error {
		_, err := c.Txn(ctx, txn)
		if own = err == nil; errors.Is(err, client.ErrKeyReused) {
			return nil
		}
		return err
	})
	return own
}

// besideRestarts has several tasks each work through the same messages, while the machines restart in turn with this build's versions.
func (l *lab) besideRestarts(machines []*machine, tasks int, handle func(c *client.Client, task, message int)) (messages int) {
	running, last := sched.NewGroup(l.driver), -1
	for task := range tasks {
		c := l.client(machines...)
		running.Go(func() {
			for message := 0; last < 0 || message < last; message++ {
				messages = max(messages, message+1)
				handle(c, task, message)
				l.driver.Sleep(l.world.Spread(time.Microsecond, 20*time.Millisecond))
			}
		})
	}
	for _, m := range machines {
		l.driver.Sleep(500 * time.Millisecond)
		l.upgrade(m, nil)
	}
	l.atVersion(l.client(machines...), pb.BuildVersions().Newest)
	l.driver.Sleep(time.Second)
	last = messages
	running.Wait()
	return messages
}

// The handlers of one message draw different invoices, in different ranges. All add to one busy key, so they run in groups whose home is there.
func TestOneMessageIsBilledOnceWhateverItsHandlersWrite(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(3, client.Settings{}, "a", "b", "c", "o", "p", string(keys.ReceiptKey([]byte("middle"))))
		billed := map[int]int{}
		const handlers, queues = 3, 4
		messages := l.besideRestarts(machines, handlers*queues, func(c *client.Client, task, message int) {
			if message = message*queues + task/handlers; l.bill(c, message, fmt.Sprintf("%c/%d", 'a'+task%handlers, message)) {
				billed[message]++
			}
		})
		for message := range messages * queues {
			l.check(billed[message] == 1, "message %d was billed by %d handlers", message, billed[message])
		}
		l.expect(c, "owed", strconv.Itoa(messages*queues))
	})
}

func TestCopiesApplyOnceWhileReceiptsMoveToTheirOwnKeys(t *testing.T) {
	inLab(t, func(l *lab) {
		machines := l.add(3)
		for _, m := range machines {
			l.upgrade(m, &pb.Versions{Oldest: pb.Version5, Newest: pb.Version5})
		}
		c := l.client(machines...)
		l.must(c.Init(ctx, client.InitOptions{SplitKeys: [][]byte{[]byte("b"), []byte("p")}}))
		bill := func(c *client.Client, _, message int) {
			l.check(l.bill(c, message, fmt.Sprint("a/", message)), "a copy of message %d was taken for another transaction", message)
		}
		messages := l.besideRestarts(machines, 3, bill)
		for message := range messages {
			bill(c, 0, message)
		}
		l.expect(c, "owed", strconv.Itoa(messages))
		l.check(l.bill(c, messages, "a/new") && !l.bill(c, messages, "b/new"), "the upgraded cluster does not know a key under another first write")
	})
}

// Under the rule of 0.5.0, a handler could draw a number and issue the invoice with one key. It has crashed between the two.
func TestKeyFromBeforeVersion6KeepsItsRule(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.clusterHeldAt(pb.Version5)
		draw := client.Txn{IdempotencyKey: "message-0", Then: []client.Write{client.Add([]byte("number"), 1)}}
		_, err := c.Txn(ctx, draw)
		l.must(err)
		l.upgrade(machines[2], nil)
		l.atVersion(c, uint32(pb.GateNewest))
		l.driver.Sleep(10 * time.Second)

		l.check(l.bill(c, 0, "invoice/1"), "the receipt of the draw was taken for the invoice's")
		l.check(!l.bill(c, 0, "invoice/2"), "a use from version 6 on did not count for every first write")
		again, err := c.Txn(ctx, draw)
		l.check(err == nil && again.Replayed, "the draw was not found beside its own first write: %v", err)
		l.expect(c, "number", "1")
		l.expect(c, "owed", "1")
	})
}

// Its other range prepares it long after its first date has expired, so it commits only if its renewals follow it.
func TestForwardedLargeTransactionIsRenewed(t *testing.T) {
	inLab(t, func(l *lab) {
		_, c := l.cluster(3, client.Settings{}, "a", "b", "c", "d", "e")
		ranges := l.ranges(c)
		var first []byte
		for _, r := range ranges[1:] {
			if r.Leader != ranges[len(ranges)-1].Leader {
				first = r.Span.Start
			}
		}
		l.check(first != nil, "one node leads every range")
		l.network.Sturdy = true
		l.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
			if req, _ := message.(*pb.Request); req.GetPrepare() != nil {
				return 12 * time.Second, false
			}
			return 0, false
		}
		txn := client.Txn{IdempotencyKey: "large"}
		for i := range 14 {
			txn.Then = append(txn.Then, client.Put(fmt.Append(nil, string(first), i), make([]byte, 1<<20)))
		}
		patient, cancel := l.driver.WithTimeout(ctx, 20*time.Second)
		defer cancel()
		_, err := c.Txn(patient, txn)
		l.must(err)
	})
}

func TestResendDoesNotApplyAgainIfItsReceiptKeyWasLost(t *testing.T) {
	inLab(t, func(l *lab) {
		splits := alphabet()[:13]
		for i := range 13 {
			splits = append(splits, string(keys.ReceiptKey([]byte{byte(i)})))
		}
		_, c := l.cluster(9, client.Settings{}, splits...)
		l.driver.Sleep(30 * time.Second)
		ranges := l.ranges(c)[1:]
		dead := ranges[13+slices.IndexFunc(ranges[13:], func(r client.Range) bool { return slices.Min(r.Voters) > 3 })]
		sound := ranges[slices.IndexFunc(ranges, func(r client.Range) bool {
			return !slices.ContainsFunc(r.Voters, func(id uint32) bool { return slices.Contains(dead.Voters, id) })
		})]
		balance := string(sound.Span.Start) + "/n"
		txn := client.Txn{IdempotencyKey: "0", Then: []client.Write{client.Add([]byte(balance), 1)}}
		for i := 0; !dead.Span.Contains(keys.ReceiptKey([]byte(txn.IdempotencyKey))); i++ {
			txn.IdempotencyKey = strconv.Itoa(i)
		}
		l.refused(l.resendAcrossALoss(c, dead, txn), client.ErrUnknownOutcome)
		l.expect(c, balance, "1")
	})
}

func TestReceiptKeyDoesNotVouchForALostWrite(t *testing.T) {
	inLab(t, func(l *lab) {
		c, dead, key := l.atRest()
		txn := client.Txn{IdempotencyKey: "once", Then: []client.Write{client.Add([]byte(key+"/n"), 1)}}
		l.refused(l.resendAcrossALoss(c, dead, txn), client.ErrUnknownOutcome)
	})
}

// The tries that a node forwards have its serial numbers, which must not be taken for those of the transaction's sender.
func TestForwardedTryIsNotTakenForACopy(t *testing.T) {
	inLab(t, func(l *lab) {
		_, c := l.cluster(3, client.Settings{}, alphabet()...)
		l.network.Sturdy = true
		interrupted := 0
		l.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
			if resp, _ := message.(*pb.Response); resp.GetError().GetCode() == pb.Code_INTERRUPTED {
				interrupted++
			}
			return 0, false
		}
		for message, key := range alphabet() {
			l.bill(c, message, key)
		}
		l.check(interrupted == 0, "%d tries were interrupted", interrupted)
	})
}

// The condition fails in the receipt key's range and in another, in a group and alone.
func TestForgottenFailureLeavesItsKeyUnused(t *testing.T) {
	inLab(t, func(l *lab) {
		_, c := l.cluster(3, client.Settings{}, "a", "z")
		for i, shape := range []struct {
			tested, written string
			padding         int
			reads           []client.Span
		}{{"z", "z/", 0, nil}, {"a", "z/", 0, nil}, {"z", "a/", 100 << 10, nil}, {"a", "z/", 100 << 10, nil}, {"a", "a/", 0, []client.Span{client.Prefix([]byte("b"))}}} {
			send := func(condition func([]byte) client.Condition) error {
				_, err := c.Txn(ctx, client.Txn{
					IdempotencyKey: fmt.Sprint(i), ForgetFailure: true, If: []client.Condition{condition([]byte(shape.tested))},
					Then: []client.Write{client.Put([]byte(shape.written), make([]byte, shape.padding))}, Reads: shape.reads,
				})
				return err
			}
			l.refused(send(client.Absent), client.ErrConditionFailed)
			l.must(send(client.Exists))
			l.refused(send(client.Absent), client.ErrKeyReused)
		}
	})
}
