package cli

import (
	"context"
	"errors"
	"iter"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/ui/bulk"
	"github.com/ebbkv/ebb/internal/ui/result"
	"github.com/ebbkv/ebb/internal/ui/view"
)

func init() { register(groupData, feedCommand) }

type feedFlags struct {
	spans            spanFlags
	from, until      timeFlag
	cursor, name     string
	partition        int
	partitions       countFlag
	byKey            bool
	exec             string
	noSave, noBefore bool
	interval         durationFlag
}

func feedCommand(a *app) *cobra.Command {
	f := feedFlags{interval: durationFlag(client.DefaultFeedInterval)}
	cmd := &cobra.Command{
		Use:   "feed (SPANS [--from T] | --name NAME) [--cursor C] [--until T]",
		Short: "Print every change as it commits, in order",
		Long: `Print every committed change to some keys once, in the order of their timestamps. Without --until, it goes on
until it is interrupted, and waits out any outage.

As text, each write is a line: key, kind of change, value before, value after, time and tag. With --json, each line
is a whole transaction, a part of a rewind, or a watermark, and has a cursor from which to resume.

With --name, it consumes a feed that "ebb feeds add" has made. It starts at that feed's cursor, unless --cursor
gives another. Every second it saves the cursor of what has been acknowledged: lines that it has synced to a file,
or a batch for which the command of --exec has exited with 0. A pipe or a terminal acknowledges nothing, and needs --no-save.

` + spansHelp + "\n" + timeHelp,
		Example: `  ebb feed --prefix invoice/
  ebb feed --all --from -10m --until now --json > changes.jsonl
  ebb feed --all --cursor "$(tail -1 changes.jsonl | jq -r .cursor)" --json
  ebb feed --name warehouse --json >> changes.jsonl
  ebb feed --name mailer --json --exec ./send-mails
  ebb feed --name mailer --no-save --until now`,
		Args: arguments(0, 0),
	}
	cmd.RunE = a.connected(func(ctx context.Context, _ []string) error {
		given := cmd.Flags().Changed
		switch {
		case given("cursor") && f.cursor == "":
			return usagef("--cursor is empty; to start without one, give --from")
		case given("exec") && strings.TrimSpace(f.exec) == "": // which would acknowledge everything
			return usagef("--exec is empty")
		case !given("name") && (given("exec") || f.noSave):
			return usagef("--exec and --no-save are for a named feed; give --name")
		case f.partition < 0:
			return usagef("--partition counts from 0")
		case !given("name") && (given("partition") != given("partitions") || f.byKey && !given("partitions")):
			return usagef("give --partition and --partitions together, as in --partition 0 --partitions 4")
		case !given("name"):
			return a.feed(ctx, &f)
		case f.spans.all || f.spans.some():
			return usagef("a named feed has its own spans; type either --name or the spans, not both")
		case !given("partition"):
			f.partition = client.WholeFeed
		}
		return a.namedFeed(ctx, &f)
	})
	flags := cmd.Flags()
	f.spans.add(cmd)
	f.from.add(cmd, "from", "start with the changes after the time `T` (default now)")
	f.until.add(cmd, "until", "end with the changes up to the time `T`")
	flags.StringVar(&f.cursor, "cursor", "", "resume after the event that had the cursor `C`")
	flags.StringVar(&f.name, "name", "", "consume the named feed `NAME`")
	flags.StringVar(&f.exec, "exec", "", "run the shell `COMMAND` with each batch of lines as its input, and move the feed's place if it exits with 0")
	flags.BoolVar(&f.noSave, "no-save", false, "print from the feed's place, and leave that where it is")
	flags.BoolVar(&f.noBefore, "no-before", false, "leave out what each key held before, which costs the nodes a read of the disk")
	flags.IntVar(&f.partition, "partition", 0, "print only partition `I`, counting from 0")
	addPartitionFlags(cmd, &f.partitions, &f.byKey)
	flags.Var(&f.interval, "interval", "how often to look for changes")
	cmd.MarkFlagsMutuallyExclusive("from", "cursor")
	cmd.MarkFlagsMutuallyExclusive("from", "name")
	cmd.MarkFlagsMutuallyExclusive("exec", "no-save")
	cmd.MarkFlagsMutuallyExclusive("partitions", "name")
	cmd.MarkFlagsMutuallyExclusive("by-key", "name")
	return cmd
}

func addPartitionFlags(cmd *cobra.Command, partitions *countFlag, byKey *bool) {
	cmd.Flags().Var(partitions, "partitions", "divide the transactions among this many consumers")
	cmd.Flags().BoolVar(byKey, "by-key", false, "divide the keys among them instead")
}

