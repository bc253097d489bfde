//go:build integration

package upgrade

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
)

func TestARestoreInPartsByTheLastReleaseStopsAndResumesOnNewNodes(t *testing.T) {
	s, root := startRelease(t, release5, nodes), devtest.BackupRoot(t)
	s.nodeArgs = []string{"--backup-root", root}
	s.upgrade()
	s.next.awaitHealth(newest)
	s.next.run("settings", "--no-counters")

	const invoices = 25_000 // which makes three parts
	fill := func(value string) {
		var rows []byte
		for i := range invoices {
			rows = fmt.Appendf(rows, "{\"key\":\"invoice/%05d\",\"value\":%q}\n", i, value)
		}
		file := filepath.Join(t.TempDir(), "rows.jsonl")
		check(t, os.WriteFile(file, rows, 0o600))
		s.next.run("import", file)
	}
	good := func() int {
		return strings.Count(s.next.run("scan", "--prefix", "invoice/", "--json"), `"value":"good"`)
	}
	fill("good")
	s.next.run("backup", "run", root+"/b")
	fill("wrong")

	s.next.run("freeze", "add", "last-part", "--prefix", "invoice/24")
	restore := []string{"restore", root + "/b", "--prefix", "invoice/", "--at", "latest", "--in-parts", "--yes"}
	out, err := s.old.command(restore...).CombinedOutput()
	advice := regexp.MustCompile(`--resume (r[0-9a-f]+)`).FindStringSubmatch(string(out))
	if n := good(); err == nil || advice == nil || n == 0 || n == invoices {
		t.Fatalf("the restore ends with %v after %d keys, want it to stop half way and advise --resume:\n%s", err, n, out)
	}
	s.next.run("freeze", "release", "last-part")
	s.old.run(append(restore, "--resume", advice[1])...)
	if n := good(); n != invoices {
		t.Fatalf("the resumed restore leaves %d of %d keys good", n, invoices)
	}
}
