// Command mislay erases each of 60 tenants' keys after a bad deletion of one, and splits the range at once.
// Release 0.2.0 mislays the record of about one in four span deletes that a split so closely follows.
package main

import (
	"context"
	"fmt"
	"log"
	"os"

	"github.com/ebbkv/ebb/client"
)

func main() {
	c, ctx := must(client.Open(client.Options{Endpoints: os.Args[1:]})), context.Background()
	for tenant := range 60 {
		key := func(rest string) []byte { return fmt.Appendf(nil, "tenant%03d/%s", tenant, rest) }
		writes := []client.Write{client.Put(key("z"), []byte("data"))}
		for i := range 3000 {
			writes = append(writes, client.Put(key(fmt.Sprint("invoice/", i)), []byte("v")))
		}
		must(c.Batch(ctx, writes))
		must(c.Txn(ctx, client.Txn{Tag: "bad", Then: []client.Write{client.Delete(key("z"))}}))
		must(c.Txn(ctx, client.Txn{Tag: "good", Then: []client.Write{client.DeleteSpan(client.Prefix(key("")))}}))
		must(0, c.Split(ctx, key("m")))
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}
