package cli

import (
	"errors"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/ui/bulk"
	"github.com/ebbkv/ebb/internal/ui/view"
)

const spansHelp = `SPANS is any number of --prefix, --range, --key, --keys-from and --spans-from, or --all.`

// spanFlags is SPANS.
type spanFlags struct {
	prefixes, ranges, keys []string
	keysFrom, spansFrom    []string
	all                    bool
	input                  bulk.ReadOptions
	// protects says that the command would seem to work on keys that do not exist, and leave the real ones unprotected.
	protects bool
	// restores says that the command brings back keys that the cluster may have forgotten.
	restores bool
	cmd      *cobra.Command
}

func (s *spanFlags) add(cmd *cobra.Command) {
	s.cmd = cmd
	flags := cmd.Flags()
	flags.StringArrayVar(&s.prefixes, "prefix", nil, "the keys that start with `P`")
	flags.StringArrayVar(&s.ranges, "range", nil, "the keys in `START..END`, without END; START.. goes to the last key")
	flags.StringArrayVar(&s.keys, "key", nil, "the one key `K`")
	filesFlag(cmd, &s.keysFrom, "keys-from", "a `file` of keys, one a line; or a table, or any listing or export that Ebb printed; - is standard input")
	filesFlag(cmd, &s.spansFrom, "spans-from", "a `file` with a line for each span: prefix P, range START..END or key K")
	addInputFlags(cmd, &s.input)
	flags.BoolVar(&s.all, "all", false, "every key")
}

func (s *spanFlags) some() bool {
	return len(s.prefixes)+len(s.ranges)+len(s.keys)+len(s.keysFrom)+len(s.spansFrom) > 0
}

// spansOrAll is spans for the commands that look at every key unless told otherwise.
func (a *app) spansOrAll(s *spanFlags) ([]client.Span, error) {
	s.all = s.all || !s.some()
	return a.spans(s)
}

func (a *app) spans(s *spanFlags) ([]client.Span, error) {
	switch {
	case s.all && s.some():
		return nil, usagef("--all means every key; type either --all or the spans, not both")
	case s.all:
		return []client.Span{client.All()}, nil
	case !s.some():
		return nil, usagef("say which keys: --prefix P, --range START..END, --key K or --all")
	}
	var spans []client.Span
	for i, args := range [][]string{s.prefixes, s.ranges, s.keys} {
		more, err := a.parseSpans(spanKinds[i], spanKinds[i], args)
		if err != nil {
			return nil, err
		}
		spans = append(spans, more...)
	}
	for _, path := range s.keysFrom {
		list, err := a.readKeys(path, s.input)
		if err == nil && !s.input.NoVerify {
			err = a.checkKeys(s.cmd.Context(), list, s)
		}
		if err != nil {
			return nil, err
		}
		for _, key := range list.keys {
			spans = append(spans, client.Key(key))
		}
	}
	for _, path := range s.spansFrom {
		if err := a.readLines(path, func(line string) error {
			span, err := parseSpanLine(line)
			spans = append(spans, span)
			return err
		}); err != nil {
			return nil, err
		}
	}
	if len(spans) == 0 {
		return nil, usagef("the file names no keys")
	}
	if files := slices.Concat(s.keysFrom, s.spansFrom); len(files) > 0 && !slices.ContainsFunc(files, cannotBeReadAgain) {
		a.listed = listedSpans{spans, s.flags(a.quoted)}
	}
	return spans, nil
}

// listedSpans are spans that a command has read from files, and the flags with which another can read them again.
type listedSpans struct {
	spans []client.Span
	flags []string
}

func cannotBeReadAgain(path string) bool {
	info, err := os.Stat(path)
	return path == "-" || err != nil || !info.Mode().IsRegular()
}

// flags returns those that were given.
func (s *spanFlags) flags(quoted bool) (args []string) {
	own := new(cobra.Command)
	new(spanFlags).add(own)
	s.cmd.Flags().Visit(func(f *pflag.Flag) {
		switch values, repeatable := f.Value.(pflag.SliceValue); {
		case own.Flags().Lookup(f.Name) == nil:
		case f.Name == "delimiter": // its flag keeps no value
			args = append(args, "--delimiter", string(s.input.Delimiter))
		case repeatable:
			for _, value := range values.GetSlice() {
				args = append(args, "--"+f.Name, value)
			}
		default:
			args = append(args, "--"+f.Name+"="+f.Value.String())
		}
	})
	if quoted {
		args = append(args, "--quoted")
	}
	return args
}

// parseSpans reads the values of a flag that names spans of one kind.
func (a *app) parseSpans(flag, kind string, args []string) (spans []client.Span, _ error) {
	for _, arg := range args {
		span, err := view.ParseSpan(kind, arg, a.quoted)
		if err != nil {
			return nil, usagef("--%s: %w", flag, err)
		}
		spans = append(spans, span)
	}
	return spans, nil
}

var spanKinds = []string{"prefix", "range", "key"}

// parseSpanLine reads what view.Span shows.
func parseSpanLine(line string) (client.Span, error) {
	switch kind, arg, _ := strings.Cut(line, " "); {
	case !slices.Contains(spanKinds, kind):
		return client.Span{}, errors.New("write prefix P, range START..END or key K; for a list of keys use --keys-from")
	case kind == "range" && view.EndsInCells(arg):
		return client.Span{}, errors.New(`the comma, semicolon, | or # may start a second cell or a comment; save only the column of spans, or if it is part of the key write range START.."END"`)
	default:
		return view.ParseSpan(kind, arg, true)
	}
}

// spanArgs returns the flags that name spans on a command line.
func spanArgs(spans []client.Span) []string {
	var args []string
	for _, s := range spans {
		kind, arg := view.SpanWords(s)
		if args = append(args, "--"+kind); arg != "" {
			args = append(args, arg)
		}
	}
	if slices.ContainsFunc(args, needsQuoted) {
		args = append(args, "--quoted")
	}
	return args
}

func needsQuoted(arg string) bool { return strings.Contains(arg, `"`) }
