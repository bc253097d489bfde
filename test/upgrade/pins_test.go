//go:build integration

package upgrade

import (
	"testing"
	"time"
)

// The pin and the rewind are both release 0.2.0's, so neither tells the pin to keep the transaction.
func TestAnOldPinKeepsItsUndoAfterTheUpgrade(t *testing.T) {
	s := startRelease(t, release2, nodes)
	old, current := s.old, s.next
	old.run("put", "b/x", "1")
	before := old.run("now")
	old.run("txn", "put", "a/invoice", "30", "put", "a/account", "30")
	old.run("put", "a/account", "31")
	old.run("pin", "add", "incident", "--prefix", "a/", "--at", old.run("now"))
	old.run("rewind", "--key", "a/invoice", "--to", before, "--yes")
	s.upgrade()
	current.awaitHealth(newest)
	current.run("settings", "--no-counters")
	current.run("put", "b/x", "2")
	current.run("rewind", "--prefix", "b/", "--to", before, "--yes")
	current.run("retention", "3s", "--yes")
	// Until collection has come by, the undo would find what it needs anyway.
	for range 15 {
		current.run("txn", "put", "a/other", "1", "put", "b/other", "1")
		time.Sleep(time.Second)
	}
	current.run("undo", "1", "--yes", accept)
	current.want("30", "get", "a/invoice")
}
