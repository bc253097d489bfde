//go:build integration

package main

import (
	"io"
	"net/http"
	"strings"
	"testing"
)

func TestFeed(t *testing.T) {
	t.Parallel()
	s, cluster := startCluster(t, "m")
	from := s.now()
	s.run("ebb feeds add copy --all --from %s", from).says("ebb feed --name copy")
	s.run("ebb txn --tag v2 put a 1 add z 5; ebb rewind --all --to %s --yes", from)
	const commits = `--json --until now | grep -v '"type":"resolved"'`

	listed := s.run("ebb feed --all --from %s "+commits, from)
	listed.has("type", "transaction rewind").has("id", "<nil> 1").has("writes.1.key", "z z").has("writes.1.after.amount", "5 <nil>").has("writes.1.before.value", "<nil> 5")
	s.run("ebb feed --all --cursor %s "+commits, strings.Fields(listed.field("cursor"))[0]).has("type", "rewind")
	s.run("ebb feed --all --json --from %s --until %[1]s", from).has("type", "resolved").has("at", from)
	s.run("ebb feed --key z --from %s --until now", from).says("z\tcreated\t(absent)\t->\t5 (add +5)\t", "\trewind:1\n", "--cursor A")

	s.run("ebb feed --name copy --exec cat " + commits).prints(listed.stdout)
	s.run("ebb put b 2 >&2; ebb feed --name copy --exec cat "+commits).has("writes.0.key", "b")
	s.run("ebb status").says("the furthest behind, copy, lags by")
	s.run("ebb status --json").has("feeds.0.name", "copy")
	var metrics strings.Builder
	for _, address := range cluster.Endpoints() {
		resp, err := http.Get("http://" + address + "/metrics")
		if err != nil {
			t.Fatal(err)
		}
		_, _ = io.Copy(&metrics, resp.Body)
		resp.Body.Close()
	}
	for _, want := range []string{`ebb_cluster_feed_lag_seconds{feed="copy"}`, `ebb_cluster_feed_max_lag_seconds{feed="copy"} 604800`} {
		if !strings.Contains(metrics.String(), want) {
			t.Errorf("no node reports %s", want)
		}
	}

	s.run("ebb feeds remove copy; ebb put invoice/1 5")
	s.run("%s", strings.Replace(blocks(t, "feed.md", "sh")[0], "jq -r .resolved", `sed 's/.*"resolved":"\([0-9]*\)".*/\1/'`, 1))
	s.run("cat invoices.jsonl changes.jsonl").says("invoice/1", `"type":"resolved"`)
	s.run("ebb feeds remove copy; ebb feeds add copy --all")

	// An interrupt is how a feed without an end is meant to stop, and it saves the cursor.
	s.run(`ebb feed --name copy > live & ebb put c 3; until grep -q ^c live; do sleep 0.05; done; kill -TERM $!; wait $!`)
	s.run("ebb feed --name copy --no-save --until now").prints("")

	// A reader that stores its own cursors can go back behind the saved one.
	s.run("ebb feed --name copy --exec cat --until now --cursor %s", strings.Fields(listed.field("cursor"))[0]).says("\trewind:1\n")

	// A full disk has cut the last run's line short.
	s.run(`printf '{"type":"tra' > cut; ebb put d 4; ebb feed --name copy --json --until now >> cut`).says("middle of a line")
	s.run(`ebb feed --name copy --json --until now >> cut; sed 1d cut | grep -v '"type":"resolved"'`).has("writes.0.key", "d")

	for line, phrase := range map[string]string{
		"feed":                                         "say which keys",
		"feed --all --cursor AQID":                     "not a feed's cursor",
		"feed --all --cursor ''":                       "empty",
		"feed --all --partition 1":                     "together",
		"feed --all --partition 2 --partitions 2":      "no partition 2",
		"feed --name copy --all":                       "its own spans",
		"feed --name copy --no-save --partition 1":     "from 0 to 0",
		"feed --name copy --exec ' '":                  "empty",
		"feed --all --exec cat":                        "--name",
		"feed --name copy --exec cat --partition 1":    "from 0 to 0",
		"feed --all --from now --until -1m":            "after its end",
		"feeds add late --all --from -1h --max-lag 1m": "past its greatest lag",
	} {
		s.exits(2, "ebb %s", line).says(phrase).prints("")
	}
	s.exits(4, "ebb feed --all --from -30d").prints("")
	s.run("ebb feeds remove copy; ebb pin").says("There are no pins")
	s.exits(3, "ebb feed --name copy > gone")
	s.exits(3, "ebb feed --name copy --no-save")
}

func TestNamedFeedIsItsOwners(t *testing.T) {
	t.Parallel()
	s := startSecure(t)
	s.run("for u in ada bob; do ebb users add $u >$u; ebb users grant $u history --prefix a/; done")
	s.exits(1, "ebb --token-file ada feeds add wide --all").says("history right")
	s.exits(1, "ebb --token-file ada feed --all").says("history right")
	s.run("ebb --token-file ada feeds add mine --prefix a/; ebb put a/1 x")
	s.exits(1, "ebb --token-file bob feed --name mine > out").says("another user")
	s.exits(3, "ebb --token-file bob feed --name mine --no-save")
	s.exits(1, "ebb --token-file bob feeds remove mine").says("another user")
	s.run("ebb --token-file bob feeds --json").prints("")
	s.run("ebb --token-file ada feed --name mine --exec cat --until now").says("a/1\tcreated")
	s.run("ebb feeds --json").has("owner", "ada")
}

func TestRewindInAFeedEndsAfterItsLastKeysAreErased(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t, "m")
	from := s.now()
	s.run("ebb txn $(seq -f 'put a/%%g 1' 1500) $(seq -f 'put b/%%g 1' 1500); ebb rewind --all --to %s --yes", from)
	cursor := s.run(`ebb feed --all --json --from %s --until now | grep '"more":true'`, from).field("cursor")
	s.run("ebb erase --prefix b/ --reason test --yes")
	s.run(`ebb feed --all --json --cursor %s --until now | grep '"type":"rewind"'`, cursor).has("id", "1").has("more", "<nil>")
}
