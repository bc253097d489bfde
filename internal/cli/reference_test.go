package cli

import (
	"cmp"
	"flag"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

const (
	referencePath = "../../docs/command-reference.md"
	regenerate    = "go test ./internal/cli -run Reference -rewrite"
)

var rewrite = flag.Bool("rewrite", false, "write docs/command-reference.md afresh from the commands' help")

func TestReferenceIsCurrent(t *testing.T) {
	want := reference(new(app).root())
	if *rewrite {
		if err := os.WriteFile(referencePath, []byte(want), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	got, err := os.ReadFile(referencePath)
	if err != nil {
		t.Fatal(err)
	}
	if string(got) != want {
		t.Errorf("docs/command-reference.md differs from the commands' help; to update it, run: %s", regenerate)
	}
}

// reference returns the page: an index under the headings of `ebb help`, and then each command's help.
func reference(root *cobra.Command) string {
	var index, sections strings.Builder
	fmt.Fprintf(&index, "<!-- Generated from the commands' help. To change it, edit that and run: %s -->\n\n", regenerate)
	index.WriteString("# Command reference\n\nThis page has each command's help, with all its flags. " +
		"[Commands](commands.md) explains spans, times, output, exit codes and limits.\n")
	for _, group := range root.Groups() {
		fmt.Fprintf(&index, "\n| %s | |\n|---|---|\n", strings.TrimSuffix(group.Title, ":"))
		for _, cmd := range root.Commands() {
			if cmd.GroupID == group.ID && cmd.IsAvailableCommand() {
				fmt.Fprintf(&index, "| [`%s`](#ebb-%[1]s) | %s |\n", cmd.Name(), cmd.Short)
				writeHelp(&sections, cmd, "##")
			}
		}
	}
	index.WriteString("\nThe command `completion SHELL` prints a completion script for `bash`, `zsh`, `fish` or `powershell`.\n")
	fmt.Fprintf(&index, "\n## Flags of every command\n\n```text\n%s```\n", root.PersistentFlags().FlagUsages())
	return index.String() + sections.String()
}

// writeHelp adds a section for a command and each of its subcommands. Help is laid out for a terminal, so it goes in a code block.
func writeHelp(w io.Writer, cmd *cobra.Command, heading string) {
	fmt.Fprintf(w, "\n%s %s\n\n```text\n%s\n\nUsage:\n  %s\n", heading, cmd.CommandPath(), strings.TrimSpace(cmp.Or(cmd.Long, cmd.Short)), cmd.UseLine())
	if cmd.HasExample() {
		fmt.Fprintf(w, "\nExamples:\n%s\n", cmd.Example)
	}
	if cmd.HasAvailableLocalFlags() {
		fmt.Fprintf(w, "\nFlags:\n%s", cmd.LocalFlags().FlagUsages())
	}
	fmt.Fprintln(w, "```")
	for _, sub := range cmd.Commands() {
		if sub.IsAvailableCommand() {
			writeHelp(w, sub, heading+"#")
		}
	}
}
