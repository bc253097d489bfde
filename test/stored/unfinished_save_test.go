//go:build integration

package stored

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
	"github.com/ebbkv/ebb/internal/kv/route"
	"github.com/ebbkv/ebb/internal/transport"
)

var saveUnfinished = flag.String("save-unfinished", "", "write a new archive of unfinished work, whose name starts with this `prefix`")

const (
	// The rewinds of an archive of unfinished work, by id.
	filteredRewind = iota + 1
	plainRewind
	fencedRewind

	bulkKeys = 1500
	// The folder has two ranges, which meet here.
	boundary = "m"
)

// TestSaveUnfinished kills a node amid all that a range can have under way, which is then only in its log.
//
//ci:tool it writes test data at a release
func TestSaveUnfinished(t *testing.T) {
	if *saveUnfinished == "" {
		t.Skip("needs -save-unfinished")
	}
	cluster := devtest.Start(t, devcluster.Options{
		Nodes: 1, SplitKeys: [][]byte{[]byte(boundary)}, Settings: &pb.Settings{Retention: (10 * 365 * 24 * time.Hour).Microseconds()},
	})
	c := open(t, cluster)
	good := writeLedger(t, c)
	cluster.Terminate(0)
	check(t, cluster.Restart(0))
	writeDamage(t, c)
	leaveUnfinished(t, cluster, c, good)
	cluster.Kill(0)

	// The answers are those of the same build, once it has finished that work on a copy.
	dir := t.TempDir()
	check(t, os.CopyFS(filepath.Join(dir, "n0"), os.DirFS(cluster.DataDir(0))))
	c = open(t, devtest.Start(t, devcluster.Options{Dir: dir, Nodes: 1}))
	must(c.WaitRewind(t.Context(), fencedRewind, nil))(t)
	pack(t, cluster.DataDir(0), ledgerAnswers(t, c), filepath.Join("testdata", "unfinished", *saveUnfinished+"-killed.zip"))
}

func put(key, value string) client.Write { return client.Put([]byte(key), []byte(value)) }

func prefix(p string) []client.Span { return []client.Span{client.Prefix([]byte(p))} }

func commit(t *testing.T, c *client.Client, tag string, writes ...client.Write) client.Timestamp {
	t.Helper()
	return must(c.Txn(t.Context(), client.Txn{Tag: tag, Then: writes}))(t).At
}

// writeBulk writes every so many of the keys that are to be rewound, which are enough to take a moment to settle.
func writeBulk(t *testing.T, c *client.Client, tag string, every int) {
	for _, p := range []string{"filtered/", "plain/"} {
		var writes []client.Write
		for i := 0; i < bulkKeys; i += every {
			writes = append(writes, put(fmt.Sprint(p, i), tag))
		}
		for some := range slices.Chunk(writes, 50) {
			commit(t, c, tag, some...)
		}
	}
}

// writeLedger writes sound data, and returns the moment at which it is complete. Invoices and drafts are in one range, totals in the other.
func writeLedger(t *testing.T, c *client.Client) client.Timestamp {
	writeBulk(t, c, "load", 1)
	return commit(t, c, "load",
		put("invoice/1", "10"), put("total/1", "10"), put("invoice/2", "20"), put("total/2", "20"),
		put("draft/1", "d"), put("draft/2", "d"), put("total/drafts", "2"), put("fenced", "sound"), put("too-fenced", "sound"))
}

func writeDamage(t *testing.T, c *client.Client) {
	// The damage that is left for a later build to repair. A good write builds on the second transaction.
	commit(t, c, "unrepaired", put("invoice/1", "1000"), put("total/1", "1000"))
	commit(t, c, "unrepaired", put("invoice/2", "2000"), put("total/2", "2000"))
	commit(t, c, "good", put("total/2", "2005"))
	commit(t, c, "unrepaired", client.DeleteSpan(prefix("draft/")[0]), put("total/drafts", "0"))
	commit(t, c, "fenced", put("fenced", "bad"), put("too-fenced", "bad"))
	writeBulk(t, c, "bad", 1)
	writeBulk(t, c, "good", 100)
}

