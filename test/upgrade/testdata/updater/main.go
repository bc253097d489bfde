// Command updater keeps one client open. For each line that it reads, it contends for two keys named after the line,
// spoils and repairs them twice, and prints "ok".
package main

import (
	"bufio"
	"context"
	"fmt"
	"log"
	"os"

	"golang.org/x/sync/errgroup"

	"github.com/ebbkv/ebb/client"
)

func main() {
	c := must(client.Open(client.Options{Endpoints: os.Args[1:]}))
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		round(context.Background(), c, lines.Text())
		fmt.Println("ok")
	}
}

func round(ctx context.Context, c *client.Client, name string) {
	const callers, updates = 4, 10
	keys := [][]byte{[]byte("a/" + name), []byte("z/" + name)}
	var all errgroup.Group
	for range callers {
		all.Go(func() (err error) {
			for i := 0; i < updates && err == nil; i++ {
				_, err = c.Update(ctx, keys, func(current []client.Version) ([]client.Write, error) {
					longer := fmt.Append(current[0].Value, ".")
					return []client.Write{client.Put(keys[0], longer), client.Put(keys[1], longer)}, nil
				})
			}
			return err
		})
	}
	must(0, all.Wait())

	spoil := func(tag string) client.Timestamp {
		return must(c.Txn(ctx, client.Txn{Tag: tag, Then: []client.Write{client.Delete(keys[0]), client.Delete(keys[1])}})).At
	}
	spans := []client.Span{client.Key(keys[0]), client.Key(keys[1])}
	preview := must(c.Preview(ctx, client.RewindPlan{Spans: spans, To: spoil("") - 1}))
	defer preview.Close()
	must(c.Rewind(ctx, preview.Confirmed()))
	spoil("bad")
	must(c.Rewind(ctx, client.RewindPlan{Spans: spans, OnlyTag: "bad"}))
	for _, key := range keys {
		if v := must(c.Get(ctx, key)); len(v.Value) != callers*updates {
			log.Fatalf("%s shows %d updates", key, len(v.Value))
		}
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}
