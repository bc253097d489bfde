package main

import (
	"errors"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// edit replaces the one occurrence of some text within an anchor. In new, $0 stands for the old text.
//
// An anchor names a declaration, as in "kv/store.release": a folder under internal, then a function, method, type,
// constant or variable. The declaration may move to another file, and its lines may be indented or aligned anew.
// If it leaves the folder it is looked for in all the others. An edit that lies in no one declaration, such as
// that of an import, is anchored on a file, as in "kv/store/disk.go".
type edit struct{ anchor, old, new string }

// source is the text of the product's files, by their paths from internal. The client's start with "../client".
type source map[string]string

func readSource(root string) (source, error) {
	src, internal := source{}, filepath.Join(root, "internal")
	read := func(file string, _ fs.DirEntry, err error) error {
		if err != nil || path.Ext(file) != ".go" || strings.HasSuffix(file, "_test.go") || strings.HasSuffix(file, ".pb.go") {
			return err
		}
		text, err := os.ReadFile(file)
		name, relErr := filepath.Rel(internal, file)
		src[name] = string(text)
		return errors.Join(err, relErr)
	}
	return src, errors.Join(filepath.WalkDir(internal, read), filepath.WalkDir(filepath.Join(root, "client"), read))
}

// place is some bytes of a file.
type place struct {
	file       string
	start, end int
}

var blanks = regexp.MustCompile(`[ \t]+`)

// locate returns where an edit applies.
func (src source) locate(e edit) (place, error) {
	old := regexp.MustCompile(blanks.ReplaceAllLiteralString(regexp.QuoteMeta(e.old), `[ \t]+`))
	dir, name := e.folder(), strings.TrimPrefix(path.Ext(e.anchor), ".")
	var found []place
	for file, text := range src {
		var scopes []place
		if file == e.anchor {
			scopes = []place{{file, 0, len(text)}}
		} else if name != "go" && strings.Contains(text, name) && old.MatchString(text) {
			scopes = declarations(file, text, name)
		}
		for _, scope := range scopes {
			for _, at := range old.FindAllStringIndex(text[scope.start:scope.end], -1) {
				found = append(found, place{file, scope.start + at[0], scope.start + at[1]})
			}
		}
	}
	if near := slices.DeleteFunc(slices.Clone(found), func(p place) bool { return path.Dir(p.file) != dir }); len(near) > 0 {
		found = near
	}
	if len(found) != 1 {
		return place{}, fmt.Errorf("%s has %q %d times; update the fault in test/planted", e.anchor, e.old, len(found))
	}
	return found[0], nil
}

// declarations returns the top-level declarations of a name in a file, each with the end of its last line.
func declarations(file, text, name string) (found []place) {
	parsed, _ := parser.ParseFile(token.NewFileSet(), file, text, parser.SkipObjectResolution) // the compiler reports errors
	for _, d := range parsed.Decls {
		if slices.Contains(declared(d), name) {
			found = append(found, place{file, int(d.Pos() - parsed.FileStart), min(int(d.End()-parsed.FileStart)+1, len(text))})
		}
	}
	return found
}

func declared(d ast.Decl) (names []string) {
	switch d := d.(type) {
	case *ast.FuncDecl:
		names = append(names, d.Name.Name)
	case *ast.GenDecl:
		for _, spec := range d.Specs {
			switch spec := spec.(type) {
			case *ast.TypeSpec:
				names = append(names, spec.Name.Name)
			case *ast.ValueSpec:
				for _, id := range spec.Names {
					names = append(names, id.Name)
				}
			}
		}
	}
	return names
}

// plant returns the faulty text of each file that a fault changes.
func (src source) plant(f fault) (source, error) {
	work, changed := maps.Clone(src), source{}
	for _, e := range f.edits {
		at, err := work.locate(e)
		if err != nil {
			return nil, err
		}
		text := work[at.file]
		work[at.file] = text[:at.start] + strings.ReplaceAll(e.new, "$0", text[at.start:at.end]) + text[at.end:]
		changed[at.file] = work[at.file]
	}
	return changed, nil
}

// folder returns the folder that an edit's anchor names.
func (e edit) folder() string {
	if name := path.Ext(e.anchor); name != ".go" {
		return strings.TrimSuffix(e.anchor, name)
	}
	return path.Dir(e.anchor)
}
