package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
)

// choiceFlag takes the name of one of some constants.
type choiceFlag[T fmt.Stringer] struct {
	chosen  *T
	choices []T
	names   []string
}

// addChoice adds a flag that sets chosen. Its default is the first of the choices.
func addChoice[T fmt.Stringer](cmd *cobra.Command, chosen *T, name, usage string, choices ...T) {
	f := &choiceFlag[T]{chosen: chosen, choices: choices}
	for _, choice := range choices {
		f.names = append(f.names, choice.String())
	}
	*chosen = choices[0]
	cmd.Flags().Var(f, name, usage)
	_ = cmd.RegisterFlagCompletionFunc(name, cobra.FixedCompletions(f.names, cobra.ShellCompDirectiveNoFileComp))
}

func (f *choiceFlag[T]) Type() string   { return strings.Join(f.names, "|") }
func (f *choiceFlag[T]) String() string { return (*f.chosen).String() }

func (f *choiceFlag[T]) Set(arg string) error {
	i := slices.Index(f.names, arg)
	if i < 0 {
		return fmt.Errorf("type one of %s", strings.Join(f.names, ", "))
	}
	*f.chosen = f.choices[i]
	return nil
}
