//go:build integration

package stored

import (
	"archive/zip"
	"bytes"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
)

var save = flag.String("save", "", "write a new archive with this `name`")

const answersFile = "answers.txt"

var keys = []string{"a", "b\x00\xff", "empty", "gone", "large", "sum", "x", "y"}

func TestFoldersOpenWhole(t *testing.T) {
	archives, err := filepath.Glob("testdata/*.zip")
	if err != nil || len(archives) == 0 {
		t.Fatalf("no archives: %v", err)
	}
	for _, name := range archives {
		t.Run(filepath.Base(name), func(t *testing.T) {
			dir, want := unpack(t, name)
			c := open(t, devtest.Start(t, devcluster.Options{Dir: dir, Nodes: 1}))
			if got := answers(t, c); got != want {
				t.Errorf("the folder now answers\n%s\nbut once answered\n%s", got, want)
			}
			must(rewind(t, c, client.RewindPlan{Undo: 1, Reason: "it still takes writes"}))(t)
		})
	}
}

// rewind runs a plan that reaches an archive's writes. Those from before release 0.3.0 must be refused until it accepts the risk, and no others.
func rewind(t *testing.T, c *client.Client, plan client.RewindPlan) (client.Rewind, error) {
	t.Helper()
	if strings.Contains(t.Name(), "/format") {
		if _, err := c.Rewind(t.Context(), plan); !errors.Is(err, client.ErrRefused) || !strings.Contains(err.Error(), "--accept-old-history") {
			t.Fatalf("without consent, %+v ends with %v", plan, err)
		}
		plan.AcceptOldHistory = true
	}
	return c.Rewind(t.Context(), plan)
}

// TestSave leaves some writes in tables and the rest only in the Raft log.
//
//ci:tool it writes test data at a release
func TestSave(t *testing.T) {
	if *save == "" {
		t.Skip("needs -save")
	}
	cluster := devtest.Start(t, devcluster.Options{
		Nodes: 1, SplitKeys: [][]byte{[]byte("m")}, Settings: &pb.Settings{Retention: (5 * time.Second).Microseconds()},
	})
	c, ctx := open(t, cluster), t.Context()
	write := func(tag string) client.Timestamp {
		value := []byte("by " + tag)
		return must(c.Txn(ctx, client.Txn{Tag: tag, Then: []client.Write{
			client.Put([]byte("a"), value), client.Put([]byte("b\x00\xff"), value), client.Put([]byte("x"), value),
			client.Put([]byte("empty"), nil), client.Put([]byte("large"), bytes.Repeat(value, 100_000)),
		}}))(t).At
	}
	// The window will have passed by the time that the archive is opened, and only this holds its history.
	first := must(c.Put(ctx, []byte("gone"), []byte("for now")))(t)
	must(c.Pin(ctx, "archive", []client.Span{client.All()}, first, 0))(t)
	good := write("good")
	must(c.Txn(ctx, client.Txn{Tag: "good", Then: []client.Write{client.Add([]byte("sum"), 100)}}))(t)
	must(c.Txn(ctx, client.Txn{Tag: "bad", Then: []client.Write{client.Add([]byte("sum"), 10_000)}}))(t)
	must(c.Txn(ctx, client.Txn{Tag: "good", Then: []client.Write{client.Add([]byte("sum"), -10)}}))(t)
	must(c.Batch(ctx, []client.Write{client.Put([]byte("x"), []byte("alone"))}))(t)
	must(c.Freeze(ctx, "archive", []client.Span{client.All()}, client.Filter{Tags: []string{"frozen"}}, time.Hour))(t)
	write("bad")
	must(c.Delete(ctx, []byte("gone")))(t)
	must(c.Rewind(ctx, client.RewindPlan{Spans: []client.Span{client.All()}, To: good, NotCounters: []client.Span{client.All()}, OnlyTag: "bad", Reason: "a bad deploy"}))(t)
	check(t, c.PutUser(ctx, client.User{Name: "support", Grants: []client.Grant{{Prefix: []byte("a"), Rights: []client.Right{client.CanRead}}}}, client.NewToken()))

	cluster.Terminate(0)
	check(t, cluster.Restart(0))
	later := write("later")
	check(t, c.Split(ctx, []byte("y")))
	must(c.Put(ctx, []byte("y"), []byte("to be rewound")))(t)
	must(c.Rewind(ctx, client.RewindPlan{Spans: []client.Span{client.Key([]byte("y"))}, To: later}))(t)
	said := answers(t, c)
	cluster.Kill(0)

	pack(t, cluster.DataDir(0), said, filepath.Join("testdata", *save+".zip"))
}

// pack writes an archive of a node's folder and its answers.
func pack(t *testing.T, folder, answers, name string) {
	check(t, os.WriteFile(filepath.Join(folder, answersFile), []byte(answers), 0o644))
	var packed bytes.Buffer
	archive := zip.NewWriter(&packed)
	check(t, archive.AddFS(os.DirFS(folder)))
	check(t, archive.Close())
	check(t, os.WriteFile(name, packed.Bytes(), 0o644))
}

// unpack returns the folder of a cluster whose one node is an archive's, and the answers that it gave.
func unpack(t *testing.T, name string) (dir, answers string) {
	dir, archive := t.TempDir(), must(zip.OpenReader(name))(t)
	defer archive.Close()
	check(t, os.CopyFS(filepath.Join(dir, "n0"), archive))
	said := must(os.ReadFile(filepath.Join(dir, "n0", answersFile)))(t)
	check(t, os.Remove(filepath.Join(dir, "n0", answersFile)))
	return dir, string(said)
}

// answers returns all that the node stores for its users.
func answers(t *testing.T, c *client.Client) string {
	var out strings.Builder
	ctx := t.Context()
	for _, key := range keys {
		for _, v := range must(c.History(ctx, []byte(key), client.HistoryOptions{}).Collect())(t) {
			fmt.Fprintf(&out, "version %q %v %v %q %x\n", key, v.At, v.Exists, v.Tag, sha256.Sum256(v.Value))
			if v.Added {
				fmt.Fprintf(&out, "added %d\n", v.Amount)
			}
		}
	}
	for _, row := range must(c.Scan(ctx, []client.Span{client.All()}, client.ScanOptions{}).Collect())(t) {
		fmt.Fprintf(&out, "row %q %v %d\n", row.Key, row.At, len(row.Value))
	}
	for r, err := range c.Rewinds(ctx) {
		check(t, err)
		fmt.Fprintf(&out, "rewind %d %v %v %q %q\n", r.ID, r.To, r.At, r.OnlyTag, r.Reason)
	}
	policy := must(c.Policy(ctx))(t)
	fmt.Fprintf(&out, "retention %v\n", policy.Retention)
	for _, pin := range policy.Pins {
		if pin.Expires == 0 { // a rewind's own pin may or may not have been released yet
			fmt.Fprintf(&out, "pin %q %v\n", pin.Name, pin.At)
		}
	}
	for _, user := range must(c.Users(ctx))(t) {
		for _, grant := range user.Grants {
			fmt.Fprintf(&out, "grant %q %q %v\n", user.Name, grant.Prefix, grant.Rights)
		}
	}
	return out.String()
}

func open(t *testing.T, cluster *devcluster.Cluster) *client.Client {
	c := must(client.Open(client.Options{Endpoints: cluster.Endpoints(), Timeout: time.Minute}))(t)
	t.Cleanup(func() { c.Close() })
	return c
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func must[T any](v T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		check(t, err)
		return v
	}
}
