//go:build integration

package stored

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

func eachUnfinished(t *testing.T, pattern string, test func(t *testing.T, dir, answers string)) {
	archives := must(filepath.Glob("testdata/unfinished/" + pattern))(t)
	if len(archives) == 0 {
		t.Fatal("there are no archives")
	}
	for _, name := range archives {
		t.Run(filepath.Base(name), func(t *testing.T) {
			t.Parallel()
			dir, answers := unpack(t, name)
			test(t, dir, answers)
		})
	}
}

// A node that stops cleanly flushes, so what it had under way must be among its records.
func TestArchivesHoldUnfinishedWork(t *testing.T) {
	eachUnfinished(t, "*-stopped.zip", func(t *testing.T, dir, _ string) {
		engine := must(mvcc.Open(mvcc.Options{Dir: filepath.Join(dir, "n0", "store", "data"), MustExist: true}))(t)
		defer engine.Close()
		var found []string
		for _, records := range must(engine.Records())(t) {
			for _, r := range records {
				switch lock, marker := new(pb.Lock), new(pb.Marker); r.Key[0] {
				case 'l':
					check(t, pb.DecodeStored(lock, r.Value))
					found = append(found, map[bool]string{true: "fence", false: "lock " + lock.Txn.GetTag()}[lock.Fence != nil])
				case 'm':
					check(t, pb.DecodeStored(marker, r.Value))
					found = append(found, "marker "+pb.RewindTag(marker.Job))
				}
			}
		}
		want := []string{"fence", "lock decided", "lock undecided", "marker rewind:1", "marker rewind:2"}
		if slices.Sort(found); !slices.Equal(found, want) {
			t.Errorf("the records hold %q, want %q", found, want)
		}
	})
}

func TestUnfinishedWorkOpensWhole(t *testing.T) {
	eachUnfinished(t, "*.zip", func(t *testing.T, dir, want string) {
		tables := must(filepath.Glob(filepath.Join(dir, "n0", "store", "data", "*.sst")))(t)
		cluster := devtest.Start(t, devcluster.Options{Dir: dir, Nodes: 1})
		c, ctx := open(t, cluster), t.Context()
		sameAnswers := func(when string) {
			t.Helper()
			if got := ledgerAnswers(t, c); got != want {
				t.Fatalf("%s, the folder answers\n%s\nbut once answered\n%s", when, got, want)
			}
		}
		sameAnswers("once opened")
		if now := must(filepath.Glob(filepath.Join(dir, "n0", "store", "data", "*.sst")))(t); len(tables) == 0 || !slices.Equal(now, tables) {
			t.Errorf("opening changed the tables from %q to %q", tables, now)
		}

		// Every release reads this byte before it touches anything, and the earlier ones refuse all above 2.
		if identity := must(os.ReadFile(filepath.Join(dir, "n0", "identity")))(t); identity[4] != 3 {
			t.Errorf("the folder is stamped %d", identity[4])
		}

		if r := must(c.WaitRewind(ctx, fencedRewind, nil))(t); !r.Committed() {
			t.Errorf("the rewind whose fence was prepared ended as %+v", r)
		}
		expect(t, c, "fenced=sound", "too-fenced=sound")

		cluster.Terminate(0)
		check(t, cluster.Restart(0))
		sameAnswers("after a restart")
		repair(t, c)
	})
}

