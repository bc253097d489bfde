//go:build integration && long

package server_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
	"github.com/ebbkv/ebb/internal/serve/server"
)

// The third node's tables are slow to read, so it compacts slowly, while its log and its network are as quick as the others'.
func TestANodeThatCompactsSlowlyStopsHoldingUpWrites(t *testing.T) {
	usesProcesses(t)
	const writers, eachWrites, rowBytes = 8, 20_000, 4 << 10
	delays := []time.Duration{0, 0, 300 * time.Millisecond}
	cluster := devtest.Start(t, devcluster.Options{
		NodeArgs: func(int) []string { return []string{"--memory", fmt.Sprint(server.MinMemory)} },
		Wrap:     func(i int) []string { return []string{"env", fmt.Sprint(devcluster.ReadDelayVariable, "=", delays[i])} },
	})
	c := open(t, client.Options{Endpoints: cluster.Endpoints(), Timeout: time.Minute})
	writing, ctx := errgroup.WithContext(t.Context())
	for w := range writers {
		writing.Go(func() error {
			random, value := rand.NewChaCha8([32]byte{byte(w)}), make([]byte, rowBytes)
			for range eachWrites {
				_, _ = random.Read(value)
				if _, err := c.Put(ctx, fmt.Appendf(nil, "rows/%016x", random.Uint64()), value); err != nil {
					return err
				}
			}
			return nil
		})
	}
	check(t, writing.Wait())
	log, err := os.ReadFile(cluster.LogFile(2))
	if check(t, err); !bytes.Contains(log, []byte("the node stands aside")) {
		t.Error("every write waited for the slow node")
	}
}
