package traffic

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/ebbkv/ebb/internal/harness/drill/dataset"
	"github.com/ebbkv/ebb/internal/harness/drill/latency"
	"github.com/ebbkv/ebb/internal/harness/drill/record"
)

// Mix is a choice of requests.
type Mix struct {
	// The shares of all requests. What is left is point reads.
	Puts, Transfers, Creates, Lists float64
	// ByUpdate makes a transfer read both accounts and write them, instead of adding to their balances.
	ByUpdate bool
}

var (
	// Plain is 80% point reads and 20% point writes.
	Plain = Mix{Puts: 0.2}
	// Billing is Plain, but a tenth of the writes are transfers, a tenth create invoices, and 2% of the reads are lists.
	Billing = Mix{Puts: 0.16, Transfers: 0.02, Creates: 0.02, Lists: 0.016}
)

// WithUpdates returns the mix with its transfers made by reading and writing.
func (m Mix) WithUpdates() Mix {
	m.ByUpdate = true
	return m
}

// Kind is what a request does.
type Kind uint8

// The kinds of request, reads first.
const (
	Get Kind = iota
	List
	Overwrite
	Create
	Transfer
)

// Request is one drawn request. A list or a transfer names accounts, and a creation no key.
type Request struct {
	Kind       Kind
	Key, Other dataset.Key
	ByUpdate   bool
}

// IsWrite reports whether the request writes.
func (r Request) IsWrite() bool { return r.Kind >= Overwrite }

// Sample describes the request's outcome.
func (r Request) Sample(took time.Duration, err error) latency.Sample {
	return latency.Sample{Took: took, Write: r.IsWrite(), Transfer: r.Kind == Transfer, List: r.Kind == List, Create: r.Kind == Create, Failed: err != nil}
}

// Chooser draws one worker's share of a mix's requests.
type Chooser struct {
	// mix has the shares among this worker's requests.
	mix            Mix
	share          float64
	data           *dataset.Set
	keys, accounts *zipf
}

// NewChooser returns a chooser that gives no key more than the share `hottest` of all workers' requests (1 for no cap).
func NewChooser(data *dataset.Set, mix Mix, hottest float64) *Chooser {
	seed, hottestAccount := dataset.Mix(data.Seed+uint64(data.Worker)), 1.0
	if mix.Transfers > 0 {
		hottestAccount = hottest / (2 * mix.Transfers)
	}
	c := &Chooser{
		data:     data,
		keys:     newZipf(data.OwnAccounts()*dataset.Slots, data.Worker, data.Workers, hottest, seed),
		accounts: newZipf(data.OwnAccounts(), data.Worker, data.Workers, hottestAccount, dataset.Mix(seed)),
	}
	// A worker that owns hotter keys than the others sends more requests about keys.
	keys, accounts, even := c.keys.weight(), c.accounts.weight(), 1/float64(data.Workers)
	c.share = mix.Creates*even + (mix.Lists+mix.Transfers)*accounts + (1-mix.Creates-mix.Lists-mix.Transfers)*keys
	c.mix = Mix{
		Puts: mix.Puts * keys / c.share, Creates: mix.Creates * even / c.share,
		Lists: mix.Lists * accounts / c.share, Transfers: mix.Transfers * accounts / c.share, ByUpdate: mix.ByUpdate,
	}
	return c
}

// Share returns this worker's share of all workers' requests.
func (c *Chooser) Share() float64 { return c.share }

// Draw returns the next request.
func (c *Chooser) Draw(random *rand.Rand) Request {
	account := func() dataset.Key { return c.data.OwnAccount(c.accounts.draw(random)) }
	r, u := Request{Kind: Get}, random.Float64()
	switch m := c.mix; {
	case u < m.Creates:
		return Request{Kind: Create}
	case u < m.Creates+m.Lists:
		return Request{Kind: List, Key: account()}
	case u < m.Creates+m.Lists+m.Transfers:
		r = Request{Kind: Transfer, Key: account(), Other: account(), ByUpdate: m.ByUpdate}
		for r.Other == r.Key {
			r.Other = account()
		}
		return r
	case u < m.Creates+m.Lists+m.Transfers+m.Puts:
		r.Kind = Overwrite
	}
	r.Key = c.data.OwnLoaded(c.keys.draw(random))
	return r
}

// Do sends a request.
func (c *Client) Do(ctx context.Context, r Request) error {
	switch r.Kind {
	case List:
		return c.List(ctx, r.Key)
	case Overwrite:
		return c.Put(ctx, r.Key)
	case Create:
		return c.Put(ctx, c.Record.Issue())
	case Transfer:
		if adder, ok := c.Store.(Adder); ok && !r.ByUpdate {
			from, to := c.Data.Balance(r.Key, c.Record.Run), c.Data.Balance(r.Other, c.Record.Run)
			return adder.TransferByAdds(ctx, &c.Record.Balances, from, to, 1+rand.Int64N(100), -record.Credit)
		}
		return c.Transfer(ctx, r.Key, r.Other)
	default:
		return c.Get(ctx, r.Key)
	}
}

// Inside reports whether a request touches the damaged spans.
func (c *Client) Inside(r Request) bool {
	if r.Kind == List {
		return c.Data.Damaged(c.Data.InvoicesOf(r.Key).Start)
	}
	return c.Data.Damaged(r.Key)
}
