package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/ui/result"
	"github.com/ebbkv/ebb/internal/ui/view"
)

// This file works out the repair of what a search of the backups has found. A restore takes back every write to its spans in its time,
// so one is said to keep others' writes only once the backups have shown that there are none.

const (
	// A writer's deletions are taken for one script's until it pauses for so long.
	scriptTime = time.Minute
	// briefSpans is the most spans that are spelled out if fewer would do, and the most restores that are printed.
	briefSpans = 20
)

// scriptOf returns, oldest first, a deletion and all its writer's others in some spans and some time that no pause parts from it.
func (s backupSearch) scriptOf(ctx context.Context, spans []client.Span, within client.Interval, one client.Version) ([]client.Version, error) {
	searching, progress := s.showingProgress(ctx, "Looking for its writer's other deletions")
	defer progress.stop()
	for reach := 2 * scriptTime; ; reach *= 4 {
		in := client.Interval{After: max(one.At.Add(-reach), within.After), UpTo: min(one.At.Add(reach), within.UpTo)}
		all, err := s.DeletionsBy(searching, spans, one.Tag, one.User, in)
		first := slices.IndexFunc(all, func(d client.Deletion) bool { return d.Transaction == one.Transaction })
		if err != nil || first < 0 {
			return []client.Version{one}, err
		}
		last := first
		for first > 0 && all[first-1].At.Add(scriptTime) >= all[first].At {
			first--
		}
		for last < len(all)-1 && all[last].At.Add(scriptTime) >= all[last+1].At {
			last++
		}
		if (in.After == within.After || in.After.Add(scriptTime) < all[first].At) && (in.UpTo == within.UpTo || all[last].At.Add(scriptTime) < in.UpTo) {
			return result.Each(all[first:last+1], func(d client.Deletion) client.Version { return d.Version }), nil
		}
	}
}

// noteNeighbours says if a key's deletion may be one of several that a script made, and gives their repair.
func (s backupSearch) noteNeighbours(ctx context.Context, key []byte, deletion client.Version) {
	script, err := s.scriptOf(ctx, []client.Span{client.All()}, client.Interval{After: s.From, UpTo: s.To}, deletion)
	if err != nil {
		s.notef("%s", unlistedDeletions(err))
	} else if len(script) > 1 {
		s.notef("Its writer made %s around then, from %s to %s. If the damage is all of those together:\n%s", text.Count(len(script)-1, "more deletion"),
			s.showTime(script[0].At), s.showTime(script[len(script)-1].At), s.repairOf(ctx, []client.Span{client.Key(key)}, script...))
	}
}

func unlistedDeletions(err error) string {
	return fmt.Sprintf("WARNING: that may be only part of the damage. Its writer's other deletions could not be listed: %v.", err)
}

// adviseOnDeletion prints the repair of the largest deletion that a chart has found, with the rest of its script.
func (s backupSearch) adviseOnDeletion(ctx context.Context, spans []client.Span, chart client.Activity, largest client.Version) {
	script, err := s.scriptOf(ctx, spans, client.Interval{After: chart.From, UpTo: min(chart.To, s.To)}, largest)
	what, last := "the largest", script[len(script)-1].At
	if len(script) > 1 {
		what += fmt.Sprintf(", with its writer's %s in these keys from %s to %s", text.Count(len(script)-1, "other deletion"), s.showTime(script[0].At), s.showTime(last))
	}
	s.printf("\nIf the damage is %s (for another, narrow the keys or the time):\n%s", what, s.repairOf(ctx, spans, script...))
	if err != nil {
		s.printf("%s", unlistedDeletions(err))
	} else if last.Add(scriptTime) > s.To && slices.ContainsFunc(chart.Tags, func(t client.TagActivity) bool { return t.Tag == largest.Tag && t.LastWrite > s.To }) {
		s.printf("WARNING: that may be only part of the damage. Its tag went on writing after the latest backup, which is of %s.", s.showTime(s.To))
	}
}

// repairOf returns the commands that take back some transactions, oldest first, with a sentence before them.
// They cover all the keys of those transactions, or if those cannot be listed the spans that were searched.
func (s backupSearch) repairOf(ctx context.Context, searched []client.Span, damage ...client.Version) string {
	first := damage[0]
	switch {
	case s.inWindow(ctx, first.At-1):
		return s.rewindOf(ctx, searched, damage)
	case first.At <= s.From:
		return fmt.Sprintf("Nothing can restore what came before it, since the backups reach back only to %s.", s.describe(s.From))
	case !first.Transaction.Given():
		return "To restore these keys" + keepingLater + s.restoreCommand(searched, first.At, first.At)
	}
	searching, progress := s.showingProgress(ctx, "Finding what else it wrote")
	written, err := s.Written(searching, idsOf(damage)...)
	if progress.stop(); err == nil && len(written) == 0 {
		err = errors.New("no backup lists what it wrote")
	}
	switch {
	case err == nil:
		return s.restoreOf(ctx, "all that it wrote or deleted", written, damage)
	case slices.ContainsFunc(searched, client.Span.IsAll):
		return fmt.Sprintf("For its restore, run this again with --prefix for the damaged keys, since %v.", err)
	}
	return fmt.Sprintf("It may have written other keys too, but %v.\n", err) + s.restoreOf(ctx, "just the keys that you have named", searched, damage)
}

