//go:build integration

package client_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

// incident writes good data, then a bad deploy's changes, then one good write on top of those.
func incident(t *testing.T) (s space, good, bad client.Timestamp) {
	s = newSpace(t, c, 1, 3)
	good = s.set("app", map[int]string{0: "a", 1: "b", 2: "c", 4: "e"})
	bad = s.set("bad", map[int]string{0: "X", 1: "-", 3: "X"})
	s.set("bad", map[int]string{2: "X"})
	s.set("app", map[int]string{2: "paid"})
	return s, good, bad
}

func kinds(warnings []client.Warning) (list []client.WarningKind) {
	for _, w := range warnings {
		list = append(list, w.Kind)
	}
	return list
}

func TestFindingTheDamage(t *testing.T) {
	s, good, bad := incident(t)
	history, err := s.History(ctx, s.key(1), client.HistoryOptions{}).Collect()
	s.ok(err)
	s.same(history, []client.Version{{At: bad, Tag: "bad"}, {Value: []byte("b"), At: good, Tag: "app", Exists: true}})

	s.same(s.changes(s.Diff(ctx, s.all(), client.DiffOptions{From: good})), "[changed:0:a>X deleted:1:b> changed:2:c>paid created:3:>X]")
	s.same(s.changes(s.Diff(ctx, s.all(), client.DiffOptions{From: good, To: bad, Limit: 2})), "[changed:0:a>X deleted:1:b>]")
	summary, err := s.DiffSummary(ctx, s.all(), good, bad)
	s.ok(err)
	s.same(summary.Tags, []client.TagCounts{{Tag: "bad", Counts: client.Counts{Changed: 1, Created: 1, Deleted: 1, FirstWrite: bad, LastWrite: bad}}})
	s.same([]any{summary.Total.Keys(), len(summary.Samples), summary.At}, []any{3, 3, bad})

	activity, err := s.Activity(ctx, s.all(), client.ActivityOptions{From: good})
	s.ok(err)
	s.same(len(activity.Tags), 2)
	line := activity.Tags[0]
	s.same([]any{line.Tag, line.Total, line.FirstWrite, len(line.Writes)}, []any{"bad", 4, bad, activity.Buckets})
	s.same(line.Writes[(bad-good-1).Time().Sub(time.Unix(0, 0))/activity.Width] >= 3, true)
}

func TestPlainRewindAccountsForWhatItDiscards(t *testing.T) {
	s, good, _ := incident(t)
	before := s.rows(client.Current)
	plan := client.RewindPlan{Spans: s.all(), To: good, Reason: "a test"}
	preview, err := s.Preview(ctx, plan)
	s.ok(err)
	defer preview.Close()
	s.same(slices.Contains(kinds(preview.Warnings), client.DiscardsOtherTags) && !slices.Contains(kinds(preview.Warnings), client.CutsTransactions), true)
	s.same([]uint64{preview.Total.Keys(), preview.Total.Discarded}, "[4 5]")
	const changes = "[changed:0:X>a,X created:1:>b, changed:2:paid>c,paid,X deleted:3:X>,X]"
	s.same(s.changes(preview.Changes(ctx, client.ChangeOptions{Discarded: true})), changes)

	r, err := s.Rewind(ctx, preview.Plan)
	s.ok(err)
	s.same([]any{s.rows(client.Current), s.rows(r.At - 1)}, []any{s.rows(good), before})
	s.same(s.changes(s.RewindChanges(ctx, r.ID, client.ChangeOptions{Discarded: true})), changes)
	summary, err := s.RewindSummary(ctx, r.ID)
	s.ok(err)
	s.same(summary.Tags, preview.Tags)

	_, err = s.CancelRewind(ctx, r.ID)
	s.fails(err, client.ErrConflict)
	_, err = s.WaitRewind(ctx, r.ID+1000, nil)
	s.fails(err, client.ErrNotFound)
	var ids []uint64
	for listed, err := range s.Rewinds(ctx) {
		s.ok(err)
		if ids = append(ids, listed.ID); listed.ID == r.ID {
			s.same([]any{listed.Reason, listed.At, listed.To, listed.Spans}, []any{"a test", r.At, good, s.all()})
		}
	}
	s.same([]uint64{ids[0], uint64(len(ids))}, []uint64{r.ID, r.ID})
}

func TestFilteredRewindAndItsUndo(t *testing.T) {
	s, good, _ := incident(t)
	r, err := s.Rewind(ctx, client.RewindPlan{Spans: s.all(), To: good, OnlyTag: "bad"})
	s.ok(err)
	s.same(s.rows(client.Current), "[0=a 1=b 2=paid 4=e]")
	s.same(s.changes(s.RewindChanges(ctx, r.ID, client.ChangeOptions{ConflictsOnly: true})), "[conflict:2:paid>c]")

	s.set("app", map[int]string{0: "since"})
	whole, err := s.Undo(ctx, r.ID, "")
	s.ok(err)
	s.same([]any{s.rows(client.Current), whole.Account.Kept}, []any{"[0=since 1=b 2=paid 4=e]", 1})
	keyByKey := client.RewindPlan{Undo: r.ID, Dependents: client.CutTransactions}
	preview, err := s.Preview(ctx, keyByKey)
	s.ok(err)
	defer preview.Close()
	s.same(s.changes(preview.Changes(ctx, client.ChangeOptions{})), "[conflict:0:since>X deleted:1:b> created:3:>X]")
	undo, err := s.Rewind(ctx, keyByKey)
	s.ok(err)
	s.same(s.rows(client.Current), "[0=since 2=paid 3=X 4=e]")
	s.same(s.changes(s.RewindChanges(ctx, undo.ID, client.ChangeOptions{Discarded: true})), "[conflict:0:since>X deleted:1:b>,b created:3:>X,]")
	_, err = s.Undo(ctx, undo.ID, "")
	s.ok(err)
	s.same(s.rows(client.Current), "[0=since 1=b 2=paid 4=e]")
}

func TestPreviewWarnsAndPins(t *testing.T) {
	// A tag is still writing for 5 s. A round that took longer must lack that warning, and so does not end the test.
	for deadline := time.Now().Add(2 * time.Minute); !previewWarnsAndPins(t); {
		if time.Now().After(deadline) {
			t.Fatal("no preview came within 5 s of its damage")
		}
	}
}

func previewWarnsAndPins(t *testing.T) (prompt bool) {
	s, good, _ := incident(t)
	pins := func() (n int) {
		policy, err := s.Policy(ctx)
		s.ok(err)
		for _, pin := range policy.Pins {
			if strings.HasPrefix(pin.Name, "preview/") && pin.At == good {
				n++
			}
		}
		return n
	}
	preview, err := s.Preview(ctx, client.RewindPlan{Spans: []client.Span{client.Key(s.key(0))}, To: good, OnlyTag: "bad", Dependents: client.CutTransactions})
	s.ok(err)
	want := []client.WarningKind{client.StillWriting, client.CutsTransactions}
	if prompt = preview.At.Time().Sub(preview.Total.LastWrite.Time()) <= 5*time.Second; !prompt {
		want = want[1:]
	}
	s.same([]any{kinds(preview.Warnings), pins()}, []any{want, 1})
	preview.Close()
	s.same(pins(), 0)
	return prompt
}
