package traffic

import (
	"context"
	"math/rand/v2"

	"github.com/ebbkv/ebb/internal/harness/drill/dataset"
)

// Mix is a choice of requests.
type Mix struct {
	// The shares of all requests. What is left is point reads.
	Puts, Transfers, Creates, Lists float64
}

var (
	// Plain is 80% point reads and 20% point writes.
	Plain = Mix{Puts: 0.2}
	// Billing is Plain, but a tenth of the writes are transfers, a tenth create invoices, and 2% of the reads are lists.
	Billing = Mix{Puts: 0.16, Transfers: 0.02, Creates: 0.02, Lists: 0.016}
)

type kind uint8

const (
	get kind = iota
	list
	put
	create
	transfer
)

// Request is one drawn request.
type Request struct {
	kind       kind
	key, other dataset.Key
}

// IsWrite reports whether the request writes.
func (r Request) IsWrite() bool { return r.kind >= put }

// Chooser draws a mix's requests.
type Chooser struct {
	mix            Mix
	data           *dataset.Set
	keys, accounts *zipf
	// The largest share of the draws that one key, or one account, may get.
	mostForKey, mostForAccount float64
}

// NewChooser returns a chooser that gives no key more than the share `hottest` of the requests (1 for no cap).
func NewChooser(data *dataset.Set, mix Mix, hottest float64) *Chooser {
	seed := dataset.Mix(data.Seed + uint64(data.Worker))
	c := &Chooser{
		mix: mix, data: data, mostForKey: hottest, mostForAccount: 1,
		keys: newZipf(data.OwnAccounts()*dataset.Slots, seed), accounts: newZipf(data.OwnAccounts(), dataset.Mix(seed)),
	}
	if mix.Transfers > 0 {
		c.mostForAccount = hottest / (2 * mix.Transfers)
	}
	return c
}

// Draw returns the next request.
func (c *Chooser) Draw(random *rand.Rand) Request {
	account := func() dataset.Key { return c.data.OwnAccount(c.accounts.draw(random, c.mostForAccount)) }
	r, u := Request{kind: get}, random.Float64()
	switch m := c.mix; {
	case u < m.Creates:
		return Request{kind: create}
	case u < m.Creates+m.Lists:
		return Request{kind: list, key: account()}
	case u < m.Creates+m.Lists+m.Transfers:
		r = Request{kind: transfer, key: account(), other: account()}
		for r.other == r.key {
			r.other = account()
		}
		return r
	case u < m.Creates+m.Lists+m.Transfers+m.Puts:
		r.kind = put
	}
	r.key = c.data.OwnLoaded(c.keys.draw(random, c.mostForKey))
	return r
}

// Do sends a request.
func (c *Client) Do(ctx context.Context, r Request) error {
	switch r.kind {
	case list:
		return c.List(ctx, r.key)
	case put:
		return c.Put(ctx, r.key)
	case create:
		return c.Put(ctx, c.Record.Issue())
	case transfer:
		return c.Transfer(ctx, r.key, r.other)
	default:
		return c.Get(ctx, r.key)
	}
}

// inside reports whether a request touches the damaged spans.
func (c *Client) inside(r Request) bool {
	if r.kind == list {
		return c.Data.Damaged(c.Data.InvoicesOf(r.key).Start)
	}
	return c.Data.Damaged(r.key)
}
