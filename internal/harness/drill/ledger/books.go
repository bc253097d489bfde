package ledger

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/ebbkv/ebb/client"
)

// Books is what one reading of a service's tenants adds up to.
type Books struct {
	At int64
	// Rows and Checksum describe every row, for Replay.
	Rows, Checksum int64
	// Unbalanced counts the accounts whose balance, invoices, index and postings disagree, each a sign of a cut transaction.
	Unbalanced int

	// Invoices counts the invoices, and Billed sums their totals.
	Invoices, Billed int64

	// accounts begins with the account first.
	first    int
	accounts []account
}

// account has sums that are each zero if an account's rows agree.
type account struct {
	// unexplained is the balance, less the invoices, plus the payments and what was moved out.
	unexplained int64
	// unindexed and unpaid are checksums: of the invoices less the index entries, and of the paid invoices less the payments.
	unindexed, unpaid int64
}

// Books reads the ledger as of a time, and checks every account against its own rows.
func (s *Service) Books(ctx context.Context, at client.Timestamp) (*Books, error) {
	return s.books(ctx, at, client.ScanOptions{At: at})
}

// BooksAfter is Books for the ledger as a previewed rewind would leave it.
func (s *Service) BooksAfter(ctx context.Context, view *client.View) (*Books, error) {
	return s.books(ctx, view.At(), client.ScanOptions{AfterRewind: view})
}

func (s *Service) books(ctx context.Context, at client.Timestamp, options client.ScanOptions) (*Books, error) {
	readers := min(8, len(s.tenants))
	parts := make([]Books, readers)
	group, ctx := errgroup.WithContext(ctx)
	for n := range parts {
		spans := s.spansOf(s.first+len(s.tenants)*n/readers, s.first+len(s.tenants)*(n+1)/readers)
		parts[n].first, parts[n].accounts = s.first*accountsPerTenant, make([]account, len(s.floors))
		group.Go(func() error { return s.read(ctx, spans, at, options, &parts[n]) })
	}
	if err := group.Wait(); err != nil {
		return nil, fmt.Errorf("reading the ledger as of %v: %w", at, err)
	}
	return s.total(int64(at), parts), nil
}

func (s *Service) read(ctx context.Context, spans []client.Span, at client.Timestamp, options client.ScanOptions, b *Books) error {
	for row, err := range s.Client().Scan(ctx, spans, options).Borrow() {
		if err != nil {
			return err
		}
		if err := b.enter(s.fromTable(row.Key), row.Value); err != nil {
			s.Check(false, "%s as of %v: %v", row.Key, at, err)
		}
		b.Rows, b.Checksum = b.Rows+1, b.Checksum+rowID(keyID(row.Key), valueID(row.Value))
	}
	return nil
}

// enter adds one row to the accounts that it concerns.
func (b *Books) enter(key, value []byte) (err error) {
	of := func(n int) *account {
		if n < b.first || n >= b.first+len(b.accounts) {
			err = fmt.Errorf("there is no account %d", n)
			return new(account)
		}
		return &b.accounts[n-b.first]
	}
	fields := append(bytes.Split(key, []byte("/")), nil, nil)
	first, _ := strconv.Atoi(string(fields[1])) // a malformed key is caught by the checksum
	second, _ := strconv.Atoi(string(fields[2]))
	switch string(fields[0]) + "/" {
	case balances:
		of(first).unexplained += valueID(value)
	case index:
		of(first).unindexed -= rowID(uint64(second), valueID(value))
	case invoices:
		var row invoice
		err = json.Unmarshal(value, &row)
		b.Invoices, b.Billed = b.Invoices+1, b.Billed+row.Total
		a, id := of(row.Account), rowID(uint64(row.Number), row.Total)
		if a.unexplained, a.unindexed = a.unexplained-row.Total, a.unindexed+id; row.Paid {
			a.unpaid += id
		}
	case postings:
		var row posting
		err = json.Unmarshal(value, &row)
		if of(row.From).unexplained += row.Amount; row.Invoice != 0 {
			of(row.From).unpaid -= rowID(uint64(row.Invoice), row.Amount)
		} else {
			of(row.To).unexplained -= row.Amount
		}
	}
	return err
}

func (s *Service) total(at int64, parts []Books) *Books {
	b := &Books{At: at}
	for _, part := range parts {
		b.Rows, b.Checksum = b.Rows+part.Rows, b.Checksum+part.Checksum
		b.Invoices, b.Billed = b.Invoices+part.Invoices, b.Billed+part.Billed
	}
	for n := range s.floors {
		var sum account
		for _, part := range parts {
			a := part.accounts[n]
			sum = account{sum.unexplained + a.unexplained, sum.unindexed + a.unindexed, sum.unpaid + a.unpaid}
		}
		if sum != (account{}) {
			b.Unbalanced++
		}
		s.Check(sum == account{}, "as of %d account %d does not balance: its balance is off by %d; its index agrees: %t; its payments agree: %t",
			at, parts[0].first+n, sum.unexplained, sum.unindexed == 0, sum.unpaid == 0)
	}
	return b
}
