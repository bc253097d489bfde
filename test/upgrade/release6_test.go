//go:build integration

package upgrade

import (
	"fmt"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
)

// revertAnIncident damages a tenant's invoice and account, pays the invoice, and reverts the damage. It returns the fix's id.
func (p program) revertAnIncident(tenant string) string {
	account, invoice, tag := "account/"+tenant, "invoice/"+tenant, "bad-"+tenant
	p.run("txn", "put", invoice, `{"total":80,"paid":false}`, "add", account, "80", "add", "next/"+tenant, "1")
	p.run("txn", "--tag", tag, "put", invoice, `{"total":90,"paid":false}`, "add", account, "10")
	p.run("put", invoice, `{"total":90,"paid":true}`)
	id := p.commit("fix", "--key", account, "--key", invoice, "--only-tag", tag, "--revert")
	p.wantBooks(tenant, 80)
	return id
}

func (p program) wantBooks(tenant string, total int) {
	p.Helper()
	p.want(fmt.Sprint(total), "get", "account/"+tenant)
	p.want(fmt.Sprintf(`{"total":%d,"paid":true}`, total), "get", "invoice/"+tenant)
	p.want("1", "get", "next/"+tenant)
}

// An older node refuses a record with a field that it does not know.
func TestRelease6ReadsTheRecordOfAFixThatNamesALateWriter(t *testing.T) {
	s := startRelease(t, release6, nodes)
	s.old.declareCounters()
	for node := range nodes - 1 {
		s.restartWith(s.next, node)
		s.next.awaitHealth(pb.Version6)
	}
	s.next.run("put", "account", "100")
	s.next.run("put", "account", "150", "--tag", "bad")
	plan := client.FixPlan{Spans: []client.Span{client.Key([]byte("account"))}, Filter: client.Filter{Tags: []string{"bad"}}, Revert: &client.Revert{Additive: []string{"value"}}}
	c, err := client.Open(client.Options{Endpoints: s.Endpoints()[:1], Timeout: time.Minute})
	check(t, err)
	defer c.Close()
	preview, err := c.Fixes().Preview(t.Context(), plan)
	check(t, err)
	defer preview.Close()
	s.next.run("put", "account", "160", "--tag", "late")
	fix, err := c.Fixes().Run(t.Context(), preview.Plan)
	check(t, err)
	for node := range nodes - 1 {
		s.restartWith(s.old, node)
		s.old.awaitHealth(pb.Version6)
	}
	s.old.run("rewinds", fmt.Sprint(fix.ID))
	s.old.want("110", "get", "account")
}

// Both builds' commands make a fix and a backup at each step. Each fix is then undone, here and in a cluster restored from that chain.
func TestFixesAndBackupsOfRelease6OutlastARollingUpgrade(t *testing.T) {
	s, root := startRelease(t, release6, nodes), devtest.BackupRoot(t)
	s.nodeArgs = []string{"--backup-root", root}
	for node := range nodes {
		s.restartWith(s.old, node)
		s.old.awaitHealth(pb.Version6)
	}
	s.old.declareCounters()
	fixes := map[string]string{}
	for upgraded, version := range [nodes + 1]uint32{pb.Version6, pb.Version6, pb.Version6, newest} {
		if upgraded > 0 {
			s.restartWith(s.next, upgraded-1)
		}
		s.next.awaitHealth(version)
		for _, p := range []program{s.old, s.next} {
			tenant := fmt.Sprint(p.name, upgraded)
			fixes[tenant] = p.revertAnIncident(tenant)
			p.run("backup", "run", root+"/chain")
		}
	}

	heir := devtest.Start(t, devcluster.Options{Unformed: true, NodeArgs: func(int) []string { return s.nodeArgs }})
	restored := program{t, "restored", s.next.path, heir.Endpoints()}
	restored.run("init", "--restore", root+"/chain")
	for _, p := range []program{s.next, restored} {
		for tenant, id := range fixes {
			p.wantBooks(tenant, 80)
			p.commit("undo", id)
			p.wantBooks(tenant, 90)
		}
	}
}
