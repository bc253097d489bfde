//go:build integration

package operations

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
	"github.com/ebbkv/ebb/internal/harness/drill/report"
)

// site is a cluster of real processes, and an operator's client of it. Process i starts as node i+1.
type site struct {
	*devcluster.Cluster
	t      *testing.T
	ctx    context.Context
	client *client.Client
}

func newSite(t *testing.T, options devcluster.Options) *site {
	t.Helper()
	if testing.Short() {
		t.Skip("it only drives other processes")
	}
	s := &site{Cluster: devtest.Start(t, options), t: t, ctx: t.Context()}
	s.client = s.connect(10*time.Second, s.Endpoints()...)
	return s
}

func (s *site) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *site) connect(timeout time.Duration, endpoints ...string) *client.Client {
	s.t.Helper()
	c, err := client.Open(client.Options{Endpoints: endpoints, Timeout: timeout})
	s.must(err)
	s.t.Cleanup(func() { _ = c.Close() })
	return c
}

// command returns an ebb command aimed at the cluster.
func (s *site) command(args ...string) *exec.Cmd {
	return exec.CommandContext(s.ctx, devtest.Binary(s.t), append(args, "--endpoints", strings.Join(s.Endpoints(), ","))...)
}

// await polls status until it lacks nothing, and returns how long that took.
func (s *site) await(limit time.Duration, lacks func(client.Status) error) time.Duration {
	s.t.Helper()
	for began := time.Now(); ; time.Sleep(200 * time.Millisecond) {
		status, err := s.client.Status(s.ctx)
		if err == nil {
			if err = lacks(status); err == nil {
				return time.Since(began).Round(100 * time.Millisecond)
			}
		}
		if time.Since(began) > limit {
			s.t.Fatalf("still, after %v: %v", limit, err)
		}
	}
}

// healthy wants no problems, and so many active nodes with all the others gone.
func healthy(active int) func(client.Status) error {
	return func(status client.Status) error {
		nodes := present(status)
		if len(status.Problems) > 0 || len(nodes) != active || slices.ContainsFunc(nodes, func(n client.NodeStatus) bool { return n.State != client.Active }) {
			return fmt.Errorf("%d nodes are present, with problems %v", len(nodes), status.Problems)
		}
		return nil
	}
}

func present(status client.Status) []client.NodeStatus {
	return slices.DeleteFunc(slices.Clone(status.Nodes), func(n client.NodeStatus) bool { return n.State == client.Removed || n.State == client.Lost })
}

// load is a running drill with no incident.
type load struct {
	*site
	cmd    *exec.Cmd
	stdout bytes.Buffer
	story  chan string // all of it, once the drill has ended
}

// load starts billing traffic, and returns once it flows. Without --duration it lasts until finish.
func (s *site) load(flags ...string) *load {
	s.t.Helper()
	if !slices.Contains(flags, "--duration") {
		flags = append(flags, "--duration", "1h")
	}
	l := &load{site: s, story: make(chan string, 1)}
	l.cmd = s.command(append([]string{"drill", "--json", "--no-incident", "--seed", "1"}, flags...)...)
	l.cmd.Stdout = &l.stdout
	stderr, err := l.cmd.StderrPipe()
	s.must(err)
	s.must(l.cmd.Start())
	lines, story := bufio.NewScanner(stderr), ""
	readUntil := func(words string) bool {
		for lines.Scan() {
			if story += lines.Text() + "\n"; words != "" && strings.Contains(lines.Text(), words) {
				return true
			}
		}
		return false
	}
	if !readUntil("traffic is running") {
		s.t.Fatalf("the drill ended early (%v):\n%s", l.cmd.Wait(), story)
	}
	go func() {
		readUntil("")
		l.story <- story
	}()
	return l
}

// finish ends the traffic. The drill then reads everything back.
func (l *load) finish() *report.Report {
	l.t.Helper()
	l.must(l.cmd.Process.Signal(os.Interrupt))
	return l.wait()
}

// wait returns the drill's report, and fails the test if any answer was wrong.
func (l *load) wait() *report.Report {
	l.t.Helper()
	story, r := <-l.story, &report.Report{}
	exit := l.cmd.Wait()
	if err := json.Unmarshal(l.stdout.Bytes(), r); err != nil || exit != nil || r.Wrong > 0 || r.Checked == 0 {
		l.t.Fatalf("the drill ended with %v, and %d wrong answers of %d: %q\n%s", exit, r.Wrong, r.Checked, r.Examples, story)
	}
	l.t.Logf("drill: %d requests served in %.0f s, %d failed, p99 %.1f ms, %d answers checked, none wrong", r.Ops, r.DurationS, r.Failed, r.CalmP99, r.Checked)
	return r
}