const keepingLater = ", and keep what has been written since:\n  "

func idsOf(damage []client.Version) []client.TransactionID {
	return result.Each(damage, func(v client.Version) client.TransactionID { return v.Transaction })
}

func (s backupSearch) rewindOf(ctx context.Context, searched []client.Span, damage []client.Version) string {
	first, plan := damage[0], client.RewindPlan{Spans: []client.Span{client.All()}}
	switch {
	case !first.Transaction.Given():
		plan = client.RewindPlan{Spans: searched, To: first.At - 1, Filter: view.OnlyTag(first.Tag)}
		plan.Filter.Until = first.At
	case len(damage) == 1:
		plan = plan.Only(first.Transaction)
	default: // by its tag, it would take back the writer's other transactions too
		list, err := client.NewTransactionList(idsOf(damage))
		if err == nil {
			err = s.client.StoreTransactionList(ctx, list, plan.Spans)
		}
		if plan.Filter.List = list; err != nil {
			return fmt.Sprintf("The cluster still has that history, but the list for a rewind could not be stored: %v", err)
		}
	}
	return "The cluster still has that history, so a rewind can take it back:\n  " + s.repairs().previewCommand(plan)
}

// restoreOf returns the briefest restores of some spans that take back nothing but the damage, or else says what one loses.
func (s backupSearch) restoreOf(ctx context.Context, what string, spans []client.Span, damage []client.Version) string {
	searching, progress := s.showingProgress(ctx, "Counting what others wrote meanwhile")
	defer progress.stop()
	var command string
	var others uint64
	for _, named := range waysToName(spans) {
		var err error
		command = s.restoreCommand(named, damage[0].At, damage[len(damage)-1].At)
		if others, err = s.OthersBetween(searching, named, idsOf(damage)...); err != nil {
			return fmt.Sprintf("To restore %s, which LOSES whatever else was written to those keys meanwhile (that could not be counted: %v):\n  %s", what, err, command)
		} else if others == 0 {
			return "To restore " + what + keepingLater + command
		}
	}
	lost := text.Count(others, "other write")
	if commands := s.oneByOne(searching, damage); commands != "" {
		return fmt.Sprintf("One restore would LOSE %s, made between the deletions. So freeze the keys, and restore each deletion by itself:%s", lost, commands)
	}
	return fmt.Sprintf("To restore %s, which LOSES %s, made to those keys between the deletions (to lose fewer, narrow the keys or the time):\n  %s", what, lost, command)
}

// waysToName returns lists of spans that cover some sorted ones and fit in a command, the briefest first.
func waysToName(spans []client.Span) (ways [][]client.Span) {
	if len(spans) > briefSpans {
		var outline []client.Span
		for _, span := range spans {
			if n := len(outline); n == briefSpans || n > 0 && bytes.Equal(keys.FirstSegment(outline[n-1].Start), keys.FirstSegment(span.Start)) {
				outline[n-1].End = span.End
			} else {
				outline = append(outline, span)
			}
		}
		ways = append(ways, outline)
	}
	if len(spans) <= spelledSpans {
		ways = append(ways, spans)
	}
	return ways
}

// oneByOne returns a restore for each deletion, newest first, or "" if they are too many or too large to print.
// It does so too if two overlap, since the restore of the earlier would leave the keys that the later has deleted again.
func (s backupSearch) oneByOne(ctx context.Context, damage []client.Version) (commands string) {
	if len(damage) > briefSpans {
		return ""
	}
	var all []client.Span
	for _, d := range slices.Backward(damage) {
		written, err := s.Written(ctx, d.Transaction)
		if err != nil || len(written) == 0 {
			return ""
		}
		if all = append(all, written...); anyOverlap(all) {
			return ""
		}
		ways := waysToName(written)
		i := slices.IndexFunc(ways, func(named []client.Span) bool {
			others, err := s.OthersBetween(ctx, named, d.Transaction)
			return err == nil && others == 0
		})
		if i < 0 {
			return ""
		}
		commands += "\n  " + s.restoreCommand(ways[i], d.At, d.At)
	}
	return commands
}

// anyOverlap sorts some spans, and reports whether two of them share a key.
func anyOverlap(spans []client.Span) bool {
	slices.SortFunc(spans, func(x, y client.Span) int { return bytes.Compare(x.Start, y.Start) })
	for i := 1; i < len(spans); i++ {
		if end := spans[i-1].End; len(end) == 0 || bytes.Compare(spans[i].Start, end) < 0 {
			return true
		}
	}
	return false
}

func (s backupSearch) inWindow(ctx context.Context, at client.Timestamp) bool {
	policy, err := s.client.Policy(ctx)
	now := client.TimestampOf(s.clock())
	return err == nil && !s.OtherCluster && (at >= now.Add(-policy.Retention) && at >= policy.Horizon)
}

// restoreCommand previews the repair of damage that was done from first to last.
func (s backupSearch) restoreCommand(spans []client.Span, first, last client.Timestamp) string {
	return s.dryRunOf(slices.Concat([]string{"restore", s.url}, s.namedSpans(spans), []string{"--at", (first - 1).String(), "--until", last.String(), "--raise-counters"}))
}
