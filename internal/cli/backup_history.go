package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/ui/result"
	"github.com/ebbkv/ebb/internal/ui/view"
)

// This file is what history and activity do with --backup.

const (
	shownDeletions = 5
	// One writer's deletions within this time of its largest are taken for one script's.
	scriptTime = time.Minute
)

func addBackupFlag(cmd *cobra.Command, url *string) {
	cmd.Flags().StringVar(url, "backup", "", "also look into the backups at this `URL`, and print the restore that repairs it; this needs the admin right")
}

// backupSearch is one command's look into some backups.
type backupSearch struct {
	*app
	*client.BackupHistory
	url string
}

func searchBackups(ctx context.Context, a *app, url string) (backupSearch, error) {
	defer a.busy("Listing the backups").stop()
	h, err := client.OpenBackupHistory(ctx, a.client, url)
	return backupSearch{a, h, url}, err
}

// offerBackups says how to look further back than the window, with a URL if the user may list those.
func offerBackups(ctx context.Context, a *app, args ...string) string {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	url := "URL"
	if jobs, err := a.client.BackupJobs(ctx); err == nil && len(jobs) == 0 {
		return ""
	} else if err == nil {
		url = jobs[0].URL
	}
	return "\nTo look into the backups too: " + a.command(append(args, "--backup", url)...)
}

func (s backupSearch) showingProgress(ctx context.Context, doing string) (context.Context, *progress) {
	p, set := s.following(doing)
	return client.WithProgress(ctx, func(p client.Progress) { set(doing + ": " + p.String()) }), p
}

// noteLimits says what the search could not see.
func (s backupSearch) noteLimits() {
	if s.OtherCluster {
		s.notef("These backups are another cluster's, so this one's own history is left out.")
	}
	for _, damage := range s.Damage {
		s.notef("WARNING: a damaged backup was left out, so writes may be missing here: %s.", damage)
	}
	for _, gap := range s.Gaps {
		s.notef("WARNING: neither the cluster nor the backups hold what was written from %s to %s.", s.showTime(gap.After), s.showTime(gap.UpTo))
	}
}

// history lists a key's versions. It offers to repair the one that opts.At names, or else the latest deletion, or else the newest.
func (s backupSearch) history(ctx context.Context, key []byte, opts client.HistoryOptions) error {
	searching, progress := s.showingProgress(ctx, "Reading its history")
	stop := sync.OnceFunc(progress.stop)
	var suspect client.Version
	n, err := listHistory(s.app, key, opts.Limit, func(yield func(client.Version, error) bool) {
		defer stop() // before the last lines are printed
		for v, err := range s.History(searching, key, opts) {
			if suspect.At == 0 || opts.At <= 0 && suspect.Exists && !v.Exists {
				suspect = v
			}
			if !yield(v, err) {
				return
			}
		}
	})
	if stop(); err != nil {
		return err
	} else if s.noteLimits(); n == 0 {
		return exitf(exitNotFound, "%s has no history in the backups either, which reach back to %s", text.Value(key), s.describe(s.From))
	}
	s.notef("\nIf the damage is the %s at %s, by %s (for another version, add --as-of and its timestamp):",
		map[bool]string{true: "write", false: "deletion"}[suspect.Exists], s.showTime(suspect.At), view.Writer(suspect.Tag, suspect.User))
	s.notef("%s", s.repairOf(ctx, []client.Span{client.Key(key)}, suspect))
	if !suspect.Exists && !s.inWindow(ctx, suspect.At-1) {
		s.noteNeighbours(ctx, suspect)
	}
	return nil
}

// noteNeighbours says if a deletion may be one of several that a script made.
func (s backupSearch) noteNeighbours(ctx context.Context, deletion client.Version) {
	searching, progress := s.showingProgress(ctx, "Looking for its writer's other deletions")
	around := client.ActivityOptions{From: max(deletion.At.Add(-scriptTime), s.From), To: min(deletion.At.Add(scriptTime), s.To), Width: 2 * scriptTime}
	_, all, _ := s.Activity(searching, []client.Span{client.All()}, around) // it is only advice
	progress.stop()
	others := slices.DeleteFunc(scriptOf(all, deletion), func(v client.Version) bool { return v.Transaction == deletion.Transaction })
	if len(others) > 0 {
		s.notef("Its writer made %s within a minute. To list and restore them together:\n  %s", text.Count(len(others), "more large deletion"),
			s.command("activity", "--backup", s.url, "--from", around.From.String(), "--to", around.To.String()))
	}
}

