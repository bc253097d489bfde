package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/base/when"
)

// sizeFlag is a flag such as --range-size 512MiB.
type sizeFlag uint64

func (s *sizeFlag) Type() string { return "size" }

func (s *sizeFlag) String() string {
	if *s == 0 {
		return ""
	}
	return text.Bytes(uint64(*s))
}

func (s *sizeFlag) Set(arg string) error {
	n, err := text.ParseBytes(arg)
	*s = sizeFlag(n)
	return err
}

// durationFlag is a positive length of time, which may be in days.
type durationFlag time.Duration

func (d *durationFlag) Type() string { return "duration" }

func (d *durationFlag) String() string {
	if *d == 0 {
		return ""
	}
	return when.Duration(time.Duration(*d))
}

func (d *durationFlag) Set(arg string) error {
	parsed, err := when.ParseDuration(arg)
	if err == nil && parsed < time.Microsecond {
		err = errors.New("it must be more than zero")
	}
	*d = durationFlag(parsed)
	return err
}

// countFlag is a positive number, or 0 if the flag was not given.
type countFlag int

func (c *countFlag) Type() string   { return "N" }
func (c *countFlag) String() string { return strconv.Itoa(int(*c)) }

func (c *countFlag) Set(arg string) error {
	n, err := strconv.ParseInt(arg, 10, 32)
	if err != nil || n < 1 {
		return errors.New("type a whole number from 1 up")
	}
	*c = countFlag(n)
	return nil
}

func (a *app) addTagFlag(cmd *cobra.Command) {
	cmd.Flags().StringVar(&a.tag, "tag", "", "label the writes, for example with the deploy that makes them (default $EBB_TAG)")
}

// fileFlag adds a flag whose value the shell completes as a file name.
func fileFlag(cmd *cobra.Command, path *string, name, usage string) {
	cmd.Flags().StringVar(path, name, "", usage)
	_ = cmd.MarkFlagFilename(name)
}

// filesFlag is a fileFlag that may be repeated.
func filesFlag(cmd *cobra.Command, paths *[]string, name, usage string) {
	cmd.Flags().StringArrayVar(paths, name, nil, usage)
	_ = cmd.MarkFlagFilename(name)
}

// arguments accepts from least to most arguments, or any more if most is negative.
func arguments(least, most int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		usage := strings.TrimSuffix(cmd.UseLine(), " [flags]")
		switch {
		case len(args) < least:
			return fmt.Errorf("too few arguments; type %s", usage)
		case most < 0 || len(args) <= most:
			return nil
		case cmd.HasSubCommands():
			var names []string
			for _, sub := range cmd.Commands() {
				names = append(names, sub.Name())
			}
			return fmt.Errorf("unexpected argument %q; type %s, or follow it with one of: %s", args[most], usage, strings.Join(names, ", "))
		case cmd.Flags().Lookup("prefix") != nil:
			return fmt.Errorf("unexpected argument %q; for the keys that start with it, type %s", args[most], text.Command("--prefix", args[most]))
		default:
			return fmt.Errorf("unexpected argument %q; type %s, with quotes around anything that has spaces", args[most], usage)
		}
	}
}

// mayBeEmpty holds the flags that refuseSlips lets be empty. The shipped unit passes --join and --zone whether or not they
// are set, and a reason is only a note. An empty --prefix is refused with advice where it names a span, and a drill may have none.
var mayBeEmpty = []string{"join", "node zone", "reason", "prefix"}

// repeatable is the annotation of a flag that takes many values, though it is not a slice.
const repeatable = "repeatable"

// refuseSlips refuses a flag that holds one value and is given two, of which pflag would keep the last. It also refuses
// an empty value, which would pass for no flag: an unset variable in --only-tag "$TAG" must not make a rewind a plain one.
func refuseSlips(cmd *cobra.Command, args []string) error {
	if cmd.DisableFlagParsing {
		return nil
	}
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	flags.AddFlagSet(cmd.Flags())
	given := map[string]string{}
	return flags.ParseAll(args, func(f *pflag.Flag, value string) error {
		if value == "" && !slices.Contains(mayBeEmpty, f.Name) && !slices.Contains(mayBeEmpty, cmd.Name()+" "+f.Name) {
			return fmt.Errorf("--%s is empty; give it a value, or leave it out", f.Name)
		}
		if _, many := f.Value.(pflag.SliceValue); many || f.Annotations[repeatable] != nil {
			return nil
		}
		if first, seen := given[f.Name]; seen && first != value {
			return fmt.Errorf("--%s takes one value, and is given both %q and %q", f.Name, first, value)
		}
		given[f.Name] = value
		return nil
	})
}

func explainFlagError(_ *cobra.Command, err error) error {
	if e, ok := errors.AsType[*pflag.NotExistError](err); ok && e.GetSpecifiedShortnames() != "" {
		return fmt.Errorf("%w; if -%s is a key or a value, put -- before the arguments", err, e.GetSpecifiedShortnames())
	}
	return err
}

// bytesOf returns the key or value that an argument names.
func (a *app) bytesOf(arg string) ([]byte, error) {
	if !a.quoted {
		return []byte(arg), nil
	}
	b, err := text.Unquote(arg)
	if err != nil {
		return nil, usagef("%w", err)
	}
	return b, nil
}

// named is connected for a command whose first argument is the name of a pin, a freeze, a feed or a user.
// Listings quote those as they do keys, so --quoted reads them alike.
func (a *app) named(run func(ctx context.Context, args []string) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		name, err := a.bytesOf(args[0])
		if err != nil {
			return err
		}
		return a.connected(run)(cmd, append([]string{string(name)}, args[1:]...))
	}
}

func (a *app) bytesOfAll(args []string) ([][]byte, error) {
	all := make([][]byte, len(args))
	for i, arg := range args {
		var err error
		if all[i], err = a.bytesOf(arg); err != nil {
			return nil, err
		}
	}
	return all, nil
}
