// Ebb is a sharded, replicated key-value database that can read and rewind its own past.
// This one binary is the node, the command-line client and the drill.
package main

import (
	"os"

	"github.com/ebbkv/ebb/internal/cli"
)

func main() {
	os.Exit(cli.Run(os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}