// scriptOf returns the deletions of several keys that one's writer made at about the same time.
func scriptOf(all []client.Deletion, one client.Version) (script []client.Version) {
	for _, d := range all {
		if d.Transaction == one.Transaction || d.Keys > 1 && d.Tag == one.Tag && d.User == one.User && d.At.Time().Sub(one.At.Time()).Abs() <= scriptTime {
			script = append(script, d.Version)
		}
	}
	return script
}

// repairOf returns the command that takes back some transactions in all their keys, or failing that in some spans, with a sentence before it.
func (s backupSearch) repairOf(ctx context.Context, spans []client.Span, damage ...client.Version) string {
	ids := result.Each(damage, func(v client.Version) client.TransactionID { return v.Transaction })
	byTime := func(a, b client.Version) int { return cmp.Compare(a.At, b.At) }
	first, last := slices.MinFunc(damage, byTime), slices.MaxFunc(damage, byTime)
	if s.inWindow(ctx, first.At-1) {
		plan := client.RewindPlan{Spans: []client.Span{client.All()}}.Only(first.Transaction)
		if len(damage) > 1 || !first.Transaction.Given() {
			plan = client.RewindPlan{Spans: spans, To: first.At - 1, Filter: view.OnlyTag(first.Tag)}
			plan.Filter.Until = last.At
		}
		return "The cluster still has that history, so a rewind can take it back:\n  " + s.repairs().previewCommand(plan)
	}
	if first.At <= s.From {
		return fmt.Sprintf("Nothing can restore what came before it, since the backups reach back only to %s.", s.describe(s.From))
	}
	const keeps = ", and keep what has been written since:\n  "
	if !first.Transaction.Given() {
		return "To restore these keys" + keeps + s.restoreCommand(spans, first.At, last.At)
	}
	searching, progress := s.showingProgress(ctx, "Finding what else it wrote")
	written, err := s.Written(searching, ids...)
	if progress.stop(); err == nil && len(written) > spelledSpans {
		err = fmt.Errorf("it wrote %s and spans, from %s to %s", text.Count(len(written), "key"), view.Span(written[0]), view.Span(written[len(written)-1]))
	}
	if err != nil || len(written) == 0 {
		if slices.ContainsFunc(spans, client.Span.IsAll) {
			spans = nil
		}
		return fmt.Sprintf("Name all the damaged keys yourself, since %v.\nTo restore them", cmp.Or(err, errors.New("no backup lists what it wrote"))) + keeps + s.restoreCommand(spans, first.At, last.At)
	}
	return "To restore all that it wrote or deleted" + keeps + s.restoreCommand(written, first.At, last.At) + s.oneByOne(ctx, written, slices.SortedFunc(slices.Values(damage), byTime))
}

// oneByOne warns if others wrote to some deletions' keys between the first and the last, and gives the restores that keep those writes.
func (s backupSearch) oneByOne(ctx context.Context, spans []client.Span, damage []client.Version) string {
	if len(damage) == 1 {
		return ""
	}
	searching, progress := s.showingProgress(ctx, "Counting what others wrote meanwhile")
	defer progress.stop()
	meanwhile, deletions, err := s.Activity(searching, spans, client.ActivityOptions{From: damage[0].At - 1, To: damage[len(damage)-1].At, Width: 2 * scriptTime})
	var others uint64
	for _, tag := range meanwhile.Tags {
		others += tag.Total
	}
	for _, d := range deletions {
		if slices.ContainsFunc(damage, func(v client.Version) bool { return v.Transaction == d.Transaction }) {
			others -= d.Keys
		}
	}
	if err != nil {
		return fmt.Sprintf("\nThat LOSES whatever else was written to those keys between the deletions, which could not be counted: %v", err)
	} else if others == 0 {
		return ""
	}
	words := fmt.Sprintf("\nThat LOSES %s to those keys between the deletions. To keep those, freeze the keys, and restore each deletion by itself:", text.Count(others, "other write"))
	for _, d := range slices.Backward(damage) {
		written, _ := s.Written(searching, d.Transaction) // without them the command has the word SPANS
		words += "\n  " + s.restoreCommand(written, d.At, d.At)
	}
	return words
}

func (s backupSearch) inWindow(ctx context.Context, at client.Timestamp) bool {
	policy, err := s.client.Policy(ctx)
	now := client.TimestampOf(s.clock())
	return err == nil && !s.OtherCluster && (at >= now.Add(-policy.Retention) && at >= policy.Horizon)
}

