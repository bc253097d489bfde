package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
)

// A named feed's place moves only on an acknowledgement: a file has been synced, or a command has exited with 0.
// A pipe, a socket or a terminal gives none. Its reader may end with lines that it has taken and not acted on.

// acknowledge returns nil once the events printed so far have been dealt with. It is told whether any were changes, or the watermark after some.
type acknowledge func(news bool) error

// consumeFeed prints a named feed to a file, or hands it to a command.
func (a *app) consumeFeed(ctx context.Context, f *feedFlags, name string, opts client.FeedOptions) error {
	printer, ack := a, acknowledge(func(bool) error { return a.deliver() })
	if f.exec != "" {
		lines := new(feedBatch)
		defer lines.drop()
		printer = new(*a)
		printer.rawStdout, printer.stdout = lines, bufio.NewWriterSize(lines, a.stdout.Size())
		ack = func(news bool) error { return a.handOver(f.exec, printer.stdout, lines, news) }
	} else if !isRegularFile(a.rawStdout) {
		return usagef("a pipe, a socket or a terminal cannot say which changes have been handled, so the feed's place could pass some; " +
			"append to a file with >> FILE, or give each batch to a command with --exec COMMAND, or add --no-save to leave the place where it is")
	}
	consumer, err := a.client.OpenFeed(ctx, name, f.partition)
	if err != nil {
		return err
	}
	var news, afterChange bool
	var refused error // it is never asked again: a second sync can succeed although the first has lost the data
	save := func(cursor client.FeedCursor) error {
		if refused = ack(news); refused != nil {
			return refused
		}
		news = false
		return consumer.Save(context.WithoutCancel(ctx), cursor)
	}
	last, err := printer.printFeed(consumer.Events(ctx, opts), func(event client.FeedEvent) error {
		isChange := event.Kind != client.FeedResolved
		if news, afterChange = news || isChange || afterChange, isChange; !consumer.SaveDue() {
			return nil
		}
		err := save(event.Cursor)
		if errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrUnknownOutcome) {
			a.notef("The cursor will be saved later: %v", err)
			return nil
		}
		return err
	})
	if err = endOfFeed(ctx, opts, err); last.IsZero() || refused != nil {
		return err
	}
	if failed := save(last); refused != nil {
		return errors.Join(err, refused)
	} else if err == nil && failed != nil {
		return fmt.Errorf("the last cursor may not have been saved, so some events may be printed again: %w", failed)
	}
	return err
}

func isRegularFile(w io.Writer) bool {
	f, ok := w.(*os.File)
	if !ok {
		return false
	}
	info, err := f.Stat()
	return err == nil && info.Mode().IsRegular()
}

// feedBatch gathers lines in a file, so that a command sees no cut line even if this process is killed.
// Each batch has a new file, since something that the last command started may still be reading that one's.
type feedBatch struct{ file *os.File }

func (b *feedBatch) Write(p []byte) (_ int, err error) {
	if b.file == nil {
		if b.file, err = os.CreateTemp("", "ebb-feed"); err == nil {
			err = os.Remove(b.file.Name())
		}
		if err != nil {
			return 0, err
		}
	}
	return b.file.Write(p)
}

func (b *feedBatch) drop() {
	if b.file != nil {
		_ = b.file.Close()
		b.file = nil
	}
}

// handOver runs a command on a batch of lines, and empties the batch.
func (a *app) handOver(command string, buffer *bufio.Writer, batch *feedBatch, news bool) error {
	defer batch.drop()
	if err := buffer.Flush(); err != nil {
		return fmt.Errorf("the batch for --exec could not be written: %w", err)
	}
	if !news || batch.file == nil {
		return nil
	}
	if _, err := batch.file.Seek(0, io.SeekStart); err != nil {
		return err
	}
	cmd := exec.Command("/bin/sh", "-c", command) //nolint:noctx // an interrupt lets it finish its batch
	cmd.Stdin, cmd.Stdout, cmd.Stderr = batch.file, a.rawStdout, a.stderr
	if err := cmd.Run(); err != nil {
		return exitf(exitFailure, "the command of --exec failed (%v), so the feed's place has not moved, and the next run gives that batch again", err)
	}
	return nil
}

// peekFeed prints a named feed from its place, and neither moves that nor displaces its consumer.
func (a *app) peekFeed(ctx context.Context, name string, partition int, opts client.FeedOptions) error {
	feeds, err := a.client.Feeds(ctx)
	if err != nil {
		return err
	}
	i := slices.IndexFunc(feeds, func(f client.NamedFeed) bool { return f.Name == name })
	if i < 0 {
		return exitf(exitNotFound, "you have no feed %s", text.Value(name))
	}
	f := feeds[i]
	if partition >= f.Partitions || partition == client.WholeFeed && f.Partitions > 1 {
		return usagef("say which partition of the feed %s to print: they are numbered from 0 to %d", text.Value(name), f.Partitions-1)
	}
	opts.Partition = client.FeedPartition{Index: max(partition, 0), Count: f.Partitions, ByKey: f.ByKey}
	if opts.Cursor.IsZero() {
		opts.Cursor = f.Cursors[opts.Partition.Index]
	}
	if opts.Cursor.IsZero() { // which would start it from now
		return fmt.Errorf("the feed %s has a cursor that this program cannot read", text.Value(name))
	}
	_, err = a.printFeed(a.client.Feed(ctx, f.Spans, opts), func(client.FeedEvent) error { return nil })
	return endOfFeed(ctx, opts, err)
}
