package docs

import (
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/text"
)

func TestLinksResolve(t *testing.T) {
	root := os.DirFS("../..")
	names := []string{"README.md", "CHANGELOG.md", "CONTRIBUTING.md", "SECURITY.md"}
	err := fs.WalkDir(root, "docs", func(name string, _ fs.DirEntry, err error) error {
		if path.Ext(name) == ".md" {
			names = append(names, name)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range names {
		for _, err := range brokenLinks(root, name) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestBrokenLinksAreFound(t *testing.T) {
	for source, want := range map[string]int{
		"[a](b.md) [b](../docs) [c](https://example.com/x.md)":          0,
		"[a](b.md#a-nodes---run_dir) [b](b.md#twice-1) [c](b.md#twice)": 0,
		"# Here\n[a](#here) `[b](gone.md)`":                             0,
		"[a](gone.md) ![b](gone.png) [c](../../outside.md)":             3,
		"[a](#gone) [b](b.md#twice-2) [c](b.md#comment)":                3,
		"| a |\n|---|\n| [b][c] |\n\n[c]: gone.md":                      1,
	} {
		root := fstest.MapFS{
			"docs/a.md": {Data: []byte(source)},
			"docs/b.md": {Data: []byte("# A node's `--run_dir`\n## Twice\n## Twice\n```sh\n# comment\n```\n")},
		}
		if got := brokenLinks(root, "docs/a.md"); len(got) != want {
			t.Errorf("%q has %d broken links, but got %v", source, want, got)
		}
	}
}

func brokenLinks(root fs.FS, name string) (broken []error) {
	from, err := readPage(root, name)
	if err != nil {
		return []error{err}
	}
	for _, link := range from.links {
		if err := follow(root, name, link); err != nil {
			broken = append(broken, fmt.Errorf("the link to %s: %w", link, err))
		}
	}
	return broken
}

// follow checks one link of the page with this name. It passes over links to other sites.
func follow(root fs.FS, name, link string) error {
	to, err := url.Parse(link)
	if err != nil || to.IsAbs() {
		return err
	}
	if to.Path != "" {
		name = path.Join(path.Dir(name), to.Path)
	}
	if _, err := fs.Stat(root, name); err != nil || to.Fragment == "" {
		return err
	}
	target, err := readPage(root, name)
	if err == nil && !target.anchors[to.Fragment] {
		return fmt.Errorf("%s has no such heading", name)
	}
	return err
}

type page struct {
	links   []string
	anchors map[string]bool
}

func readPage(root fs.FS, name string) (page, error) {
	source, err := fs.ReadFile(root, name)
	if err != nil {
		return page{}, err
	}
	p := page{anchors: map[string]bool{}}
	document := goldmark.New(goldmark.WithExtensions(extension.Table)).Parser().Parse(text.NewReader(source))
	visit(document, func(node ast.Node) {
		switch node := node.(type) {
		case *ast.Link:
			p.links = append(p.links, string(node.Destination))
		case *ast.Image:
			p.links = append(p.links, string(node.Destination))
		case *ast.Heading:
			plain := anchorOf(node, source)
			anchor := plain
			for n := 1; p.anchors[anchor]; n++ {
				anchor = fmt.Sprint(plain, "-", n)
			}
			p.anchors[anchor] = true
		}
	})
	return p, nil
}

var punctuation = regexp.MustCompile(`[^\pL\pN _-]`)

// anchorOf names a heading as GitHub does. Goldmark's own rule differs: it turns an underscore into a hyphen.
func anchorOf(heading *ast.Heading, source []byte) string {
	var title strings.Builder
	visit(heading, func(node ast.Node) {
		if words, ok := node.(*ast.Text); ok {
			title.Write(words.Segment.Value(source))
		}
	})
	return strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(title.String()), ""), " ", "-")
}

func visit(node ast.Node, f func(ast.Node)) {
	f(node)
	for child := node.FirstChild(); child != nil; child = child.NextSibling() {
		visit(child, f)
	}
}
