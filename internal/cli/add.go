package cli

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
)

func init() { register(groupData, addCommand) }

func addCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add KEY N",
		Short: "Add to a key's number, and print the result",
		Long: `Add N, which may be negative, to a key whose value is a signed 64-bit integer in decimal, and print
the result. An absent key counts as 0. For any other value, or an overflow, nothing is written and
the exit code is 2. Unlike a put, an add can be taken back by a rewind while later ones stay.`,
		Example: `  ebb add balance/7 -30 --tag deploy-4711
  number=$(ebb add counter/invoice 1)`,
		Args: arguments(2, 2),
		RunE: a.connected(func(ctx context.Context, args []string) error {
			key, err := a.bytesOf(args[0])
			if err != nil {
				return err
			}
			n, err := parseNumber(args[1])
			if err != nil {
				return usagef("%w", err)
			}
			sum, at, err := a.client.Add(ctx, key, n)
			if err != nil {
				return err
			}
			a.done()
			if a.json {
				return a.printJSON(object{"at": at, "value": strconv.FormatInt(sum, 10)})
			}
			a.printf("%d", sum)
			a.notef("Committed at %s", a.describe(at))
			return nil
		}),
	}
	a.addTagFlag(cmd)
	a.addForceFlag(cmd)
	return takingNumbers(cmd)
}

func parseNumber(word string) (int64, error) {
	n, err := strconv.ParseInt(word, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%.40q is not a whole number that fits in 64 bits, such as 30 or -30", word)
	}
	return n, nil
}

// The flag parser would take -30 for the flags -3 and -0. So such an argument passes through it behind
// a NUL, which no real argument can contain.
const (
	numberMask   = "\x00"
	takesNumbers = "numbers"
)

var negative = regexp.MustCompile(`^-[0-9]`)

// takingNumbers lets a command's arguments be negative numbers.
func takingNumbers(cmd *cobra.Command) *cobra.Command {
	check := cmd.Args
	cmd.Annotations = map[string]string{takesNumbers: "yes"}
	// Cobra gives this the very slice that it then runs the command with.
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		for i, arg := range args {
			args[i] = strings.TrimPrefix(arg, numberMask)
		}
		return check(cmd, args)
	}
	return cmd
}

// maskNumbers returns the command line as the flag parser should see it.
func maskNumbers(root *cobra.Command, args []string) []string {
	cmd, _, err := root.Find(args)
	if err != nil || cmd.Annotations[takesNumbers] == "" {
		return args
	}
	masked := slices.Clone(args)
	for i := 0; i < len(args) && args[i] != "--"; i++ {
		if name, isFlag := strings.CutPrefix(args[i], "--"); isFlag && cmd.Flag(name) != nil && cmd.Flag(name).NoOptDefVal == "" {
			i++ // the flag's value
		} else if negative.MatchString(args[i]) {
			masked[i] = numberMask + args[i]
		}
	}
	return masked
}
