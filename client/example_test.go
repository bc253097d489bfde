package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"strconv"

	"github.com/ebbkv/ebb/client"
)

func Example() {
	c, err := client.Open(client.Options{Endpoints: endpoints, Tag: "deploy-4710"})
	if err != nil {
		log.Panic(err)
	}
	defer c.Close()
	ctx, key := context.Background(), []byte("greeting")

	before, err := c.Put(ctx, key, []byte("hello"))
	if err != nil {
		log.Panic(err)
	}
	if _, err := c.Delete(ctx, key); err != nil {
		log.Panic(err)
	}

	if _, err := c.Get(ctx, key); errors.Is(err, client.ErrNotFound) {
		fmt.Println("gone now")
	}
	v, err := c.GetAt(ctx, key, before)
	if err != nil {
		log.Panic(err)
	}
	fmt.Printf("was %s, written by %s\n", v.Value, v.Tag)
	// Output:
	// gone now
	// was hello, written by deploy-4710
}

func ExampleClient_Txn() {
	claim := func(owner string) error {
		_, err := c.Txn(ctx, client.Txn{
			If: []client.Condition{client.Absent([]byte("handle/ada"))},
			Then: []client.Write{
				client.Put([]byte("handle/ada"), []byte(owner)),
				client.Put([]byte("user/"+owner), []byte("ada")),
			},
		})
		return err
	}
	fmt.Println(claim("17"))
	fmt.Println(errors.Is(claim("18"), client.ErrConditionFailed))
	// Output:
	// <nil>
	// true
}

func ExampleClient_Update() {
	from, to := []byte("balance/ada"), []byte("balance/bob")
	if _, err := c.Put(ctx, from, []byte("100")); err != nil {
		log.Fatal(err)
	}
	transfer := func(amount int) error {
		_, err := c.Update(ctx, [][]byte{from, to}, func(current []client.Version) ([]client.Write, error) {
			payer, _ := strconv.Atoi(string(current[0].Value)) // an absent account holds 0
			payee, _ := strconv.Atoi(string(current[1].Value))
			if payer < amount {
				return nil, fmt.Errorf("only %d left", payer)
			}
			return []client.Write{
				client.Put(from, []byte(strconv.Itoa(payer-amount))),
				client.Put(to, []byte(strconv.Itoa(payee+amount))),
			}, nil
		})
		return err
	}
	fmt.Println(transfer(70))
	fmt.Println(transfer(70))
	// Output:
	// <nil>
	// only 30 left
}

func ExampleClient_Scan() {
	for _, fruit := range []string{"pear", "apple", "quince"} {
		if _, err := c.Put(ctx, []byte("fruit/"+fruit), nil); err != nil {
			log.Fatal(err)
		}
	}
	scan := c.Scan(ctx, []client.Span{client.Prefix([]byte("fruit/"))}, client.ScanOptions{Limit: 2})
	for row, err := range scan.All() {
		if err != nil {
			log.Fatal(err) // the rows so far are not the whole answer
		}
		fmt.Printf("%s\n", row.Key)
	}
	// Output:
	// fruit/apple
	// fruit/pear
}

// A bad deploy damages two invoices, and a customer then pays one of them. A rewind of just that
// deploy's writes restores the other, and reports the paid one as a conflict.
func ExampleClient_Rewind() {
	for _, w := range [][3]string{
		{"billing", "invoice/1", "due 40"}, {"billing", "invoice/2", "due 75"},
		{"deploy-4711", "invoice/1", "due 0"}, {"deploy-4711", "invoice/2", "due 0"},
		{"payments", "invoice/2", "paid"},
	} {
		if _, err := c.WithTag(w[0]).Put(ctx, []byte(w[1]), []byte(w[2])); err != nil {
			log.Fatal(err)
		}
	}
	history, err := c.History(ctx, []byte("invoice/1"), client.HistoryOptions{Limit: 1}).Collect()
	if err != nil {
		log.Fatal(err)
	}
	damage := history[0]

	plan := client.RewindPlan{Spans: []client.Span{client.Prefix([]byte("invoice/"))}, To: damage.At - 1, OnlyTag: damage.Tag}
	preview, err := c.Preview(ctx, plan)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(preview.Total.Keys(), "to restore,", preview.Total.Conflicts, "conflict")
	rewind, err := c.Rewind(ctx, plan)
	preview.Close()
	if err != nil {
		log.Fatal(err)
	}

	for change, err := range c.RewindChanges(ctx, rewind.ID, client.ChangeOptions{}).All() {
		if err != nil {
			log.Fatal(err)
		}
		fmt.Printf("%v %s: held %q, and %q before the damage\n", change.Kind(), change.Key, change.Before.Value, change.After.Value)
	}
	// Output:
	// 1 to restore, 1 conflict
	// changed invoice/1: held "due 0", and "due 40" before the damage
	// conflict invoice/2: held "paid", and "due 75" before the damage
}
