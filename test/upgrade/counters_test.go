//go:build integration

package upgrade

import (
	"fmt"
	"testing"

	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
)

const fallen = "deleted or lowered a number"

// through returns a program that knows of only one node.
func (p program) through(node int) program {
	p.endpoints = p.endpoints[node : node+1]
	return p
}

// It is enough that either the command or the node that it asks is new.
func TestNoRepairLeavesANumberTooLowBeforeTheUpgradeEnds(t *testing.T) {
	s := startRelease(t, release5, nodes)
	s.old.run("settings", "--always-leave", "next/", "--always-leave", "outbox/")
	repairs := func(tenant string, p program) {
		for _, together := range []bool{true, false} {
			counter, invoice := fmt.Sprint("next/", tenant, together), "invoice/"+tenant
			s.old.run("txn", "add", counter, "3", "put", invoice, "due", "put", "outbox/1", "17", "put", "outbox/2", "mail")
			s.old.run("del", "outbox/1")
			to, tag := s.old.run("now"), fmt.Sprint("bad-", tenant, together)
			if s.old.run("del", "outbox/2"); together {
				s.old.run("txn", "--tag", tag, "del", invoice, "del", counter)
			} else {
				s.old.run("del", invoice, "--tag", tag)
				s.old.run("del", counter)
			}
			var rewind []string
			for _, way := range [][]string{{"--to", to}, {"--only-tag", tag}} {
				rewind = append([]string{"rewind", "--key", invoice}, way...)
				p.wantFailure(fallen, append(rewind, "--yes")...)
				p.wantFailure(fallen, append(rewind, "--yes", "--no-preview")...)
			}
			s.old.run("add", counter, "3")
			p.commit(rewind...)
			p.want("due", "get", invoice)
		}
	}
	repairs("t1", s.next)
	s.restartWith(s.next, 0)
	s.next.awaitHealth(0)
	repairs("t2", s.old.through(0))
}

func TestARestoreByEitherCommandLeavesNoNumberTooLowOnNewNodes(t *testing.T) {
	s, root := startRelease(t, release5, nodes), devtest.BackupRoot(t)
	s.old.nameCounters()
	s.nodeArgs = []string{"--backup-root", root}
	for node := range nodes {
		s.restartWith(s.old, node)
		s.old.awaitHealth(0)
	}
	s.old.run("txn", "add", "next/t7", "3", "put", "invoice/3", "due")
	s.old.run("backup", "run", root+"/b")
	restore := []string{"restore", root + "/b", "--prefix", "invoice/", "--at", "latest", "--yes"}
	restoreWith := func(p program) {
		s.old.run("txn", "del", "invoice/3", "del", "next/t7")
		p.wantFailure(`"next/t7" from 3 to 0`, restore...)
		p.wantFailure("", "get", "invoice/3")
		p.run("add", "next/t7", "3")
		p.run(restore...)
		p.want("due", "get", "invoice/3")
	}
	s.next.wantFailure("use the ebb of release 0.5.0", restore...)
	s.upgrade()
	s.next.awaitHealth(newest)
	restoreWith(s.old)
	restoreWith(s.next)
}
