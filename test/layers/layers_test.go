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

// layers lists the packages from the top down. One may import only those in lower rows, and those in
// its own folders. Tests may import anything.
var layers = [][]string{
	{"cmd/ebb"},
	{"cli"},
	{"server", "drill", "sim"},
	{"console", "etcdapi", "bulk", "metrics", "devcluster"},
	{"view", "auth"},
	{"client", "node"},
	{"control", "rewind", "store", "transport"},
	{"meta", "placement", "txn", "replica"},
	{"route", "consensus", "query", "closed", "cache"},
	{"lease", "raftlog", "mvcc"},
	{"keys", "rows", "hlc", "turn"},
	{"pb", "sched", "text", "when", "inorder", "ballast", "blocking"},
}

// unscheduled are the packages under node that may start goroutines: sched implements the runtime,
// and mvcc has upkeep of its own, which the simulator turns off.
var unscheduled = []string{"sched", "mvcc"}

func TestSourceKeepsItsShape(t *testing.T) {
	for _, breach := range breaches(t, os.DirFS("../..")) {
		t.Error(breach)
	}
}

func TestBreachesAreFound(t *testing.T) {
	node := `import _ "` + module + `internal/store"`
	for _, c := range []struct{ name, source, want string }{
		{"store", node, ""},
		{"route", node, "route must not import store"},
		{"rewind", node, "rewind must not import store"},
		{"novel", "", "novel has no layer"},
		{"store", "func f() { go f() }", "a go statement"},
		{"store", "func f() { select {} }", "a select"},
		{"store", "var c chan int", "a channel"},
		{"store", "func f() { <-ctx.Done() }", "a channel"},
		{"store", "var n = rand.IntN(2)", "rand.IntN"},
		{"cli", "func f() { go f() }", ""},
	} {
		got := strings.Join(breaches(t, fstest.MapFS{
			"internal/node/node.go":        {Data: []byte("package node;" + node)},
			"internal/" + c.name + "/a.go": {Data: []byte("package a;" + c.source)},
		}), "\n")
		if !strings.Contains(got, c.want) || c.want == "" && got != "" {
			t.Errorf("%s in %s: got %q, want %q", c.source, c.name, got, c.want)
		}
	}
}

// file is a source file of the product.
type file struct {
	*ast.File
	owner   string   // its name in layers
	imports []string // other names in layers
}

func breaches(t *testing.T, tree fs.FS) (found []string) {
	positions := token.NewFileSet()
	files := parse(t, tree, positions)
	simulated := map[string]bool{}
	markImported(files, "node", simulated)
	if !simulated["store"] {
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
			if row(other) <= row(f.owner) {
				report(f, "%s must not import %s, which is not below it", f.owner, other)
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
	for _, pattern := range []string{"cmd/*/*.go", "client/*.go", "internal/*/*.go", "internal/*/*/*.go"} {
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

func ownerOf(dir string) string {
	if rest, ok := strings.CutPrefix(dir, "internal/"); ok {
		dir, _, _ = strings.Cut(rest, "/")
	}
	return dir
}

func row(name string) int {
	return slices.IndexFunc(layers, func(row []string) bool { return slices.Contains(row, name) })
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