func leaveUnfinished(t *testing.T, cluster *devcluster.Cluster, c *client.Client, good client.Timestamp) {
	pool := transport.NewPool(transport.Config{Node: true})
	defer pool.Close()
	ctx, router := t.Context(), route.New(route.Config{Runtime: sched.Real, Network: pool, Seeds: cluster.Endpoints(), Timeout: time.Minute})
	point := func(key string) []*pb.Span { return []*pb.Span{{Start: []byte(key), End: []byte(key + "\x00")}} }
	must(router.Locate(ctx, []byte(boundary)))(t)

	must(c.Rewind(ctx, client.RewindPlan{Spans: prefix("filtered/"), To: good, NotCounters: []client.Span{client.All()}, OnlyTag: "bad"}))(t)
	must(c.Rewind(ctx, client.RewindPlan{Spans: prefix("plain/"), To: good}))(t)

	// A reader's hold, which is only in memory, keeps the third rewind's fence out of one range while it stands in the other.
	must(router.Do(ctx, &pb.Request{Op: &pb.Request_Hold{Hold: &pb.Hold{Id: &pb.LockID{High: 1}, Spans: point("too-fenced")}}}))(t)
	must(c.StartRewind(ctx, client.RewindPlan{Spans: []client.Span{client.Key([]byte("fenced")), client.Key([]byte("too-fenced"))}, To: good}))(t)

	// The test coordinates two transactions, and dies: one after its decision, and one before.
	for i, name := range []string{"decided", "undecided"} {
		id, now, anchor := &pb.LockID{High: 2, Low: uint64(i)}, router.Seen(), []byte("anchor/"+name)
		part := func(key string) *pb.Txn {
			return &pb.Txn{Client: 7, Sequence: uint64(i + 1), Start: now, Sent: now, Tag: name, Then: []*pb.Write{{Key: []byte(key), Value: []byte(name)}}}
		}
		deadline, spans := now+(2*time.Second).Microseconds(), point("prepared/"+name)
		lock := &pb.Lock{Id: id, Deadline: deadline, Age: now, Spans: spans, Txn: part("prepared/" + name), Anchor: anchor}
		must(router.Do(ctx, &pb.Request{Op: &pb.Request_Prepare{Prepare: &pb.Prepare{Lock: lock}}}))(t)
		if name == "decided" {
			must(router.Do(ctx, &pb.Request{Op: &pb.Request_Commit{Commit: &pb.Commit{
				Id: id, Txn: part(string(anchor)), Anchor: anchor, Deadline: deadline, Prepared: spans, PreparedSucceeded: true, ThenWrites: true,
			}}}))(t)
		}
	}
	for deadline := time.Now().Add(time.Second); ; time.Sleep(time.Millisecond) {
		if n := must(c.NodeStatus(ctx, 1))(t); n.Locks == 3 {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("the node has %d locks; try again", n.Locks)
		}
	}
}

// ledgerAnswers searches all the history that was decided when the node stopped.
func ledgerAnswers(t *testing.T, c *client.Client) string {
	var out strings.Builder
	ctx, all := t.Context(), []client.Span{client.All()}
	var moments []client.Timestamp
	for _, key := range []string{
		"filtered/0", "filtered/1", "filtered/51", "plain/0", "plain/1", "invoice/1", "total/2", "draft/1",
		"anchor/decided", "prepared/decided", "anchor/undecided", "prepared/undecided",
	} {
		for _, v := range must(c.History(ctx, []byte(key), client.HistoryOptions{}).Collect())(t) {
			fmt.Fprintf(&out, "version %q %d %v %q %q\n", key, v.At, v.Exists, v.Tag, v.Value)
			moments = append(moments, v.At)
		}
	}
	first, last := slices.Min(moments)-1, slices.Max(moments)
	for _, at := range slices.Compact(slices.Sorted(slices.Values(moments))) {
		digest, rows := sha256.New(), must(c.Scan(ctx, all, client.ScanOptions{At: at}).Collect())(t)
		for _, row := range rows {
			fmt.Fprintf(digest, "%q %d %q\n", row.Key, row.At, row.Value)
		}
		diff := must(c.DiffSummary(ctx, all, first, at))(t)
		fmt.Fprintf(&out, "as of %d: %d rows, %x; %d keys differ\n", at, len(rows), digest.Sum(nil), diff.Total.Keys())
	}
	activity := must(c.Activity(ctx, all, client.ActivityOptions{From: first, To: last}))(t)
	slices.SortFunc(activity.Tags, func(a, b client.TagActivity) int { return strings.Compare(a.Tag, b.Tag) })
	for _, tag := range activity.Tags {
		fmt.Fprintf(&out, "tag %q: %d writes from %d to %d\n", tag.Tag, tag.Total, tag.FirstWrite, tag.LastWrite)
	}
	return out.String()
}
