package main

import (
	"errors"
	"go/ast"
	"go/build"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"path"
	"path/filepath"
	"strings"
	"testing"
)

// compiler checks the types of the files that a fault changes, in milliseconds where a build takes a minute.
type compiler struct {
	t        *testing.T
	files    *token.FileSet
	importer types.Importer
	// outlines has the files of each folder, without the bodies of their functions.
	outlines map[string]map[string]*ast.File
}

func newCompiler(t *testing.T) *compiler {
	listed, err := goCommand("../..", "list", "-export", "-deps", "-f", "{{.ImportPath}} {{.Export}}", "./internal/...", "./client")
	if err != nil {
		t.Fatal(err)
	}
	exports := map[string]string{}
	for line := range strings.Lines(listed) {
		name, file, _ := strings.Cut(strings.TrimSpace(line), " ")
		exports[name] = file
	}
	c := &compiler{t: t, files: token.NewFileSet(), outlines: map[string]map[string]*ast.File{}}
	c.importer = importer.ForCompiler(c.files, "gc", func(name string) (io.ReadCloser, error) { return os.Open(exports[name]) })
	return c
}

func (c *compiler) outline(folder string) map[string]*ast.File {
	if c.outlines[folder] != nil {
		return c.outlines[folder]
	}
	pkg, err := build.ImportDir(filepath.Join("../../internal", folder), 0)
	if err != nil {
		c.t.Fatal(err)
	}
	c.outlines[folder] = map[string]*ast.File{}
	for _, name := range pkg.GoFiles {
		file, err := parser.ParseFile(c.files, filepath.Join(pkg.Dir, name), nil, parser.SkipObjectResolution)
		if err != nil {
			c.t.Fatal(err)
		}
		for _, d := range file.Decls {
			if f, ok := d.(*ast.FuncDecl); ok {
				f.Body = nil
			}
		}
		c.outlines[folder][path.Join(folder, name)] = file
	}
	return c.outlines[folder]
}

// check returns the errors in the changed files. Each sees the changes in its own package, and the other packages as they are.
func (c *compiler) check(changed source) (errs error) {
	folders := map[string]bool{}
	for name := range changed {
		folders[path.Dir(name)] = true
	}
	config := types.Config{Importer: c.importer, Error: func(err error) {
		if len(folders) > 1 && strings.Contains(err.Error(), "unknown field") {
			return // the fault may add it in the other package
		}
		if e, ok := errors.AsType[types.Error](err); !ok || changed[c.files.File(e.Pos).Name()] != "" {
			errs = errors.Join(errs, err)
		}
	}}
	for folder := range folders {
		var files []*ast.File
		for name, file := range c.outline(folder) {
			if text, ok := changed[name]; ok {
				var err error
				if file, err = parser.ParseFile(c.files, name, text, parser.SkipObjectResolution); err != nil {
					return err
				}
			}
			files = append(files, file)
		}
		_, _ = config.Check(folder, c.files, files, nil) // config.Error has had the errors
	}
	return errs
}

func TestFaultThatDoesNotCompileIsNoticed(t *testing.T) {
	c := newCompiler(t)
	for code, compiles := range map[string]bool{"func f() Signal { return Real.NewSignal() }": true, "func f() { unused := Real }": false, "func f(": false} {
		if err := c.check(source{"base/sched/mutex.go": "package sched\n" + code}); (err == nil) != compiles {
			t.Errorf("%s: %v", code, err)
		}
	}
}
