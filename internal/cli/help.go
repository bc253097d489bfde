package cli

import (
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// commonFlags are what --help shows of the commands that have many. --help-all and the command reference have the rest.
var commonFlags = map[string]string{
	"activity":     "all prefix from to tags bucket",
	"diff":         "all prefix key from to summary where count sum after-rewind limit",
	"drill":        "ledger fixes invoices corrupt nodes rate duration kill plot",
	"export":       "all prefix key as-of where output format type",
	"feed":         "all prefix from until name cursor exec no-before",
	"fix":          "all prefix only-tag untagged to revert field additive where set old apply dry-run conflicts yes reason",
	"restore":      "all prefix key at until dry-run conflicts yes reason",
	"rewind":       "all prefix key keys-from only-tag only-user untagged to until where leave dependents dry-run apply yes reason",
	"scan":         "all prefix range as-of after-rewind where limit reverse keys-only count sum group-by",
	"transactions": "all prefix key from to only-tag only-user untagged where limit",
}

// shortenHelp has --help show only the common flags, and adds --help-all.
func shortenHelp(root *cobra.Command) {
	for name, common := range commonFlags {
		cmd, _, _ := root.Find([]string{name})
		shown := strings.Fields(common + " help-all")
		cmd.Flags().BoolFunc("help-all", "show the less common flags too", func(string) error {
			shown = nil
			return cmd.Flags().Set("help", "true")
		})
		cmd.SetHelpFunc(func(cmd *cobra.Command, args []string) {
			cmd.LocalFlags().VisitAll(func(f *pflag.Flag) { f.Hidden = f.Hidden || shown != nil && !slices.Contains(shown, f.Name) })
			root.HelpFunc()(cmd, args)
		})
	}
}
