//go:build integration

package limits

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/drill"
	"github.com/ebbkv/ebb/internal/harness/drill/record/books"
)

// bank has one hot account in a range of its own, and many others in 15 more ranges.
type bank struct {
	*rig
	books    books.Books
	refusals atomic.Int64
}

const coldAccounts = 15_000

var hotAccount = []byte("hot")

func coldAccount(i int) []byte { return fmt.Appendf(nil, "account/%05d", i) }

// coldThousand returns the accounts of one range.
func coldThousand(first int) (accounts [][]byte) {
	for i := range 1000 {
		accounts = append(accounts, coldAccount(first+i))
	}
	return accounts
}

func newBank(t testing.TB) *bank {
	options := devcluster.Options{}
	for i := 1000; i < coldAccounts; i += 1000 {
		options.SplitKeys = append(options.SplitKeys, coldAccount(i))
	}
	options.SplitKeys = append(options.SplitKeys, hotAccount)
	b := &bank{rig: newRig(t, options)}
	for i := 0; i < coldAccounts; i += 1000 {
		b.must(b.teller(b.Client).Deposit(t.Context(), 300, coldThousand(i)...))
	}
	return b
}

func (b *bank) teller(c *client.Client) drill.Teller { return drill.Teller{Books: &b.books, Client: c} }

// transfer moves money into or out of the hot account, which is nearly always close to empty.
func (b *bank) transfer(c *client.Client) error {
	from, to := coldAccount(rand.IntN(coldAccounts)), hotAccount
	if rand.IntN(100) < 51 {
		from, to = to, from
	}
	made, err := b.teller(c).Transfer(b.Context(), from, to, 1+rand.Int64N(100), 0)
	if !made && err == nil {
		b.refusals.Add(1)
	}
	return err
}

func (b *bank) read(accounts ...[]byte) error {
	return b.teller(b.Client).Read(b.Context(), accounts...)
}

// hotLoad is what runs beside 256 callers that transfer.
type hotLoad struct {
	// clients is how many Client values the callers share. Each has its own connections and knows only its own answers.
	clients int
	// getters read the hot account, and auditors read it together with another, each without a pause.
	getters, auditors int
}

// run checks every answer, and returns how long each transfer, get and audit took.
func (b *bank) run(load hotLoad, length time.Duration) (transfers, gets, audits []time.Duration) {
	clients := make([]*client.Client, load.clients)
	for i := range clients {
		c, err := client.Open(client.Options{Endpoints: b.Endpoints(), Timeout: 20 * time.Second})
		b.must(err)
		defer c.Close()
		clients[i] = c
	}
	stopTransfers := b.repeat(256, func(w, _ int) error { return b.transfer(clients[w%len(clients)]) })
	stopGets := b.repeat(load.getters, func(int, int) error { return b.read(hotAccount) })
	stopAudits := b.repeat(load.auditors, func(int, int) error { return b.read(hotAccount, coldAccount(rand.IntN(coldAccounts))) })
	time.Sleep(length)
	transfers, gets, audits = stopTransfers(), stopGets(), stopAudits()
	for i := 0; i < coldAccounts; i += 1000 {
		b.must(b.read(append(coldThousand(i), hotAccount)...))
	}
	_, err := b.books.Audit(0)
	b.must(err)
	return transfers, gets, audits
}

func TestTransfersThroughOneAccount(t *testing.T) {
	b := newBank(t)
	load := hotLoad{clients: 8, getters: 4, auditors: 2}
	transfers, gets, audits := b.run(load, 3*time.Second)
	b.must(errors.Join(atLeast(len(transfers)-int(b.refusals.Load()), 256, "transfers"), atLeast(len(gets), 8, "gets"), atLeast(len(audits), 4, "audits")))
	// The balance is a random walk, and may not have come back to zero yet.
	for more := 0; more < 40 && b.refusals.Load() == 0; more++ {
		b.run(load, 3*time.Second)
	}
	b.must(atLeast(int(b.refusals.Load()), 1, "refusals"))
}

// BenchmarkHotAccount has 256 callers make transfers that may not overdraw, all across ranges and all
// through one account, for 20 s from a cold start. Refused transfers are not counted in the rate.
func BenchmarkHotAccount(b *testing.B) {
	const length = 20 * time.Second
	for _, load := range []hotLoad{{8, 8, 0}, {256, 8, 0}, {8, 8, 8}, {256, 8, 8}} {
		b.Run(fmt.Sprintf("%+v", load), func(b *testing.B) {
			bank := newBank(b)
			cpu := func() float64 { return bank.node(0).CPUSeconds + bank.node(1).CPUSeconds + bank.node(2).CPUSeconds }
			before := cpu()
			transfers, gets, audits := bank.run(load, length)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric((cpu()-before)/length.Seconds(), "cores")
			b.ReportMetric(float64(bank.refusals.Load())/length.Seconds(), "refused/s")
			report := func(name string, took []time.Duration, n int) {
				if n > 0 {
					b.ReportMetric(float64(n)/length.Seconds(), name+"s/s")
					b.ReportMetric(took[len(took)*99/100].Seconds()*1000, name+"-p99-ms")
					b.ReportMetric(took[len(took)-1].Seconds()*1000, name+"-max-ms")
				}
			}
			report("transfer", transfers, len(transfers)-int(bank.refusals.Load()))
			report("get", gets, len(gets))
			report("audit", audits, len(audits))
		})
	}
}
