//go:build integration

package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
	"github.com/ebbkv/ebb/internal/harness/drill/ledger"
)

func must[T any](v T, err error) func(testing.TB) T {
	return func(t testing.TB) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return v
	}
}

func eventually(t testing.TB, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited in vain for %s", what)
		}
	}
}

func checker(t testing.TB) func(bool, string, ...any) {
	return func(right bool, format string, args ...any) {
		if !right {
			t.Errorf(format, args...)
		}
	}
}

func s3Root(t testing.TB) string {
	root := os.Getenv("EBB_TEST_S3_ROOT")
	if root == "" {
		t.Skip("needs an S3 server: run it under scripts/with-seaweedfs")
	}
	return root
}

func newURL(root string) string {
	url, _, _ := strings.Cut(root, "?")
	return url + "/" + rand.Text()
}

func start(t testing.TB, root string, options devcluster.Options) (*devcluster.Cluster, *client.Client) {
	if testing.Short() {
		t.Skip("it only drives other processes")
	}
	options.NodeArgs = func(int) []string { return []string{"--backup-root", root} }
	cluster := devtest.Start(t, options)
	c := must(client.Open(client.Options{Endpoints: cluster.Endpoints(), Timeout: time.Minute}))(t)
	t.Cleanup(func() { _ = c.Close() })
	return cluster, c
}

func destroy(t testing.TB, cluster *devcluster.Cluster) {
	for i := range cluster.Endpoints() {
		cluster.Kill(i)
		must(0, os.RemoveAll(cluster.DataDir(i)))(t)
	}
}

func TestIncidentIsRepairedAfterARestoreFromAFolder(t *testing.T) {
	testIncident(t, devtest.BackupRoot(t), 3, 5)
}

//ci:s3
func TestIncidentIsRepairedAfterARestoreFromS3(t *testing.T) { testIncident(t, s3Root(t), 4, 3) }

// testIncident loses a whole cluster while a bad deploy is writing to its ledger. Support then repairs the deploy in
// the restored cluster, and the service's own journal judges the books before and after each step.
func testIncident(t *testing.T, root string, oldNodes, newNodes int) {
	ctx, url, schema := t.Context(), newURL(root), ledger.Schema{Prefix: "ledger/", Invoices: 20_000}
	old, c := start(t, root, devcluster.Options{Nodes: oldNodes, SplitKeys: schema.Splits(12)})
	service := ledger.New(ledger.Options{Schema: schema, InvoiceSize: 300, Client: func() *client.Client { return c }, Check: checker(t)})
	for tenant := range service.Tenants() {
		must(0, service.Open(ctx, tenant))(t)
	}
	must(c.StartBackups(ctx, url, client.BackupSchedule{Every: time.Second}))(t)

	var deployed atomic.Bool
	var bad atomic.Int64
	var traffic sync.WaitGroup
	running, stop := context.WithCancel(ctx)
	defer stop()
	for worker := range 4 {
		traffic.Go(func() {
			for n := worker; running.Err() == nil; n += 5 {
				tenant, isBad := n%service.Tenants(), worker%2 == 0 && deployed.Load()
				if number, err := service.Issue(running, tenant, isBad); err == nil && n%3 == 0 {
					_ = service.Pay(running, tenant, number) // the journal has whatever became of it
				} else if err == nil && isBad {
					bad.Add(1)
				}
			}
		})
	}
	awaitBackup := func() {
		now := must(c.Now(ctx))(t)
		eventually(t, "a scheduled backup", func() bool { return must(c.BackupJobs(ctx))(t)[0].Chain.To >= now })
	}
	awaitBackup()
	before := must(c.Now(ctx))(t)
	deployed.Store(true)
	eventually(t, "the deploy to do damage", func() bool { return bad.Load() >= 200 })
	awaitBackup()
	backedUp := bad.Load()
	eventually(t, "the deploy to go on", func() bool { return bad.Load() >= backedUp+10 })
	destroy(t, old)
	stop()
	traffic.Wait()

	_, c = start(t, root, devcluster.Options{Nodes: newNodes, Unformed: true})
	must(c.VerifyBackups(ctx, url, client.VerifyOptions{}))(t)
	restored := must(c.Restore(ctx, url, client.RestoreOptions{}))(t)
	lost := service.Restored(int64(restored.At))
	must(0, service.Resolve(ctx, c))(t)

	spans, deploy := []client.Span{schema.Span()}, client.Filter{Tags: []string{ledger.BadTag}}
	must(c.Freeze(ctx, "incident", spans, deploy, time.Hour))(t)
	if _, err := service.Issue(ctx, 0, true); !errors.Is(err, client.ErrFrozen) {
		t.Errorf("the frozen deploy's write ended in %v", err)
	}
	books := []*ledger.Books{must(service.Books(ctx, before))(t), must(service.Books(ctx, restored.At))(t)}
	var rewinds []ledger.Rewind
	var jobs []client.Rewind
	repair := client.RewindPlan{Spans: spans, To: before, Filter: deploy, Leave: []client.Span{client.Prefix(schema.Counters())}, NotCounters: spans}
	for _, plan := range []client.RewindPlan{repair, {Undo: 1}, repair} {
		job := must(c.Rewind(ctx, plan))(t)
		jobs, rewinds = append(jobs, job), append(rewinds, ledger.Rewind{At: int64(job.At), Undo: plan.Undo != 0})
		for tenant := range min(service.Tenants(), 20) {
			must(service.Issue(ctx, tenant, false))(t)
		}
		books = append(books, must(service.Books(ctx, job.At))(t), must(service.Books(ctx, must(c.Now(ctx))(t)))(t))
	}

	verdict := service.Replay(rewinds, books)
	for i, want := range verdict.Effects {
		if got := jobs[i].Account; got.Undone != uint64(want.Undone) || got.Kept != uint64(len(want.Kept)) || got.Cut > 0 || got.Undone < 200 {
			t.Errorf("rewind %d reports %+v; the journal gives %d undone and %d kept", jobs[i].ID, got, want.Undone, len(want.Kept))
		}
	}
	t.Logf("%d transactions came after the last backup; of %d bad ones, the repair undid %d", lost, verdict.Bad, verdict.Effects[0].Undone)
}
