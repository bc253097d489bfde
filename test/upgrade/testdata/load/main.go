// Command load moves amounts between accounts in different ranges, and audits them, until its input ends. Any failure ends it.
// For each line that it reads, it prints "ok" once every caller has made more transfers. Each must count exactly once.
package main

import (
	"bufio"
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/client"
)

const callers = 4

var (
	ctx = context.Background()
	// own keeps this process's keys apart from another's.
	own = fmt.Sprint("/load/", os.Getpid(), "/")
)

func main() {
	c := must(client.Open(client.Options{Endpoints: os.Args[1:], Timeout: time.Minute}))
	var made [callers]atomic.Int64
	var ended atomic.Bool
	var all sync.WaitGroup
	for i := range made {
		all.Go(func() {
			for ; !ended.Load(); time.Sleep(2 * time.Millisecond) {
				transfer(c, i, made[i].Load())
				audit(c, i, made[i].Add(1))
			}
		})
	}
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		for i := range made {
			for until := made[i].Load() + 10; made[i].Load() < until; {
				time.Sleep(time.Millisecond)
			}
		}
		fmt.Println("ok")
	}
	ended.Store(true)
	all.Wait()
}

func tally(caller int) []byte { return fmt.Append(nil, "c", own, caller) }

// transfer is the caller's nth. Every other one has an idempotency key, and is sent twice.
func transfer(c *client.Client, caller int, n int64) {
	amount := 1 + rand.Int64N(100)
	txn := client.Txn{Then: []client.Write{
		client.Add(fmt.Append(nil, "a", own, rand.N(3)), amount), client.Add(fmt.Append(nil, "z", own, rand.N(3)), -amount), client.Add(tally(caller), 1),
	}}
	if n%2 == 0 {
		txn.IdempotencyKey = fmt.Sprint(own, caller, "/", n)
		must(c.Txn(ctx, txn))
	}
	must(c.Txn(ctx, txn))
}

func audit(c *client.Client, caller int, transfers int64) {
	spans := []client.Span{client.Prefix([]byte("a" + own)), client.Key(tally(caller)), client.Prefix([]byte("z" + own))}
	var sum int64
	for _, row := range must(c.Scan(ctx, spans, client.ScanOptions{}).Collect()) {
		sum += must(strconv.ParseInt(string(row.Value), 10, 64))
	}
	if sum != transfers {
		log.Fatalf("after %d transfers, their tally and the accounts add up to %d", transfers, sum)
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}
