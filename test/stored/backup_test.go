//go:build integration

package stored

import (
	"archive/zip"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
)

var saveBackup = flag.String("save-backup", "", "write a new archive of backups with this `name`")

func withBackupRoot(root string) func(int) []string {
	return func(int) []string { return []string{"--backup-root", root} }
}

var keyedAdd = client.Txn{IdempotencyKey: "once", Then: []client.Write{client.Add([]byte("sum"), 7), client.Put([]byte("y"), []byte("keyed"))}}

// storyAnswers lists every key's history and resends a write. It then undoes the rewind and repairs again, and lists the values after each.
func storyAnswers(t *testing.T, c *client.Client) string {
	var out strings.Builder
	ctx, all := t.Context(), []client.Span{client.All()}
	for _, key := range keys {
		for _, v := range must(c.History(ctx, []byte(key), client.HistoryOptions{}).Collect())(t) {
			fmt.Fprintf(&out, "%q at %d: %t %q %q %d\n", key, v.At, v.Exists, v.Value, v.Tag, v.Amount)
		}
	}
	resent, job := must(c.Txn(ctx, keyedAdd))(t), must(c.GetRewind(ctx, 1))(t)
	fmt.Fprintf(&out, "resent: %t at %d, sums %d\nrewind at %d to %d: %q\n", resent.Replayed, resent.At, resent.Sums, job.At, job.To, job.Reason)
	fmt.Fprintf(&out, "users: %d\n", len(must(c.Users(ctx))(t)))
	for _, plan := range []client.RewindPlan{{Undo: 1}, {Spans: all, NotCounters: all, To: job.To, Filter: client.Filter{TagPrefixes: []string{"bad"}}}} {
		account := must(c.Rewind(ctx, plan))(t).Account
		fmt.Fprintf(&out, "%d undone, %d kept:", account.Undone, account.Kept)
		for _, row := range must(c.Scan(ctx, all, client.ScanOptions{}).Collect())(t) {
			fmt.Fprintf(&out, " %q=%q", row.Key, row.Value)
		}
		out.WriteString("\n")
	}
	return out.String()
}

func TestBackupsRestoreWhole(t *testing.T) {
	archives, err := filepath.Glob("testdata/backups/*.zip")
	if err != nil || len(archives) == 0 {
		t.Fatalf("no archives: %v", err)
	}
	for _, name := range archives {
		t.Run(filepath.Base(name), func(t *testing.T) {
			root, archive := t.TempDir(), must(zip.OpenReader(name))(t)
			must(0, errors.Join(os.CopyFS(root, archive), archive.Close()))(t)
			c := open(t, devtest.Start(t, devcluster.Options{Nodes: 1, Unformed: true, NodeArgs: withBackupRoot(root)}))
			must(c.VerifyBackups(t.Context(), root+"/b", client.VerifyOptions{}))(t)
			must(c.Restore(t.Context(), root+"/b", client.RestoreOptions{}))(t)
			if got, want := storyAnswers(t, c), string(must(os.ReadFile(filepath.Join(root, answersFile)))(t)); got != want {
				t.Errorf("the restored cluster answers\n%s\nbut the original answered\n%s", got, want)
			}
		})
	}
}

// TestSaveBackup writes a full backup, an increment in which a rewind switches its span delete, and a list of erasures.
//
//ci:tool it writes test data at a release
func TestSaveBackup(t *testing.T) {
	if *saveBackup == "" {
		t.Skip("needs -save-backup")
	}
	root, ctx, all := devtest.BackupRoot(t), t.Context(), []client.Span{client.All()}
	c := open(t, devtest.Start(t, devcluster.Options{SplitKeys: [][]byte{[]byte("m")}, NodeArgs: withBackupRoot(root)}))
	write := func(tag string, writes ...client.Write) client.Timestamp {
		return must(c.Txn(ctx, client.Txn{Tag: tag, Then: writes}))(t).At
	}
	put := func(key, value string) client.Write { return client.Put([]byte(key), []byte(value)) }
	must(0, c.AddUser(ctx, client.User{Name: "support"}, strings.Repeat("t", 43)))(t)
	write("", put("z", "to be erased"))
	good := write("", put("a", "good"), put("b\x00\xff", "good"), put("empty", ""), put("gone", "good"), put("x", "good"), client.Add([]byte("sum"), 1))
	write("bad/1", put("a", "bad"), put("x", "bad"), client.Add([]byte("sum"), 100))
	write("bad/1", client.DeleteSpan(client.Prefix([]byte("b"))))
	write("bad/2", client.Delete([]byte("gone")))
	write("erasure", client.DeleteSpan(client.Prefix([]byte("g")))) // it finds no key, and must still keep one from coming back
	must(c.Backup(ctx, root+"/b", client.BackupOptions{}))(t)
	must(c.Txn(ctx, keyedAdd))(t)
	must(c.Rewind(ctx, client.RewindPlan{Spans: all, NotCounters: all, To: good, Filter: client.Filter{Tags: []string{"bad/1"}}, Reason: "repair"}))(t)
	must(c.Backup(ctx, root+"/b", client.BackupOptions{}))(t)
	must(c.Erase(ctx, []client.Span{client.Key([]byte("z"))}, "asked"))(t)

	must(0, os.WriteFile(filepath.Join(root, answersFile), []byte(storyAnswers(t, c)), 0o600))(t)
	file := must(os.OpenFile(filepath.Join("testdata", "backups", *saveBackup+".zip"), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644))(t)
	archive := zip.NewWriter(file)
	must(0, errors.Join(archive.AddFS(os.DirFS(root)), archive.Close(), file.Close()))(t)
}
