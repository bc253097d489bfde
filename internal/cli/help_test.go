package cli

import (
	"io"
	"strings"
	"testing"
)

func TestHelpShowsTheCommonFlags(t *testing.T) {
	flagsIn := func(args ...string) string {
		var out strings.Builder
		root := (&app{rawStdout: &out, stderr: io.Discard}).root()
		if root.SetArgs(args); root.Execute() != nil {
			t.Fatalf("%s fails", args)
		}
		_, flags, _ := strings.Cut(out.String(), "\nFlags:\n")
		flags, _, _ = strings.Cut(flags, "\nGlobal Flags:")
		return flags
	}
	for name, common := range commonFlags {
		short, all := flagsIn(name, "--help"), flagsIn(name, "--help-all")
		shown := strings.Fields(common + " help-all")
		for _, flag := range shown {
			if !strings.Contains(short, "--"+flag+" ") {
				t.Errorf("%s --help lacks --%s", name, flag)
			}
		}
		if n := strings.Count(short, "\n"); n != len(shown) || strings.Count(all, "\n") < n+5 {
			t.Errorf("%s --help has:\n%s\nand --help-all:\n%s", name, short, all)
		}
	}
}
