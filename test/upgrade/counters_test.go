//go:build integration

package upgrade

import (
	"testing"

	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
)

// Whoever wrote that script was never told that its prefixes must cover every counter.
func TestOldCommandDoesNotNameTheCounters(t *testing.T) {
	watchesProcesses(t)
	s := start(t, devtest.Binary(t), devtest.Binary(t), 1)
	old := program{t, "old", release4.path(t, "ebb"), s.Endpoints()}
	old.run("settings", "--always-leave", "outbox/")
	s.next.run("put", "number", "INV-1")
	s.next.run("put", "number", "INV-2")
	s.next.run("put", "number", "INV-3", "--tag", "bad")
	repair := []string{"rewind", "--all", "--only-tag", "bad", "--yes"}
	s.next.wantFailure("may be counters", repair...)
	s.next.nameCounters()
	s.next.run(repair...)
}
