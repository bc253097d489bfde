//go:build integration

package upgrade

import (
	"bufio"
	"fmt"
	"os/exec"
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
		s.next.declareCounters()
		s.next.repairAnIncident("after")
		s.next.want("105", "get", "account/before")
	})
}

// The Go program runs on through the full stop.
func TestProgramsOfTheLastReleasesWorkUnchanged(t *testing.T) {
	t.Parallel()
	t.Run(release5.name, func(t *testing.T) { programsWorkUnchanged(t, release5, program.nameCounters) })
	t.Run(release6.name, func(t *testing.T) { programsWorkUnchanged(t, release6, program.declareCounters) })
}

func programsWorkUnchanged(t *testing.T, r release, declare func(program)) {
	s := startRelease(t, r, 5)
	declare(s.old)
	update := s.startProgram(r.path(t, "updater"))
	update("before")
	s.upgrade()
	s.old.awaitHealth(newest)
	update("after")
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
	s := start(t, devtest.Binary(t), buildNext(t), nodes)
	s.old.declareCounters()
	s.roll(newest, buildProgram(t, "updater"))
}

// Go programs of both releases are at work all the while, and none of their calls may fail.
func TestRollingUpgradeFromTheLastReleaseUnderLoad(t *testing.T) {
	s := startRelease(t, release6, nodes)
	s.old.declareCounters()
	s.roll(pb.Version6, release6.path(t, "updater"), release6.path(t, "load"), buildProgram(t, "updater"), buildProgram(t, "load"))
}

func TestRollingUpgradeFromRelease5UnderLoad(t *testing.T) {
	s := startRelease(t, release5, nodes)
	s.old.nameCounters()
	s.roll(pb.Version5, release5.path(t, "updater"), release5.path(t, "load"), buildProgram(t, "updater"), buildProgram(t, "load"))
}

// roll upgrades from a cluster version, beside some programs from testdata.
func (s *site) roll(from uint32, programs ...string) {
	var running []func(round string)
	for _, path := range programs {
		running = append(running, s.startProgram(path))
	}
	var repaired []string
	for upgraded, version := range [nodes + 1]uint32{from, from, from, max(newest, from+1)} {
		if upgraded > 0 {
			s.restartWith(s.next, upgraded-1)
		}
		s.next.awaitHealth(version)
		for _, p := range []program{s.old, s.next} {
			tenant := fmt.Sprint(p.name, upgraded)
			p.repairAnIncident(tenant)
			repaired = append(repaired, tenant)
			for _, tenant := range repaired {
				p.want("105", "get", "account/"+tenant)
			}
		}
		for i, do := range running {
			do(fmt.Sprint(upgraded, "-", i))
		}
	}
}

// startProgram starts one from testdata, and returns a function that has it do one round.
func (s *site) startProgram(path string) func(round string) {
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
