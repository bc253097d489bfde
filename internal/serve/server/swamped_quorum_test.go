//go:build integration && long

package server_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
	"github.com/ebbkv/ebb/internal/serve/server"
)

func TestASwampedNodeComesBackWhenAnotherDies(t *testing.T) {
	cluster, c := withANodeAside(t, 0)
	cluster.Kill(1)
	_, err := c.Get(t.Context(), []byte("a"))
	check(t, err)
}

func TestGetsWaitForTheLogThatASwampedNodeMissed(t *testing.T) {
	cluster, c := withANodeAside(t, 20_000)
	nodes, err := c.Nodes(t.Context())
	check(t, err)
	key, killed := []byte("rows/8"), false
	for r, err := range c.Ranges(t.Context(), client.Span{Start: key, End: append(key, 0)}) {
		check(t, err)
		for _, n := range nodes {
			if n.ID == r.Leader {
				killed = true
				cluster.Kill(slices.Index(cluster.Endpoints(), n.Address))
			}
		}
	}
	if !killed {
		t.Fatal("the range has no leader to kill")
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	_, err = c.Get(ctx, key)
	knownbug.Shows(t, "did not answer in time|deadline exceeded", err)
}

// withANodeAside writes until the third node, which compacts very slowly, has stood aside. Each writer then adds some more rows.
func withANodeAside(t *testing.T, more int) (*devcluster.Cluster, *client.Client) {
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
			for left := more; left >= 0; {
				if left < more || stoodAside() {
					left--
				}
				_, _ = random.Read(value)
				if _, err := c.Put(ctx, fmt.Appendf(nil, "rows/%016x", random.Uint64()), value); err != nil {
					return err
				}
			}
			return nil
		})
	}
	check(t, writing.Wait())
	return cluster, c
}
