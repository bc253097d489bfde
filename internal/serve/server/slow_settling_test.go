//go:build integration

package server_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
	"github.com/ebbkv/ebb/internal/serve/server"
)

// A rewind brings back several memtables' worth, which is read from memory and so can be settled much faster than it is flushed.
func TestSettlingOnASlowDiskRefusesNoWrite(t *testing.T) {
	usesProcesses(t)
	const rows, rowBytes, diskRate = 1000, 32 << 10, 4 << 20
	ctx, rate := t.Context(), 0
	cluster := devtest.Start(t, devcluster.Options{
		Nodes:    1,
		NodeArgs: func(int) []string { return []string{"--memory", fmt.Sprint(server.MinMemory)} },
		Wrap:     func(int) []string { return []string{"env", fmt.Sprint(devcluster.WriteRateVariable, "=", rate)} },
	})
	c := open(t, client.Options{Endpoints: cluster.Endpoints(), Timeout: 5 * time.Minute})
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, rowBytes)
	for i := range rows {
		_, _ = random.Read(value)
		_, err := c.Put(ctx, numbered("rows/", i), value)
		check(t, err)
	}
	before, err := c.Now(ctx)
	check(t, err)
	for i := range rows {
		_, err := c.Put(ctx, numbered("rows/", i), []byte("damaged"))
		check(t, err)
	}
	cluster.Terminate(0)
	rate = diskRate
	check(t, cluster.Restart(0))
	check(t, cluster.AwaitReady(ctx, 0))

	spans := []client.Span{client.Prefix([]byte("rows/"))}
	_, err = c.Rewind(ctx, client.RewindPlan{Spans: spans, NotCounters: spans, To: before})
	check(t, err)
	for settled := false; !settled; time.Sleep(100 * time.Millisecond) { // too seldom for settling to give way to them
		_, err := c.Put(ctx, []byte("other"), []byte("x"))
		check(t, err)
		status, err := c.NodeStatus(ctx, 1)
		if check(t, err); status.Refused > 0 {
			t.Fatalf("%d writes were refused", status.Refused)
		}
		settled = status.Markers == 0
	}
	last, err := c.Get(ctx, numbered("rows/", rows-1))
	if check(t, err); !bytes.Equal(last.Value, value) {
		t.Error("the last row is not as it was")
	}
}