// repair takes back what an earlier build wrote, and undoes that build's own rewinds.
func repair(t *testing.T, c *client.Client) {
	ctx, all := t.Context(), []client.Span{client.All()}
	history := must(c.History(ctx, []byte("invoice/1"), client.HistoryOptions{}).Collect())(t)
	good := history[len(history)-1].At
	damaged := []string{"invoice/1=1000", "total/1=1000", "invoice/2=2000", "total/2=2005", "draft/1", "draft/2", "total/drafts=0"}

	preview := must(c.Preview(ctx, client.RewindPlan{Spans: all, To: good, NotCounters: []client.Span{client.All()}, OnlyTag: "unrepaired"}))(t)
	preview.Close()
	warned := slices.ContainsFunc(preview.Warnings, func(w client.Warning) bool { return w.Kind == client.RevivesOldKeys })
	if warned != strings.Contains(t.Name(), "format1") {
		t.Errorf("the preview warns of %v", preview.Warnings)
	}

	// A good write builds on the second invoice's transaction, so that stays whole.
	kept := must(rewind(t, c, client.RewindPlan{Spans: all, To: good, NotCounters: []client.Span{client.All()}, Filter: client.Filter{Tags: []string{"unrepaired"}}}))(t)
	expect(t, c, "invoice/1=10", "total/1=10", "invoice/2=2000", "total/2=2005", "draft/1=d", "draft/2=d", "total/drafts=2")
	if a := kept.Account; a.Undone != 2 || a.Kept != 1 || a.Cut != 0 {
		t.Errorf("the repair's account is %+v", a)
	}
	must(rewind(t, c, client.RewindPlan{Undo: kept.ID}))(t)
	expect(t, c, damaged...)

	whole := must(rewind(t, c, client.RewindPlan{Spans: all, To: good, NotCounters: []client.Span{client.All()}, OnlyTag: "unrepaired", Dependents: client.UndoDependents}))(t)
	expect(t, c, "invoice/1=10", "total/1=10", "invoice/2=20", "total/2=20", "draft/1=d", "draft/2=d", "total/drafts=2")
	must(rewind(t, c, client.RewindPlan{Undo: whole.ID}))(t)
	expect(t, c, damaged...)

	if _, err := rewind(t, c, client.RewindPlan{Spans: prefix("invoice/"), To: good, NotCounters: []client.Span{client.All()}, OnlyTag: "unrepaired"}); !errors.Is(err, client.ErrRefused) {
		t.Errorf("a rewind of half of each transaction ended with %v", err)
	}

	cut := must(rewind(t, c, client.RewindPlan{Spans: all, To: good, NotCounters: []client.Span{client.All()}, OnlyTag: "unrepaired", Dependents: client.CutTransactions}))(t)
	expect(t, c, "invoice/1=10", "total/1=10", "invoice/2=20", "total/2=2005", "draft/1=d", "draft/2=d", "total/drafts=2")
	must(rewind(t, c, client.RewindPlan{Undo: cut.ID}))(t)
	expect(t, c, damaged...)

	// An empty list would say that it cut none.
	if old := must(c.GetRewind(ctx, filteredRewind))(t); old.Account.Undone == 0 {
		var refusal error
		for _, refusal = range c.RewindTransactions(ctx, filteredRewind, client.TransactionOptions{}) {
		}
		if !errors.Is(refusal, client.ErrInvalid) {
			t.Errorf("listing the transactions of a rewind without an account ended with %v", refusal)
		}
	}
	must(rewind(t, c, client.RewindPlan{Undo: filteredRewind}))(t)
	must(rewind(t, c, client.RewindPlan{Undo: plainRewind}))(t)
	expect(t, c, "filtered/0=good", "filtered/51=bad", "plain/0=good", "plain/51=bad")

	if sum, _, err := c.Add(ctx, []byte("total/2"), 5); sum != 2010 || must(c.Status(ctx))(t).ClusterVersion != int(pb.BuildVersions().Newest) {
		t.Errorf("an add, which needs the cluster version to have moved, gave %d, %v", sum, err)
	}
}

// expect checks keys, each given as KEY=VALUE, or alone if it is absent.
func expect(t *testing.T, c *client.Client, want ...string) {
	t.Helper()
	var got []string
	for _, pair := range want {
		key, _, _ := strings.Cut(pair, "=")
		for _, row := range must(c.Scan(t.Context(), []client.Span{client.Key([]byte(key))}, client.ScanOptions{}).Collect())(t) {
			key += "=" + string(row.Value)
		}
		got = append(got, key)
	}
	if !slices.Equal(got, want) {
		t.Errorf("the keys hold %q, want %q", got, want)
	}
}
