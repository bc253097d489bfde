//go:build integration

package upgrade

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// A line keeps its id through the upgrade, and one with a nonce waits until no node would take it for the line without.
func TestDraftOfRelease6IsKnownAfterTheUpgrade(t *testing.T) {
	s := startRelease(t, release6, nodes)
	s.old.awaitHealth(pb.Version6)
	s.old.declareCounters()
	at := strings.TrimSpace(s.old.run("now"))
	file := func(more string) string {
		path := filepath.Join(t.TempDir(), "draft.jsonl")
		if err := os.WriteFile(path, fmt.Appendf(nil, `{"read_at":%q,"writes":[{"add":"balance","amount":"5"}]%s}`, at, more), 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	plain, marked := file(""), file(`,"nonce":"second"`)
	s.old.run("fix", "--apply", plain, "--yes")
	for node := range nodes {
		s.next.wantFailure("needs cluster version 7", "fix", "--apply", marked, "--yes")
		s.restartWith(s.next, node)
		if node < nodes-1 {
			s.next.awaitHealth(pb.Version6)
		}
	}
	s.next.awaitHealth(newest)
	_ = s.next.command("fix", "--apply", plain, "--yes").Run() // it has nothing left to commit
	s.next.want("5", "get", "balance")
	s.next.run("fix", "--apply", marked, "--yes")
	s.next.want("10", "get", "balance")
}
