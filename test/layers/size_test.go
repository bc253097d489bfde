package layers

import (
	"cmp"
	"fmt"
	"go/ast"
	"go/token"
	"go/types"
	"io/fs"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

// mostMethods bounds every type that is not generated.
const mostMethods = 150

// largeTypes may not grow. Give new work to a small type with its own state, and lower the number whenever one shrinks.
var largeTypes = map[string]int{
	"cluster/node.member": 145,
	"cluster/repair.Plan": 145,
	"kv/replica.Replica":  147,
	"kv/route.Router":     107,
	"kv/store.Store":      140,
}

func TestNoTypeGrowsLarge(t *testing.T) {
	for _, breach := range oversized(t, os.DirFS("../.."), largeTypes) {
		t.Error(breach)
	}
}

func TestLargeTypesAreFound(t *testing.T) {
	tree := fstest.MapFS{
		"internal/kv/a/one.go": {Data: []byte("package a; func (*T) f() {}; func (G[K]) f() {}; func (*U) f() {}")},
		"internal/kv/a/two.go": {Data: []byte("package a; func (t T) g() {}" + strings.Repeat("; func (*G[K]) g() {}", mostMethods))},
	}
	got := strings.Join(oversized(t, tree, map[string]int{"kv/a.T": 1, "kv/a.U": 1, "kv/a.Gone": 1}), "\n")
	for want, found := range map[string]bool{"a.T has 2 methods": true, "a.G has 151 methods": true, "a.Gone": true, "a.U": false} {
		if strings.Contains(got, want) != found {
			t.Errorf("%q is wanted (%t) in:\n%s", want, found, got)
		}
	}
}

func oversized(t *testing.T, tree fs.FS, limits map[string]int) (found []string) {
	positions, methods := token.NewFileSet(), map[string]int{}
	for _, f := range parse(t, tree, positions) {
		if strings.HasSuffix(positions.Position(f.Pos()).Filename, ".pb.go") {
			continue
		}
		for _, d := range f.Decls {
			if method, ok := d.(*ast.FuncDecl); ok && method.Recv != nil {
				name, _, _ := strings.Cut(strings.TrimPrefix(types.ExprString(method.Recv.List[0].Type), "*"), "[")
				methods[f.owner+"."+name]++
			}
		}
	}
	for name, n := range methods {
		if limit := cmp.Or(limits[name], mostMethods); n > limit {
			found = append(found, fmt.Sprintf("%s has %d methods, and may have %d; give some to a small type with its own state", name, n, limit))
		}
	}
	for name := range limits {
		if methods[name] == 0 {
			found = append(found, name+" has gone; take it out of largeTypes")
		}
	}
	slices.Sort(found)
	return found
}
