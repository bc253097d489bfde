package traffic

import (
	"context"
	"errors"

	"github.com/ebbkv/ebb/internal/harness/drill/dataset"
	"github.com/ebbkv/ebb/internal/harness/drill/record"
)

// Client sends requests about one worker's keys, and has the record judge every answer.
type Client struct {
	Store  Store
	Data   *dataset.Set
	Record *record.Record
}

func (c *Client) observe(k dataset.Key, row Row) record.Version {
	return c.Record.Observe(k, row.Exists, row.Value, row.At, row.Tag)
}

// Get reads one key.
func (c *Client) Get(ctx context.Context, k dataset.Key) error {
	floor := c.Record.Floor(k)
	row, at, err := c.Store.Get(ctx, c.Data.Bytes(k))
	if err == nil {
		c.Record.Read(k, floor, at, c.observe(k, row))
	}
	return err
}

// List reads all of an account's invoices.
func (c *Client) List(ctx context.Context, account dataset.Key) error {
	invoices := c.Data.InvoicesOf(account)
	var floors [dataset.Slots]int64
	for i := range floors {
		floors[i] = c.Record.Floor(invoices.Start + dataset.Key(i))
	}
	var got [dataset.Slots]record.Version
	rest := invoices
	at, err := c.Store.Scan(ctx, c.Data.Bytes(invoices.Start), append(c.Data.Bytes(invoices.End-1), 0), 0, func(row Row) {
		k, ok := c.Data.Parse(row.Key)
		if !ok || !rest.Contains(k) {
			c.Record.Check(false, "the list of account %d's invoices has %q out of place", account, row.Key)
			return
		}
		got[k-invoices.Start], rest.Start = c.observe(k, row), k+1
	})
	if err != nil {
		return err
	}
	for i, v := range got {
		c.Record.Read(invoices.Start+dataset.Key(i), floors[i], at, v)
	}
	return nil
}

// Write makes some changes in one transaction, and returns its timestamp.
func (c *Client) Write(ctx context.Context, tag record.Tag, changes ...record.Change) (int64, error) {
	w := c.Record.Begin(tag, changes...)
	at, err := c.Store.Write(ctx, tag.String(), c.puts(w)...)
	c.end(w, at, err)
	return at, err
}

// Put gives one key a new value.
func (c *Client) Put(ctx context.Context, k dataset.Key) error {
	_, err := c.Write(ctx, record.Untagged, record.Change{Key: k})
	return err
}

// Transfer updates two accounts on condition that neither has changed since it was read.
func (c *Client) Transfer(ctx context.Context, from, to dataset.Key) error {
	accounts := [2]dataset.Key{from, to}
	floors := [2]int64{c.Record.Floor(from), c.Record.Floor(to)}
	w := c.Record.Begin(record.Untagged, record.Change{Key: from}, record.Change{Key: to})
	var seen [2]record.Version
	at, err := c.Store.Transfer(ctx, [2]Put(c.puts(w)), func(rows [2]Row) {
		for i, k := range accounts {
			if seen[i] = c.observe(k, rows[i]); !rows[i].Pending {
				c.Record.Read(k, 0, max(floors[i], seen[i].At), seen[i])
			}
		}
	})
	if err == nil {
		// No lost update: what it read last, pending or not, was still there just before it committed.
		for i, k := range accounts {
			c.Record.Read(k, 0, at-1, seen[i])
		}
	}
	c.end(w, at, err)
	return err
}

func (c *Client) puts(w *record.Write) []Put {
	puts := make([]Put, len(w.Changes))
	for i, change := range w.Changes {
		puts[i].Key = c.Data.Bytes(change.Key)
		if !change.Delete {
			puts[i].Value = c.Data.Value(change.Key, w.ID)
		}
	}
	return puts
}

func (c *Client) end(w *record.Write, at int64, err error) {
	switch {
	case err == nil:
		c.Record.Acknowledged(w, at)
	case errors.Is(err, ErrNotWritten):
		c.Record.Refused(w)
	default:
		c.Record.Unknown(w)
	}
}

// Take adds a row of a long scan to an answer. This is all the checking that a timed scan includes:
// decoding the key, and comparing the value's bytes with those that its write id stands for.
func (c *Client) Take(answer *record.Answer, row Row) {
	if k, ok := c.Data.Parse(row.Key); ok {
		answer.Add(record.Fact{Key: k, Version: c.observe(k, row)})
	} else {
		c.Record.Check(false, "a scan returned %q, which was never written", row.Key)
	}
}
