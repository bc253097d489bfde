//go:build integration

package main

import (
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/replication/lease"
)

func TestRunningACluster(t *testing.T) {
	t.Parallel()
	s, cluster := startWith(t, devcluster.Options{Nodes: 4})
	s.exits(1, "ebb init").says("already")
	s.run("ebb split m; ebb split m t")
	s.eventually("test $(ebb ranges --json | wc -l) = 3")
	s.run("ebb ranges --key a --key z --json").has("span.start", " t")
	s.eventually("ebb status --check")
	s.run("ebb status").says("Healthy", "4 of 4 up", "retention 24h")

	s.run("ebb retention 3d --json").has("retention", "72h")
	s.onTerminal("ebb retention 1h").answer("for good?", "n\n").exits(1)
	s.run("ebb settings --range-size 64MiB").says("72h", "64 MiB")
	at := s.now()
	s.run("ebb pin add hold --prefix a --at %s --for 1h", at)
	s.run("ebb pin --json").has("name", "hold").has("at", at).has("spans.0.end", "b")
	s.run("ebb pin release hold")
	s.exits(3, "ebb pin release hold")

	last := cluster.Endpoints()[3]
	s.exits(3, "ebb nodes drain 99")
	s.exits(2, "ebb nodes lost %s", last).says("--yes")
	s.run("ebb nodes drain %s --wait", last).says("is draining")
	s.run("ebb nodes --json | grep %s", last).has("leaders", "0").has("state", "draining")
	s.run("ebb nodes resume %s", last).says("is active")
	cluster.Kill(3)
	s.eventually("ebb nodes | grep DOWN")
	if out := s.exits(1, "ebb status --check").says(last).stdout; !strings.HasPrefix(out, "PROBLEMS") {
		t.Errorf("status starts with %q", out)
	}
	s.run("ebb nodes lost %s --yes", last)
	s.eventually("ebb status --check")
	s.exits(1, "ebb nodes decommission 1").says("add a node first")
	if _, err := cluster.Add(); err != nil {
		t.Fatal(err)
	}
	s.run("ebb nodes decommission 1 --wait").says("is removed")
}

// emptyNodes starts three nodes that know nothing of each other, and aims the shell at them.
func emptyNodes(s *shell) (nodes []*terminal) {
	var addresses []string
	for i := range 3 {
		node := s.onTerminal("ebb node --data n%d --listen 127.0.0.1:0", i).answer("tls=false", "")
		nodes, addresses = append(nodes, node), append(addresses, regexp.MustCompile(`advertise=(\S+)`).FindStringSubmatch(node.shown())[1])
	}
	s.use(addresses...)
	return nodes
}

func interrupt(nodes []*terminal) {
	for _, node := range nodes {
		node.answer("", "\x03").exits(0)
	}
}

func TestInit(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	defer interrupt(emptyNodes(s))
	// Only its timeout ends the call, and the advice comes from a node, which must have had time to answer.
	s.exits(5, "ebb get k --timeout 3s").says("ebb init")
	s.write("splits", "t\n\"\\xff\"\nm\n")
	s.run("ebb init --split m --split c --splits-from splits --retention 2d --range-size 1GiB --repair-after 90s").says("3 nodes")
	s.run("ebb put k v; ebb settings").says("48h", "1.0 GiB", "1m30s")
	s.run("ebb ranges --json").has("span.start", " c m t <nil>")
}

func TestInitWaitsOutAStalledNode(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	nodes := emptyNodes(s)
	defer interrupt(nodes)
	signal := func(name string, i int) { s.run("kill -%s %d", name, nodes[i].cmd.Process.Pid) }
	signal("STOP", 2) // so that the work cannot end before its node stalls
	init := s.onTerminal("ebb init --split m")
	nodes[0].answer("asked to start a cluster", "")
	signal("STOP", 0)
	signal("CONT", 2)
	time.Sleep(3 * time.Second) // more than a client allows a silent node
	signal("CONT", 0)
	init.exits(0).says("3 nodes")
	nodes[0].answer("again=true", "")
	s.run("ebb put k v")
	s.run("ebb ranges --json").has("span.start", " m")
	s.exits(1, "ebb init --split m").says("already")
}

