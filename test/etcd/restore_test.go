package etcd_test

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
)

func (c *cluster) scanPage(t *testing.T, cursor string) string {
	check(t, c.AwaitReady(patient(t), 0))
	resp, err := http.DefaultClient.Do(must(http.NewRequestWithContext(patient(t), http.MethodGet, "http://"+c.Endpoints()[0]+"/v1/scan?prefix=a/&limit=1"+cursor, nil)))
	check(t, err)
	defer resp.Body.Close()
	return string(must(io.ReadAll(resp.Body)))
}

// Each reader has seen a transfer that came after the backup.
func TestNoListingOrWatchGoesOnAcrossARestore(t *testing.T) {
	ctx, root := patient(t), devtest.BackupRoot(t)
	old := start(t, "--backup-root", root)
	kv := old.connect(t, clientv3.Config{})
	saved := must(kv.Txn(ctx).Then(clientv3.OpPut("a/1", "100"), clientv3.OpPut("a/9", "100")).Commit()).Header.Revision
	must(old.native(t).Backup(ctx, root+"/billing", client.BackupOptions{}))
	lost := must(kv.Txn(ctx).Then(clientv3.OpPut("a/1", "30"), clientv3.OpPut("a/9", "170")).Commit()).Header.Revision
	var page struct {
		Cursor string `json:"cursor"`
	}
	check(t, json.Unmarshal([]byte(old.scanPage(t, "")), &page))

	restore := func(url string) *cluster {
		c := &cluster{Cluster: devtest.Start(t, devcluster.Options{Unformed: true, NodeArgs: func(int) []string { return []string{"--backup-root", root} }})}
		must(c.native(t).Restore(ctx, url, client.RestoreOptions{}))
		return c
	}
	must(restore(root+"/billing").native(t).Backup(ctx, root+"/restored", client.BackupOptions{}))
	c := restore(root + "/restored")
	db, accounts := c.native(t), []client.Span{client.Prefix([]byte("a/"))}
	if _, err := db.Txn(ctx, client.Txn{If: []client.Condition{client.Unchanged(accounts[0], client.Timestamp(lost))}}); !errors.Is(err, client.ErrTooOld) {
		t.Errorf("a condition at the old cluster's timestamp ended in %v", err)
	}
	t.Run("a bare timestamp", func(t *testing.T) {
		refusesBareTimestamp(t, db, root+"/restored", client.Timestamp(saved), client.Timestamp(lost))
	})
	if next := c.scanPage(t, "&cursor="+page.Cursor); !strings.Contains(next, "before a restore") {
		t.Errorf("the listing went on with %s", next)
	}
	kv = c.connect(t, clientv3.Config{})
	if _, err := kv.Get(ctx, "a/9", clientv3.WithRev(lost)); !errors.Is(err, rpctypes.ErrCompacted) {
		t.Errorf("a read at the old cluster's revision ended in %v", err)
	}
	must(kv.Put(ctx, "a/5", "new"))
	if resp := <-kv.Watch(ctx, "a/", clientv3.WithPrefix(), clientv3.WithRev(lost+1)); resp.CompactRevision <= lost {
		t.Errorf("the watch went on with %+v", resp)
	}
	wantEvents(t, watching(t, kv, "a/", clientv3.WithPrefix(), clientv3.WithRev(saved+1)), "CREATE a/5 >new")
}

func refusesBareTimestamp(t *testing.T, db *client.Client, backups string, saved, lost client.Timestamp) {
	ctx, accounts := patient(t), []client.Span{client.Prefix([]byte("a/"))}
	errorOf := func(_ any, err error) error { return err }
	feed := func(from client.Timestamp) (marks []client.Timestamp, _ error) {
		for e, err := range db.Feed(ctx, accounts, client.FeedOptions{From: from, Until: client.AsOfNow}) {
			if err != nil {
				return nil, err
			}
			marks = append(marks, e.At)
		}
		return marks, nil
	}
	for name, err := range map[string]error{
		"get":        errorOf(db.GetAt(ctx, []byte("a/1"), lost)),
		"scan":       errorOf(db.Scan(ctx, accounts, client.ScanOptions{At: lost}).Collect()),
		"diff":       errorOf(db.Diff(ctx, accounts, client.DiffOptions{From: lost}).Collect()),
		"feed":       errorOf(feed(lost)),
		"named feed": errorOf(db.AddFeed(ctx, client.FeedSettings{Name: "copy", Spans: accounts}, lost)),
		"preview":    errorOf(db.Preview(ctx, client.RewindPlan{Spans: accounts, To: lost})),
		"rewind":     errorOf(db.Rewind(ctx, client.RewindPlan{Spans: accounts, To: lost})),
	} {
		if !errors.Is(err, client.ErrTooOld) {
			t.Errorf("a %s at the old cluster's timestamp ended in %v", name, err)
		}
	}
	for _, mark := range must(feed(saved)) {
		if _, err := db.GetAt(ctx, []byte("a/1"), mark); err != nil {
			t.Errorf("a feed across the restore gave a watermark that cannot be read: %v", err)
		}
	}
	if _, err := db.Fixes().Run(ctx, client.FixPlan{Spans: accounts, Restore: &client.Restoration{URL: backups, At: lost}}); !errors.Is(err, client.ErrConflict) {
		t.Errorf("a restore as of the old cluster's timestamp ended in %v", err)
	}
}
