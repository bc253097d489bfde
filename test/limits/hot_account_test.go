package limits

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

// bank has one hot account in a range of its own, and many others in 15 more ranges.
type bank struct {
	*rig
	*books
	refusals atomic.Int64
}

const (
	hotAccount   = "hot"
	coldAccounts = 15_000
)

func coldAccount(i int) string { return fmt.Sprintf("account/%05d", i) }

func newBank(t testing.TB) *bank {
	options := devcluster.Options{}
	for i := 1000; i < coldAccounts; i += 1000 {
		options.SplitKeys = append(options.SplitKeys, []byte(coldAccount(i)))
	}
	options.SplitKeys = append(options.SplitKeys, []byte(hotAccount))
	b := &bank{rig: newRig(t, options), books: newBooks()}
	for i := 0; i < coldAccounts; i += 1000 {
		var deposits []client.Write
		for j := range 1000 {
			deposits = append(deposits, client.Add([]byte(coldAccount(i+j)), 300))
		}
		at, err := b.Batch(t.Context(), deposits)
		b.must(err)
		for j := range 1000 {
			b.note(coldAccount(i+j), entry{kind: added, at: at, amount: 300, balance: 300})
		}
	}
	return b
}

// transfer moves money into or out of the hot account, which is nearly always close to empty.
// The cold account is named first, so the client has to find the hot one for itself.
func (b *bank) transfer(c *client.Client) error {
	cold, amount := coldAccount(rand.IntN(coldAccounts)), 1+rand.Int64N(100)
	from, toHot := cold, amount
	if rand.IntN(100) < 51 {
		from, toHot = hotAccount, -amount
	}
	floors := map[string]client.Timestamp{cold: b.floor(cold), hotAccount: b.floor(hotAccount)}
	result, err := c.Txn(b.Context(), client.Txn{
		If:   []client.Condition{client.AtLeast([]byte(from), amount)},
		Then: []client.Write{client.Add([]byte(cold), -toHot), client.Add([]byte(hotAccount), toHot)},
	})
	if errors.Is(err, client.ErrConditionFailed) {
		b.refusals.Add(1)
		b.note(from, entry{kind: refused, at: result.ReadAt, floor: floors[from], amount: amount})
		return nil
	} else if err == nil {
		b.note(cold, entry{kind: added, at: result.At, floor: floors[cold], amount: -toHot, balance: result.Sums[0]})
		b.note(hotAccount, entry{kind: added, at: result.At, floor: floors[hotAccount], amount: toHot, balance: result.Sums[1]})
	}
	return err
}

func (b *bank) read(accounts ...string) error {
	keys, floors := make([][]byte, len(accounts)), make([]client.Timestamp, len(accounts))
	for i, account := range accounts {
		keys[i], floors[i] = []byte(account), b.floor(account)
	}
	versions, at, err := b.GetMany(b.Context(), keys, client.Current)
	for i, v := range versions {
		var balance int64
		if v.Exists {
			if balance, err = strconv.ParseInt(string(v.Value), 10, 64); err != nil {
				break
			}
		}
		b.note(accounts[i], entry{kind: seen, at: at, floor: floors[i], balance: balance})
	}
	return err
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
		accounts := []string{hotAccount}
		for j := range 1000 {
			accounts = append(accounts, coldAccount(i+j))
		}
		b.must(b.read(accounts...))
	}
	b.must(b.audit())
	return transfers, gets, audits
}

func TestTransfersThroughOneAccount(t *testing.T) {
	b := newBank(t)
	transfers, gets, audits := b.run(hotLoad{clients: 8, getters: 4, auditors: 2}, 3*time.Second)
	refusals := int(b.refusals.Load())
	b.must(errors.Join(atLeast(len(transfers)-refusals, 256, "transfers"), atLeast(refusals, 1, "refusals"), atLeast(len(gets), 8, "gets"), atLeast(len(audits), 4, "audits")))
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
