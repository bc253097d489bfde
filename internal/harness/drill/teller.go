package drill

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/harness/drill/record/books"
)

// Teller makes requests about balances, and notes every answer in the books.
type Teller struct {
	Books  *books.Books
	Client *client.Client
}

// Transfer moves an amount between two accounts, unless that would take the first below least, and reports whether it did.
func (t Teller) Transfer(ctx context.Context, from, to []byte, amount, least int64) (made bool, err error) {
	return NoteTransfer(t.Books, from, to, amount, least, func() (client.TxnResult, error) {
		return t.Client.Txn(ctx, client.Txn{
			If: []client.Condition{client.AtLeast(from, least+amount)}, Then: []client.Write{client.Add(from, -amount), client.Add(to, amount)},
		})
	})
}

// NoteTransfer is Teller.Transfer for a caller that sends the transaction itself.
func NoteTransfer(b *books.Books, from, to []byte, amount, least int64, send func() (client.TxnResult, error)) (made bool, err error) {
	out, in := b.Account(from).Begin(-amount), b.Account(to).Begin(amount)
	result, err := send()
	switch {
	case err == nil:
		out.Made(int64(result.At), result.Sums[0])
		in.Made(int64(result.At), result.Sums[1])
		return true, nil
	case errors.Is(err, client.ErrConditionFailed):
		out.Refused(int64(result.ReadAt), least+amount)
		in.Dropped()
		return false, nil
	case !errors.Is(err, client.ErrUnknownOutcome):
		out.Dropped()
		in.Dropped()
	}
	return false, err
}

// Deposit adds an amount to each of some accounts.
func (t Teller) Deposit(ctx context.Context, amount int64, accounts ...[]byte) error {
	var adds []books.Add
	var txn client.Txn
	for _, key := range accounts {
		adds, txn.Then = append(adds, t.Books.Account(key).Begin(amount)), append(txn.Then, client.Add(key, amount))
	}
	result, err := t.Client.Txn(ctx, txn)
	for i, sum := range result.Sums {
		adds[i].Made(int64(result.At), sum)
	}
	return err
}

// Read reads some accounts together.
func (t Teller) Read(ctx context.Context, accounts ...[]byte) error {
	floors := make([]int64, len(accounts))
	for i, key := range accounts {
		floors[i] = t.Books.Account(key).Floor()
	}
	versions, at, err := t.Client.GetMany(ctx, accounts, client.Current)
	for i, v := range versions {
		balance, ok := keys.Number(v.Exists, v.Value)
		if !ok {
			return fmt.Errorf("%s holds %q", accounts[i], v.Value)
		}
		t.Books.Account(accounts[i]).Saw(floors[i], int64(at), balance)
	}
	return err
}

// ReadAll reads every account in the books. Most have had one transfer, and nothing else shows whether it lasted.
func (t Teller) ReadAll(ctx context.Context) error {
	for accounts := range slices.Chunk(t.Books.Keys(), keys.MaxCurrentRanges) {
		if err := t.Read(ctx, accounts...); err != nil {
			return err
		}
	}
	return nil
}
