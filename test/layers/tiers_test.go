package layers

import (
	"go/ast"
	"go/build"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// A plain go test ./... is quick because it leaves out the tests that start nodes as processes.
func TestTestsOfProcessesAreTagged(t *testing.T) {
	const root, devtest = "../..", module + "internal/harness/devcluster/devtest"
	err := filepath.WalkDir(root, func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if _, err := os.Stat(filepath.Join(name, "go.mod")); err == nil && name != root {
			return filepath.SkipDir // another module
		}
		if !strings.HasSuffix(name, "_test.go") {
			return nil
		}
		if untagged, err := build.Default.MatchFile(filepath.Dir(name), entry.Name()); !untagged {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, nil, parser.ImportsOnly)
		if err == nil && slices.ContainsFunc(file.Imports, func(i *ast.ImportSpec) bool { return i.Path.Value == strconv.Quote(devtest) }) {
			t.Errorf("%s starts processes, so its first line must be //go:build integration", strings.TrimPrefix(name, root+"/"))
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
