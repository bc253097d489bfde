// Ledger keeps the ledger of docs/ledger.md, and takes back a bad deploy. Run it on a new cluster from ebb dev.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"

	"github.com/ebbkv/ebb/client"
)

// ledger is one deploy of a billing service. An invoice is its total, and an account is what its customer owes.
type ledger struct {
	db     *client.Client
	deploy string
}

func (l ledger) issue(ctx context.Context, request, customer string, total int64) error {
	// Each step has a key of its own. A request that comes again gets the same number.
	drawn, err := l.db.Txn(ctx, client.Txn{Then: []client.Write{client.Add([]byte("counter/invoice"), 1)}, IdempotencyKey: request + "/number"})
	if err != nil {
		return err
	}
	outbox := fmt.Appendf(nil, "outbox/%d", drawn.Sums[0])
	if _, err := l.db.Txn(ctx, client.Txn{Tag: l.deploy + "/issue", IdempotencyKey: request, Then: []client.Write{
		client.Put(fmt.Appendf(nil, "invoice/%d", drawn.Sums[0]), strconv.AppendInt(nil, total, 10)),
		client.Add([]byte("account/"+customer), total),
		client.Put(outbox, []byte("mail "+customer)),
	}}); err != nil {
		return err
	}
	_, err = l.db.WithTag("mailer").Delete(ctx, outbox)
	return err
}

func (l ledger) pay(ctx context.Context, request, customer string, amount int64) error {
	account := []byte("account/" + customer)
	_, err := l.db.Txn(ctx, client.Txn{
		Tag: l.deploy + "/pay", IdempotencyKey: request,
		If:   []client.Condition{client.AtLeast(account, amount)},
		Then: []client.Write{client.Add(account, -amount)},
	})
	return err
}

func takeBack(ctx context.Context, db *client.Client, tag string, since client.Timestamp) error {
	preview, err := db.Preview(ctx, client.RewindPlan{
		Spans: []client.Span{client.All()}, To: since, Filter: client.Filter{Tags: []string{tag}}, Leave: []client.Span{client.Prefix([]byte("outbox/"))},
	})
	if err != nil {
		return err
	}
	defer preview.Close()
	rewind, err := db.Rewind(ctx, preview.Plan)
	if err == nil {
		fmt.Printf("took back %d invoices\n", rewind.Account.Undone)
	}
	return err
}

func run(ctx context.Context) error {
	db, err := client.Open(client.Options{Endpoints: strings.Split(cmp.Or(os.Getenv("EBB_ENDPOINTS"), "127.0.0.1:7100"), ",")})
	if err != nil {
		return err
	}
	defer db.Close()
	began, err := db.Now(ctx)
	if err != nil {
		return err
	}
	v1, v2, v3 := ledger{db, "v1"}, ledger{db, "v2"}, ledger{db, "v3"}
	if err := errors.Join(
		v1.issue(ctx, "r1", "ada", 100),
		v2.issue(ctx, "r2", "ada", 5000), // v2 multiplies totals by a hundred
		v2.pay(ctx, "r3", "ada", 30),     // but its payments are right
		v2.pay(ctx, "r3", "ada", 30),     // and one that is delivered twice applies once
		v2.issue(ctx, "r4", "bob", 2000),
		takeBack(ctx, db, "v2/issue", began),
	); err != nil {
		return err
	}

	// A queue that delivers a bad request again does not bring the damage back.
	if err := v2.issue(ctx, "r2", "ada", 5000); errors.Is(err, client.ErrRewound) {
		fmt.Println("r2 was rewound")
	} else if err != nil {
		return err
	}

	if err := errors.Join(v3.issue(ctx, "r2-again", "ada", 50), v3.issue(ctx, "r4-again", "bob", 20)); err != nil {
		return err
	}
	for row, err := range db.Scan(ctx, []client.Span{client.Prefix([]byte("account/")), client.Prefix([]byte("invoice/"))}, client.ScanOptions{}).All() {
		if err != nil {
			return err
		}
		fmt.Printf("%s %s\n", row.Key, row.Value)
	}
	return nil
}

func main() {
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}
