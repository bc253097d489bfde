package cli

import (
	"errors"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/internal/ui/bulk"
)

// addTypeFlag adds --type NAME=TYPE, which may be repeated.
func addTypeFlag(cmd *cobra.Command, usage string, state func(name, typed string) error) {
	cmd.Flags().Func("type", usage+"; may be repeated", func(arg string) error {
		i := strings.LastIndexByte(arg, '=')
		if i <= 0 {
			return errors.New("give a name and its type, as in zip=string")
		}
		return state(arg[:i], arg[i+1:])
	})
	cmd.Flags().Lookup("type").Annotations = map[string][]string{repeatable: {"yes"}}
}

// addInputFlags adds the flags that describe a file of rows or of keys.
func addInputFlags(cmd *cobra.Command, opts *bulk.ReadOptions) {
	flags := cmd.Flags()
	addChoice(cmd, &opts.Format, "input-format", "the `format` of the file: jsonl, json, csv, plain, copy, aligned or list (default as its start shows)", bulk.ReadFormats...)
	opts.Format, flags.Lookup("input-format").DefValue = "", ""
	flags.StringVar(&opts.KeyColumn, "key-column", "key", "the `name` of the file's column or member that holds the key")
	flags.StringSliceVar(&opts.Columns, "columns", nil, "the `names` of all the columns of a file that has no header, such as key,value")
	flags.Func("delimiter", "the `character` between the file's cells (default whichever of , ; tab | the header uses)", func(typed string) error {
		d := strings.NewReplacer(`\t`, "\t", "tab", "\t").Replace(typed)
		if opts.Delimiter, _ = utf8.DecodeRuneInString(d); utf8.RuneCountInString(d) != 1 || strings.ContainsAny(d, "\"\r\n\ufffd") {
			return errors.New("it is one character, such as ';', or tab")
		}
		return nil
	})
	flags.StringVar(&opts.Encoding, "encoding", "", "the `name` of the file's encoding, such as windows-1252 (default UTF-8, or as a byte order mark says)")
	flags.BoolVar(&opts.NoVerify, "no-verify", false, "accept an export that was edited or cut off, or a list in which no key exists")
}
