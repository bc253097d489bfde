//go:build integration && long

package limits

import (
	"os/exec"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

// The kernel drops every packet of over 1,400 bytes, so there is no sound node to hand over to.
func TestTransactionsCommitWhenFullSizedPacketsVanish(t *testing.T) {
	if !inOwnNetwork(t) {
		return
	}
	shell := func(command string) {
		if out, err := exec.CommandContext(t.Context(), "sh", "-c", command).CombinedOutput(); err != nil {
			t.Fatalf("%s: %v: %s", command, err, out)
		}
	}
	shell("ip link set lo up mtu 1500")
	r := newRig(t, devcluster.Options{SplitKeys: [][]byte{[]byte("b")}})
	shell("tc qdisc add dev lo root tbf rate 100mbit burst 1400 latency 50ms")
	began, value := time.Now(), make([]byte, 10<<10)
	_, err := r.Txn(t.Context(), client.Txn{Then: []client.Write{client.Put([]byte("a"), value), client.Put([]byte("c"), value)}})
	r.must(err)
	t.Logf("it took %v", time.Since(began))
}
