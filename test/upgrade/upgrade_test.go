//go:build integration

package upgrade

import (
	"bufio"
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
)

var newest = pb.BuildVersions().Newest

// The cluster is upgraded as the manual says, between two incidents.
func TestFullStopUpgrade(t *testing.T) {
	eachRelease(t, func(t *testing.T, r release) {
		s := startRelease(t, r, nodes)
		s.old.repairAnIncident("before")
		s.upgrade()
		s.next.awaitHealth(newest)
		s.next.nameCounters()
		s.next.repairAnIncident("after")
		s.next.want("105", "get", "account/before")
	})
}

// The Go program runs on through the full stop.
func TestProgramsOfTheLastReleaseWorkUnchanged(t *testing.T) {
	s := startRelease(t, release3, 5)
	update := s.startUpdater(release3.path(t, "updater"))
	update("before")
	s.upgrade()
	s.old.awaitHealth(newest)
	update("after")
	// The one exception is a repair of a balance, which needs the step that the changelog gives.
	for _, tag := range []string{"good", "wrong", "good"} {
		s.old.run("add", "balance", "30", "--tag", tag)
	}
	s.old.wantFailure("settings --always-leave", "rewind", "--key", "balance", "--only-tag", "wrong", "--yes")
	s.next.nameCounters()
	s.old.commit("rewind", "--key", "balance", "--only-tag", "wrong")
	s.old.repairAnIncident("after")
	s.old.want("105", "get", "account/after", "--as-of", "now")
	s.old.want("105", "get", "account/after", "--as-of", "-1ms")
	s.old.run("users", "add", "eve")
	s.old.run("users", "remove", "eve")
	for _, command := range []string{"clock", "nodes", "ranges", "rewinds"} {
		s.old.run(command)
	}
}

// The nodes go to a pretended next build one at a time. Before, between and after, both builds' commands repair an incident.
func TestRollingUpgrade(t *testing.T) {
	watchesProcesses(t)
	updater := filepath.Join(t.TempDir(), "updater")
	check(t, runAll(exec.Command("go", "build", "-buildvcs=false", "-o", updater, "./testdata/updater")))
	s := start(t, devtest.Binary(t), buildNext(t), nodes)
	s.old.nameCounters()
	s.roll(updater, newest)
}

// The counters can be named only once it has ended, so until then each repair says that it has none.
func TestRollingUpgradeFromRelease4(t *testing.T) {
	startRelease(t, release4, nodes).roll(release4.path(t, "updater"), pb.Version4, "--no-counters")
}

// roll upgrades from a cluster version to the next. Repairs are given some flags.
func (s *site) roll(updater string, from uint32, flags ...string) {
	t, update := s.t, s.startUpdater(updater)
	s.install(s.next)
	var repaired []string
	for upgraded, version := range [nodes + 1]uint32{from, from, from, from + 1} {
		if upgraded > 0 {
			s.Terminate(upgraded - 1)
			check(t, s.Restart(upgraded-1))
		}
		s.next.awaitHealth(version)
		for _, p := range []program{s.old, s.next} {
			tenant := fmt.Sprint(p.name, upgraded)
			p.repairAnIncident(tenant, flags...)
			repaired = append(repaired, tenant)
			for _, tenant := range repaired {
				p.want("105", "get", "account/"+tenant)
			}
		}
		update(fmt.Sprint(upgraded))
	}
}

// startUpdater starts a build of testdata/updater, and returns a function that has it do one round.
func (s *site) startUpdater(path string) func(round string) {
	cmd := exec.CommandContext(s.t.Context(), path, s.Endpoints()...)
	in, err := cmd.StdinPipe()
	check(s.t, err)
	out, err := cmd.StdoutPipe()
	check(s.t, err)
	cmd.Stderr = cmd.Stdout
	check(s.t, cmd.Start())
	s.t.Cleanup(func() { _ = cmd.Wait() }) // the test's end has killed it
	answers := bufio.NewScanner(out)
	return func(round string) {
		s.t.Helper()
		if _, err := fmt.Fprintln(in, round); !answers.Scan() || answers.Text() != "ok" {
			s.t.Fatalf("in the round %q the Go program says %q (%v)", round, answers.Text(), err)
		}
	}
}
