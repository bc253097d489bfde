package cli

import (
	"cmp"
	"context"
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

const shownDeletions = 5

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
		s.noteNeighbours(ctx, key, suspect)
	}
	return nil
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
	s.printDeletions(ctx, spans, chart, deletions)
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

func (s backupSearch) printDeletions(ctx context.Context, spans []client.Span, chart client.Activity, deletions []client.Deletion) {
	if len(deletions) == 0 {
		return
	}
	s.printf("\nThe largest deletions in the backups:")
	t := s.table("KEYS", "TIME", "AS A TIMESTAMP", "WRITER")
	for _, d := range deletions[:min(len(deletions), shownDeletions)] {
		t.row(text.Number(d.Keys), s.showTime(d.At), d.At, view.Writer(d.Tag, d.User))
	}
	t.flush()
	s.adviseOnDeletion(ctx, spans, chart, deletions[0].Version)
}
