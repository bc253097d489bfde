//go:build integration

package main

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
)

func TestLedger(t *testing.T) {
	if testing.Short() {
		t.Skip("it only drives other processes")
	}
	endpoints := "EBB_ENDPOINTS=" + strings.Join(devtest.Start(t, devcluster.Options{}).Endpoints(), ",")
	cmd := exec.CommandContext(t.Context(), "sh", "-c", `"$0" settings --counters counter/ >&2 && go run .`, devtest.Binary(t))
	cmd.Env, cmd.Stderr = append(os.Environ(), endpoints), t.Output()
	const want = "took back 2 invoices\nr2 was rewound\naccount/ada 120\naccount/bob 20\ninvoice/1 100\ninvoice/4 50\ninvoice/5 20\n"
	if got, err := cmd.Output(); err != nil || string(got) != want {
		t.Errorf("it ends with %v, and prints:\n%s", err, got)
	}
}
