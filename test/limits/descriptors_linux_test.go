//go:build integration && long

package limits

import (
	"fmt"
	"net"
	"os"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

// More clients connect than a node has descriptors, while it has tables and log files to make.
func TestClientsLeaveDescriptorsForTheDisk(t *testing.T) {
	l := newRig(t, devcluster.Options{
		NodeArgs: withMemory(256 * mib), Wrap: func(int) []string { return []string{"prlimit", "--nofile=1024", "env", "GOMAXPROCS=2"} },
	}).newLedger()
	l.load(30, 100, numbered("before"))
	l.eventually(time.Minute, l.healthy)
	for _, address := range l.Endpoints() {
		for range 1100 {
			conn, err := net.DialTimeout("tcp", address, 5*time.Second)
			l.must(err)
			defer conn.Close()
		}
	}
	l.load(300, 32*kib, numbered("during"))
	for node := range l.Endpoints() {
		open, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", l.Pid(node)))
		if l.must(err); len(open) > 900 {
			t.Errorf("node %d has %d of its 1,024 descriptors open", node, len(open))
		}
	}
	l.load(3000, 32*kib, numbered("after"))
	l.audit()
	l.must(l.healthy())
}