func (a *app) feedOptions(ctx context.Context, f *feedFlags) (opts client.FeedOptions, err error) {
	if opts.Cursor, err = client.ParseFeedCursor(f.cursor); err != nil {
		return opts, err
	}
	opts.Interval, opts.NoBefore = time.Duration(f.interval), f.noBefore
	opts.Stalled = func(err error) { a.notef("Still waiting: %v", err) }
	opts.Until, err = a.instant(ctx, f.until)
	return opts, err
}

func (a *app) feed(ctx context.Context, f *feedFlags) error {
	spans, err := a.spans(&f.spans)
	if err != nil {
		return err
	}
	opts, err := a.feedOptions(ctx, f)
	if err != nil {
		return err
	}
	if opts.From, err = a.instant(ctx, f.from); err != nil {
		return err
	}
	opts.Partition = client.FeedPartition{Index: f.partition, Count: int(f.partitions), ByKey: f.byKey}
	last, err := a.printFeed(a.client.Feed(ctx, spans, opts), func(client.FeedEvent) error { return nil })
	if !a.json && !last.IsZero() && a.stdout.Flush() == nil {
		a.notef("To go on from here, give the same spans and --cursor %s", last)
	}
	return endOfFeed(ctx, opts, err)
}

func (a *app) namedFeed(ctx context.Context, f *feedFlags) error {
	opts, err := a.feedOptions(ctx, f)
	if err != nil {
		return err
	}
	name, err := a.bytesOf(f.name)
	if err != nil {
		return err
	}
	if f.noSave {
		return a.peekFeed(ctx, string(name), f.partition, opts)
	}
	return a.consumeFeed(ctx, f, string(name), opts)
}

// endOfFeed returns a feed's error, unless that is the interrupt by which one without --until is meant to end.
func endOfFeed(ctx context.Context, opts client.FeedOptions, err error) error {
	if opts.Until == 0 && ctx.Err() != nil && errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}

// printFeed calls printed after each event, and returns the last one's cursor.
func (a *app) printFeed(events iter.Seq2[client.FeedEvent, error], printed func(client.FeedEvent) error) (last client.FeedCursor, _ error) {
	a.endUnfinishedLine()
	for event, err := range events {
		if err == nil {
			err = a.printFeedEvent(event)
		}
		if err == nil && event.Kind == client.FeedResolved { // the feed may now wait
			err = a.stdout.Flush()
		}
		if err == nil {
			last, err = event.Cursor, printed(event)
		}
		if err != nil {
			return last, err
		}
	}
	return last, nil
}

// endUnfinishedLine starts a new line if the output is appended to a file that ends in the middle of one, as a full disk or a
// kill can leave it. Otherwise the first event would be joined to that fragment, and no reader could parse it.
//
// It does not remove the fragment, which may be a line that the consumer of another partition is writing just now.
func (a *app) endUnfinishedLine() {
	out, isFile := a.rawStdout.(*os.File)
	if !isFile {
		return
	}
	info, err := out.Stat()
	if err != nil || !info.Mode().IsRegular() || info.Size() == 0 {
		return
	}
	in, err := os.Open(out.Name()) // the shell opened it only for writing
	if err != nil {
		return
	}
	defer in.Close()
	var last [1]byte
	if _, err := in.ReadAt(last[:], info.Size()-1); err == nil && last[0] != '\n' {
		_ = a.stdout.WriteByte('\n') // an error sticks
		a.notef("The output file ended in the middle of a line. Skip that line when you read it.")
	}
}

// printFeedEvent never leaves half of an event in the buffer, so only a kill during a write can cut a line.
func (a *app) printFeedEvent(event client.FeedEvent) error {
	if !a.json {
		a.noteErased(event.Erased)
	}
	lines := a.appendFeedEvent(a.stdout.AvailableBuffer(), event)
	if len(lines) > a.stdout.Available() {
		_ = a.stdout.Flush() // an error sticks, and Write returns it
	}
	_, err := a.stdout.Write(lines)
	return err
}

func (a *app) appendFeedEvent(dst []byte, event client.FeedEvent) []byte {
	if a.json {
		return append(result.AppendFeedEvent(dst, event), '\n')
	}
	at := a.showTime(event.At)
	for _, w := range event.Writes {
		start := len(dst)
		if dst = append(appendKey(dst, w.Key), '\t'); !event.NoBefore {
			dst = append(append(dst, view.Style{}.Kind(w)...), '\t')
			dst = append(appendVersionValue(dst, w.Before), "\t->\t"...)
		}
		dst = appendAmount(appendVersionValue(dst, w.After), w.After)
		dst = append(append(append(dst, '\t'), at...), '\t')
		dst = append(bulk.Unmistakable(append(dst, view.Tag(w.After.Tag)...), start), '\n')
	}
	return dst
}
