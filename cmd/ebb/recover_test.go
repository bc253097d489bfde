//go:build integration

package main

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

// destroy kills the nodes with some ids, once every replica has all the writes so far. It returns their numbers in the cluster, and the value for --lost.
func destroy(s *shell, cluster *devcluster.Cluster, ids ...int) (numbers []int, flag string) {
	c, err := client.Open(client.Options{Endpoints: cluster.Endpoints(), Timeout: time.Minute})
	if err != nil {
		s.t.Fatal(err)
	}
	defer func() { _ = c.Close() }()
	now, err := c.Now(s.t.Context())
	for replica := 1; replica <= 3 && err == nil; replica++ {
		for _, failed := range c.Scan(s.t.Context(), []client.Span{client.All()}, client.ScanOptions{At: now, Replica: replica}).All() {
			err = failed
		}
	}
	if err != nil {
		s.t.Fatal(err)
	}
	addresses := strings.Fields(s.run("ebb nodes --json").field("address"))
	for _, id := range ids {
		numbers = append(numbers, slices.Index(cluster.Endpoints(), addresses[id-1]))
	}
	for _, i := range numbers {
		cluster.Kill(i)
	}
	return numbers, strings.ReplaceAll(strings.Trim(fmt.Sprint(ids), "[]"), " ", ",")
}

func TestRecoverFromTheLossOfTwoNeighbours(t *testing.T) {
	t.Parallel()
	s, cluster := startWithRoot(t, t.TempDir(), devcluster.Options{Nodes: 5})
	before := s.run("ebb put invoice/1 100 >/dev/null; ebb now").stdout
	s.run("ebb backup run $ROOT/b; ebb ranges recover").says("nothing to recover")
	s.run("ebb ranges recoveries").says("No range has been recovered")
	s.eventually("ebb status --check")
	var listed struct{ Voters []int }
	if err := json.Unmarshal([]byte(s.run("ebb ranges --json").stdout), &listed); err != nil {
		t.Fatal(err)
	}
	s.exits(1, "ebb ranges recover --yes --lost %d", listed.Voters[0]).says("running")
	s.exits(3, "ebb ranges recover --lost 9").says("there is no node")
	gone, lost := destroy(s, cluster, listed.Voters[:2]...)
	s.eventually("(ebb status; true) | grep -F 'ebb ranges recover'")
	s.exits(1, "ebb ranges recover --yes").says("no answer from nodes", "--lost")
	s.exits(2, "ebb ranges recover --lost %s", lost).says("NOTHING LOST UP TO", "have stopped", "add --yes")
	s.run("ebb ranges recover --lost %s --dry-run --json", lost).has("finished", "false")

	s.eventually("ebb ranges recover --backup $ROOT/b --yes --lost " + lost) // a crowded machine can hold up a node's answer
	s.run("ebb ranges recoveries 1").says("Recovery 1 rebuilt", "No transaction was found cut")
	s.run("ebb get invoice/1 --as-of %s", before).prints("100\n")
	s.eventually("ebb put invoice/1 200")
	for _, i := range gone {
		if err := cluster.Restart(i); err != nil {
			t.Fatal(err)
		}
		s.eventually("grep 'is lost and serves nothing' " + cluster.LogFile(i))
	}
	s.eventually("ebb status --check")
	s.run("ebb get invoice/1").prints("200\n")
	s.run("ebb backup run $ROOT/b").says("Wrote a full backup")
}

func TestRecoverTheMetaRangeAndRepair(t *testing.T) {
	t.Parallel()
	s, cluster := startCluster(t, "m")
	s.run("ebb put a good; ebb put x good")
	good := s.now()
	s.run("ebb put a bad --tag deploy; ebb put x bad --tag deploy; ebb put y later; ebb pin add kept")
	_, lost := destroy(s, cluster, 1, 2)
	s.eventually("(ebb status; true) | grep -F 'ebb ranges recover'")
	s.eventually("ebb ranges recover --yes --lost " + lost)
	s.run("ebb ranges recoveries 1").says("the meta range", "node 3", "ebb ranges confirm backups")
	repair := s.run("ebb rewind --all --only-tag deploy --to %s --yes --json", good).field("id")
	s.run("ebb scan --all --json").has("value", "good good later")
	s.run("ebb pin").says("kept")
	for range 2 {
		if _, err := cluster.Add(); err != nil {
			t.Fatal(err)
		}
	}
	s.eventually("ebb status --check && ! ebb status | grep fragile")
	s.run("ebb undo %s --yes >/dev/null; ebb get a", repair).prints("bad\n")
}
