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

// The third node compacts so slowly that it would stand aside for minutes.
func TestASwampedNodeComesBackWhenAnotherDies(t *testing.T) {
	usesProcesses(t)
	const writers, rowBytes = 8, 4 << 10
	delays := []time.Duration{0, 0, 300 * time.Millisecond}
	cluster := devtest.Start(t, devcluster.Options{
		NodeArgs: func(int) []string { return []string{"--memory", fmt.Sprint(server.MinMemory)} },
		Wrap:     func(i int) []string { return []string{"env", fmt.Sprint(devcluster.ReadDelayVariable, "=", delays[i])} },
	})
	c := open(t, client.Options{Endpoints: cluster.Endpoints(), Timeout: time.Minute})
	_, err := c.Put(t.Context(), []byte("a"), []byte("1"))
	check(t, err)
	stoodAside := func() bool {
		log, _ := os.ReadFile(cluster.LogFile(2))
		return bytes.Contains(log, []byte("the node stands aside"))
	}
	writing, ctx := errgroup.WithContext(t.Context())
	for w := range writers {
		writing.Go(func() error {
			random, value := rand.NewChaCha8([32]byte{byte(w)}), make([]byte, rowBytes)
			for !stoodAside() {
				_, _ = random.Read(value)
				if _, err := c.Put(ctx, fmt.Appendf(nil, "rows/%016x", random.Uint64()), value); err != nil {
					return err
				}
			}
			return nil
		})
	}
	check(t, writing.Wait())
	cluster.Kill(1)
	_, err = c.Get(t.Context(), []byte("a"))
	check(t, err)
}
