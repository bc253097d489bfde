// Package cli is the ebb command. Each subcommand has a file, which registers it from init.
//
// Results go to standard output and everything else to standard error, so that a pipe carries only data.
package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/client"
)

const defaultEndpoint = "127.0.0.1:7100"

// The headings of `ebb help`.
const (
	groupStart   = "Getting started:"
	groupData    = "Reading and writing:"
	groupRecover = "Finding and undoing damage:"
	groupCluster = "Running a cluster:"
)

// app is one run of the command: its streams and the flags that all subcommands share.
type app struct {
	stdin     io.Reader
	stdout    *bufio.Writer // flushed when the command ends, and before anything goes to stderr
	rawStdout io.Writer
	stderr    io.Writer

	endpointList string
	timeout      time.Duration
	json         bool
	quoted       bool
	zone         zoneFlag
	caFile       string
	tokenFile    string
	tag          string // of the commands that write
	force        bool   // likewise

	client *client.Client // set by connected
	began  time.Time      // which ages count from, however long the input takes
	skew   time.Duration  // the cluster's clock minus this machine's, once syncClock has asked

	changed   bool // see done
	usedStdin bool
	listed    listedSpans
}

type registration struct {
	group string
	build func(*app) *cobra.Command
}

var registry []registration

// register adds a subcommand under a heading.
func register(group string, build func(*app) *cobra.Command) {
	registry = append(registry, registration{group, build})
}

// Run runs the command line args and returns the exit code.
// The first SIGINT, SIGTERM or SIGHUP cancels the command's context, and a second ends the process.
func Run(args []string, stdin io.Reader, stdout, stderr io.Writer) int {
	ending := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) { // as under nohup
		ending = append(ending, syscall.SIGHUP)
	}
	ctx, stop := signal.NotifyContext(context.Background(), ending...)
	defer stop()
	context.AfterFunc(ctx, stop)

	// A closed pipe must be a write's error. As a signal it would end the process halfway through a change.
	broken := make(chan os.Signal, 1)
	signal.Notify(broken, syscall.SIGPIPE)
	defer signal.Stop(broken)

	a := &app{stdin: stdin, stdout: bufio.NewWriterSize(stdout, 256<<10), rawStdout: stdout, stderr: stderr, began: time.Now()}
	defer a.flushLog()
	root := a.root()
	args = maskNumbers(root, args)
	root.SetArgs(args)
	started := false
	beforeEach(root, func(cmd *cobra.Command) error {
		if err := refuseSlips(cmd, args); err != nil {
			return err
		}
		started = true
		return a.unquoteWriters(cmd)
	})
	cmd, err := root.ExecuteContextC(ctx)
	if err != nil && !started { // the command's own code has not run
		err = usagef("%w\nRun '%s --help' for examples.", err, cmd.CommandPath())
	}
	if flushErr := a.stdout.Flush(); flushErr != nil && !errors.Is(err, flushErr) {
		err = errors.Join(err, flushErr)
	}
	return a.report(err)
}

// beforeEach has every command call check just before its own code.
func beforeEach(cmd *cobra.Command, check func(*cobra.Command) error) {
	if run := cmd.RunE; run != nil {
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			if err := check(cmd); err != nil {
				return err
			}
			return run(cmd, args)
		}
	}
	for _, sub := range cmd.Commands() {
		beforeEach(sub, check)
	}
}

func (a *app) root() *cobra.Command {
	root := &cobra.Command{
		Use:   "ebb",
		Short: "A sharded, replicated key-value database that can read and rewind its own past",
		Example: `  ebb dev                                  # a local cluster
  ebb put invoice/42 paid
  ebb get invoice/42 --as-of -5m
  ebb rewind --prefix invoice/ --to 14:01`,
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.SetIn(a.stdin)
	root.SetOut(a.rawStdout)
	root.SetErr(a.stderr)
	flags := root.PersistentFlags()
	flags.StringVar(&a.endpointList, "endpoints", "", "`addresses` of any nodes, with commas (default $EBB_ENDPOINTS or "+defaultEndpoint+")")
	flags.DurationVar(&a.timeout, "timeout", 10*time.Second, "how long to wait for each answer")
	flags.BoolVar(&a.json, "json", false, "print JSON, one object a line")
	flags.BoolVar(&a.quoted, "quoted", false, `read keys, values and names in double quotes as Ebb prints them, such as '"a\x00b"'`)
	flags.Var(&a.zone, "tz", "time zone to read and show times in, such as Europe/Berlin (default local)")
	flags.StringVar(&a.caFile, "ca", "", "`file` with the cluster's CA certificate, which turns TLS on (default $EBB_CA)")
	flags.StringVar(&a.tokenFile, "token-file", "", "`file` with your token (default $EBB_TOKEN_FILE, or the token itself in $EBB_TOKEN)")
	_ = root.MarkPersistentFlagFilename("ca")
	_ = root.MarkPersistentFlagFilename("token-file")
	root.CompletionOptions.SetDefaultShellCompDirective(cobra.ShellCompDirectiveNoFileComp)
	root.SetFlagErrorFunc(explainFlagError)
	for _, title := range []string{groupStart, groupData, groupRecover, groupCluster} {
		root.AddGroup(&cobra.Group{ID: title, Title: title})
	}
	for _, r := range registry {
		cmd := r.build(a)
		cmd.GroupID = r.group
		root.AddCommand(cmd)
	}
	requireShell(root)
	acceptReasons(root)
	shortenHelp(root)
	return root
}

// requireShell makes `ebb completion` fail without a shell that it knows. Cobra's own prints its help as if it were the script.
func requireShell(root *cobra.Command) {
	root.InitDefaultCompletionCmd()
	completion, _, _ := root.Find([]string{"completion"})
	completion.Args = arguments(0, 0)
	completion.RunE = func(*cobra.Command, []string) error { return usagef("say which shell: bash, zsh, fish or powershell") }
}

// endpoints returns the addresses from --endpoints, EBB_ENDPOINTS or the default.
func (a *app) endpoints() []string {
	list := cmp.Or(a.endpointList, os.Getenv("EBB_ENDPOINTS"), defaultEndpoint)
	return strings.FieldsFunc(list, func(r rune) bool { return r == ',' || r == ' ' })
}
