package layers

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/fstest"
)

const module = "github.com/ebbkv/ebb/"

// layers lists the folders from the top down. A package may import only those in its own folder or in a
// lower one. Tests may import anything.
var layers = []string{"cmd", "cli", "harness", "serve", "ui", "client", "cluster", "kv", "replication", "storage", "transport", "base"}

// unscheduled are the packages under node that may start goroutines: sched implements the runtime,
// and mvcc has upkeep of its own, which the simulator turns off. A simulated file never reaches kernel.
var unscheduled = []string{"base/kernel", "base/sched", "storage/mvcc"}

func TestSourceKeepsItsShape(t *testing.T) {
	for _, breach := range breaches(t, os.DirFS("../..")) {
		t.Error(breach)
	}
}

func TestBreachesAreFound(t *testing.T) {
	node := `import _ "` + module + `internal/kv/store"`
	for _, c := range []struct{ name, source, want string }{
		{"kv/store", node, ""},
		{"cluster/rewind", node, ""},
		{"storage/mvcc", node, "storage/mvcc must not import kv/store"},
		{"novel", "", "novel has no layer"},
		{"kv/store", "func f() { go f() }", "a go statement"},
		{"kv/store", "func f() { select {} }", "a select"},
		{"kv/store", "var c chan int", "a channel"},
		{"kv/store", "func f() { <-ctx.Done() }", "a channel"},
		{"kv/store", "var n = rand.IntN(2)", "rand.IntN"},
		{"cli", "func f() { go f() }", ""},
	} {
		got := strings.Join(breaches(t, fstest.MapFS{
			"internal/cluster/node/node.go": {Data: []byte("package node;" + node)},
			"internal/" + c.name + "/a.go":  {Data: []byte("package a;" + c.source)},
		}), "\n")
		if !strings.Contains(got, c.want) || c.want == "" && got != "" {
			t.Errorf("%s in %s: got %q, want %q", c.source, c.name, got, c.want)
		}
	}
}

// file is a source file of the product.
type file struct {
	*ast.File
	owner   string   // its package, without "internal/"
	imports []string // other packages, likewise
}

func breaches(t *testing.T, tree fs.FS) (found []string) {
	positions := token.NewFileSet()
	files := parse(t, tree, positions)
	simulated := map[string]bool{}
	markImported(files, "cluster/node", simulated)
	if !simulated["kv/store"] {
		t.Fatal("the source of node was not found")
	}
	for _, f := range files {
		report := func(at ast.Node, format string, args ...any) {
			found = append(found, fmt.Sprintf("%s: %s", positions.Position(at.Pos()), fmt.Sprintf(format, args...)))
		}
		if row(f.owner) < 0 {
			report(f, "%s has no layer; give it one in test/layers", f.owner)
		}
		for _, other := range f.imports {
			if row(other) < row(f.owner) {
				report(f, "%s must not import %s, which is above it", f.owner, other)
			}
		}
		if simulated[f.owner] && !slices.Contains(unscheduled, f.owner) {
			for n := range ast.Preorder(f.File) {
				if what := unrepeatable(n); what != "" {
					report(n, "%s keeps a seed from replaying a run; use sched.Runtime", what)
				}
			}
		}
	}
	return found
}

// unrepeatable names a use of tasks or chance that the simulator cannot steer. The linter bans clocks.
func unrepeatable(n ast.Node) string {
	switch n := n.(type) {
	case *ast.GoStmt:
		return "a go statement"
	case *ast.SelectStmt:
		return "a select"
	case *ast.ChanType, *ast.SendStmt:
		return "a channel"
	case *ast.UnaryExpr:
		if n.Op == token.ARROW {
			return "a channel"
		}
	case *ast.SelectorExpr:
		// Seeded generators are fine, and so is raftlog's salt, on which no decision depends.
		if x, ok := n.X.(*ast.Ident); ok && x.Name == "rand" && !slices.Contains([]string{"Rand", "New", "NewPCG", "Read"}, n.Sel.Name) {
			return "rand." + n.Sel.Name
		}
	}
	return ""
}

func parse(t *testing.T, tree fs.FS, positions *token.FileSet) (files []file) {
	for _, pattern := range []string{"cmd/*/*.go", "client/*.go", "internal/*/*.go", "internal/*/*/*.go", "internal/*/*/*/*.go"} {
		names, _ := fs.Glob(tree, pattern) // it fails only on a bad pattern
		for _, name := range names {
			if strings.HasSuffix(name, "_test.go") {
				continue
			}
			source, err := fs.ReadFile(tree, name)
			if err != nil {
				t.Fatal(err)
			}
			f := file{owner: ownerOf(path.Dir(name))}
			if f.File, err = parser.ParseFile(positions, name, source, parser.SkipObjectResolution); err != nil {
				t.Fatal(err)
			}
			for _, spec := range f.Imports {
				imported, _ := strconv.Unquote(spec.Path.Value) // the parser has checked it
				if dir, ours := strings.CutPrefix(imported, module); ours && ownerOf(dir) != f.owner {
					f.imports = append(f.imports, ownerOf(dir))
				}
			}
			files = append(files, f)
		}
	}
	return files
}

func ownerOf(dir string) string { return strings.TrimPrefix(dir, "internal/") }

func row(owner string) int {
	folder, _, _ := strings.Cut(owner, "/")
	return slices.Index(layers, folder)
}

// markImported marks a package and all that it imports, however indirectly.
func markImported(files []file, name string, marked map[string]bool) {
	if marked[name] {
		return
	}
	marked[name] = true
	for _, f := range files {
		if f.owner == name {
			for _, other := range f.imports {
				markImported(files, other, marked)
			}
		}
	}
}
