//go:build integration && long

package limits

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

// inOwnNetwork reports whether the test has a network namespace to itself. If not, it has run the test again in one.
func inOwnNetwork(t *testing.T) bool {
	const mark = "EBB_TEST_OWN_NETWORK"
	if os.Getenv(mark) != "" {
		return true
	}
	again := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run", "^"+t.Name()+"$")
	flag.Visit(func(f *flag.Flag) {
		if !strings.HasPrefix(f.Name, "test.") {
			again.Args = append(again.Args, "-"+f.Name+"="+f.Value.String())
		}
	})
	again.Env, again.SysProcAttr = append(os.Environ(), mark+"=1"), &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	out, err := again.CombinedOutput()
	if t.Logf("%s", out); err != nil {
		t.Errorf("in its own network, which takes root: %v", err)
	}
	return false
}

// shell runs a script, whose arguments begin at $0.
func shell(t *testing.T, script string, args ...string) {
	t.Helper()
	if out, err := exec.CommandContext(t.Context(), "sh", append([]string{"-ec", script}, args...)...).CombinedOutput(); err != nil {
		t.Fatalf("%s: %v: %s", script, err, out)
	}
}

// All links share 30 Mbit/s. The other range's part reaches its replicas over 10 s after the try was sent, so it commits only if its date is renewed.
func TestLargeTransactionAcrossRangesCommitsOverSlowLinks(t *testing.T) {
	if !inOwnNetwork(t) {
		return
	}
	shell(t, "ip link set lo up mtu 1500")
	r := newRig(t, devcluster.Options{SplitKeys: [][]byte{[]byte("b")}})
	shell(t, "tc qdisc add dev lo root tbf rate 30mbit burst 64k latency 20ms")
	putBeside := func(first string) error {
		txn := client.Txn{Then: []client.Write{client.Put([]byte(first), nil)}}
		for i := range 15 {
			txn.Then = append(txn.Then, client.Put(fmt.Appendf(nil, "c/%d", i), make([]byte, mib)))
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := r.Txn(ctx, txn)
		return err
	}
	r.must(putBeside("c"))
	r.must(putBeside("a"))
}
