// This is a user's program, in a module of its own. It writes a key twice and prints the first value.
package main

import (
	"context"
	"fmt"
	"log"
	"os"

	"github.com/ebbkv/ebb/client"
)

func main() {
	ctx, key := context.Background(), []byte("greeting")
	c, err := client.Open(client.Options{Endpoints: os.Args[1:]})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
	first, err := c.Put(ctx, key, []byte("hello"))
	if err != nil {
		log.Fatal(err)
	}
	if _, err := c.Put(ctx, key, []byte("goodbye")); err != nil {
		log.Fatal(err)
	}
	version, err := c.GetAt(ctx, key, first)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(string(version.Value))
}
