package devtest

import (
	"testing"

	"github.com/ebbkv/ebb/internal/storage/object"
)

// BackupRoot returns a new folder for --backup-root, with the mark that a first backup needs.
func BackupRoot(t testing.TB) string {
	t.Helper()
	root := t.TempDir()
	if err := object.MarkRoot(root); err != nil {
		t.Fatal(err)
	}
	return root
}
