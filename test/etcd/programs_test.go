package etcd_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// run returns a program's output, and fails the test unless it succeeds.
func run(t *testing.T, cmd *exec.Cmd) string {
	t.Helper()
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %v\n%s", cmd, err, out)
	}
	return string(out)
}

func TestEtcdctl(t *testing.T) {
	program := filepath.Join(t.TempDir(), "etcdctl")
	run(t, exec.Command("go", "build", "-o", program, "go.etcd.io/etcd/etcdctl/v3"))
	c := startSecure(t)
	etcdctl := func(input, args string) *exec.Cmd {
		cmd := exec.CommandContext(patient(t), program, strings.Fields(args)...)
		cmd.Stdin = strings.NewReader(input)
		cmd.Env = []string{
			"ETCDCTL_ENDPOINTS=https://" + strings.Join(c.Endpoints(), ",https://"), "ETCDCTL_CACERT=" + c.caFile,
			"ETCDCTL_USER=root", "ETCDCTL_PASSWORD=" + c.rootToken, "ETCDCTL_DIAL_TIMEOUT=30s", "ETCDCTL_COMMAND_TIMEOUT=30s",
		}
		return cmd
	}
	var first struct{ Header struct{ Revision int64 } }
	check(t, json.Unmarshal([]byte(run(t, etcdctl("", "put a/1 old -w json"))), &first))

	const swap = "value(\"a/1\") = \"new\"\n\nput a/1 swapped\nput c swapped\nget a/1\n\nget c\n\n"
	for _, step := range []struct{ input, args, want string }{
		{"", "put a/1 new --prev-kv", "OK a/1 old"},
		{"", "put a/8 other", "OK"},
		{"", "get a/ --prefix", "a/1 new a/8 other"},
		{"", fmt.Sprint("get a/ --prefix --rev ", first.Header.Revision), "a/1 old"},
		{"", "get a --from-key --order DESCEND --limit 1 --keys-only", "a/8"},
		{swap, "txn", "SUCCESS OK OK a/1 swapped"},
		{swap, "txn", "FAILURE c swapped"},
		{"", "del a/ --prefix --prev-kv", "2 a/1 swapped a/8 other"},
		{"", "del a/1", "0"},
	} {
		if got := strings.Join(strings.Fields(run(t, etcdctl(step.input, step.args))), " "); got != step.want {
			t.Errorf("etcdctl %s printed %q, not %q", step.args, got, step.want)
		}
	}
	watch := etcdctl("", fmt.Sprint("watch a/ --prefix --rev ", first.Header.Revision))
	words := bufio.NewScanner(must(watch.StdoutPipe()))
	words.Split(bufio.ScanWords)
	check(t, watch.Start())
	for want := range strings.FieldsSeq("PUT a/1 old PUT a/1 new PUT a/8 other PUT a/1 swapped DELETE a/1 DELETE a/8") {
		if !words.Scan() || words.Text() != want {
			t.Fatalf("etcdctl watch printed %q, not %q", words.Text(), want)
		}
	}
	check(t, watch.Process.Kill())
	_ = watch.Wait()
	for args, each := range map[string]string{"endpoint health --cluster": "is healthy", "endpoint status": "3.7.0", "member list": "started"} {
		if out := run(t, etcdctl("", args)); strings.Count(out, each) != 3 {
			t.Errorf("etcdctl %s printed:\n%s", args, out)
		}
	}
	for args, want := range map[string]string{"get a/1 --rev 1": "has been compacted", "lease grant 10": "does not offer", "watch a/1 --rev 1": "has been compacted"} {
		if out, err := etcdctl("", args).CombinedOutput(); err == nil || !strings.Contains(string(out), want) {
			t.Errorf("etcdctl %s ended with %v and printed:\n%s", args, err, out)
		}
	}
}

func TestNpmClient(t *testing.T) {
	if _, err := os.Stat("npm/node_modules"); err != nil {
		run(t, exec.Command("npm", "--prefix", "npm", "ci", "--no-audit", "--no-fund"))
	}
	c := startSecure(t)
	cmd := exec.CommandContext(patient(t), "node", "npm/client.test.mjs")
	cmd.Env = append(os.Environ(),
		"EBB_ENDPOINTS="+strings.Join(c.Endpoints(), ","), "EBB_CA="+c.caFile, "EBB_TOKEN="+c.rootToken, fmt.Sprintf("EBB_MAJORITY=%d,%d", c.Pid(1), c.Pid(2)))
	run(t, cmd)
}
