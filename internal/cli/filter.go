package cli

import (
	"context"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/ebbkv/ebb/client"
)

const filterHelp = `FILTER is any of --only-tag, --tag-prefix, --untagged, --only-user and --until.`

// filterFlags are the flags that choose writes: FILTER in the help.
type filterFlags struct {
	tags, prefixes, users []string
	untagged              bool
	until                 timeFlag // added only by the commands that look at the past
}

func (f *filterFlags) add(cmd *cobra.Command) {
	cmd.Flags().StringArrayVar(&f.tags, "only-tag", nil, "only the writes that have this `tag` (repeatable)")
	cmd.Flags().StringArrayVar(&f.prefixes, "tag-prefix", nil, "only the writes whose tag starts with this `prefix` (repeatable)")
	cmd.Flags().BoolVar(&f.untagged, "untagged", false, "only the writes that have no tag, besides any tags named")
	cmd.Flags().StringArrayVar(&f.users, "only-user", nil, "only the writes of this `user` (repeatable)")
}

// unquoteWriters applies --quoted to the tags and users that a command's flags name.
func (a *app) unquoteWriters(cmd *cobra.Command) error {
	unquote := func(flag string, name *string) error {
		b, err := a.bytesOf(*name)
		if err == nil && len(b) == 0 && *name != "" {
			return usagef("--%s is empty", flag)
		}
		*name = string(b)
		return err
	}
	for _, flag := range []string{"only-tag", "tag-prefix", "only-user"} {
		if f := cmd.Flags().Lookup(flag); f != nil && f.Changed {
			names, replace := []string{f.Value.String()}, func(names []string) error { return f.Value.Set(names[0]) }
			if values, repeatable := f.Value.(pflag.SliceValue); repeatable {
				names, replace = values.GetSlice(), values.Replace
			}
			for i := range names {
				if err := unquote(flag, &names[i]); err != nil {
					return err
				}
			}
			if err := replace(names); err != nil {
				return err
			}
		}
	}
	return unquote("tag", &a.tag)
}

// writers returns the filter without its time, which takes a cluster to read.
func (f *filterFlags) writers() client.Filter {
	return client.Filter{Tags: f.tags, TagPrefixes: f.prefixes, Untagged: f.untagged, Users: f.users}
}

func (a *app) filter(ctx context.Context, f *filterFlags) (filter client.Filter, err error) {
	filter = f.writers()
	filter.Until, err = a.fixedInstant(ctx, f.until)
	return filter, err
}

// filterArgs returns the flags that give a filter.
func filterArgs(f client.Filter) (args []string) {
	repeat := func(flag string, names []string) {
		for _, name := range names {
			// It must read the same beside a span that needs --quoted, and an argument ends at a zero byte.
			if strings.HasPrefix(name, `"`) || strings.Contains(name, "\x00") {
				args = append(args, flag, strconv.Quote(name), "--quoted")
			} else {
				args = append(args, flag, name)
			}
		}
	}
	repeat("--only-tag", f.Tags)
	repeat("--tag-prefix", f.TagPrefixes)
	if f.Untagged {
		args = append(args, "--untagged")
	}
	repeat("--only-user", f.Users)
	if f.Transaction.Given() {
		args = append(args, "--only-transaction", f.Transaction.String())
	} else if f.Until != 0 {
		args = append(args, "--until", f.Until.String())
	}
	return args
}