// nodeIndex maps the ids of a cluster's nodes to their numbers in it.
func nodeIndex(s *shell, cluster *devcluster.Cluster) map[string]int {
	nodes := s.run("ebb nodes --json")
	index := map[string]int{}
	for i, address := range strings.Fields(nodes.field("address")) {
		index[strings.Fields(nodes.field("id"))[i]] = slices.Index(cluster.Endpoints(), address)
	}
	return index
}

// Five nodes keep the meta range up while two of one range's three replicas are stopped.
func TestRangeWithoutAMajority(t *testing.T) {
	t.Parallel()
	t.Run("a follower survives", func(t *testing.T) { loseAMajority(t, false) })
	t.Run("the leader survives", func(t *testing.T) { loseAMajority(t, true) })
}

func loseAMajority(t *testing.T, leaderSurvives bool) {
	s, cluster := startWith(t, devcluster.Options{Nodes: 5, SplitKeys: [][]byte{[]byte("m")}})
	s.run("ebb txn put a old put z old")
	before := s.now()
	s.run("ebb txn put a new put z new; ebb export --all -o kept.jsonl")
	var stopped struct{ ID, Leader, Voters json.RawMessage }
	if err := json.Unmarshal([]byte(s.run("ebb ranges --key z --json").stdout), &stopped); err != nil {
		t.Fatal(err)
	}
	voters, index := strings.Split(strings.Trim(string(stopped.Voters), "[]"), ","), nodeIndex(s, cluster)
	voters = slices.DeleteFunc(voters, func(id string) bool { return id == string(stopped.Leader) })
	if !leaderSurvives {
		voters[0] = string(stopped.Leader)
	}
	cluster.Kill(index[voters[0]])
	cluster.Kill(index[voters[1]])
	lapsed := time.After(2 * lease.Duration)
	// Until its lease ends no other leader can write, so a survivor may still answer about the past, rightly.
	s.run(`{ rows=$(ebb scan --all --as-of -0s --timeout 1s) && test "$(echo $rows)" = "a new z new"; } || test $? = 5`)
	s.eventually(fmt.Sprintf("ebb status | grep 'range unavailable  range %s '", stopped.ID))
	<-lapsed

	s.exits(5, "ebb scan --all --as-of -0s --timeout 1s")
	s.exits(5, "ebb export --all --timeout 1s -o kept.jsonl")
	s.run("ls; ebb import --dry-run --json kept.jsonl").prints("kept.jsonl\n" + `{"count":2,"dry_run":true}` + "\n")

	waiting := s.onTerminal("ebb rewind --key z --to %s --yes --no-preview --timeout 1m", before).
		answer(fmt.Sprintf("waiting for range %s", stopped.ID), "\x03").exits(7).says("rewind 1 carries on")
	s.run("ebb rewinds --json").has("phase", "arming")
	s.run("%s", waiting.suggested("ebb rewinds cancel")).says("changed nothing")
	s.exits(1, "ebb rewinds 1 --wait")
	for _, id := range voters[:2] {
		if err := cluster.Restart(index[id]); err != nil {
			t.Fatal(err)
		}
	}
	s.run("ebb scan --all --timeout 1m").prints("a\tnew\nz\tnew\n")
}

// Status is asked at once. One of the survivors leads the meta range, and still has its lease.
func TestStatusWithoutTheMetaRange(t *testing.T) {
	t.Parallel()
	for survivor := range 3 {
		t.Run(fmt.Sprint(survivor), func(t *testing.T) {
			s, cluster := startCluster(t)
			s.run("ebb status")
			first, second := (survivor+1)%3, (survivor+2)%3
			cluster.Kill(first)
			cluster.Kill(second)
			s.exits(1, "ebb status --check --timeout 2s").says("range unavailable  the meta range", "1 of 3 up",
				cluster.Endpoints()[first]+") does not answer", cluster.Endpoints()[second]+") does not answer")
		})
	}
}
