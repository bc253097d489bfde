//go:build clients

package clients

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/ebbkv/ebb/client"
)

func TestPython(t *testing.T) {
	source, err := filepath.Abs("../../clients/python")
	check(t, err)
	dir := t.TempDir()
	output(t, command(t, source, "./build", dir))
	wheels, err := filepath.Glob(filepath.Join(dir, "*.whl"))
	check(t, err)
	output(t, command(t, dir, "python3", "-m", "pip", "install", "--quiet", "--no-index", "--target", dir, wheels[0]))
	check(t, os.CopyFS(dir, os.DirFS(filepath.Join(source, "tests"))))
	check(t, os.CopyFS(dir, os.DirFS(filepath.Join(source, "examples"))))
	// With -S, nothing but the standard library can be imported beside the client.
	l := language{
		dir: dir, tests: []string{"python3", "-S", "-m", "unittest", "test_client"},
		transactTests: []string{"python3", "-S", "-m", "unittest", "test_transact", "test_transact_model"}, draftTests: []string{"python3", "-S", "-m", "unittest", "test_draft"},
		example: []string{"python3", "-S", "ledger.py"}, driver: []string{"python3", "-S", "driver.py"},
	}
	l.run(t)
	t.Run("the guide's draft", l.guidesDraft)
	t.Run("billing", func(t *testing.T) {
		t.Parallel()
		c, db := start(t)
		_, err := db.DeclareCounters(t.Context(), client.CounterChange{Add: [][]byte{[]byte("seq/")}})
		check(t, err)
		output(t, l.against(t, c, "http://", "python3", "-S", "-m", "unittest", "test_billing"))
	})
	t.Run("forks", func(t *testing.T) {
		t.Parallel()
		c, _ := start(t)
		output(t, l.against(t, c, "http://", "python3", "-S", "-m", "unittest", "test_fork"))
	})
}
