package cli

import (
	"bytes"
	"reflect"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/client"
)

func TestQuotedAppliesToWriters(t *testing.T) {
	read := func(args ...string) (client.Filter, string) {
		a, f, cmd := new(app), new(filterFlags), new(cobra.Command)
		f.add(cmd)
		a.addTagFlag(cmd)
		cmd.Flags().BoolVar(&a.quoted, "quoted", false, "")
		if err := cmd.ParseFlags(args); err != nil {
			t.Fatal(err)
		}
		if err := a.unquoteWriters(cmd); err != nil {
			t.Fatal(err)
		}
		return f.writers(), a.tag
	}
	want := client.Filter{Tags: []string{"d\r"}, TagPrefixes: []string{"p "}, Users: []string{"u"}}
	if got, tag := read("--quoted", "--only-tag", `"d\r"`, "--tag-prefix", `"p "`, "--only-user", `"u"`, "--tag", `"t "`); !reflect.DeepEqual(got, want) || tag != "t " {
		t.Errorf("read %+v and the tag %q", got, tag)
	}
	for _, tag := range []string{"plain", "d\r", `"a"`, `"`, `a"b`, "\"\\\a\xffé\u2028", " a "} {
		want := client.Filter{Tags: []string{tag}}
		for _, args := range [][]string{filterArgs(want), append(filterArgs(want), "--quoted")} {
			if got, _ := read(args...); !reflect.DeepEqual(got, want) {
				t.Errorf("%q read back as %q", args, got.Tags)
			}
		}
	}
}

func TestEmptyNamesAreRefused(t *testing.T) {
	for _, args := range [][]string{{"--endpoints", ""}, {"--token-file", ""}, {"--quoted", "--tag-prefix", `""`}} {
		var out bytes.Buffer
		// Without a span, the command would stop before it connects.
		code := Run(append([]string{"freeze", "add", "f"}, args...), nil, &out, &out)
		if code != exitUsage || !strings.Contains(out.String(), "is empty") {
			t.Errorf("%q: exit code %d, %s", args, code, &out)
		}
	}
}