// restoreCommand previews the repair of damage that was done from first to last. With no spans, it has the word SPANS.
func (s backupSearch) restoreCommand(spans []client.Span, first, last client.Timestamp) string {
	named := spanArgs(spans)
	if len(spans) == 0 || len(spans) > spelledSpans {
		named = []string{"SPANS"}
	}
	return s.command(slices.Concat([]string{"restore", s.url}, named, []string{"--at", (first - 1).String(), "--until", last.String(), "--raise-counters", "--dry-run"})...)
}

func (s backupSearch) activity(ctx context.Context, spans []client.Span, f *activityFlags) error {
	from, badFrom := s.fixedInstant(ctx, f.from)
	to, badTo := s.fixedInstant(ctx, f.to)
	now, err := s.syncClock(ctx)
	if err = cmp.Or(badFrom, badTo, err); err != nil {
		return err
	} else if from, to = max(from, s.From), min(cmp.Or(to, now), now); s.OtherCluster {
		to = min(to, s.To)
	}
	if to <= from {
		return usagef("the chart must start before it ends, and the backups reach from %s to %s", s.describe(s.From), s.describe(s.To))
	}
	searching, progress := s.showingProgress(ctx, "Counting writes")
	width := cmp.Or(time.Duration(f.width), view.RoundWidth(to.Time().Sub(from.Time()), chartColumns(s.app)))
	chart, deletions, err := s.Activity(searching, spans, client.ActivityOptions{From: from, To: to, Width: width})
	if progress.stop(); err != nil {
		return err
	}
	s.noteLimits()
	if len(s.Erased) > 0 {
		s.notef("Erased, and so left out: %s.", view.Spans(s.Erased, len(s.Erased)))
	}
	deletions = slices.DeleteFunc(deletions, func(d client.Deletion) bool { return d.Keys < 2 && len(deletions) > 1 })
	earlier := view.Earlier{Unknown: from > s.From}
	if s.json {
		return s.printJSON(result.BackupActivityOf(chart, earlier, deletions, s.Gaps))
	}
	newest := printActivity(s.app, spans, chart, earlier, int(f.tags))
	// A writer that appeared after a deletion, and wrote less, is more likely to have been adding to what was left.
	if len(newest) > 0 && (len(deletions) == 0 || newest[0].FirstWrite < deletions[0].At || newest[0].Total > deletions[0].Keys) {
		s.printNewest(ctx, spans, newest[0])
	}
	s.printDeletions(ctx, spans, deletions)
	return nil
}

func (s backupSearch) printNewest(ctx context.Context, spans []client.Span, tag client.TagActivity) {
	s.printf("\nThe writer that appeared last is %s.", view.Tag(tag.Tag))
	switch {
	case s.inWindow(ctx, tag.FirstWrite-1):
		s.printf("To see what undoing it would change:\n  %s", s.repairs().previewCommand(client.RewindPlan{Spans: spans, To: tag.FirstWrite - 1, Filter: view.OnlyTag(tag.Tag)}))
	case slices.ContainsFunc(spans, client.Span.IsAll):
		s.printf("For the restore that takes it back, name the keys that it damaged, with --prefix.")
	default:
		s.printf("To restore these keys to before it, which also LOSES what others wrote to them until its last write:\n  %s", s.restoreCommand(spans, tag.FirstWrite, tag.LastWrite))
	}
}

func (s backupSearch) printDeletions(ctx context.Context, spans []client.Span, deletions []client.Deletion) {
	if len(deletions) == 0 {
		return
	}
	s.printf("\nThe largest deletions in the backups:")
	t := s.table("KEYS", "TIME", "AS A TIMESTAMP", "WRITER")
	for _, d := range deletions[:min(len(deletions), shownDeletions)] {
		t.row(text.Number(d.Keys), s.showTime(d.At), d.At, view.Writer(d.Tag, d.User))
	}
	t.flush()
	damage := scriptOf(deletions, deletions[0].Version)
	what := "the largest"
	if len(damage) > 1 {
		what += fmt.Sprintf(", with its writer's %s within a minute", text.Count(len(damage)-1, "other"))
	}
	s.printf("\nIf the damage is %s (for another, narrow the keys or the time):", what)
	s.printf("%s", s.repairOf(ctx, spans, damage...))
}
