package cli

import (
	"bytes"
	"io"
	"reflect"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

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
	for _, args := range [][]string{{"--endpoints", ""}, {"--token-file", ""}, {"--ca", ""}, {"--tz="}, {"--prefix", ""}, {"--quoted", "--tag-prefix", `""`}} {
		var out bytes.Buffer
		// Without a span, the command would stop before it connects.
		code := Run(append([]string{"freeze", "add", "f"}, args...), nil, &out, &out)
		if code != exitUsage || !strings.Contains(out.String(), "is empty") {
			t.Errorf("%q: exit code %d, %s", args, code, &out)
		}
	}
}

// No command is run, so a flag that is let through starts nothing.
func TestEveryEmptyFlagIsRefused(t *testing.T) {
	var walk func(*cobra.Command)
	walk = func(cmd *cobra.Command) {
		if err := cmd.ParseFlags(nil); err != nil { // which adds the inherited flags
			t.Fatal(err)
		}
		cmd.Flags().VisitAll(func(f *pflag.Flag) {
			allowed := f.Name == "prefix" || f.Name == "reason" || cmd.Name() == "node" && (f.Name == "join" || f.Name == "zone")
			if err := refuseSlips(cmd, []string{"--" + f.Name + "="}); (err == nil) != allowed {
				t.Errorf("%s --%s '': %v", cmd.CommandPath(), f.Name, err)
			}
		})
		for _, sub := range cmd.Commands() {
			walk(sub)
		}
	}
	walk((&app{rawStdout: io.Discard, stderr: io.Discard}).root())
}

func TestFlagsMayBeRepeatedWhereTheirHelpSaysSo(t *testing.T) {
	var walk func(*cobra.Command)
	walk = func(cmd *cobra.Command) {
		cmd.Flags().VisitAll(func(f *pflag.Flag) {
			promised := strings.Contains(f.Usage, "repeatable") || strings.Contains(f.Usage, "may be repeated")
			if err := refuseSlips(cmd, []string{"--" + f.Name + "=a", "--" + f.Name + "=b"}); promised && err != nil {
				t.Errorf("%s: %v", cmd.CommandPath(), err)
			}
		})
		for _, sub := range cmd.Commands() {
			walk(sub)
		}
	}
	walk((&app{rawStdout: io.Discard, stderr: io.Discard}).root())
}

func TestPrintedTagSurvivesAShell(t *testing.T) {
	want := []string{"--only-tag", `"a\x00b"`, "--quoted"}
	if got := filterArgs(client.Filter{Tags: []string{"a\x00b"}}); !reflect.DeepEqual(got, want) {
		t.Errorf("printed %q, want %q", got, want)
	}
}
